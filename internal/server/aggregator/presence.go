package aggregator

import (
	"maps"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// maxBriefMissCount is the most consecutive rounds that a running member misses in a failover or a stall.
const maxBriefMissCount = 4

// maxTermBreakRounds is the most used rounds between two audits of one term as aggregator.
const maxTermBreakRounds = 4 * maxBriefMissCount

// Presence describes who took part in the latest round that a replica audited.
type Presence struct {
	// Round is 0 before the first audit.
	Round uint64
	// AbsentMembers are the active members that were not accepted, and ConnectedPendingMembers
	// the pending ones that reached all three groups in it or in one of the previous maxBriefMissCount
	// audits. Both are in roster order.
	AbsentMembers, ConnectedPendingMembers []uint32
	// BrieflyAbsentMembers are the AbsentMembers that one of the previous maxBriefMissCount audits accepted.
	BrieflyAbsentMembers []uint32
	// IsProvisional means that a member has missed every audit of this term as aggregator, and that those are few.
	IsProvisional bool
	// missCounts has the consecutive misses of AbsentMembers, and pendingMissCounts those of ConnectedPendingMembers.
	missCounts, pendingMissCounts map[uint32]int
	auditCount                    int
}

// GetPresence returns the latest Presence, which is immutable.
func (a *Aggregator) GetPresence() Presence { return a.presence }

// findReachedGroups has bit g set for each pending member that a list of group g names.
func findReachedGroups(bundles [ledger.GroupCount]*protocol.AuditBundle) map[uint32]uint8 {
	reachedGroups := map[uint32]uint8{}
	for group, bundle := range bundles {
		for _, list := range bundle.Lists {
			for _, member := range list.PendingMembers {
				reachedGroups[member] |= 1 << group
			}
		}
	}
	return reachedGroups
}

func (a *Aggregator) recordPresence(r *round, bundles [ledger.GroupCount]*protocol.AuditBundle) {
	reachedGroups := findReachedGroups(bundles)
	presence := Presence{Round: r.number, missCounts: map[uint32]int{}, pendingMissCounts: map[uint32]int{}, auditCount: 1}
	if a.GetSchedule().FindEarlierRound(r.number, maxTermBreakRounds) <= a.presence.Round {
		presence.auditCount += a.presence.auditCount
	}
	for index := range uint32(len(a.Configuration.Members)) {
		switch member := &a.Configuration.Members[index]; {
		case r.audit.members[index].isAccepted || member.Revoked:
		case member.IsActive():
			presence.AbsentMembers = append(presence.AbsentMembers, index)
			presence.missCounts[index] = a.presence.missCounts[index] + 1
			switch missCount := presence.missCounts[index]; {
			case missCount > maxBriefMissCount:
			case missCount >= presence.auditCount:
				presence.IsProvisional = true
			default:
				presence.BrieflyAbsentMembers = append(presence.BrieflyAbsentMembers, index)
			}
		case reachedGroups[index] == 1<<ledger.GroupCount-1:
			presence.pendingMissCounts[index] = 0
		case presence.auditCount > 1:
			if missCount, wasConnected := a.presence.pendingMissCounts[index]; wasConnected && missCount < maxBriefMissCount {
				presence.pendingMissCounts[index] = missCount + 1
			}
		}
	}
	presence.ConnectedPendingMembers = slices.Sorted(maps.Keys(presence.pendingMissCounts))
	a.presence = presence
}
