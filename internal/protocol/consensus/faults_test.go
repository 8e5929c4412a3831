package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var seedCount = flag.Uint64("seeds", 10, "number of seeds per fault profile")

// maxResumeDelay is the promised time from a quorum's return to the next block.
const maxResumeDelay = 5 * time.Second

// faultProfile selects the faults of a randomized run. Every run has power loss.
type faultProfile struct {
	replicaCount int
	// Each replica of the first dishonestGroupCount groups runs as two nodes that lose
	// their state at random, so it equivocates, breaks locks and lies in replies.
	dishonestGroupCount uint8
	// One replica of every group restarts with old or empty disks.
	hasRollbacks, hasEmptyDisks bool
	// If hasTimelyReplies is true, there is no partition or loss, and only the replicas
	// with faulty disks stop, all at once.
	hasTimelyReplies bool
}

func TestRandomFaults(t *testing.T) {
	for name, profile := range map[string]faultProfile{
		"crashes":                {replicaCount: 3},
		"two_dishonest_groups":   {replicaCount: 3, dishonestGroupCount: 2},
		"empty_disks":            {replicaCount: 3, hasEmptyDisks: true},
		"rollbacks_in_groups_3":  {replicaCount: 3, dishonestGroupCount: 1, hasRollbacks: true, hasTimelyReplies: true},
		"rollbacks_in_groups_4":  {replicaCount: 4, dishonestGroupCount: 1, hasRollbacks: true, hasEmptyDisks: true},
		"crashes_in_groups_of_5": {replicaCount: 5},
	} {
		f := newFixture(profile.replicaCount)
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, f, seed)
				injectFaults(c, profile)
				endFaults(c)
				c.requireProgress(maxResumeDelay)
			})
		}
	}
}

// With no honest group the same faults must fork the chain, or the checker and the
// dishonest nodes would prove nothing.
func TestRandomFaultsForkWithoutAnHonestGroup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		c := newCluster(t, getFixture(), seed)
		injectFaults(c, faultProfile{replicaCount: 3, dishonestGroupCount: ledger.GroupCount})
		if strings.Contains(fmt.Sprint(c.violation), "quorums for two values") {
			return
		}
	}
	t.Fatal("no seed produced a fork")
}

func injectFaults(c *cluster, profile faultProfile) {
	var faultyDiskNodes []*clusterNode
	faultyIndex := uint8(c.random.IntN(profile.replicaCount))
	for _, n := range c.nodes {
		if n.id.Group < profile.dishonestGroupCount {
			n.isDishonest, c.addNode(n.id).isDishonest = true, true
		}
		if n.id.Index == faultyIndex {
			faultyDiskNodes = append(faultyDiskNodes, n)
		}
	}
	c.minDelay, c.candidateDelay = time.Millisecond, 300*time.Millisecond
	backups := map[*clusterNode][]clusterDisk{}
	for range 25 {
		for _, n := range faultyDiskNodes {
			backups[n] = append(backups[n], n.disk)
		}
		c.maxDelay = c.drawDuration(c.minDelay, 80*time.Millisecond)
		if !profile.hasTimelyReplies {
			disturbNetwork(c)
			crashNodes(c)
		}
		c.runFor(c.drawDuration(0, 600*time.Millisecond))
		for _, n := range c.nodes {
			if n.isDishonest && c.random.IntN(4) == 0 {
				n.disk.state, n.isRunning, n.recovery = State{}, true, nil
				c.startHeight(n, n.height)
			}
		}
		if c.random.IntN(8) > 0 {
			continue
		}
		for _, n := range faultyDiskNodes {
			c.stopNode(n)
			if profile.hasEmptyDisks && (!profile.hasRollbacks || c.random.IntN(3) == 0) {
				n.disk = clusterDisk{syncedHeight: 1}
			} else if profile.hasRollbacks {
				n.disk = backups[n][c.random.IntN(len(backups[n]))]
			}
			c.startNode(n)
		}
	}
}

func disturbNetwork(c *cluster) {
	c.lossRate = []float64{0, 0.05, 0.2, 0.5}[c.random.IntN(4)]
	if c.random.IntN(8) == 0 {
		c.maxDelay = 1500 * time.Millisecond
	}
	isolationRate := []float64{0, 0, 0.15, 0.5}[c.random.IntN(4)]
	for _, n := range c.nodes {
		if n.partition = 0; c.random.Float64() < isolationRate {
			n.partition = 1
		}
	}
}

func crashNodes(c *cluster) {
	stopsAll := c.random.IntN(30) == 0
	for _, n := range c.nodes {
		if stopsAll || c.random.IntN(30) == 0 {
			c.stopNode(n)
		}
		if !n.isRunning && c.random.IntN(2) == 0 {
			c.startNode(n)
		}
	}
}

// endFaults heals the network, and leaves one running, honest node per replica.
func endFaults(c *cluster) {
	c.lossRate, c.maxDelay = 0, 20*time.Millisecond
	for _, n := range c.nodes {
		if n.partition = 0; n.isDishonest {
			c.stopNode(n)
		}
	}
	c.nodes = c.nodes[:len(c.replicas)]
	for _, n := range c.nodes {
		if !n.isRunning {
			c.startNode(n)
		}
	}
}

func TestEachDeadProposerCostsOneMessageDelay(t *testing.T) {
	for deadCount := range 4 {
		c := newCluster(t, getFixture(), 1)
		for _, n := range c.nodes[:deadCount] {
			c.stopNode(n)
			n.stopTime = -suspicionDelay
		}
		last := c.nodes[8]
		c.runUntil(time.Minute, func() bool { return last.disk.state.Decision != nil })
		testutil.RequireEqual(t, "message delays until the decision", int(c.now/c.maxDelay), 3+deadCount)
		testutil.RequireEqual(t, "next first proposer", last.disk.state.Decision.Value.Proposer, c.replicas[deadCount])
	}
}

func TestLongPauseRaisesNoView(t *testing.T) {
	c := newCluster(t, getFixture(), 1)
	c.runFor(15 * time.Millisecond)
	c.nodes[2].partition = 1
	c.stopNode(c.nodes[5])
	c.runFor(2 * time.Minute)
	testutil.RequireEqual(t, "height", c.nodes[0].height, 1)
	testutil.RequireEqual(t, "some view is above 0", slices.ContainsFunc(c.nodes, func(n *clusterNode) bool { return n.disk.state.View > 0 }), false)
	c.nodes[2].partition = 0
	c.requireProgress(time.Second)
}

func TestRestartScenarios(t *testing.T) {
	// A layout has one letter per replica: '.' keeps running, '-' stays down, and 'i',
	// 'o' and 'e' restart with an intact, old and empty disk.
	for _, layout := range []string{"iii iii iii", "-ii -ii -ii", "o.. o.. o..", "oii oii oii", "e.. e.. e..", "eee ... ...", "ee- ii- ii-", "i.- ... ..."} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			// The offsets stop the replicas in every step of a height.
			for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 10 * time.Millisecond {
				c := newCluster(t, getFixture(), 1)
				oldDisk := c.nodes[0].disk
				c.runFor(offset)
				for _, n := range c.nodes {
					letter := layout[n.id.Group*4+n.id.Index]
					if letter == '.' {
						continue
					}
					c.stopNode(n)
					if disk, restarts := map[byte]clusterDisk{'i': n.disk, 'o': oldDisk, 'e': {syncedHeight: 1}}[letter]; restarts {
						n.disk = disk
						c.startNode(n)
					}
				}
				c.requireProgress(maxResumeDelay)
			}
		})
	}
}
