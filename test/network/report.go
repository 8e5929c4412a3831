//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/test/network/emulator"
)

// metric names a figure in seconds. docs/benchmarking.md defines them.
type metric string

const (
	metricP50          metric = "p50"
	metricP99          metric = "p99"
	metricNearP99      metric = "p99 near"
	metricFarP99       metric = "p99 far"
	metricMaximum      metric = "maximum"
	metricBlockGap     metric = "block gap"
	metricNearBlockGap metric = "block gap near"
	metricDegradedP99  metric = "p99 in the fault"
	metricRecovery     metric = "recovery"
	metricDrain        metric = "drain"
)

const (
	// metricDegradedP99 covers the entries from adaptationTime after the start of a fault
	// until its end, by authors with fewer than degradedAuthorRate entries per second.
	adaptationTime     = 10 * time.Second
	degradedAuthorRate = 2
)

type measurement struct {
	metric
	seconds float64
}

// savedEntry is a row of the benchmark's latency file.
type savedEntry struct {
	author          int
	offset, latency time.Duration
}

func readLatencyFile(path string) (entries []savedEntry, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	_, rows, _ := strings.Cut(string(data), "\n")
	for row := range strings.Lines(rows) {
		var index, author int
		var offset, latency float64
		if _, err := fmt.Sscanf(row, "%d,%d,%f,%f", &index, &author, &offset, &latency); err != nil {
			return nil, fmt.Errorf("%s: row %q: %w", path, row, err)
		}
		entries = append(entries, savedEntry{author, time.Duration(offset * float64(time.Millisecond)), time.Duration(latency * float64(time.Millisecond))})
	}
	return entries, nil
}

// measureFault returns the metrics that refer to the start or the end of f.
func measureFault(f fault, report *bench.Report, entries []savedEntry) []measurement {
	entryCounts := make(map[int]float64)
	for _, entry := range entries {
		entryCounts[entry.author]++
	}
	var degraded []time.Duration
	var drainDuration time.Duration
	for _, entry := range entries {
		if entry.offset >= f.endOffset {
			continue
		}
		drainDuration = max(drainDuration, entry.offset+entry.latency-f.endOffset)
		if entry.offset >= f.startOffset+adaptationTime && entryCounts[entry.author] < degradedAuthorRate*report.DurationSeconds {
			degraded = append(degraded, entry.latency)
		}
	}
	var recoverySeconds float64
	for _, offset := range slices.Concat(report.VoidRoundOffsets, report.SkippedRoundOffsets) {
		recoverySeconds = max(recoverySeconds, offset-f.endOffset.Seconds())
	}
	return []measurement{{metricDegradedP99, bench.ComputePercentile(degraded, 99) / 1000}, {metricRecovery, recoverySeconds}, {metricDrain, drainDuration.Seconds()}}
}

// printReport checks the finished run, in which the servers' links carried links. It returns
// an error for a wrong answer and for each missed limit.
func (c *cluster) printReport(ctx context.Context, links []emulator.LinkCounters) error {
	_, far := c.scenario.splitRoster()
	output, checkErr := c.runCommand(ctx, "report", c.getPath("results"), "--json", "--latency-file", c.getPath("latencies.csv"),
		"--member-range", fmt.Sprintf("0-%d", far.First-1), "--member-range", fmt.Sprintf("%d-%d", far.First, c.scenario.memberCount-1))
	var r bench.Report
	if err := json.Unmarshal(output, &r); err != nil {
		return fmt.Errorf("run bench report: %w", errors.Join(checkErr, err))
	}
	entries, err := readLatencyFile(c.getPath("latencies.csv"))
	if err := errors.Join(err, os.WriteFile(c.getPath("report.json"), output, 0o600)); err != nil {
		return err
	}
	fmt.Printf("  %d of %d entries saved, %d blocks, %d void and %d skipped rounds, %d changes of worker\n", r.Saved, r.Submitted, r.Blocks, r.VoidRounds, r.SkippedRounds, r.WorkerChanges)
	printTraffic(links, c.scenario.duration)
	measurements := []measurement{
		{metricP50, r.LatencyP50 / 1000}, {metricP99, r.LatencyP99 / 1000},
		{metricNearP99, r.MemberRanges[0].LatencyP99 / 1000}, {metricFarP99, r.MemberRanges[1].LatencyP99 / 1000}, {metricMaximum, r.LatencyMax / 1000},
		{metricBlockGap, r.MaxBlockGap / 1000}, {metricNearBlockGap, r.MemberRanges[0].MaxBlockGap / 1000},
	}
	if faults := c.scenario.faults; len(faults) > 0 {
		measurements = append(measurements, measureFault(faults[len(faults)-1], &r, entries)...)
	}
	return errors.Join(checkErr, printMeasurements(measurements, c.scenario.limits))
}

func printTraffic(links []emulator.LinkCounters, duration time.Duration) {
	var sentBytes, droppedBytes int64
	var maxBusyDuration time.Duration
	for _, counters := range links {
		sentBytes += counters.SentBytes
		droppedBytes += counters.DroppedBytes
		maxBusyDuration = max(maxBusyDuration, counters.BusyDuration)
	}
	fmt.Printf("  The servers' links carried %.1f MB/s and dropped %.2f MB/s; the busiest was %.0f%% used\n",
		float64(sentBytes)/1e6/duration.Seconds(), float64(droppedBytes)/1e6/duration.Seconds(), 100*maxBusyDuration.Seconds()/duration.Seconds())
}

func printMeasurements(measurements []measurement, limits map[metric]float64) (err error) {
	for _, m := range measurements {
		fmt.Printf("  %-16s %6.2f s", m.metric, m.seconds)
		if limit, hasLimit := limits[m.metric]; hasLimit {
			fmt.Printf("  limit %g s", limit)
			if m.seconds > limit {
				err = errors.Join(err, fmt.Errorf("%s is %.2f s, limit is %g s", m.metric, m.seconds, limit))
			}
		}
		fmt.Println()
	}
	return err
}
