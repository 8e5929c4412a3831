package member

// A member whose halves are separate processes. Each has a Member, and calls only the methods of its half.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/ledger"
)

// publishDelayPerByte limits the snapshots to 200 MB/s. They are large and frequent during catch-up.
const publishDelayPerByte = 5 * time.Nanosecond

// Exchange is all that the two processes share, apart from the data directory. It holds no pointers.
type Exchange struct {
	slot mailbox.Slot
	// pruneLimit is the latest result of getPruneLimit in a private process.
	pruneLimit atomic.Uint64
	// pruningHeight is the argument of store.Options.SetPruningHeight.
	pruningHeight atomic.Uint64
	// hasBeenFollowed is true once a private process may have made an offer.
	hasBeenFollowed atomic.Bool
	state           public.SharedState
}

// split is the part of a Member that connects it to the other process. It is zero if there is none.
type split struct {
	exchange *Exchange
	// publisherMutex guards publisher, which only the public process has.
	publisherMutex sync.Mutex
	publisher      *public.Publisher
	// follower is set only in a private process. isReplacement means that it is not the first.
	follower      *public.Follower
	isReplacement bool
	// pruneLimitMutex keeps an older prune limit from replacing a newer one.
	pruneLimitMutex sync.Mutex
}

// OpenPublicProcess is OpenPublicHalf for a member whose private half is another process. exchange
// must be zero. The caller runs Tick, RunLedgerLoop and RunPublishLoop.
func OpenPublicProcess(options Options, exchange *Exchange) (*Member, error) {
	m, publicOptions, err := newMember(options)
	if err != nil {
		return nil, err
	}
	exchange.slot.Prefault()
	m.mailbox.SharedSlot = &exchange.slot
	publicOptions.GetPruneLimit, publicOptions.SetPruningHeight = exchange.pruneLimit.Load, exchange.pruningHeight.Store
	publicOptions.OnPrune = func() { _, _ = m.publishSnapshot() } // RunPublishLoop reports a failure.
	if m.Node, err = public.Open(publicOptions); err != nil {
		return nil, err
	}
	m.split.publisher = &public.Publisher{Node: m.Node, State: &exchange.state}
	if _, err := m.publishSnapshot(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *Member) publishSnapshot() (size int, err error) {
	m.split.publisherMutex.Lock()
	defer m.split.publisherMutex.Unlock()
	if m.split.publisher == nil {
		return 0, nil // The store is being opened.
	}
	if size, err = m.split.publisher.PublishSnapshot(); err != nil {
		return 0, fmt.Errorf("publish the state for the private process: %w", err)
	}
	return size, nil
}

// RunPublishLoop publishes each change of the public state until ctx ends. If the private process
// has to act on it, wakeUps then receives a value, unless it is full.
func (m *Member) RunPublishLoop(ctx context.Context, wakeUps chan<- struct{}) error {
	for needsWakeUp, changed := true, m.Changed(); ; {
		size, err := m.publishSnapshot()
		if err != nil {
			return err
		}
		if needsWakeUp {
			sendSignal(wakeUps)
		}
		time.Sleep((time.Duration(size) * publishDelayPerByte).Truncate(time.Millisecond))
		select {
		case <-ctx.Done():
			return nil
		case <-m.work:
			needsWakeUp = true
		case <-changed:
			needsWakeUp, changed = true, m.Changed()
		case <-m.StateChanged():
			needsWakeUp = false
		}
	}
}

// OpenPrivateProcess returns a member that follows the process that has passed exchange to
// OpenPublicProcess. An earlier private process must have exited. The caller opens the archives and
// the private half, runs their loops and RunPruneLimitLoop, and calls HandleWakeUp.
func OpenPrivateProcess(options Options, exchange *Exchange) (*Member, error) {
	m, publicOptions, err := newMember(options)
	if err != nil {
		return nil, err
	}
	m.mailbox.SharedSlot = &exchange.slot
	m.mailbox.DiscardOffer()
	follower, err := public.OpenFollower(publicOptions, &exchange.state)
	if err != nil {
		return nil, err
	}
	m.Node, m.split = follower.Node, split{exchange: exchange, follower: follower, isReplacement: exchange.hasBeenFollowed.Swap(true)}
	return m, nil
}

// HandleWakeUp shows the loops of a private process the latest public state.
func (m *Member) HandleWakeUp() {
	m.refreshNode()
	m.signalWork()
	m.announceChange()
}

// RunPruneLimitLoop tells the public process which blocks it may prune, until ctx ends.
func (m *Member) RunPruneLimitLoop(ctx context.Context) {
	for waitForSignal(ctx, m.Changed()) {
		m.publishPruneLimit()
	}
}

func (m *Member) publishPruneLimit() {
	m.split.pruneLimitMutex.Lock()
	defer m.split.pruneLimitMutex.Unlock()
	m.split.exchange.pruneLimit.Store(m.getPruneLimit())
}

// refreshNode returns m.Node, which is then as recent in a private process as in the public one.
func (m *Member) refreshNode() *public.Node {
	if m.split.follower != nil {
		m.split.follower.Refresh()
	}
	return m.Node
}

// GetCurrentTip is as in public.Node.
func (m *Member) GetCurrentTip() (ledger.Tip, error) { return m.refreshNode().GetCurrentTip() }

// CheckCaughtUp is as in public.Node.
func (m *Member) CheckCaughtUp(barrier public.ReadBarrier) error {
	return m.refreshNode().CheckCaughtUp(barrier)
}

// CheckTipCurrent is as in public.Node.
func (m *Member) CheckTipCurrent(barrier public.ReadBarrier) error {
	return m.refreshNode().CheckTipCurrent(barrier)
}

// GetPauseDuration is as in public.Node.
func (m *Member) GetPauseDuration() time.Duration { return m.refreshNode().GetPauseDuration() }
