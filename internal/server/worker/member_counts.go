package worker

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
)

const (
	// maxUsualLag is the number of certified blocks that a distant member can lack at its late part.
	maxUsualLag = 2
	// minDelayCount is the number of consecutive submissions that make a delay lasting.
	minDelayCount = 4
)

// recordLag counts the consecutive blocks at which the session's late part, the latest of
// which has header, was overdue or showed that its member lags. The caller holds the mutex.
func (s *Session) recordLag(header protocol.SubmissionHeader) {
	switch w := s.worker; {
	case header.Round > w.closedRound && header.Height+maxUsualLag >= w.height:
		s.delayCount = 0
	case s.delayHeight != w.height:
		s.delayCount, s.delayHeight = s.delayCount+1, w.height
	}
}

// CountMembers returns the number of active members that have submitted shortly before round
// number, and how many of them have missed the deadline or lack recent blocks.
func (w *Worker) CountMembers(number uint64) (memberCount, overdueCount uint32) {
	if w.identity == nil {
		return 0, 0
	}
	configuration := w.identity.Configuration
	isActive := func(s *Session) bool { return configuration.Members[s.member].IsActive() }
	isOverdue := func(s *Session) bool {
		isOverdue := s.arrivalTime.Sub(configuration.RoundStart(min(s.header.Round, s.arrivalRound))) > configuration.Parameters.SubmissionDeadline
		return isActive(s) && s.header.ConfigurationSequence == configuration.Sequence && (isOverdue || s.delayCount >= minDelayCount)
	}
	incomplete := w.listIncompleteMembers(number)
	return countDistinct(w.listRecentMembers(number, isActive), incomplete), countDistinct(w.listRecentMembers(number, isOverdue), incomplete)
}

// CountStagedMembers returns how many of the members of CountMembers report the executable of the next protocol.
func (w *Worker) CountStagedMembers(number uint64) uint32 {
	if w.identity == nil {
		return 0
	}
	return countDistinct(w.listRecentMembers(number, func(s *Session) bool {
		return s.header.IsUpgradeStaged && w.identity.Configuration.Members[s.member].IsActive()
	}), nil)
}

// listIncompleteMembers returns the members of which round number has only the early part.
func (w *Worker) listIncompleteMembers(number uint64) (members []uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if r := w.rounds[number]; r != nil {
		for member, state := range r.members {
			if !state.hasArrived {
				members = append(members, member)
			}
		}
	}
	return members
}

func countDistinct(lists ...[]uint32) uint32 {
	members := slices.Concat(lists...)
	slices.Sort(members)
	return uint32(len(slices.Compact(members)))
}
