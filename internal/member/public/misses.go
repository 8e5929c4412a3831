package public

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
)

// A member leaves a worker after minSharedMissCount to maxSharedMissCount blocks that lacked
// many members, this one included. The number depends on the member's key.
const minSharedMissCount, maxSharedMissCount = 2, 4

// judgeMisses acts on the misses whose rounds the headers have reached. A void round, or one
// that lacked many members, is more likely overload than exclusion. If all members left their
// workers after it, they would overload the next ones. The caller holds the mutex.
func (l *links) judgeMisses(state *chainState) {
	headers := l.headers.getHeaders(state)
	for _, workers := range l.pool.workers {
		for _, w := range workers {
			w.blamedRounds = slices.DeleteFunc(w.blamedRounds, func(round uint64) bool {
				hasBlock, isNormal := headers.checkParticipation(round)
				if hasBlock && (isNormal || w.countSharedMiss()) {
					w.recordMiss(l.host.Now(), l.pool.getRoundDuration())
				}
				return round <= headers.latest[0].round
			})
		}
	}
}

// recordBlame notes that a report blames w for a miss in round. The second recent miss raises an
// alarm, whatever becomes of the rounds.
func (l *links) recordBlame(w *workerRecord, round uint64) {
	w.blamedRounds = append(slices.Delete(w.blamedRounds, 0, max(0, len(w.blamedRounds)+1-admission.HistoryLength)), round)
	if slices.ContainsFunc(l.history.listLatest(levelDecayRounds), func(s submission) bool { return s.Round != round && s.outcome&protocol.OutcomeMismatch != 0 }) || w.missLevel > 0 {
		l.monitor.recordEvent(AlarmExcluded, "submissions were repeatedly not accepted, last in round %d through %s", round, w.server.Name)
	}
}

// countSharedMiss reports whether it is the member's turn to leave w.
func (w *workerRecord) countSharedMiss() bool {
	w.sharedMissCount++
	return w.sharedMissCount >= minSharedMissCount+w.jitter%(maxSharedMissCount-minSharedMissCount+1)
}
