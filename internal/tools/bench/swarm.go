package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/bench/timeline"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// observerRetainBlocks is the retention of a process's first member, whose store
// the observer reads. It leaves room for a catch-up of many blocks at once. If each member has a
// process, all of a machine's members keep that many: 24 MB each at the world load.
const observerRetainBlocks = 64

// swarmRun is the part of a run that one process of members performs.
type swarmRun struct {
	setup    *Setup
	options  MemberOptions
	members  devnet.MemberRange
	swarm    *devnet.Swarm
	workload *workload
	observer *observer
	result   *result
}

func runSwarm(ctx context.Context, setup *Setup, options MemberOptions) (_ *result, err error) {
	r := &swarmRun{setup: setup, options: options, members: options.MemberRange}
	r.swarm, err = setup.StartSwarm(devnet.SwarmOptions{
		MemberRange: options.MemberRange, DataDirectory: options.getSwarmDirectory(), GetRetainBlocks: r.getRetainBlocks,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.swarm.Close()) }()
	startTime, err := options.getStartTime(ctx, r.waitUntilReady)
	if err != nil {
		return nil, err
	}
	r.workload, r.result = setup.newWorkload(startTime), newResult(setup, startTime, options.Count)
	r.observer = &observer{workload: r.workload, member: r.swarm.Members[0]}
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	if err := r.recordLedgers(ctx); err != nil {
		return nil, err
	}
	return r.result, nil
}

// isChecker reports whether the member with a roster index keeps the whole ledger.
func (r *swarmRun) isChecker(index int) bool {
	return isChecker(index, r.setup.CountMeasuredMembers())
}

func (r *swarmRun) getRetainBlocks(index int) uint64 {
	switch {
	case r.isChecker(index):
		return 0
	case index == r.members.First:
		return observerRetainBlocks
	}
	return devnet.SwarmRetainBlocks
}

// runLoad submits the members' entries and returns once the run is over.
func (r *swarmRun) runLoad(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	authorContext, stopAuthors := r.options.limitRun(ctx, r.workload, 0)
	defer stopAuthors()
	load := newLoadGenerator(r.workload, r.members, tasks)
	load.startAuthors(authorContext, r.swarm.Members)
	tasks.Go(func() error { return r.measureUsage(ctx) })
	arrivals := r.startTracing(authorContext, tasks)
	tasks.Go(func() error {
		defer stopAuthors()
		if err := r.observer.waitUntilDrained(authorContext); err != nil {
			return ignoreRunOver(authorContext, err)
		}
		// After the deadline the report counts what is still missing.
		deadline := time.Now().Add(r.setup.Plan.DrainTimeout)
		isLagging := func(member *daemon.Member) bool { return member.Store().Tip().Height < r.observer.finalHeight }
		return ignoreRunOver(authorContext, devnet.WaitUntil(authorContext, func() bool {
			return load.pendingCount.Load() == 0 && !slices.ContainsFunc(r.swarm.Members, isLagging) || time.Now().After(deadline)
		}))
	})
	err := tasks.Wait()
	r.result.Submissions = load.submissions
	for offset := range arrivals {
		r.result.Members[offset].BlockArrivals = arrivals[offset]
	}
	return err
}

// startTracing returns the arrivals of the blocks by member, which are complete once tasks has ended.
func (r *swarmRun) startTracing(ctx context.Context, tasks *errgroup.Group) [][]blockArrival {
	arrivals := make([][]blockArrival, r.members.Count)
	for offset := 0; offset < r.members.Count; offset += (r.members.Count + maxTimedMemberCount - 1) / maxTimedMemberCount {
		tasks.Go(func() error {
			arrivals[offset] = timeBlocks(ctx, r.workload, r.swarm.Members[offset])
			return nil
		})
	}
	// Sampling in each of hundreds of processes would load their machine, so their parent does it.
	if r.members.Count > 1 {
		tasks.Go(func() error {
			r.result.Traces = []memberTrace{traceProcess(ctx, r.setup, r.workload, r.members)}
			return nil
		})
	}
	return arrivals
}

// measureUsage records the CPU time and the traffic between the start and the end
// of the load.
func (r *swarmRun) measureUsage(ctx context.Context) error {
	if err := devnet.SleepUntil(ctx, r.workload.startTime); err != nil {
		return err
	}
	initial := timeline.SampleProcess()
	for offset, member := range r.swarm.Members {
		health := member.GetHealth()
		r.result.Members[offset] = memberRecord{
			Index: r.members.First + offset, IsOverdue: !health.IsWritable,
			SentRoundCount: health.SentRoundCount, UploadBytes: health.UploadBytes, DownloadBytes: health.DownloadBytes,
		}
	}
	if err := r.countWorkerChanges(ctx); err != nil {
		return err
	}
	final := timeline.SampleProcess()
	r.result.CPUSeconds, r.result.MaxResidentBytes = final.CPUSeconds-initial.CPUSeconds, final.MaxResidentBytes
	for offset, member := range r.swarm.Members {
		health, record := member.GetHealth(), &r.result.Members[offset]
		record.SentRoundCount = health.SentRoundCount - record.SentRoundCount
		record.UploadBytes = health.UploadBytes - record.UploadBytes
		record.DownloadBytes = health.DownloadBytes - record.DownloadBytes
	}
	return nil
}

// countWorkerChanges samples each member's workers once per round until the load ends.
func (r *swarmRun) countWorkerChanges(ctx context.Context) error {
	workers := make([][ledger.GroupCount]string, len(r.swarm.Members))
	for offset := time.Duration(0); offset < r.setup.Plan.Duration; offset += r.setup.Shape.Parameters.RoundDuration {
		if err := devnet.SleepUntil(ctx, r.workload.startTime.Add(offset)); err != nil {
			return err
		}
		for index, member := range r.swarm.Members {
			for group, health := range member.GetHealth().Groups {
				previous := &workers[index][group]
				if *previous != "" && health.Worker != "" && health.Worker != *previous {
					r.result.Members[index].WorkerChangeCount++
				}
				*previous = cmp.Or(health.Worker, *previous)
			}
		}
	}
	return devnet.SleepUntil(ctx, r.workload.getEndTime())
}

// recordLedgers records every member's tip and the checkers' whole chains. Checkers
// stay until the chain stops for lack of participants, so that their copies reach
// the tips that other processes record later.
func (r *swarmRun) recordLedgers(ctx context.Context) error {
	var checkers []int // offsets in the swarm
	for offset, member := range r.swarm.Members {
		tip, record := member.Store().Tip(), &r.result.Members[offset]
		record.Height, record.Hash = tip.Height, tip.Hash
		if r.isChecker(record.Index) {
			checkers = append(checkers, offset)
		}
	}
	if err := r.swarm.CloseMembers(func(offset int) bool { return !r.isChecker(r.members.First + offset) }); err != nil || len(checkers) == 0 {
		return err
	}
	ctx, cancel := r.options.limitRun(ctx, r.workload, resultTimeout/4)
	defer cancel()
	if err := ignoreRunOver(ctx, waitUntilChainStops(ctx, r.swarm.Members[checkers[0]], r.setup.Plan.DrainTimeout)); err != nil {
		return err
	}
	for _, offset := range checkers {
		blocks, err := readLedger(r.setup.Genesis, r.swarm.Members[offset].Store(), r.observer.arrivalOffsets)
		if err != nil {
			return err
		}
		r.result.Ledgers = append(r.result.Ledgers, ledgerCopy{r.members.First + offset, blocks, min(r.observer.finalHeight, uint64(len(blocks)))})
	}
	return nil
}
