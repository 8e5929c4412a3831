package public

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

// links serializes the events of the send loop and of the connections to workers, and
// passes them to its components. Nothing that holds its mutex does I/O or verifies a
// signature, and the private half never takes it.
type links struct {
	host    node.Host
	clock   *clock.Clock
	chain   *chain
	fetcher *catchup.Fetcher
	// onChange follows a change of the view's fields or of the number of alarms.
	onChange func()
	state    atomic.Pointer[linkState]
	receiver receiver
	headers  headerFollower
	keys     sessionKeys
	// announcedHeight is the latest height that a source of stripes has announced.
	announcedHeight atomic.Uint64
	// hasChosenPeer is the argument of Node.SetChosenPeer.
	hasChosenPeer atomic.Bool

	mutex     sync.Mutex
	pool      workerPool
	timing    timing
	barrier   barrier
	history   submissionHistory
	stripes   stripeSelector
	claim     heightClaim
	reports   groupReports
	duplicate duplicateDetector
	monitor   monitor
	// latePartsDurations[g] is from the latest report of group g.
	latePartsDurations [ledger.GroupCount]time.Duration
}

// linkState is an immutable snapshot of links.
type linkState struct {
	// barrierRound is 0 while it is unknown.
	barrierRound       uint64
	attendedRounds     []uint64
	acceptedRounds     []uint64
	reports            groupReports
	roster             rosterEvidence
	groups             [ledger.GroupCount]GroupHealth
	traffic            trafficTotals
	alarms             []Alarm
	isDuplicate        bool
	hasDuplicateReport bool
	isDuplicateUnknown bool
	machineFlags       machines.Flags
	latePartsDuration  time.Duration
}

// publishState ends every event that changes the snapshot. The caller holds the mutex.
func (l *links) publishState() {
	state := &linkState{
		barrierRound: l.barrier.round, acceptedRounds: l.history.listAcceptedRounds(), attendedRounds: l.history.listAttendedRounds(), reports: l.reports,
		traffic: l.history.getTraffic(), alarms: l.monitor.listAlarms(), isDuplicate: l.duplicate.isStandingDown(),
		hasDuplicateReport: l.duplicate.hasReport(), isDuplicateUnknown: l.history.isDuplicateUnknown(), latePartsDuration: slices.Max(l.latePartsDurations[:]),
	}
	state.machineFlags = l.getMachineFlags()
	newest := &l.headers.getNewestHeaders(l.chain.getState()).latest[0]
	state.roster = rosterEvidence{newest.height, newest.nextConfigurationHash}
	for group := range uint8(ledger.GroupCount) {
		health := l.pool.getGroupHealth(group, l.host.Now())
		health.MissCount, health.IsPaused = l.history.countMisses(group), l.monitor.pausedGroups&(1<<group) != 0
		state.groups[group] = health
	}
	previous := l.state.Swap(state)
	if previous == nil || previous.barrierRound != state.barrierRound || previous.isDuplicate != state.isDuplicate || previous.hasDuplicateReport != state.hasDuplicateReport ||
		previous.isDuplicateUnknown != state.isDuplicateUnknown || len(previous.alarms) != len(state.alarms) || !slices.Equal(previous.acceptedRounds, state.acceptedRounds) ||
		!slices.Equal(previous.attendedRounds, state.attendedRounds) || previous.machineFlags != state.machineFlags {
		l.onChange()
	} else {
		sendSignal(l.chain.stateChanged)
	}
}

// maintain runs once per round, away from the send instant. It corrects the
// clock, replaces connections, and raises alarms. It returns the correction.
func (l *links) maintain(state *chainState) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.configure(state.identity)
	correction := l.timing.correctClock(l.clock, l.pool.getRoundDuration())
	l.barrier.updateRound(l.chain.getState())
	l.judgeMisses(state)
	l.pool.replaceConnections(l.host.Now(), l.dialWorker)
	l.checkHealth(state)
	l.publishState()
	return correction
}

func (l *links) dialWorker(w *workerRecord) *connection {
	c := &connection{links: l, worker: w, group: w.id.Group, dialTime: readInstant(l.host), waitTime: l.host.Now(), confirmedHeight: l.chain.getState().tip.Height}
	c.Connection = l.host.Dial(node.Endpoint{Address: w.server.Address, LocalKey: l.pool.identity.key, RemoteKey: w.server.PublicKey, IsPeriodic: true}, c)
	return c
}
