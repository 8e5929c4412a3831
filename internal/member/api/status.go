package api

import (
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

// statusHandler serves the node's status, health and roster.
type statusHandler struct {
	freshReader
	guard *guard
	// machines is Options.Machines.
	machines Machines
}

func (h statusHandler) getStatus(r *request) error {
	// The time to open the outbox shows its size.
	if !r.parseBool("stale") && h.guard.maySeeActivity(r) {
		if err := h.waitUntilOpen(r, componentOutbox); err != nil {
			return err
		}
	}
	return h.serveRead(r, h.newLedgerSource(), func() (answer, error) {
		// The tip is read last, so that an entry which the count omits is at or below it.
		isCaughtUp, queuedCount := h.checkCaughtUp() == nil, -1
		if outbox := h.node.Writer(); outbox != nil && h.guard.maySeeActivity(r) {
			queuedCount = outbox.GetQueuedCount()
		}
		tip := h.store.Tip()
		status := client.Status{
			Height: tip.Height, Round: tip.Round, Hash: tip.Hash, LedgerID: tip.LedgerID, IsCaughtUp: isCaughtUp,
			QueuedCount: queuedCount, FirstHeight: h.store.FirstHeight(), Version: version.Get(),
		}
		if tip.Height > 0 {
			status.Time = tip.GetTime()
		}
		return answer{value: status, validity: validUnlessCatchingUp}, nil
	})
}

func (h statusHandler) listMembers(r *request) error {
	return h.serveRead(r, h.newRosterSource(), func() (answer, error) {
		tip, _ := h.node.GetCurrentTip() // serveRead reports the error.
		members := convertSlice(tip.Configuration.Members, func(member ledger.Member) client.Member {
			return client.Member{Name: member.Name, IsRevoked: member.Revoked, IsPending: member.Pending}
		})
		return answer{value: newListStream("members", members)}, nil
	})
}
