package public

import (
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
)

const (
	// A worker gets a penalty once its misses weigh penaltyWeight. Each accepted submission subtracts 1.
	penaltyWeight = 20
	// doubtfulWeight is that of a miss which the member's path or an overload may have caused. Three in a row suffice.
	doubtfulWeight = 8
)

// missRecord holds the rounds that lacked the member and for which one worker is blamed.
type missRecord struct {
	// pendingRounds are those that judgeMisses has yet to weigh.
	pendingRounds []uint64
	weight        int
	// blameLevel rises with each of them, and falls like the worker's penaltyLevel.
	blameLevel, acceptedCount int
}

func (w *workerRecord) recordAcceptance() {
	m := &w.misses
	m.weight, m.acceptedCount = max(0, m.weight-1), m.acceptedCount+1
	if m.acceptedCount >= levelDecayRounds {
		w.penaltyLevel, m.blameLevel, m.acceptedCount = max(w.penaltyLevel-1, 0), max(m.blameLevel-1, 0), 0
	}
}

// judgeMisses leaves the workers that may have excluded the member. The caller holds the mutex.
func (l *links) judgeMisses(state *chainState) {
	now, headers := l.host.Now(), l.headers.getHeaders(state)
	for _, w := range slices.Concat(l.pool.workers[:]...) {
		m := &w.misses
		m.pendingRounds = slices.DeleteFunc(m.pendingRounds, func(round uint64) bool {
			weight, isKnown := l.weighMiss(round, headers)
			if m.weight += weight; m.weight >= penaltyWeight {
				m.weight = 0
				l.pool.suspectWorker(w, now, func() { w.addPenalty(now, l.pool.getRoundDuration()) })
			}
			return isKnown
		})
	}
}

// weighMiss returns how strongly the miss of round points at the blamed worker. isKnown is false
// until the round's header has arrived. If all members left their workers in an overload, they would overload the next ones.
func (l *links) weighMiss(round uint64, headers *headerHistory) (weight int, isKnown bool) {
	index, isFound := l.history.findRound(round)
	if !isFound {
		return 0, true
	}
	sent := &l.history.submissions[index]
	hasBlock, isNormal := headers.checkParticipation(round)
	switch {
	case sent.outcome&protocol.OutcomeAccepted != 0 && sent.tardyGroups == 0:
		// The groups contradict each other. A worker that blames itself may only repeat the verdict of
		// an aggregator that voids the round, to drive the member back to its own worker.
		return penaltyWeight, true
	case round > headers.latest[0].round:
		return 0, false
	case !hasBlock || sent.wasStalled || !isNormal && (headers.schedule.IsPaced() || l.isOverloadShared()):
		return 0, true
	case !isNormal || sent.hasLossyPath || bits.OnesCount8(sent.tardyGroups) > 1:
		return doubtfulWeight, true
	}
	return penaltyWeight, true
}

// recordBlame notes that a report blames w for a miss in round. Whatever becomes of the rounds, it
// raises an alarm if the history has another miss, or if w has not made up for its earlier ones.
func (l *links) recordBlame(w *workerRecord, round uint64) {
	m := &w.misses
	m.pendingRounds = append(slices.Delete(m.pendingRounds, 0, max(0, len(m.pendingRounds)+1-admission.HistoryLength)), round)
	if slices.ContainsFunc(l.history.submissions, func(s submittedRound) bool { return s.Round != round && s.outcome&protocol.OutcomeMismatch != 0 }) || m.blameLevel > 0 {
		l.monitor.recordEvent(AlarmExcluded, "submissions were repeatedly not accepted, last in round %d through %s", round, w.server.Name)
	}
	m.blameLevel, m.acceptedCount = min(m.blameLevel+1, maxPenaltyLevel), 0
}
