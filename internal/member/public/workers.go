package public

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// connectionsPerGroup counts the active connection and the standby.
	connectionsPerGroup = 2
	// maxConnectionsPerGroup also counts dials of workers that failed before.
	maxConnectionsPerGroup = 4
	// minAvoidRounds is how long a worker is avoided after its first miss. The
	// time doubles with each further miss, up to maxMissLevel.
	minAvoidRounds = 4
	maxMissLevel   = 10
	// alarmMissLevel is the miss level of one worker that raises an alarm.
	alarmMissLevel = 2
	// disconnectMissLevel is the level from which an avoided worker is not even
	// kept as the standby.
	disconnectMissLevel = 3
	// levelDecayRounds is the number of accepted submissions that lower a worker's level.
	levelDecayRounds = 30
	// maxRedialRounds bounds the backoff between dials of one worker.
	maxRedialRounds = 4
	// standbySpreadRounds is the number of rounds over which the members of a failed
	// worker dial a new standby, so that their handshakes do not delay collection.
	standbySpreadRounds = 8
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
	// extraAvoidRounds varies with the member, so that the members who left an
	// overloaded worker together do not return together.
	extraAvoidRounds int
	// missLevel rises with each round for which the worker is blamed.
	missLevel     int
	avoidUntil    time.Duration
	acceptedCount int
}

// orderWorkers returns the indices of workerCount workers in the order in which
// member prefers them. First choices are spread evenly, and so are the second
// choices of the members of one worker.
func orderWorkers(member uint32, workerCount int) []int {
	first, rotation := int(member)%workerCount, int(member)/workerCount
	order := []int{first}
	for step := range workerCount - 1 {
		order = append(order, (first+1+(rotation+step)%(workerCount-1))%workerCount)
	}
	return order
}

// orderServers returns the indices of a group's servers in the order in which member
// prefers them. Replicas come last once the group has twice as many stand-alone
// workers, so that members' frames do not delay the lists and tables of a large group.
func orderServers(member uint32, group *ledger.Group) []int {
	replicaCount, workerCount := len(group.Replicas), len(group.Workers)
	if workerCount < 2*replicaCount {
		return orderWorkers(member, replicaCount+workerCount)
	}
	order := orderWorkers(member, workerCount)
	for index := range order {
		order[index] += replicaCount
	}
	return append(order, orderWorkers(member, replicaCount)...)
}

func (w *workerRecord) isReady() bool { return w.connection != nil && w.connection.isWelcomed }

func (w *workerRecord) recordMiss(now, roundDuration time.Duration) {
	w.avoidUntil = now + roundDuration*time.Duration(minAvoidRounds+w.extraAvoidRounds)<<w.missLevel
	w.missLevel, w.acceptedCount = min(w.missLevel+1, maxMissLevel), 0
}

func (w *workerRecord) recordAcceptance(round uint64) {
	if w.connection != nil && w.connection.sentRound == round {
		w.connection.isAccepted = true
	}
	if w.acceptedCount++; w.acceptedCount >= levelDecayRounds {
		w.missLevel, w.acceptedCount = max(w.missLevel-1, 0), 0
	}
}

// selectActive returns the ready worker that gets the next submission: one that
// has answered the previous one, then the one whose avoidance ends first, then
// one without a backlog, then the preferred one. workers is in order of preference.
func selectActive(workers []*workerRecord, now time.Duration) *workerRecord {
	var best *workerRecord
	for _, w := range workers {
		if w.isReady() && (best == nil || cmp.Or(
			cmp.Compare(w.connection.countOverdueAnswers(now), best.connection.countOverdueAnswers(now)),
			cmp.Compare(max(w.avoidUntil, now), max(best.avoidUntil, now)),
			cmp.Compare(w.connection.backlogCount, best.connection.backlogCount)) < 0) {
			best = w
		}
	}
	return best
}

// hasHealthyConnection reports whether one of workers is ready, is not avoided, and
// has answered every submission before the latest.
func hasHealthyConnection(workers []*workerRecord, now time.Duration) bool {
	return slices.ContainsFunc(workers, func(w *workerRecord) bool {
		return w.isReady() && w.avoidUntil <= now && w.connection.unansweredCount <= 1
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
	ranked := slices.SortedStableFunc(slices.Values(workers), func(a, b *workerRecord) int { return cmp.Compare(getBanEnd(a), getBanEnd(b)) })
	isCutOff := !slices.ContainsFunc(workers, (*workerRecord).isReady)
	if isCutOff {
		slices.SortStableFunc(ranked, func(a, b *workerRecord) int { return cmp.Compare(a.failureCount, b.failureCount) })
	}
	var selected []*workerRecord
	workingCount := 0
	for _, w := range ranked {
		if workingCount == connectionsPerGroup {
			break
		}
		switch {
		case w.failureCount == 0:
			selected = append(selected, w)
			workingCount++
		case len(selected)-workingCount == maxConnectionsPerGroup-connectionsPerGroup:
		case w.connection != nil || isCutOff || now >= w.redialTime:
			selected = append(selected, w)
		}
	}
	return selected
}
