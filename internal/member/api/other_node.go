package api

// A node that returns from an absence scans the missed blocks before workers can report another node
// with its key. Until then, it does not know whether a public entry in them is missing from its lists.

import (
	"fmt"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
)

// findUndecidedHeight returns the first scanned block that such a report can still make an omission of search, or 0.
func (search recordSearch) findUndecidedHeight() uint64 {
	node := search.view.node
	if search.components&componentSent == 0 || search.counterparty != "" || search.view.checkOpen(componentOutbox|componentSent) != nil {
		return 0
	}
	height := node.Sent().GetUnknownEntryHeight()
	if height == 0 {
		return 0
	}
	return node.Writer().FindUndecidedAbsence(height)
}

// checkAbsenceDecided follows the check of a read barrier. It fails unless findUndecidedHeight
// is 0, or no decision is to be expected: only further blocks of an active member end an absence.
func (search recordSearch) checkAbsenceDecided() error {
	height := search.findUndecidedHeight()
	if height == 0 {
		return nil
	}
	health, tip := search.view.node.GetHealth(), search.view.store.Tip()
	hasNoBlocks := health.IsPaused || health.Round > tip.Round+protocol.GetAttemptWindow(tip.Configuration.Parameters.RoundDuration)*health.Gap.GetMaxDistance()
	if !health.IsDuplicate && (hasNoBlocks || health.Membership != mailbox.MembershipActive) {
		return nil
	}
	return fmt.Errorf("the node has yet to learn whether another node with its key has saved public entries from height %d on", height)
}
