// Package server assembles the logic of one server process: a worker, and on a
// replica also an aggregator and the ordering state.
//
// A Server is passive. Its environment delivers connections (connections.go) and
// calls Tick. One mutex serializes everything except members' submissions and
// catch-up reads. Disk writes happen under that mutex, so a server whose disk
// hangs stops sending heartbeats and is treated as crashed.
package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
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
	// BootstrapAddresses are replicas to catch up from if none of the known
	// configuration answers.
	BootstrapAddresses []string
	Host               node.Host
	Random             io.Reader
	Logger             *slog.Logger
	// FanoutRate is as in worker.Options.
	FanoutRate float64
}

// Status is a snapshot of a server.
type Status struct {
	Tip ledger.Tip
	// Identity is nil if the configuration does not name the server.
	Identity *protocol.Identity
	// IsReady is true if the server takes part in rounds and has made up for any lost state.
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

// Server is a replica or a stand-alone worker. It is safe for concurrent use.
type Server struct {
	options  Options
	clock    *clock.Clock
	recorder *telemetry.Recorder
	fetcher  *catchup.Fetcher
	inbound  inboundConnections
	status   atomic.Pointer[Status]
	// isStopping is set by BeginStop.
	isStopping atomic.Bool
	// responder, repairer and replica are nil on a stand-alone worker.
	responder *catchup.Responder
	repairer  *catchup.Repairer

	mutex    sync.Mutex
	isClosed bool
	tip      ledger.Tip
	// identity and elector are nil while the configuration does not name the
	// server. aggregator is also nil on a stand-alone worker.
	identity   *protocol.Identity
	worker     *worker.Worker
	aggregator *aggregator.Aggregator
	replica    *replica.Replica
	detector   *liveness.Detector
	elector    *liveness.Elector
	links      []*link
	// loopback holds the messages that the server has sent to itself.
	loopback []*protocol.Message
	// isServing becomes true when the server first takes part in rounds, and stays true
	// through pauses, so that members' traffic continues. isReady is Status.IsReady.
	isServing, isReady bool
	supervision        supervision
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
	s.worker = worker.New(worker.Options{
		Host: options.Host, Clock: s.clock, Recorder: s.recorder, Send: s.send,
		GetAggregator: s.detector.GetAggregator, FanoutRate: options.FanoutRate,
	})
	s.fetcher = catchup.NewFetcher(catchup.FetcherOptions{
		Host: options.Host, Logger: options.Logger, Keys: options.Keyring.SigningKeys,
		BootstrapAddresses: options.BootstrapAddresses, Seed: incarnation, Apply: s.applyResponse, CanHedge: func() bool { return true },
		IsPreferred: func(replica ledger.ServerID, height uint64) bool {
			return s.identity != nil && replica != s.identity.Self && s.detector.GetStatus(replica).Height >= height
		},
	})
	if options.Storage != nil {
		s.tip = options.Storage.Blocks.Tip()
	}
	if err := s.checkRole(protocol.FindIdentity(s.tip, options.Keyring.SigningKeys)); err != nil {
		return nil, err
	}
	s.applyConfiguration()
	if options.Storage != nil {
		s.startReplica()
	}
	s.publishStatus()
	return s, nil
}

func (s *Server) startReplica() {
	s.responder = catchup.NewResponder(s.options.Host, s.options.Storage.Blocks)
	s.repairer = catchup.NewRepairer(s.options.Storage.Blocks)
	s.replica = replica.New(replica.Options{
		Storage: s.options.Storage, Repairer: s.repairer, FindGroupKey: s.options.Keyring.FindGroupKey,
		Host: s.options.Host, Clock: s.clock, Random: s.options.Random, Recorder: s.recorder,
		Send: s.send, SendToWorkers: s.sendToWorkers, IsReady: s.detector.IsOrdering, OnDecision: s.checkCandidate,
		OnBlock: func(block *ledger.Block, tip ledger.Tip) *protocol.Identity {
			s.applyBlock(block, tip)
			return s.identity
		},
	}, s.identity)
}

// Tick does the work that is due and returns the delay until the next call. An
// error is a storage failure, after which the process must exit.
func (s *Server) Tick() (time.Duration, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, errClosed
	}
	s.worker.Tick()
	if s.aggregator != nil {
		s.aggregator.Tick()
	}
	if s.replica != nil {
		s.replica.Tick(!s.worker.HasQueuedBlocks())
		if err := s.replica.Err(); err != nil {
			return 0, err
		}
	}
	err := s.supervise()
	s.deliverLoopback()
	return s.worker.GetTickDelay(min(maxTickDelay, max(0, s.supervision.nextHeartbeatTime-s.options.Host.Now()))), err
}

var errClosed = errors.New("the server is closed")

// BeginStop makes the server tell its peers, at the next report deadline, that it
// is no longer ready. From then on, closing it voids no round. It never blocks.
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

// Recorder returns the server's metrics and alarms.
func (s *Server) Recorder() *telemetry.Recorder { return s.recorder }

// CountMemberConnections returns the number of open connections from members.
func (s *Server) CountMemberConnections() int { return s.worker.CountSessions() }

func (s *Server) publishStatus() {
	s.status.Store(&Status{
		Tip: s.tip, Identity: s.identity, IsReady: s.isReady, IsAggregator: s.isAggregator(),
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

func (s *Server) isAggregator() bool {
	if s.identity == nil {
		return false
	}
	elected, ok := s.detector.GetAggregator(s.identity.Self.Group)
	return ok && elected == s.identity.Self
}

// SubmitChange verifies a signed configuration change and hands it to all
// replicas, which hold it in memory until a block includes it.
func (s *Server) SubmitChange(change *ledger.Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.aggregator == nil {
		return errors.New("this server is not a replica of the current configuration")
	}
	if err := s.replica.AddChange(change); err != nil {
		return err
	}
	s.send(&protocol.Message{Change: change}, s.tip.Configuration.ListReplicas()...)
	return nil
}
