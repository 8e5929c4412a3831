// Package timeline shows where the time of a round goes. A [Recorder] samples the counters of a
// process and of its machine into a [Trace]. [MeasurePhases] combines the traces of a run, and
// [ComputeLimit] counts the least time that the same hardware could need.
package timeline

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
)

// Counters are cumulative. One that the system does not provide is 0.
type Counters struct {
	// CPUSeconds is the processor time of the process, and RunQueueSeconds the time for which
	// its threads were runnable without a core. Neither includes the recorder.
	CPUSeconds      float64 `json:"cpu_seconds"`
	RunQueueSeconds float64 `json:"run_queue_seconds,omitempty"`
	// These five partition the time of the cores on which the process may run.
	UserSeconds   float64 `json:"user_seconds,omitempty"`
	KernelSeconds float64 `json:"kernel_seconds,omitempty"`
	StolenSeconds float64 `json:"stolen_seconds,omitempty"`
	DiskSeconds   float64 `json:"disk_seconds,omitempty"`
	IdleSeconds   float64 `json:"idle_seconds,omitempty"`
	// ReceivedBytes and SentBytes are those of the machine's busiest interface.
	ReceivedBytes float64 `json:"received_bytes,omitempty"`
	SentBytes     float64 `json:"sent_bytes,omitempty"`
}

// addScaled returns c + factor * other.
func (c Counters) addScaled(factor float64, other Counters) Counters {
	return Counters{
		c.CPUSeconds + factor*other.CPUSeconds, c.RunQueueSeconds + factor*other.RunQueueSeconds,
		c.UserSeconds + factor*other.UserSeconds, c.KernelSeconds + factor*other.KernelSeconds, c.StolenSeconds + factor*other.StolenSeconds,
		c.DiskSeconds + factor*other.DiskSeconds, c.IdleSeconds + factor*other.IdleSeconds,
		c.ReceivedBytes + factor*other.ReceivedBytes, c.SentBytes + factor*other.SentBytes,
	}
}

// roundCounters returns c in whole milliseconds and kilobytes.
func (c Counters) roundCounters() Counters {
	for _, seconds := range []*float64{&c.CPUSeconds, &c.RunQueueSeconds, &c.UserSeconds, &c.KernelSeconds, &c.StolenSeconds, &c.DiskSeconds, &c.IdleSeconds} {
		*seconds = math.Round(*seconds*1e3) / 1e3
	}
	c.ReceivedBytes, c.SentBytes = math.Round(c.ReceivedBytes/1e3)*1e3, math.Round(c.SentBytes/1e3)*1e3
	return c
}

func (c Counters) getMachineSeconds() float64 {
	return c.UserSeconds + c.KernelSeconds + c.StolenSeconds + c.DiskSeconds + c.IdleSeconds
}

// StageEnd is the end of one stage of a round on a server.
type StageEnd struct {
	Stage telemetry.Stage `json:"stage"`
	Round uint64          `json:"round"`
	Time  time.Time       `json:"time"`
}

// Sample holds the counters at one instant.
type Sample struct {
	Time time.Time `json:"time"`
	Counters
	MaxResidentBytes int64 `json:"max_resident_bytes"`
	GoroutineCount   int   `json:"goroutines"`
	// StageEnds are those since the previous sample.
	StageEnds []StageEnd `json:"stage_ends,omitempty"`
}

// Trace is the record of one process.
type Trace struct {
	Name     string   `json:"name"`
	Hardware Hardware `json:"hardware"`
	// Samples are sorted by time.
	Samples []Sample `json:"samples,omitempty"`
}

// Measure returns the increase of the counters from start to end. They are linear between
// two samples, and constant before the first and after the last.
func (t *Trace) Measure(start, end time.Time) Counters {
	return t.interpolateCounters(end).addScaled(-1, t.interpolateCounters(start))
}

func (t *Trace) interpolateCounters(instant time.Time) Counters {
	index, isExact := slices.BinarySearchFunc(t.Samples, instant, func(s Sample, instant time.Time) int { return s.Time.Compare(instant) })
	switch {
	case len(t.Samples) == 0:
		return Counters{}
	case index == 0 || isExact:
		return t.Samples[index].Counters
	case index == len(t.Samples):
		return t.Samples[index-1].Counters
	}
	before, after := t.Samples[index-1], t.Samples[index]
	fraction := instant.Sub(before.Time).Seconds() / after.Time.Sub(before.Time).Seconds()
	return before.addScaled(fraction, after.addScaled(-1, before.Counters))
}
