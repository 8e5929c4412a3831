package server

import (
	"fmt"
	"math"
	"math/bits"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
)

const (
	// minMeasurementDuration is the least time over which the use of resources is averaged.
	minMeasurementDuration = 1500 * time.Millisecond
	// overloadRoundCount is the number of rounds with a symptom, of the last 16, that make an overload.
	overloadRoundCount = 4
	// saturatedUse is the share of busy processors that is a symptom while rounds fail.
	saturatedUse = 0.9
	// maxStalledPercent is the share of stalls from which they explain a symptom.
	maxStalledPercent = 20
)

// loadMonitor is what the server knows about its own resources.
type loadMonitor struct {
	load protocol.ServerLoad
	// round is the latest one that measureLoad has seen.
	round uint64
	// measurementTime is the monotonic time of the latest call of Options.MeasureResources.
	measurementTime time.Duration
	// symptoms has bit i set if the server seemed overloaded i used rounds ago.
	symptoms uint16
	// processorShortages is the same for processors that were too busy. A symptom can follow its cause by seconds.
	processorShortages uint8
}

// measureLoad updates the server's load after the report deadline of each used round.
func (s *Server) measureLoad(now time.Duration) {
	m, round := &s.diagnostics.loadMonitor, s.supervision.overdueRound
	if !s.isServing || round == m.round || !s.worker.IsRoundUsed(round) {
		return
	}
	m.round, m.load.LinkRate = round, uint64(s.worker.GetLinkRate())
	m.load.MemberCount, m.load.OverdueCount = s.worker.CountMembers(round)
	if s.options.MeasureResources != nil && now-m.measurementTime >= minMeasurementDuration {
		m.load.ResourceUse = s.options.MeasureResources()
		m.measurementTime, m.load.StrideShift = now, s.getStrideShift(round)
	}
	m.updateBottleneck(len(s.supervision.diagnoses) > 1 || s.getStrideShift(round) > 0, s.detector.IsOwnLinkCongested())
}

// updateBottleneck blames the link for an overload that busy processors do not explain.
// isLedgerSlow means that rounds are overdue or skipped.
func (m *loadMonitor) updateBottleneck(isLedgerSlow, isCongested bool) {
	processorUse := capacity.GetUse(m.load).Processors
	hasSymptom := m.load.OverdueCount > max(1, m.load.MemberCount/3) || isLedgerSlow && (isCongested || processorUse >= saturatedUse)
	m.symptoms <<= 1
	if hasSymptom {
		m.symptoms |= 1
	}
	m.processorShortages <<= 1
	if math.Ldexp(processorUse, int(m.load.StrideShift)) >= capacity.MaxUse || m.load.StalledPercent >= maxStalledPercent {
		m.processorShortages |= 1
	}
	switch {
	case !hasSymptom || bits.OnesCount16(m.symptoms) < overloadRoundCount:
		m.load.Bottleneck = protocol.ResourceNone
	case m.processorShortages != 0:
		m.load.Bottleneck = protocol.ResourceProcessors
	default:
		m.load.Bottleneck = protocol.ResourceLink
	}
}

// describeOverload explains the bottleneck of a server, and its remedy.
func describeOverload(report Report) string {
	load := *report.Load
	symptom := "messages from other servers are delayed"
	if load.OverdueCount > 0 {
		symptom = fmt.Sprintf("%d of its %d members are running but overdue", load.OverdueCount, load.MemberCount)
	}
	if load.Bottleneck == protocol.ResourceProcessors {
		return fmt.Sprintf("the processors of %s are overloaded: its %d cores are %.0f%% busy, it cannot run for %d%% of the time, and %s; check its quota and other processes, or add cores or workers",
			report.Name, load.CoreCount, 100*capacity.GetUse(load).Processors, load.StalledPercent, symptom)
	}
	if load.Throughput > 0 && load.LinkRate > 0 {
		symptom = fmt.Sprintf("it carries %.1f Mbit/s of a nominal %.0f, and %s",
			capacity.ToMbitPerSecond(float64(load.Throughput)), capacity.ToMbitPerSecond(float64(load.LinkRate)), symptom)
	}
	return fmt.Sprintf("the link of %s is overloaded: %s; repair or upgrade the path to its members, or add workers", report.Name, symptom)
}
