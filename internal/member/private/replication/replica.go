// Package replication keeps the clients' input of one member on two or three machines.
//
// The replicated State only grows, and merging a delta twice changes nothing. So there is no log: each machine
// has the State and one durable slot, which holds the latest proposal. The leader proposes one delta at a time,
// and applies it once a follower has stored it. A follower that has missed anything fetches the difference.
//
// The package elects nobody. A machine campaigns (election.go) when the servers accept its shares, and the
// campaign only fences the previous leader and collects what that has acknowledged. It rests on two invariants:
//
//   - A machine stores a slot only if its State has everything that was committed before that position.
//   - A delta is committed only if two machines have stored it, and no machine stores one of an epoch
//     below its promise.
//
// A Replica starts no goroutine and reads no clock. Stream (stream.go) carries its messages over datagrams.
package replication

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/storage/vfs"
)

// The limits of Options.MachineCount.
const (
	MinMachineCount = 2
	MaxMachineCount = 3
)

// NoMachine is the Status.LeaderIndex without a leader.
const NoMachine = -1

// retryInterval is the delay after a failure of the disk or the State.
const retryInterval = time.Second

// The refusals of Propose. Nothing has been sent or stored.
var (
	ErrNotLeader  = errors.New("this machine is not the member's leader")
	ErrNoFollower = errors.New("no other machine of the member is up to date")
)

// State is the replicated data. All its deltas are idempotent.
type State interface {
	// Summarize describes what the State has.
	Summarize() ([]byte, error)
	// Export returns a part of what a State with summary lacks. isComplete means that it is the last part.
	Export(summary []byte) (delta []byte, isComplete bool, err error)
	// CheckIncludes fails unless a State with summary has nothing beyond this one and pendingDelta, which may be empty.
	CheckIncludes(summary, pendingDelta []byte) error
	// Merge durably applies a result of Export, or an argument of Propose.
	Merge(delta []byte) error
}

// Options are the dependencies of a Replica.
type Options struct {
	Index, MachineCount int
	// Directory holds the file FileName.
	Directory vfs.FS
	// ReadFileIdentity, if not nil, is vfs.ReadFileIdentity for a file of Directory.
	ReadFileIdentity func(name string) (string, error)
	State            State
	// Send queues a message in the current session with a peer. It must not call the Replica.
	Send func(peerIndex int, message *Message)
	// Now returns a monotonic time.
	Now func() time.Duration
}

type role uint8

const (
	roleFollower role = iota
	// roleCandidate collects promises, and roleFetching then merges the voters' states.
	roleCandidate
	roleFetching
	// roleEstablishing has proposed the highest slot again, and becomes roleLeader once that is committed.
	roleEstablishing
	roleLeader
)

// peer is what a Replica knows of another machine. A new session resets it.
type peer struct {
	isConnected bool
	// status is nil until the first one of the session.
	status *peerStatus
	// promisedEpoch is the latest one for which this machine has sent the peer a promise.
	promisedEpoch uint64
	// vote is the peer's promise for this machine's epoch. isSource means that its state is still to be merged.
	vote     *promise
	isSource bool
	// isStreaming means that the leader has sent its whole state, and sends every proposal. isSynchronized
	// means that the peer has stored a slot since.
	isStreaming, isSynchronized bool
}

// Replica is one machine. It is not safe for concurrent use.
type Replica struct {
	options Options
	file    stateFile
	stored  storedState
	// needsSave means that the file may differ from stored.
	needsSave bool
	peers     []peer
	startTime time.Duration

	role role
	// isChosen is the argument of Tick, since chosenTime.
	isChosen                 bool
	chosenTime, campaignTime time.Duration
	// wasChosenBeforeEpoch means that another machine has campaigned since isChosen became true.
	wasChosenBeforeEpoch bool
	// isCurrent means that this process has been a leader or a synchronized follower, so its disk is not an old one.
	isCurrent bool
	// isAlone means that the leader was elected without the other of two machines, and must not propose.
	isAlone        bool
	hasIntactVoter bool
	// highestSlot is the voters' while their states are merged.
	highestSlot slot
	// isProposing lasts from Propose to Finish. isAccepted means that a follower has stored the proposal.
	isProposing, isAccepted bool

	// leaderIndex is the peer that this follower fetches from or, if isSynchronized, follows.
	leaderIndex    int
	isSynchronized bool
	// fetchNumber identifies the latest request for a part.
	fetchNumber uint64
	annotation  []byte

	// The latest barrier is requestedToken, and those up to confirmedToken are passed.
	requestedToken, confirmedToken uint64
	// sentStatus is what the peers know of this machine.
	sentStatus peerStatus
	// err is the latest failure, which stops all initiative until retryTime.
	err       error
	retryTime time.Duration
}

// Open loads the machine's promise and slot.
func Open(options Options) (*Replica, error) {
	r := &Replica{options: options, peers: make([]peer, options.MachineCount), startTime: options.Now(), leaderIndex: NoMachine}
	r.file = stateFile{directory: options.Directory, readIdentity: options.ReadFileIdentity}
	var err error
	if r.stored, err = r.file.loadState(options.MachineCount); err != nil {
		return nil, err
	}
	return r, nil
}

// Close closes the file.
func (r *Replica) Close() error { return r.file.close() }

// Status describes a Replica.
type Status struct {
	Epoch uint64
	// LeaderIndex is this machine if it may send and propose, the leader whose state it has, or NoMachine.
	LeaderIndex int
	// HasSecondCopy means that a proposal of the leader can be committed.
	HasSecondCopy bool
	// HasIntactSource means that the State is that of a leader, or includes that of an intact disk.
	HasIntactSource bool
	// IsAccepted means that a follower has stored the current proposal.
	IsAccepted bool
	// ConfirmedToken is the highest result of RequestBarrier that is passed.
	ConfirmedToken uint64
	// Annotation is the latest argument of the leader's Publish, or nil.
	Annotation []byte
	// IsConnected and IsSynchronized are indexed by machine. Only a leader knows the latter.
	IsConnected, IsSynchronized [MaxMachineCount]bool
	// Err is the latest failure of the disk or the State, until the machine has a leader again.
	Err error
}

// GetStatus returns the current state.
func (r *Replica) GetStatus() Status {
	status := Status{Epoch: r.stored.Epoch, LeaderIndex: NoMachine, ConfirmedToken: r.confirmedToken, Err: r.err}
	for index, p := range r.peers {
		status.IsConnected[index], status.IsSynchronized[index] = p.isConnected, p.isSynchronized
	}
	if r.role == roleLeader {
		status.LeaderIndex, status.HasSecondCopy, status.IsAccepted = r.options.Index, r.hasSynchronizedFollower(), r.isAccepted
		status.HasIntactSource = r.hasIntactVoter
	} else if r.isSynchronized && r.peers[r.leaderIndex].status.Role == roleLeader {
		status.LeaderIndex, status.HasSecondCopy, status.Annotation = r.leaderIndex, true, r.annotation
		status.HasIntactSource = true
	}
	return status
}

// Tick does the timed work. isChosen means that the servers accept this machine's shares.
func (r *Replica) Tick(isChosen bool) {
	if isChosen && !r.isChosen {
		r.chosenTime, r.wasChosenBeforeEpoch = r.options.Now(), false
	}
	r.isChosen = isChosen
	r.finishStep(nil)
}

// SetConnected begins or ends a session with a peer. No message of an earlier session may follow.
func (r *Replica) SetConnected(peerIndex int, isConnected bool) {
	wasNeeded := r.peers[peerIndex].isSource || peerIndex == r.leaderIndex
	if r.peers[peerIndex] = (peer{}); wasNeeded {
		r.becomeFollower()
	}
	if r.peers[peerIndex].isConnected = isConnected; isConnected {
		r.sendMessage(peerIndex, Message{Status: new(r.sentStatus)})
	}
	r.finishStep(nil)
}

// HandleMessage applies the next message of the session with a peer.
func (r *Replica) HandleMessage(peerIndex int, m *Message) {
	var err error
	if m.Status != nil {
		if r.peers[peerIndex].status = m.Status; peerIndex == r.leaderIndex && (m.Status.Epoch != r.stored.Epoch || m.Status.Role < roleEstablishing) {
			r.becomeFollower()
		}
	} else if m.Epoch == r.stored.Epoch {
		err = r.routeMessage(peerIndex, m)
	}
	r.finishStep(err)
}

func (r *Replica) routeMessage(from int, m *Message) error {
	switch {
	case m.Promise != nil && r.role == roleCandidate:
		return r.handlePromise(from, m.Promise)
	case m.Fetch != nil:
		r.handleFetch(from, m.Fetch)
	case m.Part != nil && r.peers[from].isSource:
		return r.handleVoterPart(from, m.Part)
	case r.role >= roleEstablishing && r.peers[from].isStreaming:
		return r.handleFollowerMessage(from, m)
	case from == r.leaderIndex:
		return r.handleLeaderMessage(m)
	}
	return nil
}

// finishStep takes the steps that the new state allows, and tells the peers of it.
func (r *Replica) finishStep(err error) {
	if err == nil && r.options.Now() >= r.retryTime {
		err = r.advanceElection()
	}
	if err != nil {
		r.err, r.retryTime = err, r.options.Now()+retryInterval
		r.becomeFollower()
	}
	r.sendStatus()
}

func (r *Replica) sendStatus() {
	status := peerStatus{Epoch: r.stored.Epoch, Role: r.role, IsChosen: r.isChosen}
	if status == r.sentStatus {
		return
	}
	r.sentStatus = status
	for index, p := range r.peers {
		if p.isConnected {
			r.sendMessage(index, Message{Status: new(r.sentStatus)})
		}
	}
}

func (r *Replica) sendMessage(peerIndex int, m Message) {
	m.Epoch = r.stored.Epoch
	r.options.Send(peerIndex, &m)
}

// becomeFollower ends every exchange. A leader's peers learn of it from the next status.
func (r *Replica) becomeFollower() {
	if r.leaderIndex != NoMachine && r.peers[r.leaderIndex].isConnected {
		r.sendMessage(r.leaderIndex, Message{Leave: true})
	}
	r.role, r.isAlone, r.isProposing, r.isAccepted = roleFollower, false, false, false
	r.leaderIndex, r.isSynchronized, r.annotation = NoMachine, false, nil
	for index, p := range r.peers {
		r.peers[index] = peer{isConnected: p.isConnected, status: p.status, promisedEpoch: p.promisedEpoch}
	}
}

// saveState makes next durable. After an error the file has either value.
func (r *Replica) saveState(next storedState) error {
	if err := r.file.saveState(&next); err != nil {
		r.needsSave = true
		return err
	}
	r.stored, r.needsSave = next, false
	return nil
}

// saveSlot requires that the State has all that was committed before next.
func (r *Replica) saveSlot(next slot) error {
	return r.saveState(storedState{Epoch: r.stored.Epoch, Slot: next, MachineCount: r.options.MachineCount, IsComplete: true})
}

// applySlot merges the slot's delta, which the machine then need not keep.
func (r *Replica) applySlot() error {
	if len(r.stored.Slot.Delta) > 0 {
		if err := r.options.State.Merge(r.stored.Slot.Delta); err != nil {
			return err
		}
	}
	r.stored.Slot.Delta = nil
	return nil
}
