package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	tickInterval   = 20 * time.Millisecond
	suspicionDelay = 500 * time.Millisecond
)

// cluster runs replicas on a simulated clock, network and disk, the way package
// replica does, and checks every signature that they send.
type cluster struct {
	*fixture
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()
	nodes  []*clusterNode

	lossRate           float64
	minDelay, maxDelay time.Duration
	// candidateDelay bounds the time from the start of a height to its candidate.
	candidateDelay time.Duration

	decidedValues map[uint64]ledger.Hash
	signers       map[signedVote]map[ledger.ServerID]bool
	honestVotes   map[voteSlot]ledger.Hash
	// proposers has the decided proposer of each certified height.
	proposers map[uint64]ledger.ServerID
	// violation describes the first safety violation.
	violation error
}

type votePosition struct {
	kind   voteKind
	height uint64
	view   uint32
}

type signedVote struct {
	votePosition
	valueHash ledger.Hash
}

type voteSlot struct {
	votePosition
	signer ledger.ServerID
}

// clusterNode is one process. A dishonest replica is several nodes with one key.
type clusterNode struct {
	id          ledger.ServerID
	isDishonest bool
	partition   int

	// The disk. syncedHeight is the value of height that survives power loss.
	disk   clusterDisk
	height uint64

	isRunning bool
	stopTime  time.Duration
	recovery  *Recovery
	instance  *Instance
}

type clusterDisk struct {
	isInitialized bool
	syncedHeight  uint64
	state         State
}

// newCluster starts height 1 on every replica, without a recovery.
func newCluster(t testing.TB, f *fixture, seed uint64) *cluster {
	c := &cluster{
		fixture: f, t: t, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){},
		minDelay: 10 * time.Millisecond, maxDelay: 10 * time.Millisecond,
		decidedValues: map[uint64]ledger.Hash{}, signers: map[signedVote]map[ledger.ServerID]bool{},
		honestVotes: map[voteSlot]ledger.Hash{}, proposers: map[uint64]ledger.ServerID{},
	}
	for _, id := range f.replicas {
		c.addNode(id)
	}
	return c
}

func (c *cluster) addNode(id ledger.ServerID) *clusterNode {
	n := &clusterNode{id: id, isRunning: true, disk: clusterDisk{isInitialized: true, syncedHeight: 1}}
	c.nodes = append(c.nodes, n)
	c.startHeight(n, 1)
	return n
}

func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

func (c *cluster) scheduleEvent(delay time.Duration, event func()) {
	instant := c.now + max(time.Millisecond, delay.Truncate(time.Millisecond))
	c.events[instant] = append(c.events[instant], event)
}

func (c *cluster) sendPacket(from, to *clusterNode, deliver func()) {
	if from.partition == to.partition && c.random.Float64() >= c.lossRate {
		c.scheduleEvent(c.drawDuration(c.minDelay, c.maxDelay), func() {
			if to.isRunning {
				deliver()
			}
		})
	}
}

// runUntil reports whether isDone became true within duration.
func (c *cluster) runUntil(duration time.Duration, isDone func() bool) bool {
	for end := c.now + duration; c.now < end && !isDone(); {
		c.now += time.Millisecond
		for _, event := range c.events[c.now] {
			event()
		}
		delete(c.events, c.now)
		if c.now%tickInterval == 0 {
			for _, n := range c.nodes {
				c.tickNode(n)
			}
		}
	}
	return isDone()
}

func (c *cluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return c.violation != nil })
}

func (c *cluster) getNodeOptions(n *clusterNode) Options {
	o := c.newOptions(n.id, n.height)
	o.PreviousProposer = c.proposers[n.height-1]
	o.IsSuspected = func(id ledger.ServerID) bool {
		return !slices.ContainsFunc(c.nodes, func(peer *clusterNode) bool {
			return peer.id == id && peer.partition == n.partition && (peer.instance != nil || c.now < peer.stopTime+suspicionDelay)
		})
	}
	return *o
}

func (c *cluster) startHeight(n *clusterNode, height uint64) {
	if n.height = height; n.recovery != nil {
		return
	}
	instance := NewInstance(c.getNodeOptions(n), n.disk.state, c.now)
	n.instance = instance
	c.scheduleEvent(c.drawDuration(c.candidateDelay/2, c.candidateDelay), func() {
		if n.instance == instance {
			instance.SetCandidate(c.now, fmt.Appendf(nil, "candidate %d", c.random.Uint64()))
			c.processOutput(n)
		}
	})
	c.processOutput(n)
}

func (c *cluster) stopNode(n *clusterNode) {
	n.isRunning, n.stopTime, n.instance, n.recovery = false, c.now, nil, nil
}

func (c *cluster) startNode(n *clusterNode) {
	var nonce [16]byte
	binary.BigEndian.PutUint64(nonce[:], c.random.Uint64())
	n.disk.state = copyThroughCodec(c.t, n.disk.state)
	n.isRunning, n.height, n.recovery = true, n.disk.syncedHeight, NewRecovery(nonce)
}

func (c *cluster) tickNode(n *clusterNode) {
	if !n.isRunning {
		return
	}
	c.fetchBlock(n)
	if n.instance != nil {
		n.instance.Tick(c.now)
		c.processOutput(n)
	} else if c.now%baseTimeout == 0 {
		for _, peer := range c.nodes {
			c.requestRecovery(n, peer, n.recovery.nonce)
		}
	}
}

// fetchBlock stands in for certification and catch-up. It succeeds at random, so
// that replicas leave a height at different times.
func (c *cluster) fetchBlock(n *clusterNode) {
	hasSigned, isCertified := map[ledger.ServerID]bool{}, false
	for _, peer := range c.nodes {
		if peer.isRunning && peer.partition == n.partition {
			isCertified = isCertified || peer.height > n.height
			if peer.instance != nil && peer.disk.state.Height == n.height && peer.disk.state.Decision != nil {
				hasSigned[peer.id], c.proposers[n.height] = true, peer.disk.state.Decision.Value.Proposer
			}
		}
	}
	isCertified = isCertified || c.Genesis.Configuration.HasQuorum(func(id ledger.ServerID) bool { return hasSigned[id] })
	if isCertified && c.random.IntN(2) == 0 {
		c.startHeight(n, n.height+1)
	}
}

func (c *cluster) requestRecovery(n, peer *clusterNode, nonce [16]byte) {
	c.sendPacket(n, peer, func() {
		reply := &RecoveryReply{Nonce: nonce, IsInitialized: peer.disk.isInitialized, Height: peer.height}
		if peer.disk.state.Height == peer.height {
			reply.State = peer.disk.state
		}
		c.sendPacket(peer, n, func() {
			if n.recovery == nil {
				return
			}
			c.addReply(n.recovery, peer.id, *reply)
			if state, isFinished := n.recovery.Finish(c.getNodeOptions(n), n.disk.state); isFinished {
				n.disk, n.recovery = clusterDisk{true, n.height, state}, nil
				c.startHeight(n, n.height)
			}
		})
	})
}

func (c *cluster) processOutput(n *clusterNode) {
	output := n.instance.TakeOutput()
	if output.State != nil {
		n.disk = clusterDisk{true, n.height, *output.State}
	}
	for _, envelope := range output.Messages {
		m, durable := envelope.Message, n.disk.state.selectHeight(n.height)
		if m.View > durable.View || m.LockRank > durable.getLockRank() || m.Timeout != nil && n.disk.state.Height != n.height {
			c.recordViolation("replica %s sent a message of height %d and view %d before saving its state", n.id, m.Height, m.View)
		}
		c.checkVote(n, votePosition{kindPrevote, m.Height, m.View}, m.Prevote)
		c.checkVote(n, votePosition{kindPrecommit, m.Height, m.View}, m.Precommit)
		for _, peer := range c.nodes {
			if envelope.To == nil && peer != n || envelope.To != nil && *envelope.To == peer.id {
				c.sendPacket(n, peer, func() {
					if peer.instance != nil {
						peer.instance.Step(c.now, n.id, m)
						c.processOutput(peer)
					}
				})
			}
		}
	}
	if d := output.Decision; d != nil && c.decidedValues[n.height] != d.Value.computeHash() {
		c.recordViolation("replica %s decided a value without a precommit quorum at height %d", n.id, n.height)
	}
}

// checkVote checks that no honest replica contradicts itself, and that each height
// has precommit quorums for one value, whether or not a replica receives them.
func (c *cluster) checkVote(n *clusterNode, position votePosition, vote *Vote) {
	if vote == nil {
		return
	}
	if slot := (voteSlot{position, n.id}); !n.isDishonest {
		if previous, ok := c.honestVotes[slot]; ok && previous != vote.ValueHash {
			c.recordViolation("replica %s signed two values for %+v", n.id, position)
		}
		c.honestVotes[slot] = vote.ValueHash
	}
	key := signedVote{position, vote.ValueHash}
	if c.signers[key] == nil {
		c.signers[key] = map[ledger.ServerID]bool{}
	}
	signers := c.signers[key]
	signers[n.id] = true
	if position.kind == kindPrecommit && c.Genesis.Configuration.HasQuorum(func(id ledger.ServerID) bool { return signers[id] }) {
		if previous, ok := c.decidedValues[position.height]; ok && previous != vote.ValueHash {
			c.recordViolation("height %d has precommit quorums for two values", position.height)
		}
		c.decidedValues[position.height] = vote.ValueHash
	}
}

func (c *cluster) recordViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf(format, arguments...)
	}
}

// requireProgress checks that every running node passes a height that is still
// undecided, within the simulated duration.
func (c *cluster) requireProgress(duration time.Duration) {
	c.t.Helper()
	startTime, undecidedHeight := c.now, uint64(len(c.decidedValues))+1
	hasProgressed := c.runUntil(duration, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *clusterNode) bool { return n.isRunning && n.height <= undecidedHeight })
	})
	testutil.RequireEqual(c.t, "violation", c.violation, nil)
	if !hasProgressed {
		for _, n := range c.nodes {
			c.t.Logf("replica %s: running %t, recovering %t, height %d, view %d", n.id, n.isRunning, n.recovery != nil, n.height, n.disk.state.View)
		}
		c.t.Fatalf("height %d is not complete after %s", undecidedHeight, duration)
	}
	c.t.Logf("height %d is complete after %d ms", undecidedHeight, (c.now - startTime).Milliseconds())
}
