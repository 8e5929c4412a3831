//go:build linux

// Package faults injects faults into clusters of real processes under load, and
// checks what their clients saw. docs/fault-testing.md describes it.
package faults

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/workload"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "seed of the first cluster's faults and load")
	clusterCount    = flag.Int("clusters", 1, "number of clusters, with consecutive seeds")
	isolatedCount   = flag.Int("isolated", 3, "faults per cluster that are injected one at a time")
	combinedCount   = flag.Int("combined", 22, "faults per cluster that overlap")
	overlapCount    = flag.Int("overlap", 4, "largest number of simultaneous faults")
	maxDuration     = flag.Duration("max-duration", 2*time.Second, "longest duration of a fault")
	replicaCount    = flag.Int("replicas", 3, "replicas per group")
	tableRosterSize = flag.Int("table-roster", 0, "larger roster size whose default table is used")
	outputDirectory = flag.String("output", "", "existing directory that keeps data, logs and histories")
)

const (
	entryRate = 40
	// portRate is the number of sealed events per second of the port.
	portRate = 6
	// combinedBlockTimeout limits the wait for a block before an overlapping fault.
	combinedBlockTimeout = 2 * time.Second
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	executable := testutil.BuildExecutable(t, injectionEdits...)
	for offset := range uint64(*clusterCount) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, executable, seed, workload.Options{Rate: entryRate})
		})
		t.Run(fmt.Sprint("port-", seed), func(t *testing.T) {
			t.Parallel()
			if report := runCluster(t, executable, seed, workload.Options{Rate: entryRate, PortRate: portRate}); min(report.SplitCount, report.HeldCount) == 0 {
				t.Error("the history lacks split or held records")
			}
		})
	}
}

func createClusterDirectory(t *testing.T, name string) string {
	if *outputDirectory == "" {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(*outputDirectory, name+"-")
	testutil.RequireSuccess(t, err)
	return directory
}

func runCluster(t *testing.T, executable string, seed uint64, load workload.Options) *history.Report {
	shape, rosterSize := devnet.DefaultShape(), *tableRosterSize
	if load.PortRate > 0 { // The port's events and lists need a larger table.
		rosterSize = max(rosterSize, workload.MinTableRosterSize)
	}
	shape.ReplicaCount, shape.WorkerCount, shape.SwarmMemberCount = *replicaCount, 1, 4
	shape.Parameters = shape.Parameters.WithRosterSize(max(shape.GetRosterSize(), rosterSize))
	h := startHarness(t, executable, createClusterDirectory(t, fmt.Sprint("seed-", seed)), shape, seed)

	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	var replicas []ledger.ServerID
	for _, n := range h.replicas {
		replicas = append(replicas, n.server.ID)
	}
	loadEnd := make(chan struct{})
	tasks.Go(func() { h.superviseNodes(ctx) })
	tasks.Go(func() { h.injectFaults(seed); close(loadEnd) })
	h.reportError(workload.Run(ctx, workload.Options{
		Layout: h.cluster.Layout, Members: h.cluster.Members, History: h.history, Rate: load.Rate, PortRate: load.PortRate, Seed: seed, ProgressTimeout: progressTimeout,
		Replicas: replicas, UnrepeatedBatchInterval: 50,
	}, loadEnd))
	h.verifyRecovery()
	cancel()
	tasks.Wait()

	report := h.checkHistory()
	if report.ChangeCount != 1 || report.RecordCount == report.PackedCount || min(report.PackedCount, report.MergedCount, report.KeylessCount, report.OrderedPairs) == 0 {
		t.Error("the history lacks a configuration change, single, packed, merged or keyless records, or overlapping ordered requests")
	}
	if report.UndisturbedRoundCount == 0 {
		t.Error("the history lacks a round in which a member had no cause for a failover")
	}
	for _, rule := range []history.Rule{
		history.RuleReceipt, history.RulePadding, history.RuleTraffic, history.RulePublished, history.RuleCancelled, history.RuleListing, history.RuleOmission,
		history.RuleDisclosure, history.RuleTime, history.RuleBehind, history.RuleRotated, history.RuleRevoked, history.RuleStale, history.RuleBatch,
	} {
		if report.CaseCounts[rule] == 0 {
			t.Errorf("rule %s has no case", rule)
		}
	}
	return report
}

// checkHistory closes the history, and ends the test if it violates a rule.
func (h *harness) checkHistory() *history.Report {
	t := h.t
	for _, recorder := range h.network.recorders {
		recorder.beginDisturbance() // This declares the last interval.
	}
	h.recordEjections()
	testutil.RequireSuccess(t, h.history.Close())
	events, err := history.ReadFiles(h.getHistoryPath())
	testutil.RequireSuccess(t, err)
	report := history.Check(h.cluster.Genesis, events)
	summary, err := json.Marshal(report)
	testutil.RequireSuccess(t, err)
	t.Log(string(summary))
	testutil.RequireSuccess(t, report.GetError())
	return report
}

// planFaults draws all faults from seed. Every type occurs once before any recurs.
func (h *harness) planFaults(seed uint64) <-chan func() {
	random, types := rand.New(rand.NewPCG(seed, 1)), h.listFaultTypes()
	roundDuration := h.cluster.Shape.Parameters.RoundDuration
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	plan := make(chan func(), *isolatedCount+*combinedCount)
	defer close(plan)
	for index := range cap(plan) {
		if index%len(types) == 0 {
			random.Shuffle(len(types), func(i, j int) { types[i], types[j] = types[j], types[i] })
		}
		selected := types[index%len(types)]
		class := selected.classes[random.IntN(len(selected.classes))]
		f := &fault{
			harness: h, name: selected.name + ": " + class.name, targets: class.selectNodes(random),
			duration: min(*maxDuration, roundDuration/2+drawDuration(2*roundDuration)), random: rand.New(rand.NewPCG(seed, random.Uint64())),
		}
		if random.IntN(10) == 0 {
			f.duration = drawDuration(*maxDuration)
		}
		phase := drawDuration(roundDuration)
		plan <- func() {
			time.Sleep(phase)
			selected.inject(f)
		}
	}
	return plan
}

func (h *harness) injectFaults(seed uint64) {
	plan := h.planFaults(seed)
	requireBlock := func() {
		if !h.waitForBlock(progressTimeout) {
			h.t.Errorf("no block for %s without an active fault", progressTimeout)
		}
	}
	for index := 0; index < *isolatedCount && !h.t.Failed(); index++ {
		(<-plan)()
		requireBlock()
	}
	var tasks sync.WaitGroup
	for range *overlapCount {
		tasks.Go(func() {
			for injectFault := range plan {
				if h.t.Failed() {
					return
				}
				injectFault()
				h.waitForBlock(combinedBlockTimeout)
			}
		})
	}
	h.reportError(devnet.WaitUntil(h.t.Context(), func() bool { return len(plan) <= *combinedCount/2 || h.t.Failed() }))
	h.rotateKeyFile()
	h.reportError(workload.ChangeConfiguration(h.t.Context(), h.cluster.Layout, h.replicas[seed%uint64(len(h.replicas))].server.Addresses.Admin, progressTimeout))
	tasks.Wait()
	requireBlock()
}

// rotateKeyFile restarts a member with the keys that the configuration change gives it.
func (h *harness) rotateKeyFile() {
	f := &fault{harness: h, name: "restart for a key rotation", targets: []*node{h.members[workload.RotatedMemberIndex]}}
	defer f.lockTargets()()
	f.restartTargets((*node).Kill, func() {
		h.reportError(workload.RotateKeyFile(h.cluster.Layout, h.cluster.Members[workload.RotatedMemberIndex].KeyFile))
	})
}
