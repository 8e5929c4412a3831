package public

import (
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
)

// A member leaves a worker after minSharedMissCount to maxSharedMissCount blocks that lacked
// many members, this one included. The number depends on the member's key.
const minSharedMissCount, maxSharedMissCount = 2, 4

// missCause is the most likely reason for which a round lacked the member.
type missCause int

const (
	// causeUnknown means that the round's header has not arrived yet.
	causeUnknown missCause = iota
	// causeNoWorker means that another worker would not have helped.
	causeNoWorker
	causeOverload
	causeExclusion
)

// judgeMisses leaves the workers that may have excluded the member. The caller holds the mutex.
func (l *links) judgeMisses(state *chainState) {
	for _, w := range slices.Concat(l.pool.workers[:]...) {
		w.blamedRounds = slices.DeleteFunc(w.blamedRounds, func(round uint64) bool {
			cause := l.findMissCause(round, l.headers.getHeaders(state))
			if cause == causeExclusion || cause == causeOverload && w.countSharedMiss() {
				w.recordMiss(l.host.Now(), l.pool.getRoundDuration())
				w.isOverloaded = cause == causeOverload
			}
			return cause != causeUnknown
		})
	}
}

// findMissCause takes a void round, one that lacked many members, or a delay or backlog at several groups
// for overload. If all members left their workers after it, they would overload the next ones.
func (l *links) findMissCause(round uint64, headers *headerHistory) missCause {
	index, isFound := l.history.findRound(round)
	if !isFound {
		return causeNoWorker
	}
	sent := &l.history.submissions[index]
	hasBlock, isNormal := headers.checkParticipation(round)
	switch {
	case sent.outcome&protocol.OutcomeAccepted != 0:
		// The groups contradict each other.
		return causeExclusion
	case l.stall.isOverloadShared:
		return causeNoWorker
	case round > headers.latest[0].round:
		return causeUnknown
	case isNormal && bits.OnesCount8(sent.tardyGroups) <= 1:
		return causeExclusion
	case hasBlock:
		return causeOverload
	}
	return causeNoWorker
}

// recordBlame notes that a report blames w for a miss in round. Whatever becomes of the rounds, it
// raises an alarm if the history has another miss, or if w has not made up for its earlier ones.
func (l *links) recordBlame(w *workerRecord, round uint64) {
	w.blamedRounds = append(slices.Delete(w.blamedRounds, 0, max(0, len(w.blamedRounds)+1-admission.HistoryLength)), round)
	if slices.ContainsFunc(l.history.submissions, func(s submittedRound) bool { return s.Round != round && s.outcome&protocol.OutcomeMismatch != 0 }) || w.blameLevel > 0 {
		l.monitor.recordEvent(AlarmExcluded, "submissions were repeatedly not accepted, last in round %d through %s", round, w.server.Name)
	}
	w.blameLevel, w.acceptedCount = min(w.blameLevel+1, maxMissLevel), 0
}

// countSharedMiss reports whether it is the member's turn to leave w.
func (w *workerRecord) countSharedMiss() bool {
	w.sharedMissCount++
	return w.sharedMissCount >= minSharedMissCount+w.jitter%(maxSharedMissCount-minSharedMissCount+1)
}
