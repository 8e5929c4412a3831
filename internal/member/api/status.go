package api

import (
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

func (s *Service) getStatus(r *request) error {
	return s.serveRead(r, s.newProgressSource(), func() (answer, error) {
		// The tip is read last, so that an entry which the count omits is at or below it.
		isCaughtUp, queuedCount := s.checkCaughtUp() == nil, s.writer.GetQueuedCount()
		tip := s.store.Tip()
		status := client.Status{
			Height: tip.Height, Round: tip.Round, Hash: tip.Hash, LedgerID: tip.LedgerID, IsCaughtUp: isCaughtUp,
			QueuedCount: queuedCount, FirstHeight: s.store.FirstHeight(), Version: version.Get(),
		}
		if tip.Height > 0 {
			status.Time = tip.GetTime()
		}
		return answer{value: status, certainty: unlessCatchingUp}, nil
	})
}

func (s *Service) getHealth(r *request) error { return r.WriteJSON(http.StatusOK, s.collectHealth()) }

func (s *Service) collectHealth() client.Health {
	health := convertHealth(s.options.Node.GetHealth())
	health.Height = s.store.Tip().Height
	health.Alarms = append(health.Alarms, s.listInboxAlarms()...)
	return health
}

func (s *Service) getLiveness(r *request) error { return r.WriteJSON(http.StatusOK, struct{}{}) }

// getReadiness needs no token, so it depends only on what the network can observe.
func (s *Service) getReadiness(r *request) error {
	if s.checkCaughtUp() != nil {
		return newError(http.StatusServiceUnavailable, "the node does not have the ledger's latest block; GET /v1/health has the cause")
	}
	return s.getLiveness(r)
}

func (s *Service) listMembers(r *request) error {
	return s.serveRead(r, s.newProgressSource(), func() (answer, error) {
		members := convertSlice(s.store.Tip().Configuration.Members, func(member ledger.Member) client.Member {
			return client.Member{Name: member.Name, IsRevoked: member.Revoked, IsPending: member.Pending}
		})
		return answer{value: longList[client.Member]{"members", members}}, nil
	})
}
