//go:build unix

package testutil

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

// ScaleRoundDuration returns the time in which the processors can supply roundProcessorTime
// beside the machine's other load, from minDuration to one second.
func ScaleRoundDuration(t testing.TB, minDuration, roundProcessorTime time.Duration) time.Duration {
	processorCount := measureProcessorCount(t)
	duration := time.Duration(float64(roundProcessorTime) / processorCount).Round(25 * time.Millisecond)
	duration = max(minDuration, min(duration, time.Second))
	t.Logf("%.1f processors are available, so rounds last %v", processorCount, duration)
	return duration
}

// measureProcessorCount returns the processor time that GOMAXPROCS busy goroutines get per unit of wall time.
func measureProcessorCount(t testing.TB) float64 {
	const sampleDuration = time.Second
	getProcessorTime := func() int64 {
		var usage syscall.Rusage
		RequireSuccess(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	startTime, initialProcessorTime := time.Now(), getProcessorTime()
	var loops sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		loops.Go(func() {
			for time.Since(startTime) < sampleDuration {
				continue
			}
		})
	}
	loops.Wait()
	return float64(max(1, getProcessorTime()-initialProcessorTime)) / float64(time.Since(startTime))
}
