//go:build linux

package faults

import (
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
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/inject"
	"meridian.example/meridian/test/faults/workload"
)

var (
	hasEmptyDiskCase    = flag.Bool("empty-disk", false, "begin the pacing test after 600 blocks, and empty one member's disk")
	pacingRoundDuration = flag.Duration("pacing-round", 125*time.Millisecond, "round duration of the pacing test")
)

const (
	// entriesPerRound is about one for each member.
	entriesPerRound                             = 8
	shortOutageBlockCount, longOutageBlockCount = 18, 45
	establishedLedgerBlockCount                 = 610
	pacedBacklogSize, unpacedBacklogSize        = 70, 200
)

// pacingCase is one member with its own application and sequence of faults.
type pacingCase struct {
	fault
	member *devnet.Member
}

func TestOnlyBacklogsOfLongOutagesArePaced(t *testing.T) {
	type schedule struct {
		entriesPerRound float64
		// backlogSize requests wait in the application until the faults have ended.
		backlogSize  int
		injectFaults func(*pacingCase)
	}
	schedules := []schedule{
		{entriesPerRound, 0, func(c *pacingCase) { c.disconnectMember(longOutageBlockCount); c.losePower(true) }},
		{entriesPerRound, 0, func(c *pacingCase) { c.disconnectMember(longOutageBlockCount); c.killMember(0) }},
		{entriesPerRound, 0, func(c *pacingCase) { c.disconnectMember(longOutageBlockCount) }},
		{0, pacedBacklogSize, func(c *pacingCase) { c.disconnectMember(longOutageBlockCount); c.losePower(false) }},
		{0, pacedBacklogSize, func(c *pacingCase) { c.killMember(longOutageBlockCount) }},
		{entriesPerRound, unpacedBacklogSize, func(c *pacingCase) { c.disconnectMember(shortOutageBlockCount) }},
		{entriesPerRound, unpacedBacklogSize, func(c *pacingCase) { c.waitForBlocks(longOutageBlockCount); c.losePower(true) }},
	}
	initialBlockCount := uint64(3)
	if *hasEmptyDiskCase {
		initialBlockCount = establishedLedgerBlockCount
		schedules = append(schedules, schedule{0, pacedBacklogSize, func(c *pacingCase) { c.loseDisk(); c.losePower(false) }})
	}
	shape := devnet.DefaultShape()
	shape.MemberCount, shape.SwarmMemberCount = len(schedules), len(schedules)+3
	shape.Parameters = shape.Parameters.WithRoundDuration(*pacingRoundDuration)
	h := startHarness(t, testutil.BuildExecutable(t, injectionEdits...), createClusterDirectory(t, "pacing"), shape, *firstSeed, inject.PowerLossVariable+"=1")

	ctx, cancel := context.WithCancel(t.Context())
	var tasks, recorder sync.WaitGroup
	recorder.Go(func() { h.recordCheckpoints(ctx) })
	for index, s := range schedules {
		c := &pacingCase{fault{harness: h, targets: h.members[index : index+1]}, h.cluster.Members[index]}
		backlogs, loadEnd := make(chan int, 2), make(chan struct{})
		tasks.Go(func() {
			backlogs <- 1 // An idle member has an outbox too.
			c.waitForBlocks(initialBlockCount)
			c.waitForReturn()
			s.injectFaults(c)
			backlogs <- s.backlogSize
			close(loadEnd)
		})
		tasks.Go(func() {
			h.reportError(workload.Run(t.Context(), workload.Options{
				Layout: h.cluster.Layout, Members: []*devnet.Member{c.member}, History: h.history, Rate: s.entriesPerRound / pacingRoundDuration.Seconds(), Seed: *firstSeed,
				ProgressTimeout: progressTimeout, Backlogs: backlogs, UnrepeatedBatchInterval: 20,
			}, loadEnd))
		})
	}
	tasks.Wait()
	cancel()
	recorder.Wait()
	h.verifyRecovery()
	report := h.checkHistory()
	if report.PacedRestartCount > 0 && report.CaseCounts[history.RuleOverpaced] > 0 && report.CaseCounts[history.RuleBatch] > 0 {
		return
	}
	if report.VoidRoundCount > 0 {
		t.Skipf("no rule is violated, but %d void rounds left a rule without a case", report.VoidRoundCount)
	}
	t.Fatal("the history lacks a restart during pacing, a member at full speed, or an unrepeated batch")
}

// recordCheckpoints records the header, and so the allowance, of nearly every block.
func (h *harness) recordCheckpoints(ctx context.Context) {
	for height := uint64(0); devnet.SleepUntil(ctx, time.Now().Add(*pacingRoundDuration/2)) == nil; {
		for _, member := range h.cluster.Members {
			if checkpoint, err := member.Client.GetCheckpoint(ctx); err == nil && checkpoint.Header.Height > height {
				height = checkpoint.Header.Height
				h.history.Append(history.Event{Kind: history.KindCheckpoint, Node: member.Name, Checkpoint: checkpoint})
			}
		}
	}
}

// waitForBlocks returns after blockCount blocks, or after twice their time.
func (c *pacingCase) waitForBlocks(blockCount uint64) {
	deadline := time.Now().Add(2 * time.Duration(blockCount) * *pacingRoundDuration)
	for endHeight := c.fetchHeight() + blockCount; c.fetchHeight() < endHeight && time.Now().Before(deadline); {
		time.Sleep(*pacingRoundDuration)
	}
}

// waitForReturn waits until the member has caught up, and then takes part in a round.
func (c *pacingCase) waitForReturn() {
	startHeight := c.fetchHeight()
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	c.reportError(devnet.WaitUntil(ctx, func() bool {
		status, statusErr := c.member.Client.GetStatus(c.t.Context())
		health, err := c.member.Client.GetHealth(c.t.Context())
		return statusErr == nil && err == nil && status.Height > startHeight &&
			slices.ContainsFunc(health.Traffic, func(traffic client.RoundTraffic) bool { return traffic.IsAccepted && traffic.Round == status.Round-2 })
	}))
}

func (c *pacingCase) disconnectMember(blockCount uint64) {
	c.name = "partition: member"
	c.recordStart()
	blocked := impairment{isBlocked: true}
	removeRules := c.network.addRules(&linkRule{blocked, c.targets, c.replicas}, &linkRule{blocked, c.replicas, c.targets})
	c.waitForBlocks(blockCount)
	removeRules()
	c.waitForReturn()
}

func (c *pacingCase) killMember(blockCount uint64) {
	c.name = "kill: member"
	c.recordStart()
	c.restartTargets((*node).Kill, func() { c.waitForBlocks(blockCount) })
}

// losePower drops the unsynced writes to the outbox's log and, if isLedgerLost, all blocks.
func (c *pacingCase) losePower(isLedgerLost bool) {
	c.name = "power loss: member"
	c.damageDisks(history.KindLedgerLoss, func(directory string) (err error) {
		if isLedgerLost {
			err = os.RemoveAll(filepath.Join(directory, "ledger"))
		}
		return errors.Join(err, inject.DropUnsyncedWrites(c.targets[0].controlFile, filepath.Join(directory, "outbox", "log")))
	})
}

func (c *pacingCase) loseDisk() {
	c.name = "empty disk: member"
	c.emptyDisks()
	c.history.Append(history.Event{Kind: history.KindEmptyDisk, Node: c.member.Name})
	c.waitForReturn()
}
