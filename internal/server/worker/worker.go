// Package worker is one group's endpoint for a shard of the members.
//
// A worker keeps nothing on disk. A round passes through these steps, of which only the
// first is concurrent:
//
//  1. Admit the members' shares (session.go), and check and sum them (collection.go).
//  2. Close the round and send its signed audit list to the aggregator (close.go).
//  3. On the verdict, hand over the sum of the accepted shares, once (round.go).
//  4. While the candidate is ordered, send members its encrypted entries (batch.go).
//  5. Once the block is certified, send members its summary and keys (fanout.go), with
//     the outcome of their submission (outcome.go).
//
// The frames of steps 4 and 5 have fixed sizes and leave at a limited rate (pacer.go).
package worker

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/clock"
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
	// GetAggregator returns the current aggregator of a group.
	GetAggregator func(group uint8) (ledger.ServerID, bool)
	// FanoutRate is the pace of frames to members in bytes per second, or 0 for no limit.
	FanoutRate float64
}

// Worker serves members. The caller serializes calls of its methods. The methods
// of its sessions may run concurrently with them and with each other.
type Worker struct {
	options Options
	fanout  fanout
	// witnessedHeight and pausedGroups are the arguments of their setters.
	witnessedHeight uint64
	pausedGroups    uint8

	// mutex guards the fields below against sessions. Methods of Worker may read
	// identity, height and closedRound without it, since only they write them.
	mutex sync.Mutex
	// identity is nil while the worker does not serve.
	identity *protocol.Identity
	height   uint64
	schedule admission.Schedule
	pool     *accumulatorPool
	// maxShareSize covers every configuration since the start, so that a share
	// sent just before a change does not close its connection.
	maxShareSize int
	sessions     []*Session
	// submitters has, for each member, the session of its latest share.
	submitters map[uint32]*Session
	// unconfirmedSessions await their second welcome, oldest first.
	unconfirmedSessions []*Session
	// sessionCounts[r] is the number of sessions whose arrivalRound is r.
	sessionCounts map[uint64]int
	rounds        map[uint64]*round
	// No share for a round up to closedRound is accepted. Only reopenRounds lowers it.
	closedRound uint64
	// unlistedRound is 0, or the closed round whose audit list has yet to be sent.
	unlistedRound uint64
	// lateRound is the latest round for which a share arrived after the close.
	lateRound uint64
}

// New returns a worker that serves nobody until Configure is called.
func New(options Options) *Worker {
	return &Worker{
		options: options, fanout: fanout{pacer: pacer{rate: options.FanoutRate}},
		submitters: map[uint32]*Session{}, sessionCounts: map[uint64]int{}, rounds: map[uint64]*round{},
	}
}

// SetWitnessedHeight records that a certificate for height has been verified. Members up
// to that height are listed, although the worker may not have the block yet.
func (w *Worker) SetWitnessedHeight(height uint64) { w.witnessedHeight = height }

// SetPausedGroups sets protocol.Report.PausedGroups for later reports.
func (w *Worker) SetPausedGroups(groups uint8) { w.pausedGroups = groups }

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
	w.identity, w.height, w.fanout.batches = identity, height, nil
	if identity == nil {
		for _, session := range w.sessions {
			session.connection.Close()
		}
		return
	}
	parameters := identity.Configuration.Parameters
	w.pool = newAccumulatorPool(table.NewGeometry(parameters))
	w.maxShareSize = max(w.maxShareSize, w.pool.geometry.ShareSize())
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
	w.closeDueRound(now)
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
		computeReleaseTime(configuration, number, now.Add(1)).Sub(now),
		protocol.GetDelayUntilPhase(configuration, now, protocol.GetReportDeadline(parameters)))
	if len(w.fanout.pacer.pending) > 0 {
		delay = min(delay, pacingInterval)
	}
	if number > w.closedRound || number == w.unlistedRound {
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
