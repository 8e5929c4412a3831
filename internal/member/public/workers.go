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
	// minAvoidRounds is how long a worker is avoided after its first miss. The
	// time doubles with each further miss, up to maxMissLevel.
	minAvoidRounds = 4
	maxMissLevel   = 10
	// disconnectMissLevel is the level from which an avoided worker is not even
	// kept as the standby.
	disconnectMissLevel = 3
	// levelDecayRounds is the number of accepted submissions that lower a worker's level.
	levelDecayRounds = 30
	// maxRedialRounds bounds the backoff between dials of one worker.
	maxRedialRounds = 4
	// standbySpreadRounds is the least number of rounds over which the members of a failed
	// worker dial a new standby. With one round per membersPerSpreadRound members of a worker,
	// their handshakes add about 2% to its load.
	standbySpreadRounds, membersPerSpreadRound = 8, 64
)

// workerRecord is the member's experience with one worker. All of it is public:
// the worker's group can observe the same.
type workerRecord struct {
	server ledger.Server
	// connection is nil if there is none, open or in progress.
	connection *connection
	// failureCount is the number of connections that ended since the last welcome.
	failureCount int
	// failure is the cause of the latest of them.
	failure    string
	redialTime time.Duration
	// jitter varies with the member, so that the members of an overloaded worker neither
	// leave nor return together.
	jitter int
	// blamedRounds are the rounds of the misses that judgeMisses has yet to see.
	blamedRounds []uint64
	// sharedMissCount is the number of misses in rounds that lacked many members, since the
	// latest change of missLevel. isOverloaded is true if those have caused the latest avoidance.
	sharedMissCount int
	isOverloaded    bool
	// blameLevel rises with each round for which the worker is blamed, and missLevel with each for
	// which the member leaves it.
	blameLevel, missLevel int
	avoidUntil            time.Duration
	acceptedCount         int
	isolation             isolationRecord
}

func (w *workerRecord) isReady() bool { return w.connection != nil && w.connection.isWelcomed }

// avoid makes the member prefer other workers for a few rounds.
func (w *workerRecord) avoid(now, roundDuration time.Duration) {
	w.avoidUntil = max(w.avoidUntil, now+roundDuration*time.Duration(minAvoidRounds+w.jitter%minAvoidRounds))
}

func (w *workerRecord) recordMiss(now, roundDuration time.Duration) {
	w.avoid(now, roundDuration<<w.missLevel)
	w.missLevel, w.acceptedCount = min(w.missLevel+1, maxMissLevel), 0
	w.sharedMissCount, w.isOverloaded = 0, false
}

func (w *workerRecord) recordAcceptance(round uint64) {
	if w.connection != nil && w.connection.sentRound == round {
		w.connection.isAccepted = true
	}
	w.acceptedCount++
	if w.acceptedCount >= levelDecayRounds {
		w.missLevel, w.acceptedCount, w.sharedMissCount = max(w.missLevel-1, 0), 0, 0
		w.blameLevel = max(w.blameLevel-1, 0)
	}
}

// compareAvoidance orders workers by the end of their avoidance.
func compareAvoidance(a, b *workerRecord, now time.Duration) int {
	return cmp.Compare(max(a.avoidUntil, now), max(b.avoidUntil, now))
}

func compareIsolation(a, b *workerRecord, now time.Duration) int {
	return cmp.Compare(a.isolation.getLevel(now), b.isolation.getLevel(now))
}

// selectActive returns the ready worker that gets the next submission: one that
// has answered the previous one, then the least recently and least strongly isolated one, then the one whose
// avoidance ends first, then one without a backlog, then the preferred one. workers is in order of preference.
func selectActive(workers []*workerRecord, now time.Duration) *workerRecord {
	var best *workerRecord
	for _, w := range workers {
		if w.isReady() && (best == nil || cmp.Or(
			cmp.Compare(w.connection.countOverdueAnswers(now), best.connection.countOverdueAnswers(now)),
			cmp.Compare(max(w.isolation.standbyUntil, now), max(best.isolation.standbyUntil, now)),
			compareIsolation(w, best, now),
			compareAvoidance(w, best, now),
			cmp.Compare(w.connection.backlogCount, best.connection.backlogCount)) < 0) {
			best = w
		}
	}
	return best
}

// hasHealthyConnection reports whether one of workers is ready, is neither avoided nor isolated, and
// has answered every submission before the latest.
func hasHealthyConnection(workers []*workerRecord, now time.Duration) bool {
	return slices.ContainsFunc(workers, func(w *workerRecord) bool {
		return w.isReady() && max(w.avoidUntil, w.isolation.standbyUntil) <= now && w.isolation.getLevel(now) == isolationNone && w.connection.unansweredCount <= 1
	})
}

// selectConnected returns the workers that the member should have connections
// to: the first two that work, and those before them that are due for a redial.
func selectConnected(workers []*workerRecord, now time.Duration) []*workerRecord {
	getBanEnd := func(w *workerRecord) time.Duration {
		if w.missLevel < disconnectMissLevel {
			return now
		}
		return max(w.avoidUntil, now)
	}
	ranked := slices.SortedStableFunc(slices.Values(workers), func(a, b *workerRecord) int {
		return cmp.Or(compareIsolation(a, b, now), cmp.Compare(getBanEnd(a), getBanEnd(b)))
	})
	isCutOff := !slices.ContainsFunc(workers, (*workerRecord).isReady)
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
