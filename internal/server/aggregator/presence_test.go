package aggregator

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestPendingMemberStaysConnectedForFourMissedRounds(t *testing.T) {
	var a Aggregator
	a.Identity = &protocol.Identity{Configuration: ledgertest.New(ledgertest.Options{}).Genesis.Configuration}
	a.Configuration.Members[1].Pending = true
	a.GetSchedule = func() *admission.Schedule { return new(admission.Schedule) }
	for _, test := range []struct {
		round                            uint64
		reachedGroupCount, expectedCount int
	}{
		{1, 2, 0}, {2, 3, 1}, {3, 2, 1}, {4, 0, 1}, {5, 2, 1}, {6, 2, 1}, {7, 2, 0},
		// An audit of an earlier term as aggregator does not count.
		{8, 3, 1}, {100, 2, 0},
	} {
		var bundles [ledger.GroupCount]*protocol.AuditBundle
		for group := range bundles {
			bundles[group] = new(protocol.AuditBundle)
			if group < test.reachedGroupCount {
				bundles[group].Lists = []protocol.AuditList{{PendingMembers: []uint32{1}}}
			}
		}
		a.recordPresence(&round{number: test.round, audit: &auditResult{members: make([]acceptance, len(a.Configuration.Members))}}, bundles)
		testutil.RequireEqual(t, fmt.Sprint("connected pending members in round ", test.round), len(a.GetPresence().ConnectedPendingMembers), test.expectedCount)
	}
}
