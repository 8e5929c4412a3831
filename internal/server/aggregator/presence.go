package aggregator

import (
	"maps"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// maxBriefMissCount is the most consecutive rounds that a running member misses in a failover or a stall.
const maxBriefMissCount = 4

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

// findNamingGroups has bit g set for each member that listMembers returns for a list of group g.
func findNamingGroups(bundles [ledger.GroupCount]*protocol.AuditBundle, listMembers func(*protocol.AuditList) []uint32) map[uint32]uint8 {
	namingGroups := map[uint32]uint8{}
	for group, bundle := range bundles {
		for index := range bundle.Lists {
			for _, member := range listMembers(&bundle.Lists[index]) {
				namingGroups[member] |= 1 << group
			}
		}
	}
	return namingGroups
}

// classifyLoad counts the distinct active members that two groups find delayed, so that neither
// one group nor a few members with many connections can cause a stride.
func (a *Aggregator) classifyLoad(bundles [ledger.GroupCount]*protocol.AuditBundle) admission.Load {
	members, delayedCount := a.Configuration.Members, 0
	for member, groups := range findNamingGroups(bundles, func(list *protocol.AuditList) []uint32 { return list.DelayedMembers }) {
		if bits.OnesCount8(groups) > 1 && int(member) < len(members) && members[member].IsActive() {
			delayedCount++
		}
	}
	return admission.ClassifyLoad(delayedCount, a.Configuration.CountActiveMembers())
}

func (a *Aggregator) recordPresence(r *round, bundles [ledger.GroupCount]*protocol.AuditBundle) {
	reachedGroups := findNamingGroups(bundles, func(list *protocol.AuditList) []uint32 { return list.PendingMembers })
	presence := Presence{Round: r.number, missCounts: map[uint32]int{}, pendingMissCounts: map[uint32]int{}, auditCount: 1}
	if r.number <= a.presence.Round+maxBriefMissCount<<ledger.MaxStrideShift {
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
