package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

const (
	// At the deadline, an early close would leave out one of maxStragglerDivisor members.
	maxStragglerDivisor = 200
	// Once late parts have stopped arriving, it may leave out one of maxSilentDivisor, and maxSilentFactor times as many at the deadline.
	maxSilentDivisor, maxSilentFactor = 100, 3
	// Up to one of maxOverdueDivisor members may be missing if they have missed the previous deadline. More show a shared cause.
	maxOverdueDivisor = 8
	// A member is waited for if it was a straggler in minSlowCount of the last awaitedRounds used rounds.
	minSlowCount, awaitedRounds = 6, 8
	// The slowest of serversPerGraceInterval servers is about one ReleaseInterval behind the median, and that of any number maxGraceIntervals.
	serversPerGraceInterval, maxGraceIntervals = 12, 2
)

// straggler is a member whose parts have met the deadline, but not the time of an early close.
type straggler struct {
	// rounds are the latest such rounds, newest first.
	rounds [awaitedRounds]uint64
	// lackedEarlyPart is true if the worker could not know then that it should wait.
	lackedEarlyPart bool
	// latePartRound is the latest closed round whose deadline its late part has met.
	latePartRound uint64
}

func (s *straggler) addRound(number uint64) {
	if s.rounds[0] < number {
		copy(s.rounds[1:], s.rounds[:])
		s.rounds[0] = number
	}
}

// recordStraggler notes a part for the closed round number. The caller holds the mutex.
func (w *Worker) recordStraggler(member uint32, kind node.Kind, number uint64, now time.Time) {
	configuration := w.identity.Configuration
	if now.Sub(configuration.RoundStart(number)) >= configuration.Parameters.SubmissionDeadline {
		return
	}
	s := w.stragglers[member]
	if s.rounds[0] < number {
		s.lackedEarlyPart = kind == protocol.KindEarlyPart
	}
	if s.addRound(number); kind == protocol.KindLatePart {
		s.latePartRound = number
	}
	w.stragglers[member] = s
}

// canCloseEarly reports whether r, the round number, can close at elapsed after its start. Among
// thousands of members, one is nearly always slow, and waiting for it would delay all others. So
// a few may be missing, unless one of them is slow in most rounds and would otherwise never take part.
// journal/critical-path.md has the figures.
func (w *Worker) canCloseEarly(number uint64, r *round, elapsed time.Duration) bool {
	parameters := w.identity.Configuration.Parameters
	if elapsed < parameters.SendWindow+parameters.ReleaseInterval {
		return false
	}
	previousNumber, firstNumber := w.schedule.FindPreviousRound(number), max(1, w.schedule.FindEarlierRound(number, awaitedRounds))
	previous := w.rounds[previousNumber]
	wasOverdue := func(member uint32) bool {
		return previous != nil && !previous.members[member].hasLatePart && w.stragglers[member].latePartRound != previousNumber
	}
	missingCount, overdueCount := len(r.members)-r.arrivedCount, 0
	var awaited []uint32
	for member, s := range w.stragglers {
		if s.rounds[0] < firstNumber {
			delete(w.stragglers, member)
			continue
		}
		if s.rounds[0] == previousNumber && wasOverdue(member) {
			s.rounds[copy(s.rounds[:], s.rounds[1:])] = 0 // The wait was in vain.
			w.stragglers[member] = s
		}
		state, hasEarlyPart := r.members[member]
		if state.hasArrived || !hasEarlyPart && (!s.lackedEarlyPart || w.hasLeft(member, number)) {
			continue
		}
		if !hasEarlyPart {
			if missingCount++; wasOverdue(member) {
				overdueCount++
			}
		}
		if s.rounds[minSlowCount-1] >= firstNumber {
			awaited = append(awaited, member)
		}
	}
	countOverdue := func() int {
		for member, state := range r.members {
			if !state.hasArrived && wasOverdue(member) {
				overdueCount++
			}
		}
		return overdueCount
	}
	if !w.canLeaveOut(number, r, elapsed, missingCount, countOverdue) {
		return false
	}
	for _, member := range awaited {
		s := w.stragglers[member]
		s.addRound(number)
		w.stragglers[member] = s
	}
	return len(awaited) == 0
}

// canLeaveOut reports whether few enough members are missing. That share grows with time. It is larger after a
// silence, in which waiting has gained nothing, and then omits the members that have missed the previous deadline.
func (w *Worker) canLeaveOut(number uint64, r *round, elapsed time.Duration, missingCount int, countOverdue func() int) bool {
	configuration := w.identity.Configuration
	parameters, memberCount := configuration.Parameters, len(r.members)
	earliestClose := parameters.SendWindow + parameters.ReleaseInterval
	// The round waits for the slowest server anyway.
	graceIntervals := min(protocol.CountPreferredServers(&configuration.Groups[w.identity.Self.Group])/serversPerGraceInterval, maxGraceIntervals)
	graceEnd := earliestClose + time.Duration(graceIntervals)*parameters.ReleaseInterval
	if elapsed < graceEnd {
		return missingCount == 0
	}
	isSilent := configuration.RoundStart(number).Add(elapsed).Sub(r.arrivalTime) >= parameters.ReleaseInterval/3
	// A silence among few members is no evidence, and the members of a failed server have no previous round here.
	if isSilent && memberCount >= maxSilentDivisor && missingCount*maxOverdueDivisor <= memberCount && number > w.failoverRound {
		factor := 1 + (maxSilentFactor-1)*float64(elapsed-graceEnd)/float64(max(1, parameters.SubmissionDeadline-graceEnd))
		if float64((missingCount-countOverdue())*maxSilentDivisor) <= factor*float64(memberCount) {
			return true
		}
	}
	return time.Duration(missingCount*maxStragglerDivisor)*(parameters.SubmissionDeadline-earliestClose) <= time.Duration(memberCount)*(elapsed-earliestClose)
}

// hasLeft reports whether member has submitted here, but not in the two used rounds before number.
func (w *Worker) hasLeft(member uint32, number uint64) bool {
	session := w.submitters[member]
	return session != nil && session.arrivalRound < w.schedule.FindEarlierRound(number, 2)
}
