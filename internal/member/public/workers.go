package public

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxConnectionsPerGroup also counts dials of workers that failed before.
	maxConnectionsPerGroup = 4
	// A suspicion lasts for minSuspicionRounds to twice that, depending on the member's key.
	minSuspicionRounds = 4
	// Each penalty doubles the suspicion of the next one, up to maxPenaltyLevel times.
	maxPenaltyLevel = 10
	// levelDecayRounds is the number of accepted submissions that lower a worker's level.
	levelDecayRounds = 30
	// maxRedialRounds bounds the backoff between dials of one worker.
	maxRedialRounds = 4
)

// workerState orders the workers of a group, best first.
//
//	backoff -> dialing    the worker is among the first two that are not suspect, and redialTime has passed
//	dialing -> ready      its welcome arrives
//	ready   -> suspect    a report is overdue (timeout.go), it is blamed (misses.go), or ejected (ejection.go)
//	suspect -> ready      it has answered, and the suspicion has ended
//	any     -> backoff    the connection ends, or has been replaced
type workerState int

const (
	stateReady workerState = iota
	stateSuspect
	stateDialing
	stateBackoff
)

// workerRecord is the member's experience with one worker. All of it is public:
// the worker's group can observe the same. Its times are monotonic.
type workerRecord struct {
	id     ledger.ServerID
	server ledger.Server
	// jitter varies with the member, so that the members of a worker do not return together.
	jitter int
	// connection is nil if there is none, open or in progress.
	connection *connection
	// spare and hasBacklog are described in spare.go.
	spare      *connection
	hasBacklog bool
	// failureCount is the number of connections that ended since the last welcome, the latest because of failure.
	failureCount int
	failure      string
	redialTime   time.Duration

	// The worker is suspect until penaltyEnd by the member's own evidence, and until ejectionEnd by the servers'.
	penaltyEnd, ejectionEnd time.Duration
	penaltyLevel            int
	answerDelay             delayEstimate
	misses                  missRecord
}

func (w *workerRecord) isConnected() bool { return w.connection != nil && w.connection.isWelcomed }

// getSuspicionEnd returns now if there is no suspicion.
func (w *workerRecord) getSuspicionEnd(now time.Duration) time.Duration {
	return max(now, w.penaltyEnd, w.ejectionEnd)
}

func (w *workerRecord) getState(now time.Duration) workerState {
	switch {
	case w.connection == nil:
		return stateBackoff
	case !w.connection.isWelcomed:
		return stateDialing
	case w.connection.isOverdue || now < w.getSuspicionEnd(now):
		return stateSuspect
	}
	return stateReady
}

func (w *workerRecord) getSuspicionDuration(roundDuration time.Duration) time.Duration {
	return roundDuration * time.Duration(minSuspicionRounds+w.jitter%minSuspicionRounds)
}

// addPenalty makes the worker suspect, for twice as long as its previous penalty did.
func (w *workerRecord) addPenalty(now, roundDuration time.Duration) {
	w.penaltyEnd = max(w.penaltyEnd, now+w.getSuspicionDuration(roundDuration)<<w.penaltyLevel)
	w.penaltyLevel, w.misses.acceptedCount = min(w.penaltyLevel+1, maxPenaltyLevel), 0
}

// selectActive returns the connected worker that gets the next submission: the first ready one. Among
// suspects it prefers those that answer, and then the suspicion that ends first. workers is in order of preference.
func selectActive(workers []*workerRecord, now time.Duration) *workerRecord {
	var best *workerRecord
	for _, w := range workers {
		if w.isConnected() && (best == nil || cmp.Or(
			cmp.Compare(w.connection.countOverdueAnswers(), best.connection.countOverdueAnswers()),
			cmp.Compare(w.getSuspicionEnd(now), best.getSuspicionEnd(now)),
			cmp.Compare(w.connection.backlogCount, best.connection.backlogCount)) < 0) {
			best = w
		}
	}
	return best
}

// hasReadyWorker reports whether one of workers is ready, and has answered every submission before the latest.
func hasReadyWorker(workers []*workerRecord, now time.Duration) bool {
	return slices.ContainsFunc(workers, func(w *workerRecord) bool { return w.getState(now) == stateReady && w.connection.unansweredCount <= 1 })
}

// selectConnected returns the workers that the member should have connections to: the first two
// that work, with the suspects last, and those before them that are due for a redial.
func selectConnected(workers []*workerRecord, now time.Duration) []*workerRecord {
	ranked := slices.SortedStableFunc(slices.Values(workers), func(a, b *workerRecord) int {
		return cmp.Compare(a.getSuspicionEnd(now), b.getSuspicionEnd(now))
	})
	isCutOff := !slices.ContainsFunc(workers, (*workerRecord).isConnected)
	if isCutOff {
		slices.SortStableFunc(ranked, func(a, b *workerRecord) int { return cmp.Compare(a.failureCount, b.failureCount) })
	}
	var selected []*workerRecord
	workingCount := 0
	for _, w := range ranked {
		if workingCount == protocol.ConnectionsPerGroup {
			break
		}
		switch {
		case w.failureCount == 0:
			selected = append(selected, w)
			workingCount++
		case len(selected)-workingCount == maxConnectionsPerGroup-protocol.ConnectionsPerGroup:
		case w.connection != nil || isCutOff || now >= w.redialTime:
			selected = append(selected, w)
		}
	}
	return selected
}
