package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/machines"
)

const (
	tickInterval = 50 * time.Millisecond
	// barrierRetryInterval repeats a barrier that a change of the leader may have lost.
	barrierRetryInterval = 250 * time.Millisecond
	// A proposal is abandoned after proposalTimeout and the time of its bytes at minLinkRate, in bytes a second.
	proposalTimeout = 10 * time.Second
	minLinkRate     = 50_000
)

// ErrUnconfirmed means that no second machine has confirmed a delta, which can still take effect.
var ErrUnconfirmed = errors.New("no second machine has confirmed the request, which may still take effect; repeat it with its idempotency key")

// NodeOptions are the dependencies of a Node. Its loop calls the functions, except HandleCall.
type NodeOptions struct {
	// Options lacks Send.
	Options
	Queues        *machines.Queues
	IsLinkPrivate bool
	// GetChanged returns a channel that is closed when a result of the next three may have changed.
	GetChanged func() <-chan struct{}
	// IsChosen returns the argument of Replica.Tick.
	IsChosen func(status *Status) bool
	// GetHeight returns the latest block that this machine knows.
	GetHeight func() uint64
	// GetAnnotation returns the argument of the leader's Replica.Publish.
	GetAnnotation func() []byte
	// SetRole prepares the State for leading in epoch, or for following if that is 0. It is repeated after an error.
	SetRole func(epoch uint64) error
	// HandleStatus follows each change.
	HandleStatus func(previous, status *NodeStatus)
	// HandleCall serves a follower's CallLeader. Calls are concurrent.
	HandleCall func(ctx context.Context, request []byte) (reply []byte)
}

// NodeStatus is an immutable Status. This machine is its leader only once SetRole has succeeded.
type NodeStatus struct {
	Status
	// ConfirmedHeight is a result of GetHeight, after which this leader has passed a barrier; or 0.
	ConfirmedHeight uint64
	// Changed is closed when a later status exists.
	Changed  chan struct{}
	sessions [MaxMachineCount]uint64
}

// Node runs a Replica over the link's queues. It is safe for concurrent use.
type Node struct {
	options NodeOptions
	network *network
	calls   callTable
	status  atomic.Pointer[NodeStatus]
	// proposalMutex serializes Commit.
	proposalMutex sync.Mutex

	// mutex guards the remaining fields. It is held during I/O, but not during SetRole.
	mutex    sync.Mutex
	replica  *Replica
	sessions [MaxMachineCount]uint64
	// roleEpoch is the argument of the latest SetRole, and roleErr its result.
	roleEpoch     uint64
	roleErr       error
	roleRetryTime time.Duration
	// The barrier of heightToken, unless that is 0, was requested at heightTime and confirms pendingHeight.
	heightToken, pendingHeight, confirmedHeight uint64
	heightTime                                  time.Duration
	// annotation is what the followers of annotatedStatus have.
	annotation      []byte
	annotatedStatus [MaxMachineCount]bool
}

// OpenNode returns a follower without a leader. The caller must call Run.
func OpenNode(options NodeOptions) (n *Node, err error) {
	n = &Node{options: options, network: newNetwork(&options), calls: callTable{calls: map[callKey]*call{}}}
	options.Send = func(peerIndex int, message *Message) {
		n.network.writeEnvelope(peerIndex, n.sessions[peerIndex], envelope{Message: message})
	}
	if n.replica, err = Open(options.Options); err != nil {
		return nil, err
	}
	n.status.Store(&NodeStatus{Status: n.replica.GetStatus(), Changed: make(chan struct{})})
	return n, nil
}

// GetStatus never waits.
func (n *Node) GetStatus() *NodeStatus { return n.status.Load() }

// HasFailed reports whether the heartbeat of NodeOptions.Queues has stopped. The status can then be outdated.
func (n *Node) HasFailed() bool { return n.network.hasFailed.Load() }

// Run works until ctx ends, and closes the Node.
func (n *Node) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { n.network.run(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		changed := n.options.GetChanged()
		for hasMore := true; hasMore && ctx.Err() == nil; {
			hasMore = false
			for index := range n.options.MachineCount {
				hasMore = index != n.options.Index && n.receiveMessage(ctx, index) || hasMore
			}
			n.runStep(n.tick)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-n.network.input:
		case <-ticker.C:
		}
	}
	n.updateReplica(func() {
		n.replica.becomeFollower()
		_ = n.replica.Close() // Every write has been synced.
	})
	loops.Wait()
	n.calls.handlers.Wait()
}

// receiveMessage reports whether the peer had a message or a new session.
func (n *Node) receiveMessage(ctx context.Context, peerIndex int) bool {
	if session, _ := n.network.getStreamState(peerIndex); session != n.sessions[peerIndex] {
		n.runStep(func() {
			n.sessions[peerIndex] = session
			n.replica.SetConnected(peerIndex, session != 0)
		})
		n.calls.closeCalls(func(key callKey) bool { return key.peerIndex == peerIndex && key.session != session })
		return true
	}
	received := n.network.readEnvelope(peerIndex, n.sessions[peerIndex])
	if received != nil && received.Message != nil {
		n.runStep(func() { n.replica.HandleMessage(peerIndex, received.Message) })
	} else if received != nil && received.Chunk != nil {
		n.handleChunk(ctx, peerIndex, received.Chunk)
	}
	return received != nil
}

func (n *Node) isLeading(status *Status) bool {
	return status.LeaderIndex == n.options.Index && status.Epoch == n.roleEpoch && n.roleErr == nil
}

func (n *Node) tick() {
	status := n.replica.GetStatus()
	n.replica.Tick(n.options.IsChosen(&status))
	if status = n.replica.GetStatus(); !n.isLeading(&status) {
		return
	}
	now := n.options.Now()
	if height := n.options.GetHeight(); n.heightToken == 0 && height > n.confirmedHeight {
		n.pendingHeight, n.heightToken, n.heightTime = height, n.replica.RequestBarrier(), now
	} else if n.heightToken > 0 && now > n.heightTime+barrierRetryInterval {
		n.replica.RequestBarrier()
		n.heightTime = now
	}
	n.publishAnnotation()
}

// publishAnnotation waits while the State can have a proposal that the followers have not applied.
func (n *Node) publishAnnotation() {
	if status := n.replica.GetStatus(); n.isLeading(&status) && !status.IsAccepted {
		if annotation := n.options.GetAnnotation(); !bytes.Equal(annotation, n.annotation) || status.IsSynchronized != n.annotatedStatus {
			n.annotation, n.annotatedStatus = annotation, status.IsSynchronized
			n.replica.Publish(annotation)
		}
	}
}

// updateReplica calls update under the mutex, and publishes the resulting status.
func (n *Node) updateReplica(update func()) Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	current, previous := n.replica.GetStatus(), n.status.Load()
	if !n.isLeading(&current) {
		n.heightToken, n.confirmedHeight, n.annotation = 0, 0, nil
	} else if n.heightToken > 0 && current.ConfirmedToken >= n.heightToken {
		n.heightToken, n.confirmedHeight = 0, n.pendingHeight
	}
	next := &NodeStatus{Status: current, ConfirmedHeight: n.confirmedHeight, Changed: previous.Changed, sessions: n.sessions}
	if n.roleErr != nil || current.LeaderIndex == n.options.Index != (n.roleEpoch > 0) || n.roleEpoch > 0 && !n.isLeading(&current) {
		next.LeaderIndex, next.HasSecondCopy, next.Err = NoMachine, false, errors.Join(n.roleErr, next.Err)
	}
	if !next.isEqual(previous) {
		next.Changed = make(chan struct{})
		n.status.Store(next)
		n.options.HandleStatus(previous, next)
		close(previous.Changed)
	}
	if next.LeaderIndex != previous.LeaderIndex {
		n.calls.closeCalls(func(key callKey) bool { return key.isOwn && key.peerIndex != next.LeaderIndex })
	}
	return current
}

func (s *NodeStatus) isEqual(other *NodeStatus) bool {
	return s.Epoch == other.Epoch && s.LeaderIndex == other.LeaderIndex && s.HasSecondCopy == other.HasSecondCopy && s.IsAccepted == other.IsAccepted &&
		s.ConfirmedToken == other.ConfirmedToken && s.ConfirmedHeight == other.ConfirmedHeight && s.sessions == other.sessions &&
		s.IsSynchronized == other.IsSynchronized && bytes.Equal(s.Annotation, other.Annotation) && fmt.Sprint(s.Err) == fmt.Sprint(other.Err)
}

// runStep is updateReplica for the loop. A new role follows without the mutex, which a Commit of the old one needs to end.
func (n *Node) runStep(step func()) {
	status, epoch := n.updateReplica(step), uint64(0)
	if status.LeaderIndex == n.options.Index {
		epoch = status.Epoch
	}
	if epoch != n.roleEpoch || n.roleErr != nil && n.options.Now() >= n.roleRetryTime {
		err := n.options.SetRole(epoch)
		n.updateReplica(func() { n.roleEpoch, n.roleErr, n.roleRetryTime = epoch, err, n.options.Now()+retryInterval })
	}
}

// Commit calls apply, which must durably merge delta, once a follower has stored delta. epoch is that of SetRole.
// After ErrNotLeader and ErrNoFollower no machine has delta.
func (n *Node) Commit(epoch uint64, delta []byte, apply func() error) (err error) {
	n.proposalMutex.Lock()
	defer n.proposalMutex.Unlock()
	isLeading := func() bool {
		status := n.replica.GetStatus()
		return status.Epoch == epoch && n.isLeading(&status)
	}
	if status := n.GetStatus(); status.LeaderIndex != n.options.Index || status.Epoch != epoch { // The loop may hold the mutex, and wait for the caller.
		return ErrNotLeader
	}
	n.updateReplica(func() {
		if err = ErrNotLeader; isLeading() {
			err = n.replica.Propose(delta)
		}
	})
	if err != nil {
		return err
	}
	if err = n.waitForAcceptance(epoch, proposalTimeout+time.Duration(len(delta))*time.Second/minLinkRate); err == nil {
		err = apply()
	}
	n.updateReplica(func() {
		if isLeading() {
			n.replica.Finish(err == nil)
			n.publishAnnotation()
		}
	})
	return err
}

func (n *Node) waitForAcceptance(epoch uint64, timeout time.Duration) error {
	for deadline := time.After(timeout); ; {
		status := n.GetStatus()
		if status.LeaderIndex != n.options.Index || status.Epoch != epoch || !status.HasSecondCopy && !status.IsAccepted {
			return ErrUnconfirmed
		} else if status.IsAccepted {
			return nil
		}
		select {
		case <-status.Changed:
		case <-deadline:
			return ErrUnconfirmed
		}
	}
}

// WaitForBarrier returns once the State has every delta whose Commit had returned on any machine before the call.
func (n *Node) WaitForBarrier(ctx context.Context) error {
	var token uint64
	n.updateReplica(func() { token = n.replica.RequestBarrier() })
	retries := time.NewTicker(barrierRetryInterval)
	defer retries.Stop()
	for {
		status := n.GetStatus()
		if status.ConfirmedToken >= token && status.LeaderIndex != NoMachine {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-status.Changed:
		case <-retries.C:
			n.updateReplica(func() { n.replica.RequestBarrier() })
		}
	}
}
