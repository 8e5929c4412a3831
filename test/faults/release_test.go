//go:build linux

package faults

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/inject"
	"meridian.example/meridian/test/faults/workload"
)

// roundProcessorTime is what a padded round of the test's 30 nodes needs, with a quarter to spare.
const roundProcessorTime = 800 * time.Millisecond

var holdRoundDuration = flag.Duration("hold-round", 0, "round duration of the release rule's test; 0 scales it to the available processors")

const (
	// entriesPerRound is about one for each member.
	entriesPerRound                             = 8
	initialBlockCount                           = 3
	shortOutageBlockCount, longOutageBlockCount = 18, 45
	heldBacklogSize, newBacklogSize             = 90, 200
)

// holdCase is one member with its own application and sequence of faults.
type holdCase struct {
	fault
	member *devnet.Member
	// backlogs takes numbers of requests that the application submits at once.
	backlogs chan int
}

// Void rounds hold every entry, and can leave a rule without a case. The schedules then also
// run with longer rounds, which the machine can keep. A violation in any history fails the test.
func TestOnlyTheTimeOfOutagesIsHeld(t *testing.T) {
	testutil.SkipIfShort(t)
	executable := testutil.BuildExecutable(t, injectionEdits...)
	for roundDuration := cmp.Or(*holdRoundDuration, testutil.ScaleRoundDuration(t, 125*time.Millisecond, roundProcessorTime)); ; roundDuration *= 2 {
		var report *history.Report
		if !t.Run(roundDuration.String(), func(t *testing.T) { report = runHoldSchedules(t, executable, roundDuration) }) || report == nil {
			return
		}
		if min(report.HeldRestartCount, report.BarrierCount, report.CaseCounts[history.RuleOverheld], report.CaseCounts[history.RuleBatch]) > 0 {
			return
		}
		t.Logf("rounds of %v gave %d restarts with held entries, %d barred blocks, %d cases of full speed, %d unrepeated batches and %d void rounds",
			roundDuration, report.HeldRestartCount, report.BarrierCount, report.CaseCounts[history.RuleOverheld], report.CaseCounts[history.RuleBatch], report.VoidRoundCount)
		if report.VoidRoundCount == 0 || roundDuration >= ledger.DefaultParameters().RoundDuration {
			t.Fatal("a rule has no case")
		}
	}
}

func runHoldSchedules(t *testing.T, executable string, roundDuration time.Duration) *history.Report {
	schedules := []struct {
		entriesPerRound float64
		// backlogSize requests wait in the application until the faults have ended.
		backlogSize  int
		injectFaults func(*holdCase)
	}{
		{entriesPerRound, 0, func(c *holdCase) { c.disconnectMember(longOutageBlockCount, 0); c.losePower(true) }},
		{entriesPerRound, 0, func(c *holdCase) { c.disconnectMember(longOutageBlockCount, 0) }},
		{entriesPerRound, 0, func(c *holdCase) { c.disconnectMember(longOutageBlockCount, 0); c.killMember(0) }},
		{0, 0, func(c *holdCase) { c.queueHeldBacklog(); c.killMember(0) }},
		{0, 0, func(c *holdCase) { c.queueHeldBacklog(); c.losePower(false) }},
		{0, newBacklogSize, func(c *holdCase) { c.killMember(longOutageBlockCount); c.waitForReturn() }},
		{entriesPerRound, newBacklogSize, func(c *holdCase) { c.disconnectMember(shortOutageBlockCount, 0) }},
		{entriesPerRound, newBacklogSize, func(c *holdCase) { c.waitForBlocks(longOutageBlockCount); c.losePower(true) }},
		{0, newBacklogSize, (*holdCase).loseDisk},
	}
	shape := devnet.DefaultShape()
	shape.MemberCount, shape.SwarmMemberCount = len(schedules), len(schedules)+3
	shape.Parameters = shape.Parameters.WithRoundDuration(roundDuration)
	h := startHarness(t, executable, createClusterDirectory(t, "hold"), shape, *firstSeed, inject.PowerLossVariable+"=1")

	var tasks sync.WaitGroup
	for index, s := range schedules {
		c := &holdCase{fault{harness: h, targets: h.members[index : index+1]}, h.cluster.Members[index], make(chan int, 3)}
		loadEnd := make(chan struct{})
		tasks.Go(func() {
			c.backlogs <- 1 // An idle member has an outbox too.
			c.waitForBlocks(initialBlockCount)
			c.waitForReturn()
			s.injectFaults(c)
			c.waitForBlocks(initialBlockCount)
			c.backlogs <- s.backlogSize
			close(loadEnd)
		})
		tasks.Go(func() {
			h.reportError(workload.Run(t.Context(), workload.Options{
				Layout: h.cluster.Layout, Members: []*devnet.Member{c.member}, History: h.history, Rate: s.entriesPerRound / roundDuration.Seconds(), Seed: *firstSeed,
				ProgressTimeout: progressTimeout, Backlogs: c.backlogs, UnrepeatedBatchInterval: 20,
			}, loadEnd))
		})
	}
	tasks.Wait()
	h.verifyRecovery()
	return h.checkHistory()
}

// waitForBlocks returns after blockCount blocks, or after twice their time.
func (c *holdCase) waitForBlocks(blockCount uint64) {
	roundDuration := c.cluster.Shape.Parameters.RoundDuration
	deadline := time.Now().Add(2 * time.Duration(blockCount) * roundDuration)
	for endHeight := c.fetchHeight() + blockCount; c.fetchHeight() < endHeight && time.Now().Before(deadline); {
		time.Sleep(roundDuration)
	}
}

// waitForReturn waits until the member has caught up, and then takes part in a round.
func (c *holdCase) waitForReturn() {
	startHeight := c.fetchHeight()
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	c.reportError(devnet.WaitUntil(ctx, func() bool {
		status, statusErr := c.member.Client.GetStatus(c.t.Context())
		health, err := c.member.Client.GetHealth(c.t.Context())
		return statusErr == nil && err == nil && status.Height > startHeight && health.IsWritable &&
			slices.ContainsFunc(health.Traffic, func(traffic client.RoundTraffic) bool { return traffic.IsAccepted && traffic.Round == status.Round-2 })
	}))
}

func (c *holdCase) disconnectMember(blockCount uint64, backlogSize int) {
	c.name = history.MemberPartition
	c.recordStart()
	blocked := impairment{isBlocked: true}
	removeRules := c.network.addRules(&linkRule{blocked, c.targets, c.replicas}, &linkRule{blocked, c.replicas, c.targets})
	// The middle of an outage is released last.
	c.waitForBlocks(blockCount / 2)
	c.backlogs <- backlogSize
	c.waitForBlocks(blockCount - blockCount/2)
	if blockCount == longOutageBlockCount {
		c.waitForConnectionTimeouts()
	}
	removeRules()
	c.waitForReturn()
}

// waitForConnectionTimeouts waits until the member uploads nothing, from which the checker recognizes an absence.
func (c *holdCase) waitForConnectionTimeouts() {
	const silentRoundCount = 2
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	c.reportError(devnet.WaitUntil(ctx, func() bool {
		health, err := c.member.Client.GetHealth(c.t.Context())
		return err == nil && len(health.Traffic) >= silentRoundCount &&
			!slices.ContainsFunc(health.Traffic[len(health.Traffic)-silentRoundCount:], func(traffic client.RoundTraffic) bool { return traffic.UploadBytes > 0 })
	}))
}

// queueHeldBacklog starts its outage after those of the other members. An overflow from their backlogs
// lowers the allowance, and a member at full speed would then look like one that holds its entries.
func (c *holdCase) queueHeldBacklog() {
	c.waitForBlocks(longOutageBlockCount)
	c.disconnectMember(longOutageBlockCount, heldBacklogSize)
}

func (c *holdCase) killMember(blockCount uint64) {
	c.name = "kill: member"
	c.recordStart()
	c.restartTargets((*node).Kill, func() { c.waitForBlocks(blockCount) })
}

// losePower drops the unsynced writes to the outbox's log and, if isLedgerLost, all blocks.
func (c *holdCase) losePower(isLedgerLost bool) {
	c.name = "power loss: member"
	c.damageDisks(history.KindLedgerLoss, func(directory string) (err error) {
		if isLedgerLost {
			err = os.RemoveAll(filepath.Join(directory, "ledger"))
		}
		return errors.Join(err, inject.DropUnsyncedWrites(c.targets[0].controlFile, filepath.Join(directory, "outbox", "log")))
	})
}

func (c *holdCase) loseDisk() {
	c.name = "empty disk: member"
	c.emptyDisks()
	c.waitForReturn()
}
