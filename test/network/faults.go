//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/network/emulator"
)

const (
	// needInterval is the time before a limit in which the need of a resource is measured.
	needInterval = 8 * time.Second
	// throttleInterval is the time between two decisions whether a limited process may run.
	throttleInterval = 2 * time.Millisecond
	// throttlePeriod is the longest time for which a limited process saves its unused
	// processor time. It is the default period of Linux's CPU bandwidth control.
	throttlePeriod = 100 * time.Millisecond
)

// fault lasts from startOffset to endOffset, which count from the start of the load.
type fault struct {
	startOffset, endOffset time.Duration
	inject                 injector
}

// injector is called before the load starts, and returns once it has ended its fault.
type injector func(ctx context.Context, c *cluster, startTime, endTime time.Time) error

// hostSelector returns the hosts of a fault at its start.
type hostSelector func(context.Context, *cluster) ([]*emulator.Host, error)

// cutOffHosts returns the injector that drops all packets of the hosts that selectHosts
// returns at the start of the fault.
func cutOffHosts(selectHosts hostSelector) injector {
	return func(ctx context.Context, c *cluster, startTime, endTime time.Time) error {
		if err := devnet.SleepUntil(ctx, startTime); err != nil {
			return err
		}
		hosts, err := selectHosts(ctx, c)
		if err != nil {
			return err
		}
		for _, h := range hosts {
			h.IsCutOff.Store(true)
			defer h.IsCutOff.Store(false)
		}
		return devnet.SleepUntil(ctx, endTime)
	}
}

func selectFarHost(_ context.Context, c *cluster) ([]*emulator.Host, error) {
	return []*emulator.Host{c.farHost}, nil
}

func selectAggregators(ctx context.Context, c *cluster) ([]*emulator.Host, error) {
	return selectReplicas(ctx, c, true)
}

func selectOtherReplicas(ctx context.Context, c *cluster) ([]*emulator.Host, error) {
	return selectReplicas(ctx, c, false)
}

// selectReplicas returns the first replica of each group whose status has isAggregator.
func selectReplicas(ctx context.Context, c *cluster, isAggregator bool) (hosts []*emulator.Host, err error) {
	for group := range slices.Chunk(c.servers, c.scenario.replicaCount) {
		for _, s := range group {
			status, err := s.getStatus(ctx)
			if err != nil {
				return nil, err
			}
			if status.IsAggregator == isAggregator {
				hosts = append(hosts, s.Host)
				break
			}
		}
	}
	if len(hosts) != ledger.GroupCount {
		return nil, fmt.Errorf("%d groups have a replica whose status has aggregator=%t, expected %d", len(hosts), isAggregator, ledger.GroupCount)
	}
	return hosts, nil
}

// limitLinks returns the injector that caps all servers' links at fraction of the mean rate
// of the busiest one.
func limitLinks(fraction float64) injector {
	return func(ctx context.Context, c *cluster, startTime, endTime time.Time) error {
		if err := devnet.SleepUntil(ctx, startTime.Add(-needInterval)); err != nil {
			return err
		}
		links, err := c.measureLinks(ctx, startTime)
		if err != nil {
			return err
		}
		var factor float64
		for _, counters := range links {
			factor = max(factor, fraction*counters.BusyDuration.Seconds()/needInterval.Seconds())
		}
		fmt.Printf("  Each server's link is limited to %.1f Mbit/s\n", factor*c.scenario.linkMbitPerSecond)
		limited := c.scenario.topology
		limited.linkMbitPerSecond *= factor
		c.setLinkRates(limited.getLinkRates())
		defer c.setLinkRates(c.scenario.getLinkRates())
		return devnet.SleepUntil(ctx, endTime)
	}
}

// limitProcessors returns the injector that limits all servers to fraction of the mean
// processor use of the busiest one.
func limitProcessors(fraction float64) injector {
	return func(ctx context.Context, c *cluster, startTime, endTime time.Time) error {
		initial, initialErr := c.sampleProcessorTimes(ctx, startTime.Add(-needInterval))
		final, finalErr := c.sampleProcessorTimes(ctx, startTime)
		if err := errors.Join(initialErr, finalErr); err != nil {
			return err
		}
		var coreCount float64
		for index := range final {
			coreCount = max(coreCount, fraction*float64(final[index]-initial[index])/float64(needInterval))
		}
		fmt.Printf("  Each server is limited to %.3f cores\n", coreCount)
		var tasks errgroup.Group
		for _, s := range c.servers {
			tasks.Go(func() error { return errors.Join(throttleProcess(ctx, s.Process, coreCount, endTime), s.Resume()) })
		}
		return tasks.Wait()
	}
}

// sampleProcessorTimes returns the processor time of each server at sampleTime.
func (c *cluster) sampleProcessorTimes(ctx context.Context, sampleTime time.Time) ([]time.Duration, error) {
	durations, err := make([]time.Duration, len(c.servers)), devnet.SleepUntil(ctx, sampleTime)
	for index := 0; index < len(durations) && err == nil; index++ {
		durations[index], err = readProcessorTime(c.servers[index].Process)
	}
	return durations, err
}

func readProcessorTime(process *devnet.Process) (time.Duration, error) {
	var value unix.Timespec
	clockID := ^int32(process.GetPID())<<3 | 2 // as clock_getcpuclockid(3) computes it
	if err := unix.ClockGettime(clockID, &value); err != nil {
		return 0, fmt.Errorf("read the processor time of %s: %w", process.Name, err)
	}
	return time.Duration(value.Nano()), nil
}

// throttleProcess pauses process whenever it has used more than coreCount cores, until
// endTime. Unlike a control group, that needs no privilege.
func throttleProcess(ctx context.Context, process *devnet.Process, coreCount float64, endTime time.Time) error {
	limit, err := readProcessorTime(process)
	if err != nil {
		return err
	}
	isPaused := false
	for previousTime := time.Now(); previousTime.Before(endTime) && ctx.Err() == nil; {
		time.Sleep(throttleInterval)
		used, err := readProcessorTime(process)
		if err != nil {
			return err
		}
		now := time.Now()
		limit = min(limit+time.Duration(coreCount*float64(now.Sub(previousTime))), used+time.Duration(coreCount*float64(throttlePeriod)))
		switch {
		case used > limit && !isPaused:
			err = process.Pause()
		case used <= limit && isPaused:
			err = process.Resume()
		}
		if err != nil {
			return err
		}
		previousTime, isPaused = now, used > limit
	}
	return context.Cause(ctx)
}
