// Package meter measures the use of a server's processors and network interface.
//
// The kernel does about half of a server's work outside its process: in interrupts, in kernel
// threads and in tunnels. The measurements therefore cover the machine, and not only the process.
package meter

import (
	"math"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
)

const (
	// probeInterval is the period of the timer whose delays show that the process cannot run.
	probeInterval = 20 * time.Millisecond
	// maxTimerDelay is the delay of that timer on an idle machine.
	maxTimerDelay = 5 * time.Millisecond
	// minDemandCores keeps the few clock ticks of an idle machine from giving a high StolenPercent.
	minDemandCores = 0.5
)

// counters are cumulative. A counter that the system does not provide is absent or 0.
type counters struct {
	time time.Time
	// processSeconds is the processor time of this process, and stalledSeconds the time for which it could not run.
	processSeconds, stalledSeconds float64
	// The machine has run for busySeconds, and waited for its hypervisor for stolenSeconds.
	busySeconds, stolenSeconds float64
	// idleSeconds has the cores on which the process may run. It includes work of a lower priority.
	idleSeconds map[int64]float64
	// interfaceBytes has both directions of every interface except loopback.
	interfaceBytes map[string]uint64
}

// Meter measures the time between two calls of Measure.
type Meter struct {
	coreCount       int
	previous        counters
	probeTime       time.Time
	stalledDuration atomic.Int64
}

// New returns the meter of a process that may use coreCount cores.
func New(coreCount int) *Meter {
	return &Meter{coreCount: coreCount, previous: readCounters(), probeTime: time.Now()}
}

// DetectStall counts the time for which the process cannot run, and returns the delay until its next
// call. That covers every kind of processor quota, under which the machine looks idle.
func (m *Meter) DetectStall() time.Duration {
	now := time.Now()
	if elapsed := now.Sub(m.probeTime); elapsed > probeInterval+maxTimerDelay {
		// On average, the stall has begun in the middle of the interval.
		m.stalledDuration.Add(int64(elapsed - probeInterval/2))
	}
	m.probeTime = now
	return probeInterval
}

// Measure returns the means since its previous call. It may run concurrently with DetectStall.
func (m *Meter) Measure() protocol.ResourceUse {
	previous := m.previous
	m.previous = readCounters()
	m.previous.stalledSeconds = time.Duration(m.stalledDuration.Load()).Seconds()
	return computeUse(previous, m.previous, m.coreCount)
}

func computeUse(previous, current counters, coreCount int) protocol.ResourceUse {
	seconds := current.time.Sub(previous.time).Seconds()
	stalledSeconds := min(seconds, current.stalledSeconds-previous.stalledSeconds)
	// The process can use neither more than the rest of its own cores, nor more than the machine leaves idle.
	spareSeconds := float64(coreCount)*(seconds-stalledSeconds) - (current.processSeconds - previous.processSeconds)
	if len(current.idleSeconds) > 0 {
		var idleSeconds float64
		for core, total := range current.idleSeconds {
			idleSeconds += total - previous.idleSeconds[core]
		}
		spareSeconds = min(spareSeconds, idleSeconds)
	}
	// A sum would count the packets of bonds, bridges and tunnels twice.
	var throughput float64
	for name, total := range current.interfaceBytes {
		if initial, isKnown := previous.interfaceBytes[name]; isKnown && total > initial {
			throughput = max(throughput, float64(total-initial)/seconds)
		}
	}
	stolenSeconds := max(0, current.stolenSeconds-previous.stolenSeconds)
	demandSeconds := max(minDemandCores*seconds, stolenSeconds+max(0, current.busySeconds-previous.busySeconds))
	return protocol.ResourceUse{
		Throughput: uint64(throughput), CoreCount: uint32(coreCount), StolenPercent: uint8(100 * stolenSeconds / demandSeconds),
		BusyMillicores: uint32(math.Round(1000 * (float64(coreCount) - max(0, spareSeconds)/seconds))), StalledPercent: uint8(100 * stalledSeconds / seconds),
	}
}
