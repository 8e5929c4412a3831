package public

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// SharedState is the memory in which a Publisher shows a Node to a Follower. It holds no pointers,
// and nothing in it depends on the outbox or reveals a share.
type SharedState struct {
	// Each value of snapshots is a snapshot, followed by the summaries of its view.
	snapshots ipc.TripleBuffer
	// transitions has at least those up to the tip of the latest snapshot.
	transitions ipc.Log
}

// snapshot holds the inputs of a Node's queries.
type snapshot struct {
	// view lacks Tip.Configuration and Summaries.
	view             mailbox.View
	extent           store.Extent
	links            linkState
	roundGap         ledger.Gap
	participantCount int
	fork             *witness.Fork
	gap              catchup.Gap
	divergentHeight  uint64
	clockOffset      time.Duration
	// times holds the values of listSharedTimes.
	times []int64
}

// listSharedTimes returns the times in the order in which they are stored. They are loaded in the
// reverse order, so that no reader has the dueTime after an interruption without its resumeTime.
func (n *Node) listSharedTimes() []*atomic.Int64 {
	times := []*atomic.Int64{&n.sender.lead, &n.sender.earlyTime}
	for index := range n.activity.sendTimes {
		times = append(times, &n.activity.sendTimes[index])
	}
	return append(times, &n.activity.resumeTime, &n.activity.dueTime)
}

// StateChanged returns a channel that receives a value when a snapshot is due although
// Options.OnChange was not called.
func (n *Node) StateChanged() <-chan struct{} { return n.chain.stateChanged }

// Publisher copies the state of Node to State. It is not safe for concurrent use.
type Publisher struct {
	Node            *Node
	State           *SharedState
	transitionCount int
}

// PublishSnapshot publishes the present state, and returns the size of its encoding. It does no I/O.
func (p *Publisher) PublishSnapshot() (size int, err error) {
	n, c := p.Node, p.Node.chain
	// The store is read first, so that it is not ahead of the chain.
	s := snapshot{extent: c.store.GetExtent(), links: *n.links.state.Load(), clockOffset: n.clock.GetOffset()}
	c.mutex.Lock()
	state, transitions := c.getState(), c.transitions
	s.gap, s.divergentHeight = c.getGap(), c.divergentHeight.Load()
	c.mutex.Unlock()
	for _, shared := range slices.Backward(n.listSharedTimes()) {
		s.times = append(s.times, shared.Load())
	}
	slices.Reverse(s.times)
	s.roundGap, s.participantCount = state.gap, state.headers.latest[0].participantCount
	s.view, s.fork = n.buildView(state, &s.links), c.witness.GetFork()
	s.view.Tip.Configuration, s.view.Summaries = nil, nil
	for ; p.transitionCount < len(transitions); p.transitionCount++ {
		if err := p.State.transitions.AddItem(transitions[p.transitionCount].AppendBinary); err != nil {
			return 0, err
		}
	}
	return p.State.snapshots.WriteValue(func(buffer []byte) ([]byte, error) {
		buffer, err := ipc.AppendItem(buffer, func(buffer []byte) ([]byte, error) { return codec.AppendImage(buffer, &s) })
		for index := 0; index < len(state.summaries) && err == nil; index++ {
			buffer, err = ipc.AppendItem(buffer, state.summaries[index].AppendBinary)
		}
		return buffer, err
	})
}
