package api

import (
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

func (s *Service) getStatus(w http.ResponseWriter, _ *http.Request) error {
	// The count is read first, so that an entry it omits is at or below the height.
	queuedCount := s.writer.GetQueuedCount()
	tip := s.store.Tip()
	return s.writeJSON(w, http.StatusOK, client.Status{
		Height: tip.Height, Round: tip.Round, Hash: tip.Hash, LedgerID: tip.LedgerID,
		QueuedCount: queuedCount, FirstHeight: s.store.FirstHeight(),
	})
}

func (s *Service) getHealth(w http.ResponseWriter, _ *http.Request) error {
	return s.writeJSON(w, http.StatusOK, s.collectHealth())
}

func (s *Service) collectHealth() client.Health {
	health := convertHealth(s.options.Node.GetHealth())
	health.Alarms = append(health.Alarms, s.listInboxAlarms()...)
	return health
}

func (s *Service) listMembers(w http.ResponseWriter, _ *http.Request) error {
	members := convertSlice(s.store.Tip().Configuration.Members, func(member ledger.Member) client.Member {
		return client.Member{Name: member.Name, IsRevoked: member.Revoked}
	})
	return writeJSONList(s, w, http.StatusOK, "members", members)
}
