//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/tools/devnet"
)

// serverFault disturbs s from now until endTime.
type serverFault func(ctx context.Context, c *cluster, s server, endTime time.Time) error

// disturbServers returns the injector that applies disturb to each server of selectHosts.
func disturbServers(selectHosts hostSelector, disturb serverFault) injector {
	return func(ctx context.Context, c *cluster, startTime, endTime time.Time) error {
		if err := devnet.SleepUntil(ctx, startTime); err != nil {
			return err
		}
		hosts, err := selectHosts(ctx, c)
		var tasks errgroup.Group
		for _, s := range c.servers {
			if slices.Contains(hosts, s.Host) {
				tasks.Go(func() error { return disturb(ctx, c, s, endTime) })
			}
		}
		return errors.Join(err, tasks.Wait())
	}
}

func limitLinkToAThird(ctx context.Context, c *cluster, s server, endTime time.Time) error {
	limited := c.scenario.topology
	limited.linkMbitPerSecond /= 3
	s.setLinkRates(limited.getLinkRates())
	defer s.setLinkRates(c.scenario.getLinkRates())
	return devnet.SleepUntil(ctx, endTime)
}

// limitProcessorsToNeed leaves s the processor time that it uses on average, without any for its peaks.
// A server of the full deployment is in that state with a third of its cores.
func limitProcessorsToNeed(ctx context.Context, _ *cluster, s server, endTime time.Time) error {
	const interval = 2 * time.Second
	initial, initialErr := readProcessorTime(s.Process)
	sleepErr := devnet.SleepUntil(ctx, time.Now().Add(interval))
	final, finalErr := readProcessorTime(s.Process)
	if err := errors.Join(initialErr, sleepErr, finalErr); err != nil {
		return err
	}
	return errors.Join(throttleProcess(ctx, s.Process, float64(final-initial)/float64(interval), endTime), s.Resume())
}

func delaySyncs(ctx context.Context, _ *cluster, s server, endTime time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	tracer := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", os.DevNull, "-e", "trace=fsync,fdatasync",
		"-e", "inject=fsync,fdatasync:delay_enter=400ms", "-p", strconv.Itoa(s.GetPID()))
	tracer.Cancel = func() error { return tracer.Process.Signal(os.Interrupt) }
	if output, err := tracer.CombinedOutput(); ctx.Err() == nil {
		return fmt.Errorf("strace of %s has ended before the fault: %w: %s", s.Name, err, output)
	}
	return nil
}

func dropPacketsToServers(ctx context.Context, c *cluster, s server, endTime time.Time) error {
	for _, other := range c.servers {
		s.SetUnreachable(other.Host, true)
		defer s.SetUnreachable(other.Host, false)
	}
	return devnet.SleepUntil(ctx, endTime)
}

func cutOffServer(ctx context.Context, _ *cluster, s server, endTime time.Time) error {
	s.IsCutOff.Store(true)
	defer s.IsCutOff.Store(false)
	return devnet.SleepUntil(ctx, endTime)
}

func freezeServer(ctx context.Context, _ *cluster, s server, endTime time.Time) error {
	return freezeProcess(ctx, s.Process, endTime)
}

func freezeProcess(ctx context.Context, process *devnet.Process, endTime time.Time) error {
	return errors.Join(process.Pause(), devnet.SleepUntil(ctx, endTime), process.Resume())
}

// repeatFault returns the fault that applies disturb for duration in every period.
func repeatFault(disturb serverFault, duration, period time.Duration) serverFault {
	return func(ctx context.Context, c *cluster, s server, endTime time.Time) (err error) {
		for startTime := time.Now(); err == nil && startTime.Add(duration).Before(endTime); startTime = startTime.Add(period) {
			err = errors.Join(devnet.SleepUntil(ctx, startTime), disturb(ctx, c, s, startTime.Add(duration)))
		}
		return err
	}
}

// stealProcessorTime returns the injector that stops each process for a fifth of the time, in
// bursts of exponentially distributed length.
func stealProcessorTime(meanBurst time.Duration) injector {
	return func(ctx context.Context, c *cluster, startTime, endTime time.Time) error {
		drawEndTime := func(mean time.Duration) time.Time {
			return time.Now().Add(time.Duration(rand.ExpFloat64() * float64(mean)))
		}
		var tasks errgroup.Group
		for _, process := range c.listProcesses() {
			tasks.Go(func() error {
				err := devnet.SleepUntil(ctx, startTime)
				for err == nil && time.Now().Before(endTime) {
					err = errors.Join(freezeProcess(ctx, process, drawEndTime(meanBurst)), devnet.SleepUntil(ctx, drawEndTime(4*meanBurst)))
				}
				return err
			})
		}
		return tasks.Wait()
	}
}

// countElections returns how often the last replica of each group has logged a new aggregator.
func (c *cluster) countElections() (counts []int, err error) {
	for group := range slices.Chunk(c.servers, c.scenario.replicaCount) {
		log, err := os.ReadFile(group[len(group)-1].LogFile)
		if err != nil {
			return nil, err
		}
		counts = append(counts, bytes.Count(log, []byte("aggregator is elected")))
	}
	return counts, nil
}

// listSlowServerScenarios returns runs of a minute. Their p99 may exceed the limit of the reference scenario by 1 s.
func listSlowServerScenarios() []scenario {
	// Scaled frames fill the reference links to 80%. Faster ones have the use of the full deployment, and so its spare server.
	network, limits := referenceTopology, map[metric]float64{metricP99: referenceP99 + 1}
	network.linkMbitPerSecond = 1500
	slow := []scenario{{"no-slow-server", network, time.Minute, nil, map[metric]float64{metricP99: referenceP99}}}
	add := func(name string, selectHosts hostSelector, disturb serverFault) {
		slow = append(slow, scenario{name, network, time.Minute, []fault{{15 * time.Second, 45 * time.Second, disturbServers(selectHosts, disturb)}}, limits})
	}
	for _, role := range []struct {
		name        string
		selectHosts hostSelector
	}{{"aggregators", selectAggregators}, {"replicas", selectOtherReplicas}} {
		add(role.name+"-slow-link", role.selectHosts, limitLinkToAThird)
		add(role.name+"-slow-processors", role.selectHosts, limitProcessorsToNeed)
		add(role.name+"-slow-disk", role.selectHosts, delaySyncs)
		add(role.name+"-one-way", role.selectHosts, dropPacketsToServers)
	}
	add("aggregators-flap", selectAggregators, repeatFault(cutOffServer, 3*time.Second, 7*time.Second))
	add("aggregators-freeze", selectAggregators, repeatFault(freezeServer, 800*time.Millisecond, 3300*time.Millisecond))
	return append(slow, scenario{"noisy-hosts", network, 2 * time.Minute, []fault{{0, 115 * time.Second, stealProcessorTime(50 * time.Millisecond)}}, limits})
}
