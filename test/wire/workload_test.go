//go:build linux

package wire

import (
	"cmp"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/catchuptest"
)

// workload is what a pair of members does in a trial. Both members get the same
// settings and crashes, and only the active one gets requests.
type workload struct {
	name string
	// Each of clientCount clients posts batchSize items, at random intervals with a
	// mean of intervalRounds. Every tenth item is a sealed record.
	clientCount, batchSize int
	intervalRounds         float64
	maxQueuedEntries       int
	// outageRounds, unless 0, is how long both members stay down after each crash.
	outageRounds float64
	// With hasSearch, a further client searches the records continuously.
	isOneCore, hasSearch bool
	// With needsCatchUp, an outage also lasts until only a catch-up connection can supply the missed blocks.
	// With needsCollision, the trial lasts until an attempt of some member has collided.
	needsCatchUp, needsCollision bool
}

var (
	steadyWorkload    = workload{name: "steady", clientCount: 1, batchSize: 1, intervalRounds: 0.5}
	batchWorkload     = workload{name: "batch", clientCount: 1, batchSize: 500, intervalRounds: 8}
	collisionWorkload = workload{name: "collision", clientCount: 1, batchSize: 8, intervalRounds: 1, needsCollision: true}
	fullWorkload      = workload{name: "full outbox", clientCount: 1, batchSize: 100, intervalRounds: 1, maxQueuedEntries: 200}
	restartWorkload   = workload{name: "restart", clientCount: 1, batchSize: 500, intervalRounds: 8, outageRounds: 1.5}
	catchUpWorkload   = workload{name: "catch-up", clientCount: 1, batchSize: 500, intervalRounds: 2, outageRounds: 9, needsCatchUp: true}
	searchWorkload    = workload{name: "search", clientCount: 1, batchSize: 100, intervalRounds: 4, hasSearch: true}
	oneCoreWorkload   = workload{name: "one core", clientCount: 2, batchSize: 500, intervalRounds: 0.5, isOneCore: true}

	mixedWorkloads = []workload{steadyWorkload, batchWorkload, fullWorkload, restartWorkload, oneCoreWorkload, steadyWorkload, searchWorkload, catchUpWorkload, batchWorkload, restartWorkload}
)

// subject is one member in one trial.
type subject struct {
	*devnet.Member
	workload
	isActive bool
	// initialRepairCount counts the repairs on datagrams before the trial.
	initialRepairCount int

	mutex sync.Mutex
	// ids holds the first submissions, which are the first to be sent.
	ids []ledger.Hash

	batchCount, refusalCount, searchCount atomic.Int64
	behindError                           atomic.Pointer[error]
}

func (s *subject) postBatch(ctx context.Context) error {
	items := make([]client.Submission, s.batchSize)
	for index := range items {
		items[index] = client.Submission{Payload: make([]byte, 600), OrderingKey: rand.Text(), IsPublic: index%10 != 9}
		rand.Read(items[index].Payload)
		if index%10 == 9 {
			items[index].Recipients = []string{s.Name}
		}
	}
	statuses, err := s.Client.SubmitBatch(ctx, items)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, status := range statuses[:min(len(statuses), client.MaxBatchItemCount-len(s.ids))] {
		s.ids = append(s.ids, status.ID)
	}
	switch code := client.GetStatusCode(err); {
	case err == nil:
		s.batchCount.Add(1)
	case code == http.StatusTooManyRequests:
		s.refusalCount.Add(1)
	case s.isUnexpected(ctx, err):
		return err
	}
	return nil
}

// countAttempts returns the attempts and the collisions of s.ids.
func (s *subject) countAttempts(ctx context.Context) (attemptCount, collisionCount int, err error) {
	s.mutex.Lock()
	ids := slices.Clone(s.ids)
	s.mutex.Unlock()
	if len(ids) == 0 {
		return 0, 0, nil
	}
	statuses, err := s.Client.GetEntries(ctx, ids, 0)
	for _, status := range statuses {
		attemptCount += status.Attempts
		collisionCount += status.Collisions
	}
	return attemptCount, collisionCount, err
}

// isUnexpected excuses the errors of a node that is down, or that has yet to open its outbox after a crash.
// It leaves a refusal for being behind to checkRefusals.
func (s *subject) isUnexpected(ctx context.Context, err error) bool {
	code := client.GetStatusCode(err)
	if catchuptest.IsRefusal(err) {
		if s.outageRounds == 0 || !strings.Contains(err.Error(), "the node is starting") {
			s.behindError.Store(&err)
		}
		return false
	}
	return err != nil && (code != 0 || ctx.Err() == nil && s.outageRounds == 0)
}

func (s *subject) searchRecords(ctx context.Context) error {
	for ctx.Err() == nil {
		query := client.RecordQuery{Filter: client.RecordFilter{Text: rand.Text()[:2]}, ShouldCount: true}
		_, timelineErr := s.Client.ReadTimeline(ctx, query)
		_, outboxErr := s.Client.ReadOutbox(ctx, query)
		if err := cmp.Or(timelineErr, outboxErr); s.isUnexpected(ctx, err) {
			return err
		} else if err == nil {
			s.searchCount.Add(1)
		}
		time.Sleep(roundDuration / 50)
	}
	return nil
}

// startClients posts batches until ctx ends.
func (s *subject) startClients(ctx context.Context, tasks *errgroup.Group) {
	if s.hasSearch {
		tasks.Go(func() error { return s.searchRecords(ctx) })
	}
	for range s.clientCount {
		tasks.Go(func() error {
			for ctx.Err() == nil {
				if err := s.postBatch(ctx); err != nil {
					return err
				}
				interval := 2 * mathrand.Float64() * s.intervalRounds * float64(roundDuration)
				_ = devnet.SleepUntil(ctx, time.Now().Add(time.Duration(interval))) // The loop tests ctx.
			}
			return nil
		})
	}
}

// crashRepeatedly kills process at firstRound of schedule and every 16 rounds from
// then on while schedule has room. It starts it again after outageRounds, and after extendOutage
// has returned, unless that is nil.
func crashRepeatedly(process *devnet.Process, schedule leakcheck.Schedule, firstRound, outageRounds float64, extendOutage func() error) error {
	for round := firstRound; round == firstRound || round+outageRounds+4 < float64(schedule.RoundCount); round += 16 {
		time.Sleep(time.Until(schedule.GetTime(round)))
		if err := process.Kill(); err != nil {
			return err
		}
		if extendOutage != nil {
			if err := extendOutage(); err != nil {
				return err
			}
		}
		time.Sleep(time.Until(schedule.GetTime(round + outageRounds)))
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

// fault crashes replicaCount replicas of one group during a trial.
type fault struct {
	name         string
	replicaCount int
}

var (
	noFault       = fault{}
	failoverFault = fault{"failover", 1}
	pauseFault    = fault{"pause", 2}
)
