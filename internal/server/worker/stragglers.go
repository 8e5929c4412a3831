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
}

// recordStraggler notes a part for the closed round number. The caller holds the mutex.
func (w *Worker) recordStraggler(member uint32, kind node.Kind, number uint64, now time.Time) {
	configuration := w.identity.Configuration
	previous, isKnown := w.stragglers[member]
	if now.Sub(configuration.RoundStart(number)) < configuration.Parameters.SubmissionDeadline && previous.round != number {
		w.stragglers[member] = straggler{round: number, isRepeated: previous.isRepeated || isKnown && number <= previous.round+awaitedRounds, lackedEarlyPart: kind == protocol.KindEarlyPart}
	}
}

// canCloseEarly reports whether r, the round number, can close at elapsed after its start. Among
// thousands of members, one is nearly always slow, and waiting for it would delay all others. So
// the share that may be missing grows with time, and is larger after a silence, in which waiting has
// gained nothing. A member that this has hit twice is waited for. journal/world-load.md has the figures.
func (w *Worker) canCloseEarly(number uint64, r *round, elapsed time.Duration) bool {
	parameters := w.identity.Configuration.Parameters
	earliestClose := parameters.SendWindow + parameters.ReleaseInterval
	missingCount, isAwaited := len(r.members)-r.arrivedCount, false
	for member, s := range w.stragglers {
		switch state, hasEarlyPart := r.members[member]; {
		case number > s.round+stragglerRounds:
			delete(w.stragglers, member)
		case hasEarlyPart:
			isAwaited = isAwaited || s.isRepeated && !state.hasArrived
		case s.lackedEarlyPart && number <= s.round+awaitedRounds && !w.hasLeft(member, number):
			missingCount, isAwaited = missingCount+1, isAwaited || s.isRepeated
		}
	}
	silence := w.identity.Configuration.RoundStart(number).Add(elapsed).Sub(r.arrivalTime)
	return !isAwaited && elapsed >= earliestClose && (silence >= parameters.ReleaseInterval/3 && missingCount*maxSilentDivisor <= len(r.members) ||
		time.Duration(missingCount*maxStragglerDivisor)*(parameters.SubmissionDeadline-earliestClose) <= time.Duration(len(r.members))*(elapsed-earliestClose))
}

// hasLeft reports whether member has submitted here, but not in the two used rounds before number.
func (w *Worker) hasLeft(member uint32, number uint64) bool {
	session := w.submitters[member]
	return session != nil && session.arrivalRound < w.schedule.FindEarlierRound(number, 2)
}
