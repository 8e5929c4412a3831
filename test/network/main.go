//go:build linux

// Command network runs `meridian bench` on one machine, behind emulated links with a rate, a
// queue, delay and packet loss, and injects faults. It fails on a wrong answer or a missed limit.
//
//	make test-network SCENARIOS="aggregators-cut lan-stall"
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/network/emulator"
)

// warmUpDuration passes between the start of the last member and that of the load.
const warmUpDuration = 10 * time.Second

// The router gets one in routerCoreDivisor cores, and at least minRouterThreadCount. Further threads only spin between packets.
const routerCoreDivisor, minRouterThreadCount = 4, 3

type options struct {
	executable, outputDirectory string
	membersPerProcess           int
}

func main() {
	var o options
	flag.StringVar(&o.executable, "executable", "bin/meridian", "the meridian program to measure")
	flag.StringVar(&o.outputDirectory, "dir", os.TempDir(), "existing directory that receives one subdirectory of logs and results per run")
	flag.IntVar(&o.membersPerProcess, "members-per-process", 50, "members that share a process; with 1 they shape their packet timing")
	flag.Parse()
	runtime.GOMAXPROCS(max(minRouterThreadCount, runtime.NumCPU()/routerCoreDivisor))
	if err := runScenarios(o, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// selectScenarios returns the scenarios with names, or all if there is no name.
func selectScenarios(names []string) (selected []scenario, err error) {
	if len(names) == 0 {
		return scenarios, nil
	}
	var knownNames []string
	for _, s := range scenarios {
		knownNames = append(knownNames, s.name)
	}
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("scenario is %q, expected one of %s", name, strings.Join(knownNames, ", "))
		}
		selected = append(selected, scenarios[index])
	}
	return selected, nil
}

func runScenarios(o options, names []string) error {
	selected, err := selectScenarios(names)
	if err := errors.Join(err, devnet.CheckRange("members-per-process", o.membersPerProcess, 1, devnet.MaxSwarmSize)); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var failures error
	for _, s := range selected {
		if err := runScenario(ctx, o, s); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return failures
}

func runScenario(ctx context.Context, o options, s scenario) (err error) {
	c := &cluster{options: o, scenario: s}
	if c.directory, err = os.MkdirTemp(o.outputDirectory, "meridian-"+s.name+"-"); err != nil {
		return err
	}
	fmt.Printf("%s: %d members offer %.1f entries per second for %s; logs are in %s\n", s.name, s.memberCount, s.getEntryRate(), s.duration, c.directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() { err = errors.Join(err, c.close()) }()
	if err := c.start(ctx); err != nil {
		return err
	}
	initialCounts, initialErr := c.countElections()
	links, loadErr := c.runLoad(ctx)
	counts, err := c.countElections()
	if err := errors.Join(initialErr, loadErr, err); err != nil {
		return err
	}
	fmt.Printf("  The groups changed their aggregators %d, %d and %d times\n", counts[0]-initialCounts[0], counts[1]-initialCounts[1], counts[2]-initialCounts[2])
	return c.printReport(ctx, links)
}

// runLoad injects the faults and waits until the members have ended. It returns what the
// servers' links carried during the load.
func (c *cluster) runLoad(ctx context.Context) (links []emulator.LinkCounters, err error) {
	startTime := time.Now().Add(warmUpDuration)
	if err := devnet.WriteJSON(c.getPath("start.json"), startTime); err != nil {
		return nil, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for _, f := range c.scenario.faults {
		tasks.Go(func() error { return f.inject(ctx, c, startTime.Add(f.startOffset), startTime.Add(f.endOffset)) })
	}
	tasks.Go(func() (err error) {
		if err := devnet.SleepUntil(ctx, startTime); err != nil {
			return err
		}
		links, err = c.measureLinks(ctx, startTime.Add(c.scenario.duration))
		return err
	})
	tasks.Go(func() error {
		cause := fmt.Errorf("some member is still running %s after the end of the load", exitTimeout)
		ctx, cancel := context.WithDeadlineCause(ctx, startTime.Add(c.scenario.duration+exitTimeout), cause)
		defer cancel()
		return c.listProcesses().WaitUntil(ctx, func() bool { return !slices.ContainsFunc(c.memberProcesses, (*devnet.Process).IsRunning) })
	})
	err = tasks.Wait()
	return links, err
}
