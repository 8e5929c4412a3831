// Package worker is one group's endpoint for a shard of the members.
//
// A worker keeps nothing on disk. A round passes through these steps, of which only the
// first is concurrent:
//
//  1. Admit the parts of members' shares (admit.go), which package submission checks and sums.
//  2. Close the round and send its signed audit list to the aggregator (close.go).
//  3. Hand over the accepted count shares, and then the table, each once (verdict.go). In a large
//     group, also sum one slice of all workers' tables (table.go).
//  4. While the candidate is ordered, send members its encrypted entries (content.go).
//  5. Once the block is certified, send members its header and keys (fanout.go), with
//     the outcome of their submission (outcome.go).
//
// Members get the session keys of the group's aggregators ahead (keys.go).
// Entries leave at the declared rate of the link (stripes.go), or slower while acknowledgments
// stall (window.go). The audit list asks for the gap between rounds that the worker needs (pace.go), which
// on a full link follows from the measured rate (congestion.go, throughput.go).
package worker

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/reduction"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// maxRewindRounds is the largest backward step of ledger time that a worker waits out.
const maxRewindRounds = 4

// closeCheckInterval is how often an open round is checked for completeness.
const closeCheckInterval = 4 * time.Millisecond

// Options are the dependencies of a Worker.
type Options struct {
	Host     node.Clock
	Clock    *clock.Clock
	Recorder *telemetry.Recorder
	Send     protocol.SendFunc
	// GetAggregator returns the aggregator of a group for a round.
	GetAggregator func(group uint8, round uint64) (ledger.ServerID, bool)
	// GetQueueDelay, if not nil, returns the time for which messages between servers wait in
	// queues, and whether the processors have no idle time.
	GetQueueDelay func() (delay time.Duration, isSaturated bool)
	LinkOptions
}

// LinkOptions describe the link between a server and its members.
type LinkOptions struct {
	// FanoutRate is the link's rate in bytes per second, or 0 for no pacing.
	FanoutRate float64
	// IsRateAssumed means that no operator has declared FanoutRate. The worker then raises it
	// to the rate that the configuration requires.
	IsRateAssumed bool
	// RequestStripes asks for a call of SendStripes. It may be nil if FanoutRate is 0.
	RequestStripes func()
}

// Worker serves members. The caller serializes calls of its methods. The methods
// of its sessions may run concurrently with them and with each other.
type Worker struct {
	options  Options
	fanout   fanout
	delivery deliveryMeter
	keys     sessionKeys
	tables   *reduction.Node
	// witnessedHeight is the argument of SetWitnessedHeight.
	witnessedHeight uint64
	// liveCount and failoverRound follow from SetLiveCount.
	liveCount     int
	failoverRound uint64
	listedCount   uint32

	// mutex guards the fields below against sessions. Methods of Worker may read
	// identity, height and closedRound without it, since only they write them.
	mutex sync.Mutex
	// identity is nil while the worker does not serve.
	identity  *protocol.Identity
	height    uint64
	schedule  admission.Schedule
	collector *submission.Collector
	// maxPartSize covers every configuration since the start, so that a share
	// sent just before a change does not close its connection.
	maxPartSize int
	sessions    []*Session
	// submitters has, for each member, the session of its latest share.
	submitters map[uint32]*Session
	// unconfirmedSessions await their second welcome, oldest first.
	unconfirmedSessions []*Session
	rounds              map[uint64]*round
	// No share for a round up to closedRound is accepted. Only reopenRounds lowers it.
	closedRound uint64
	// unlistedRounds are closed, and wait for their audit list or its verdict, oldest first.
	unlistedRounds []uint64
	stragglers     map[uint32]straggler
	// latePartsDuration is the link time of the late parts of the latest closed round.
	latePartsDuration time.Duration
	// pausedGroups and isNextBlockSigned are the arguments of SetLedgerState.
	pausedGroups      uint8
	isNextBlockSigned bool
	ejected           protocol.ServerSet
	// retained are the latest released blocks, oldest first.
	retained   []*certifiedBlock
	pace       pace
	congestion congestion
}

// New returns a worker that serves nobody until Configure is called.
func New(options Options) *Worker {
	return &Worker{
		options: options, submitters: map[uint32]*Session{}, rounds: map[uint64]*round{}, stragglers: map[uint32]straggler{},
		keys: sessionKeys{announcements: map[ledger.ServerID]*protocol.KeyAnnouncement{}},
	}
}

// SetWitnessedHeight records that a certificate for height has been verified. Members up
// to that height are listed, although the worker may not have the block yet.
func (w *Worker) SetWitnessedHeight(height uint64) { w.witnessedHeight = height }

// SetLedgerState sets the fields of those names in later instances of protocol.Report.
func (w *Worker) SetLedgerState(pausedGroups uint8, isNextBlockSigned bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pausedGroups, w.isNextBlockSigned = pausedGroups, isNextBlockSigned
}

// SetEjectedServers sets Ejected in later instances of protocol.Report.
func (w *Worker) SetEjectedServers(ejected protocol.ServerSet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.ejected.ContainsAll(&ejected) {
		w.pace.ejectionTime = w.options.Clock.Now()
	}
	w.ejected = ejected
}

// Configure starts serving as identity at the certified height, or stops serving
// if identity is nil. Rounds that were collected under another configuration are
// erased.
func (w *Worker) Configure(identity *protocol.Identity, height uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for number, r := range w.rounds {
		r.eraseShares()
		if number > w.closedRound {
			delete(w.rounds, number)
		}
	}
	previous := w.identity
	w.identity, w.height, w.fanout.contents = identity, height, nil
	w.tables = reduction.NewNode(identity, w.options.Send)
	if identity == nil {
		for _, session := range w.sessions {
			session.connection.Close()
		}
		return
	}
	parameters := identity.Configuration.Parameters
	w.configureLink()
	for _, session := range w.sessions {
		session.updatePreference()
	}
	w.maxPartSize = max(w.maxPartSize, submission.GetEarlySize(parameters), submission.GetLateSize(parameters))
	if previous == nil || previous.Self.Group != identity.Self.Group {
		w.collector = submission.NewCollector(identity.Self.Group)
	}
	if previous != nil && previous.Configuration.StartRound != identity.Configuration.StartRound {
		w.reopenRounds(identity.Configuration.RoundAt(w.options.Clock.Now()))
	}
	if previous == nil {
		w.schedule = admission.NewSchedule(parameters)
		// The aggregator waits for this worker's list of a round that is still being collected.
		w.closedRound = max(w.closedRound, identity.Configuration.RoundAt(w.options.Clock.Now().Add(-parameters.SubmissionDeadline)))
		for _, session := range w.sessions {
			w.sendWelcome(session, height, false)
		}
	}
}

// Tick closes, releases and erases whatever is due.
func (w *Worker) Tick() {
	if w.identity == nil {
		return
	}
	now := w.options.Clock.Now()
	if round := w.identity.Configuration.RoundAt(now); round+maxRewindRounds < w.closedRound {
		w.mutex.Lock()
		w.reopenRounds(round)
		w.mutex.Unlock()
	}
	w.sendKeys()
	w.closeDueRounds(now)
	w.tables.Tick(now, w.isRoundBeingSummed)
	w.updateFallback(now)
	w.releaseFrames(now)
	w.eraseRounds(now)
}

// GetTickDelay returns the time until Tick can next have work, at most maxDelay.
func (w *Worker) GetTickDelay(maxDelay time.Duration) time.Duration {
	if w.identity == nil {
		return maxDelay
	}
	configuration, now := w.identity.Configuration, w.options.Clock.Now()
	parameters, number := configuration.Parameters, configuration.RoundAt(now)
	delay := min(maxDelay,
		protocol.GetDelayUntilPhase(configuration, now, parameters.ReleaseOffset),
		protocol.GetDelayUntilPhase(configuration, now, protocol.GetReportDeadline(parameters)))
	switch {
	case number > w.closedRound+1 || w.hasPendingList():
		delay = min(delay, closeCheckInterval)
	case number > w.closedRound:
		earliestClose := configuration.RoundStart(number).Add(min(parameters.SendWindow+parameters.ReleaseInterval, parameters.SubmissionDeadline))
		delay = min(delay, max(earliestClose.Sub(now), closeCheckInterval))
	}
	return delay
}

// CountSessions returns the number of open member connections.
func (w *Worker) CountSessions() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.sessions)
}
