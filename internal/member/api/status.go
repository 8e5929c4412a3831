package api

import (
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

func (s *Service) getStatus(r *request) error {
	if !r.parseBool("stale") {
		if err := s.waitUntilOpen(r, componentOutbox); err != nil {
			return err
		}
	}
	return s.serveRead(r, s.newLedgerSource(), func() (answer, error) {
		// The tip is read last, so that an entry which the count omits is at or below it.
		isCaughtUp, queuedCount := s.checkCaughtUp() == nil, -1
		if outbox := s.node.Writer(); outbox != nil {
			queuedCount = outbox.GetQueuedCount()
		}
		tip := s.store.Tip()
		status := client.Status{
			Height: tip.Height, Round: tip.Round, Hash: tip.Hash, LedgerID: tip.LedgerID, IsCaughtUp: isCaughtUp,
			QueuedCount: queuedCount, FirstHeight: s.store.FirstHeight(), Version: version.Get(),
		}
		if tip.Height > 0 {
			status.Time = tip.GetTime()
		}
		return answer{value: status, validity: validUnlessCatchingUp}, nil
	})
}

// checkRoster fails unless the node knows the roster in force. It may still lack older blocks.
func (s *Service) checkRoster() error {
	_, err := s.node.GetCurrentTip()
	return err
}

func (s *Service) listMembers(r *request) error {
	return s.serveRead(r, source{s.checkRoster, s.node.Changed}, func() (answer, error) {
		tip, _ := s.node.GetCurrentTip() // serveRead reports the error.
		members := convertSlice(tip.Configuration.Members, func(member ledger.Member) client.Member {
			return client.Member{Name: member.Name, IsRevoked: member.Revoked, IsPending: member.Pending}
		})
		return answer{value: newListStream("members", members)}, nil
	})
}
