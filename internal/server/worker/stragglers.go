package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

const (
	// At the deadline, an early close would leave out one of maxStragglerDivisor members.
	maxStragglerDivisor = 200
	// Once late parts have stopped arriving, it may leave out one of maxSilentDivisor.
	maxSilentDivisor = 100
	// Up to one of maxOverdueDivisor members may be missing if they have missed recent deadlines. More show a shared cause.
	maxOverdueDivisor = 8
	// A straggler that has missed two deadlines within overdueRounds is not waited for.
	overdueRounds = 16
	// stragglerRounds is how long a worker remembers a member that an early close has left out,
	// and awaitedRounds how long it waits for that member even without its early part.
	stragglerRounds, awaitedRounds = 64, 8
)

// straggler is a member whose parts have met the deadline and missed an early close.
type straggler struct {
	// round is the latest such round. isRepeated is true once two were within awaitedRounds.
	round      uint64
	isRepeated bool
	// lackedEarlyPart is true if the worker could not know then that it should wait.
	lackedEarlyPart bool
	// latePartRound is the latest closed round whose deadline its late part has met, and overdueRounds
	// are the latest two in which it has not, newest first.
	latePartRound uint64
	overdueRounds [2]uint64
}

// recordStraggler notes a part for the closed round number. The caller holds the mutex.
func (w *Worker) recordStraggler(member uint32, kind node.Kind, number uint64, now time.Time) {
	configuration := w.identity.Configuration
	if now.Sub(configuration.RoundStart(number)) >= configuration.Parameters.SubmissionDeadline {
		return
	}
	s, isKnown := w.stragglers[member]
	if s.round != number {
		s.round, s.isRepeated, s.lackedEarlyPart = number, s.isRepeated || isKnown && number <= s.round+awaitedRounds, kind == protocol.KindEarlyPart
	}
	if kind == protocol.KindLatePart {
		s.latePartRound = number
	}
	w.stragglers[member] = s
}

// canCloseEarly reports whether r, the round number, can close at elapsed after its start. Among
// thousands of members, one is nearly always slow, and waiting for it would delay all others. So
// the share that may be missing grows with time. It is larger after a silence, in which waiting has
// gained nothing, and then omits the members that have missed the previous deadline. A member that
// has met deadlines and missed two early closes is waited for. journal/world-load.md has the figures.
func (w *Worker) canCloseEarly(number uint64, r *round, elapsed time.Duration) bool {
	parameters := w.identity.Configuration.Parameters
	earliestClose := parameters.SendWindow + parameters.ReleaseInterval
	if elapsed < earliestClose {
		return false
	}
	previousNumber := w.schedule.FindPreviousRound(number)
	previous := w.rounds[previousNumber]
	wasOverdue := func(member uint32) bool {
		return previous != nil && !previous.members[member].hasLatePart && w.stragglers[member].latePartRound != previousNumber
	}
	missingCount, overdueCount, isAwaited, isOverdueAwaited := len(r.members)-r.arrivedCount, 0, false, false
	for member, s := range w.stragglers {
		if number > s.round+stragglerRounds {
			delete(w.stragglers, member)
			continue
		}
		if wasOverdue(member) && s.overdueRounds[0] != previousNumber {
			s.overdueRounds = [...]uint64{previousNumber, s.overdueRounds[0]}
			w.stragglers[member] = s
		}
		state, hasEarlyPart := r.members[member]
		if state.hasArrived || !hasEarlyPart && (!s.lackedEarlyPart || number > s.round+awaitedRounds || w.hasLeft(member, number)) {
			continue
		}
		if !hasEarlyPart {
			if missingCount++; wasOverdue(member) {
				overdueCount++
			}
		}
		isOftenOverdue := s.overdueRounds[1] != 0 && number <= s.overdueRounds[1]+overdueRounds
		isAwaited, isOverdueAwaited = isAwaited || s.isRepeated && !isOftenOverdue, isOverdueAwaited || s.isRepeated && isOftenOverdue
	}
	if isAwaited {
		return false
	}
	isSilent := w.identity.Configuration.RoundStart(number).Add(elapsed).Sub(r.arrivalTime) >= parameters.ReleaseInterval/3
	// A silence among few members is no evidence, and the members of a failed server have no previous round here.
	if isSilent && len(r.members) >= maxSilentDivisor && missingCount*maxOverdueDivisor <= len(r.members) && number > w.failoverRound {
		for member, state := range r.members {
			if !state.hasArrived && wasOverdue(member) {
				overdueCount++
			}
		}
		if (missingCount-overdueCount)*maxSilentDivisor <= len(r.members) {
			return true
		}
	}
	return !isOverdueAwaited &&
		time.Duration(missingCount*maxStragglerDivisor)*(parameters.SubmissionDeadline-earliestClose) <= time.Duration(len(r.members))*(elapsed-earliestClose)
}

// hasLeft reports whether member has submitted here, but not in the two used rounds before number.
func (w *Worker) hasLeft(member uint32, number uint64) bool {
	session := w.submitters[member]
	return session != nil && session.arrivalRound < w.schedule.FindEarlierRound(number, 2)
}
