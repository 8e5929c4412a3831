package aggregator

import (
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Presence describes who took part in the latest round that a replica audited.
type Presence struct {
	// Round is 0 before the first audit.
	Round uint64
	// AbsentMembers are the active members that were not accepted, and ConnectedPendingMembers
	// the pending ones that reached all three groups. Both are in roster order.
	AbsentMembers, ConnectedPendingMembers []uint32
}

// GetPresence returns the latest Presence, which is immutable.
func (a *Aggregator) GetPresence() Presence { return a.presence }

func (a *Aggregator) recordPresence(r *round, bundles [ledger.GroupCount]*protocol.AuditBundle) {
	reachedGroups := map[uint32]uint8{}
	for group, bundle := range bundles {
		for _, list := range bundle.Lists {
			for _, member := range list.PendingMembers {
				reachedGroups[member] |= 1 << group
			}
		}
	}
	presence := Presence{Round: r.number}
	for index := range uint32(len(a.Configuration.Members)) {
		switch member := &a.Configuration.Members[index]; {
		case r.audit.members[index].isAccepted || member.Revoked:
		case member.IsActive():
			presence.AbsentMembers = append(presence.AbsentMembers, index)
		case reachedGroups[index] == 1<<ledger.GroupCount-1:
			presence.ConnectedPendingMembers = append(presence.ConnectedPendingMembers, index)
		}
	}
	a.presence = presence
}
