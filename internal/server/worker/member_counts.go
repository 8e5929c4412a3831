package worker

import "slices"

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
