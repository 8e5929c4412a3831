// Package server assembles the logic of one server process: a worker, and on a
// replica also an aggregator and the ordering state.
//
// A Server is passive. Its environment delivers connections (connections.go) and
// calls Tick and SendStripes. One mutex serializes everything except members' submissions,
// stripes and catch-up reads. Disk writes happen under that mutex, so a server whose disk
// hangs stops sending heartbeats and is treated as crashed.
package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/aggregator"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/server/worker"
	"meridian.example/meridian/ledger"
)

// maxTickDelay is the resolution of timeouts and resends.
const maxTickDelay = 50 * time.Millisecond

// Options are the dependencies of a Server.
type Options struct {
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// Storage is nil for a stand-alone worker. The caller closes it after Close.
	Storage *replica.Storage
	// Archive, unless nil, has the blocks below those of Storage.
	Archive catchup.BlockReader
	// BootstrapAddresses are replicas to catch up from if none of the known
	// configuration answers.
	BootstrapAddresses []string
	Host               node.Host
	Random             io.Reader
	Logger             *slog.Logger
	worker.LinkOptions
	// GetBusyDuration, if not nil, returns the total time per core that work for members has taken.
	GetBusyDuration func() time.Duration
	// MeasureResources, if not nil, returns the means since its previous call.
	MeasureResources func() protocol.ResourceUse
}

// Status is a snapshot of a server.
type Status struct {
	Tip ledger.Tip
	// Identity is nil if the configuration does not name the server.
	Identity *protocol.Identity
	// KnownHeight is the highest height that a certificate, or the replicas of two groups, attest.
	KnownHeight uint64
	// SignedHeight is the highest block that a replica has signed or stored, and 0 on a stand-alone worker.
	SignedHeight uint64
	// Fork is nil unless a fork has stopped the server.
	Fork *witness.Fork
	// IsRestoring is true while the server fetches blocks from members.
	IsRestoring bool
	// LacksGroupKey is true if the server is a replica without the group's current encryption key.
	LacksGroupKey bool
	// IsReady is true if the server takes part in rounds, is not far behind, and has made up for any lost state.
	IsReady      bool
	IsAggregator bool
	// LiveReplicaCounts has the reachable replicas of each group, this one included.
	LiveReplicaCounts [ledger.GroupCount]int
	// ClockOffset is ledger time minus wall time.
	ClockOffset time.Duration
	// UpdateTime is the monotonic time of the snapshot. It is less than
	// liveness.FailureTimeout old unless the server is stuck.
	UpdateTime time.Duration
}

// CheckReadiness returns why the server is not ready, or nil.
func (s *Status) CheckReadiness() error {
	switch {
	case s.Fork != nil:
		return errors.New(s.Fork.String())
	case s.Identity == nil:
		return fmt.Errorf("configuration %d does not name this server", s.Tip.Configuration.Sequence)
	case isProtocolRetired(s.Tip):
		return fmt.Errorf("the ledger has switched to protocol %d: stage its executable", s.Tip.Configuration.Protocol)
	case s.IsReady:
		return nil
	case s.KnownHeight > s.Tip.Height:
		return fmt.Errorf("the server is catching up: it has height %d of %d", s.Tip.Height, s.KnownHeight)
	case s.LacksGroupKey:
		return errMissingGroupKey
	}
	return errors.New("the server is in start-up recovery, waits for its members' heights, or does not reach a quorum of replicas with initialized data directories")
}

// Server is a replica or a stand-alone worker. It is safe for concurrent use.
type Server struct {
	options  Options
	clock    *clock.Clock
	recorder *telemetry.Recorder
	fetcher  *catchup.Fetcher
	monitor  *witness.Monitor
	inbound  inboundConnections
	status   atomic.Pointer[Status]
	// isStopping is set by BeginStop.
	isStopping      atomic.Bool
	isUpgradeStaged atomic.Bool
	// acceptsGuests and guestCount are described in guests.go.
	acceptsGuests atomic.Bool
	guestCount    atomic.Int32
	// responder, repairer and replica are nil on a stand-alone worker.
	responder *catchup.Responder
	repairer  *catchup.Repairer

	mutex    sync.Mutex
	isClosed bool
	tip      ledger.Tip
	// identity is nil while the configuration does not name the
	// server. aggregator is also nil on a stand-alone worker.
	identity   *protocol.Identity
	worker     *worker.Worker
	aggregator *aggregator.Aggregator
	replica    *replica.Replica
	detector   *liveness.Detector
	elector    *liveness.Elector
	links      []*link
	// reducerLinks is indexed by the peer's index in this group.
	reducerLinks [math.MaxUint8 + 1]*link
	// obsoleteLinks lead to the servers that a change has removed.
	obsoleteLinks []*link
	// loopback holds the messages that the server has sent to itself.
	loopback []*protocol.Message
	// decidedCandidate is nil, or the latest one that this replica has seen decided.
	decidedCandidate *protocol.Candidate
	// isServing becomes true when the server first welcomes members, and hasJoinedRounds when it first takes
	// part in rounds. Both stay true through pauses, so that members' traffic continues. Status.IsReady requires isReady.
	isServing, hasJoinedRounds, isReady bool
	supervision                         supervision
	evidence                            evidenceState
	restoration                         restoration
	diagnostics                         diagnostics
}

// New returns a server that has no connection yet.
func New(options Options) (*Server, error) {
	if len(options.Keyring.SigningKeys) == 0 {
		return nil, errors.New("key_files holds no signing key")
	}
	var incarnation uint64
	if err := binary.Read(options.Random, binary.BigEndian, &incarnation); err != nil {
		return nil, fmt.Errorf("generate the incarnation number: %w", err)
	}
	s := &Server{options: options, clock: clock.New(options.Host), tip: options.Genesis.Tip()}
	s.recorder = telemetry.NewRecorder(options.Logger, s.clock)
	s.detector = liveness.NewDetector(options.Host, s.clock, incarnation)
	s.elector = liveness.NewElector(s.detector)
	s.worker = worker.New(worker.Options{
		Host: options.Host, Clock: s.clock, Recorder: s.recorder, Send: s.send,
		GetAggregator: s.detector.GetAggregator, GetQueueDelay: s.detector.GetQueueDelay, LinkOptions: options.LinkOptions,
	})
	s.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Host: options.Host, Logger: s.recorder.Logger, Keys: options.Keyring.SigningKeys,
		BootstrapAddresses: options.BootstrapAddresses, Seed: incarnation, Apply: s.applyResponse, CanHedge: func() bool { return true },
		// The replica that a quorum lacks may be the only one with the block that rotated its key.
		AcceptsAnyKey: func() bool { return s.supervision.isQuorumLost },
		IsPreferred: func(replica ledger.ServerID, height uint64) bool {
			return s.identity != nil && replica != s.identity.Self && s.detector.GetStatus(replica).Height >= height && !s.detector.IsEjected(replica)
		},
	})
	s.restoration = newRestoration(incarnation)
	if err := s.loadChain(); err != nil {
		return nil, err
	}
	if err := s.checkRole(protocol.FindIdentity(s.tip, options.Keyring.SigningKeys)); err != nil {
		return nil, err
	}
	s.applyConfiguration()
	if options.Storage != nil {
		s.startReplica()
		isRestored, err := options.Storage.DetectRestore()
		if err != nil {
			return nil, err
		}
		s.acceptsGuests.Store(isRestored)
		// Recovery waits for witnesses only in the first process after a restore.
		s.evidence.isChangeRestored = isRestored && options.Storage.IsInitialized()
	}
	s.supervision.startTime = options.Host.Now()
	s.applyEvidence()
	s.publishStatus()
	return s, nil
}

// loadChain sets the tip and the monitor from the storage, if there is one.
func (s *Server) loadChain() error {
	storage := s.options.Storage
	if storage == nil {
		s.monitor = witness.NewMonitor(s.options.Genesis, s.tip, nil)
		return nil
	}
	s.tip = storage.Blocks.Tip()
	checkpoint, _ := storage.Blocks.GetCheckpoint() // An empty store has none.
	if checkpoint != nil && s.options.Genesis.GetTrustedHeight() > 0 {
		// The store does not verify its tip, whose successor the replica would sign.
		if _, err := checkpoint.Verify(s.options.Genesis); err != nil {
			return fmt.Errorf("verify the ledger in data_dir against trusted_checkpoint: %w", err)
		}
	}
	s.monitor = witness.NewMonitor(s.options.Genesis, s.tip, checkpoint)
	return s.monitor.LoadForks(storage.Directory)
}

func (s *Server) startReplica() {
	s.responder = catchup.NewResponder(s.options.Host, s.options.Storage.Blocks)
	s.responder.Archive = s.options.Archive
	if hashes := s.options.Storage.ListPendingSuccessions(); len(hashes) > 0 {
		s.recorder.Logger.Warn("this replica signs no block until its chain has every hash of the setting successions", "missing_hashes", hashes)
	}
	s.repairer = catchup.NewRepairer(s.options.Storage.Blocks)
	s.replica = replica.New(replica.Options{
		Storage: s.options.Storage, Repairer: s.repairer, FindGroupKey: s.options.Keyring.FindGroupKey,
		Host: s.options.Host, Clock: s.clock, Random: s.options.Random, Recorder: s.recorder,
		GetExpiredRound: s.getExpiredRound,
		IsReady:         s.detector.IsOrdering, IsEjected: s.detector.IsEjected, GetEchoTime: s.detector.GetEchoTime, IsCongested: s.detector.IsCongested,
	}, s.identity)
	s.replica.SetSuspended(s.isSuspended())
}

// Tick does the work that is due and returns the delay until the next call. An
// error is a storage failure, after which the process must exit.
func (s *Server) Tick() (time.Duration, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, errClosed
	}
	s.discountStall()
	s.applyEvidence()
	s.updateReportedState(s.tip.Height)
	s.worker.Tick()
	if s.aggregator != nil {
		s.aggregator.Tick()
	}
	if s.replica != nil {
		s.replica.Tick(!s.worker.HasQueuedBlocks())
		s.advanceReplica()
		if err := errors.Join(s.replica.Err(), s.monitor.SaveFork(s.options.Storage.Directory)); err != nil {
			return 0, err
		}
		if !s.acceptsGuests.Load() {
			if err := s.options.Storage.FinishRestore(); err != nil {
				return 0, err
			}
		}
	}
	err := s.supervise()
	s.deliverLoopback()
	return s.worker.GetTickDelay(min(maxTickDelay, max(0, s.supervision.nextHeartbeatTime-s.options.Host.Now()))), err
}

// SendStripes is worker.Worker.SendStripes. It does not take the server's mutex.
func (s *Server) SendStripes() time.Duration { return s.worker.SendStripes() }

var (
	errClosed          = errors.New("the server is closed")
	errMissingGroupKey = errors.New("key_files lacks the group's current encryption key: add it and restart this replica")
)

// BeginStop makes the server hand over the aggregator's role, and tell its peers at the next report
// deadline that it is no longer ready. From then on, closing it voids no round. It never blocks.
func (s *Server) BeginStop() { s.isStopping.Store(true) }

// Close stops the server from using its storage for writes and erases its shares.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.worker.Configure(nil, s.tip.Height)
}

// GetStatus returns the latest snapshot. It never blocks.
func (s *Server) GetStatus() *Status { return s.status.Load() }

// ListPastGroups returns the groups of each configuration that a change up to height has replaced.
func (s *Server) ListPastGroups(height uint64) []ledger.Group {
	return s.monitor.ListPastGroups(height)
}

// GetPresence describes the latest round that this server audited as its group's aggregator
// under configuration, the one in force.
func (s *Server) GetPresence() (presence aggregator.Presence, configuration *ledger.Configuration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.aggregator != nil {
		presence = s.aggregator.GetPresence()
	}
	return presence, s.tip.Configuration
}

// Recorder returns the server's metrics and alarms.
func (s *Server) Recorder() *telemetry.Recorder { return s.recorder }

// CountMemberConnections returns the number of open connections from members.
func (s *Server) CountMemberConnections() int { return s.worker.CountSessions() }

func (s *Server) publishStatus() {
	// isReady covers only the groups to which the server has links.
	isWorkerInPause := s.replica == nil && s.supervision.pausedGroups != 0
	var signedHeight uint64
	if s.replica != nil {
		signedHeight = s.replica.GetSignedHeight()
	}
	s.status.Store(&Status{
		Tip: s.tip, Identity: s.identity, IsReady: s.isReady && !isWorkerInPause && !isProtocolRetired(s.tip), IsAggregator: s.isAggregator(),
		KnownHeight: s.getKnownHeight(), SignedHeight: signedHeight, Fork: s.evidence.fork, IsRestoring: s.restoration.isActive, LacksGroupKey: s.lacksGroupKey(),
		LiveReplicaCounts: s.countLiveReplicas(), ClockOffset: s.clock.GetWallOffset(), UpdateTime: s.options.Host.Now(),
	})
}

func (s *Server) countLiveReplicas() (counts [ledger.GroupCount]int) {
	for _, id := range s.tip.Configuration.ListReplicas() {
		if s.identity != nil && s.detector.IsLive(id) {
			counts[id.Group]++
		}
	}
	return counts
}

func (s *Server) lacksGroupKey() bool {
	return s.replica != nil && s.identity != nil && s.options.Keyring.FindGroupKey(s.tip.Configuration.Groups[s.identity.Self.Group].EncryptionKey) == nil
}

func (s *Server) isAggregator() bool {
	if s.identity == nil {
		return false
	}
	elected, ok := s.detector.GetCurrentAggregator(s.identity.Self.Group)
	return ok && elected == s.identity.Self
}
