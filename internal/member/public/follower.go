package public

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// stallTimeout is how overdue a Tick must be to raise AlarmStalled.
const stallTimeout = 5 * time.Second

// Follower copies the snapshots of another process into Node and into Options.Mailbox. It is safe
// for concurrent use.
type Follower struct {
	// Node only answers queries: Store, GetHealth, ListAlarms, GetCurrentTip, IsRosterCurrent, NewReadBarrier,
	// CheckCaughtUp, CheckTipCurrent, GetPauseDuration and GetSeed. Their inputs hold times, so a copy that
	// is no longer updated soon confirms nothing.
	Node  *Node
	state *SharedState
	// version is that of the latest snapshot that has been applied completely.
	version atomic.Uint64
	// mutex serializes applySnapshot, and guards transitions.
	mutex       sync.Mutex
	transitions []*ledger.Block
}

// OpenFollower loads the latest snapshot of a Node that was opened with the same options. Both
// hosts must have the same monotonic time, or else options.Host one that is slightly ahead.
func OpenFollower(options Options, state *SharedState) (*Follower, error) {
	n := newNode(options)
	f := &Follower{Node: n, state: state}
	n.links, n.chain = new(links), &chain{
		store: store.NewFollower(options.Directory, n.getStoreOptions(), f.Refresh), witness: witness.NewMonitor(options.Genesis, options.Genesis.Tip(), nil),
	}
	return f, f.applySnapshot()
}

// Refresh makes Node at least as recent as the latest snapshot. It does no I/O. The publisher has
// verified what it publishes, so a failure is a programming error, and Refresh panics.
func (f *Follower) Refresh() {
	version := f.state.snapshots.GetVersion()
	if f.version.Load() >= version {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.version.Load() < version {
		must.Succeed(f.applySnapshot())
	}
}

// GetHealth is that of Node, unless the publisher's Tick is overdue by stallTimeout. The latest
// snapshot then says nothing about the connections, and the result has AlarmStalled.
func (f *Follower) GetHealth() Health {
	now := f.Node.options.Host.Now() // A delay of this process after Refresh must not count.
	f.Refresh()
	health, dueTime := f.Node.GetHealth(), time.Duration(f.Node.activity.dueTime.Load())
	if dueTime == 0 || now-dueTime < stallTimeout {
		return health
	}
	message := fmt.Sprintf("the process that connects to the servers has not run for %v", (now - dueTime).Truncate(time.Second))
	health.IsWritable, health.Alarms = false, append(health.Alarms, Alarm{AlarmStalled, message})
	for index := range health.Groups {
		group := &health.Groups[index]
		group.IsConnected, group.HasStandby, group.Failure = false, false, message
	}
	return health
}

func (f *Follower) applySnapshot() error {
	value, version := f.state.snapshots.ReadValue()
	n, items := f.Node, ipc.SplitItems(value)
	s, err := codec.DecodeImage[snapshot](items[0])
	if err != nil {
		return err
	}
	// What makes a query fail is stored before what makes it succeed.
	n.chain.witness.SetFork(s.fork)
	n.chain.divergentHeight.Store(s.divergentHeight)
	n.chain.gap.Store(&s.gap)
	state, err := f.followChain(s, items[1:])
	if err != nil {
		return fmt.Errorf("follow the chain to height %d: %w", s.view.Tip.Height, err)
	}
	n.chain.state.Store(state)
	n.chain.storeTip.Store(new(n.Store().Tip()))
	n.clock.Adjust(s.clockOffset - n.clock.GetOffset())
	for index, shared := range n.listSharedTimes() {
		shared.Store(s.times[index])
	}
	n.links.state.Store(&s.links)
	s.view.Tip, s.view.Summaries = state.tip, state.summaries
	n.options.Mailbox.PublishView(s.view)
	f.version.Store(version)
	return nil
}

// followChain moves the store to s, and returns the part of the chain's state that queries use.
func (f *Follower) followChain(s *snapshot, encodedSummaries [][]byte) (_ *chainState, err error) {
	for _, encoded := range f.state.transitions.ListItems()[len(f.transitions):] {
		transition := new(ledger.Block)
		if err := transition.UnmarshalBinary(encoded); err != nil {
			return nil, err
		}
		f.transitions = append(f.transitions, transition)
	}
	n, previous := f.Node, f.Node.options.Mailbox.GetView()
	if err := n.Store().SetExtent(s.extent, f.transitions); err != nil {
		return nil, err
	}
	state, earlier := &chainState{tip: s.view.Tip, gap: s.roundGap}, n.Store().Tip().Configuration
	state.headers.latest[0].participantCount = s.participantCount
	if previous.Tip.Height > n.Store().Tip().Height {
		earlier = previous.Tip.Configuration
	}
	if state.tip.Configuration, err = n.Store().DeriveConfiguration(earlier, f.transitions, state.tip.Height); err != nil {
		return nil, err
	}
	if state.tip.Configuration == previous.Tip.Configuration {
		state.identity = n.chain.getState().identity
	} else {
		state.identity = loadIdentity(n.options.Keys, n.options.Genesis, f.transitions[:state.tip.Configuration.Sequence], state.tip.Configuration)
	}
	for index, encoded := range encodedSummaries {
		summary := previous.FindSummary(state.tip.Height - uint64(len(encodedSummaries)-1-index))
		if summary == nil {
			summary = new(ledger.Summary)
			if err := summary.UnmarshalBinary(encoded); err != nil {
				return nil, err
			}
		}
		state.summaries = append(state.summaries, summary)
	}
	return state, nil
}
