package cluster

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKilledReplicaOnlyDelaysEntries(t *testing.T) {
	t.Parallel()
	c := startProcesses(t, newShape(3, 0))
	// The first pass kills the aggregators and the proposer. In the second, every
	// quorum needs the replicas that were restarted after the first.
	for index := range uint8(2) {
		c.submitEntries()
		c.submitEntries()
		c.waitForRounds(1)
		for group := range uint8(ledger.GroupCount) {
			c.killServers(group, index)
		}
		c.submitEntries()
		c.checkLedger()
		c.requireSuccess(c.Start())
	}
}

func TestLostQuorumPausesRoundsUntilItReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// A group tolerates the loss of the listed replicas, and not of replica 0 as well.
	for replicaCount, tolerated := range map[int][]uint8{3: {2}, 4: {3}, 5: {3, 4}} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			t.Parallel()
			c := startProcesses(t, newShape(replicaCount, 0))
			c.submitEntries()
			c.killServers(1, tolerated...)
			c.submitEntries()
			c.checkLedger()

			c.killServers(1, 0)
			firstPausedRound := c.getHealth().Round + 2
			c.waitForRounds(2)
			queued := c.submitEntries()
			c.waitUntilUnready(1)
			detectionRound := c.getHealth().Round
			c.waitForRounds(6)
			for _, entry := range queued {
				status, err := entry.author.GetEntry(c.ctx, entry.id, 0)
				if c.requireSuccess(err); status.State == client.StateSaved {
					t.Errorf("entry %s was saved without a quorum", entry.id)
				}
			}
			lastPausedRound := c.getHealth().Round - 1
			c.requireSuccess(c.Start())
			var previousRound uint64
			for _, block := range c.checkLedger() {
				// Consensus keeps its first undecided candidate. After void rounds, that can be of any round
				// before the detection. TestLostQuorumVoidsRounds in package adversary has the exact limits.
				isFirstCandidate := previousRound+1 < firstPausedRound && block.Round <= detectionRound
				previousRound = block.Round
				if block.Round >= firstPausedRound && block.Round <= lastPausedRound && !isFirstCandidate {
					t.Errorf("round %d has a block, expected none from round %d to %d", block.Round, firstPausedRound, lastPausedRound)
				}
				if expected := ledger.GroupCount * (replicaCount/2 + 1); len(block.Certificate) != expected {
					t.Errorf("block %d has %d signatures, expected %d", block.Height, len(block.Certificate), expected)
				}
			}
		})
	}
}

func TestStandAloneWorkersServeMembers(t *testing.T) {
	t.Parallel()
	c := startProcesses(t, newShape(3, 2))
	c.waitUntil(func() bool {
		health, err := c.Members[3].Client.GetHealth(c.ctx)
		c.requireSuccess(err)
		for group, groupHealth := range health.Groups {
			if groupHealth.Worker != c.GetServerName(ledger.ServerID{Group: uint8(group), Index: 3}) {
				return false
			}
		}
		return len(health.Traffic) > 0 && health.Traffic[len(health.Traffic)-1].IsAccepted
	})
	c.submitEntries()
	c.checkLedger()
	c.killServers(2, 3, 4)
	c.submitEntries()
	c.checkLedger()
}

// This test is not parallel: its table is the largest that a configuration may have.
func TestPlainTableWithOneWrite(t *testing.T) {
	shape := newShape(3, 0)
	shape.Parameters = shape.Parameters.WithRoundDuration(time.Second)
	shape.Parameters.ProjectionCount, shape.Parameters.CellCount, shape.Parameters.WriteCount = 1, 2048, 1
	c := startProcesses(t, shape)
	c.submitEntries()
	c.checkLedger()
	health := c.getHealth()
	if shareSize := uint64(submission.GetEarlySize(shape.Parameters)); health.UploadBytes < ledger.GroupCount*shareSize {
		t.Errorf("member 0 uploaded %d bytes, expected at least three shares of %d bytes", health.UploadBytes, shareSize)
	}
}
