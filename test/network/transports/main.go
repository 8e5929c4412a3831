//go:build linux

// Command transports measures how package datagram carries the world load to far members, behind
// emulated links: 250 ms, 0.5% loss and an MTU of 1,500. journal/far-transport.md has the results.
//
//	go build -o bin/transports ./test/network/transports
//	unshare --map-root-user --net bin/transports -scenario congestion -rounds 45
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const (
	scenarioFar = "far"
	// scenarioLossBursts has the same mean loss in bursts.
	scenarioLossBursts = "loss-bursts"
	scenarioCongestion = "congestion"
	// scenarioLoopback bypasses the emulator. Like a network card with offloads, loopback segments nothing.
	scenarioLoopback = "loopback"
	// maxMemberCount fits the emulator's addresses.
	maxMemberCount = 250
)

var scenarios = []string{scenarioFar, scenarioLossBursts, scenarioCongestion, scenarioLoopback}

type options struct {
	scenario                                                    string
	hasOffload                                                  bool
	memberCount, roundCount                                     int
	accessMbitPerSecond, sessionMbitPerSecond, capacityFraction float64
}

func main() {
	var o options
	flag.StringVar(&o.scenario, "scenario", scenarioFar, fmt.Sprint("one of ", scenarios))
	flag.IntVar(&o.memberCount, "members", 50, "far members")
	flag.IntVar(&o.roundCount, "rounds", 120, "measured rounds of one second")
	flag.Float64Var(&o.accessMbitPerSecond, "access-mbit-per-second", 100, "rate of each member's link, with a queue of 50 ms")
	flag.Float64Var(&o.capacityFraction, "capacity", 0.6, "with congestion, the rate of the server's link as a multiple of the blocks' bytes")
	flag.Float64Var(&o.sessionMbitPerSecond, "session-mbit-per-second", 20, "rate of the datagrams between a member and one group")
	flag.BoolVar(&o.hasOffload, "offload", true, "use segmentation offload")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if flag.Arg(0) == serverArgument {
		err = runServer(ctx)
	} else {
		err = runExperiment(ctx, o)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func (o options) validate() error {
	minRoundCount := 1
	if o.scenario == scenarioCongestion {
		minRoundCount = congestedRoundCount + 10
	}
	if !slices.Contains(scenarios, o.scenario) {
		return fmt.Errorf("scenario is %q, expected one of %s", o.scenario, scenarios)
	}
	return errors.Join(
		devnet.CheckRange("members", o.memberCount, 1, maxMemberCount), devnet.CheckRange("rounds", o.roundCount, minRoundCount, 3600),
		devnet.CheckRange("access-mbit-per-second", o.accessMbitPerSecond, 1, 1e5), devnet.CheckRange("capacity", o.capacityFraction, 0.01, 100),
	)
}

func runExperiment(ctx context.Context, o options) error {
	serverCore, err := reserveCore()
	if err := errors.Join(o.validate(), err); err != nil {
		return err
	}
	result, err := (&experiment{options: o, transport: transport{o.hasOffload, o.sessionMbitPerSecond * 1e6 / 8}, serverCore: serverCore}).run(ctx)
	if err == nil {
		fmt.Println(formatOutcome(o, result))
	}
	return err
}

func formatOutcome(o options, result outcome) string {
	gigabits := float64(o.memberCount*(blockSize+ledger.GroupCount*(earlyPartSize+latePartSize))) * 8 / 1e9 / roundDuration.Seconds()
	c := result.congestion
	if c == nil {
		return fmt.Sprintf("blocks %s; uploads %s; %.2f server cores per Gbit/s", formatDelays(result.downloads), formatDelays(result.uploads), result.serverCores/gigabits)
	}
	// The members have recovered after the last round in which over a tenth of the blocks missed the deadline.
	recoveryRoundCount := 0
	for offset, delays := range result.downloads[congestedRoundCount:] {
		if 10*countLost(delays) > len(delays) {
			recoveryRoundCount = offset + 1
		}
	}
	return fmt.Sprintf("the bottleneck is %.0f%% used and drops %.1f%%; the competitor gets %.1f%%; blocks in it %s; recovery after %d rounds; last ten rounds %s",
		100*c.used, 100*c.dropped, 100*c.competitor, formatDelays(result.downloads[settlingRoundCount:congestedRoundCount]),
		recoveryRoundCount, formatDelays(result.downloads[len(result.downloads)-10:]))
}

func isLost(delay time.Duration) bool { return delay == 0 || delay > deadline }

func countLost(delays []time.Duration) int {
	return len(delays) - len(slices.DeleteFunc(slices.Clone(delays), isLost))
}

// formatDelays returns the p50, p99 and p99.9 of all deliveries in milliseconds, and the share that missed the deadline.
func formatDelays(rounds [][]time.Duration) string {
	all := slices.Concat(rounds...)
	timely, percentiles := slices.DeleteFunc(slices.Clone(all), isLost), make([]any, 3)
	slices.Sort(timely)
	for index, perMille := range []int{500, 990, 999} {
		percentiles[index] = "lost"
		if rank := (len(all)*perMille + 999) / 1000; rank <= len(timely) {
			percentiles[index] = timely[rank-1].Milliseconds()
		}
	}
	return fmt.Sprintf("%v/%v/%v ms, %.2f%% lost", percentiles[0], percentiles[1], percentiles[2], 100*float64(countLost(all))/float64(len(all)))
}
