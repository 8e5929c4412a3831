package server

import (
	"fmt"
	"math/bits"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/server/worker"
	"meridian.example/meridian/ledger"
)

const (
	// minMeasurementDuration is the least time over which the use of resources is averaged.
	minMeasurementDuration = 900 * time.Millisecond
	// overloadRoundCount is the number of rounds with a symptom, of the last 16, that make an overload.
	overloadRoundCount = 4
	// saturatedUse is the share of busy processors that is a symptom while rounds fail.
	saturatedUse = 0.9
	// maxStalledPercent is the share of stalls from which they explain a symptom.
	maxStalledPercent = 20
	// minSlowDuration is the time from which one write to the disk, the stalls of one round or the
	// delay of the typical heartbeat explain a symptom.
	minSlowDuration = 100 * time.Millisecond
	// These give the shares of a worker's transfers that may be slow without a lag. Inbound ones include distant members.
	outboundSlowDivisor, inboundSlowDivisor = 4, 2
)

// loadMonitor is what the server knows about its own resources.
type loadMonitor struct {
	load protocol.ServerLoad
	// computeLag is the part of the latest used round, beyond three quarters, that work for members took.
	computeLag time.Duration
	// stallTime is the monotonic time at which the latest stall ended.
	stallTime time.Duration
	// round is the latest one that measureLoad has seen, at the monotonic roundTime.
	round     uint64
	roundTime time.Duration
	// busyDuration was Options.GetBusyDuration then, and the server has since not run for stalledDuration.
	busyDuration, stalledDuration time.Duration
	// wasLinkSlow is true if the server has since had slow transfers, or lost the quorum of its group.
	wasLinkSlow bool
	// wasAvailable is true once the process has served a round without an ejection. Until then its start explains one.
	wasAvailable bool
	// measurementTime is the monotonic time of the latest call of Options.MeasureResources.
	measurementTime time.Duration
	// symptoms has bit i set if the server seemed overloaded i used rounds ago.
	symptoms uint16
	// shortages has the same for each resource that was slow. A symptom can follow its cause by seconds.
	shortages [protocol.ResourceCount]uint8
}

// roundSample describes the time between two report deadlines.
type roundSample struct {
	duration, busyDuration, stalledDuration, syncDuration time.Duration
	// isLedgerSlow means that rounds are overdue or left out.
	isLedgerSlow, isEjected bool
	// isCongested and isDelayed mean that most peers' heartbeats are very late, and late or lost.
	isCongested, isDelayed bool
}

func (s *Server) discountStall() {
	if stall := s.detector.DiscountStall(); stall > 0 {
		s.diagnostics.stalledDuration += stall
		s.diagnostics.stallTime = s.options.Host.Now()
		s.worker.RecordStall()
	}
}

// isSaturated reports whether this server's processors have no idle time, or those of both other groups'
// aggregators. A stand-alone worker hears only its own group's.
func (s *Server) isSaturated() bool {
	isFull := func(load protocol.ServerLoad) bool { return capacity.GetUse(load).Processors >= saturatedUse }
	hasFullAggregator := func(offset uint8) bool {
		aggregator, isElected := s.detector.GetCurrentAggregator((s.identity.Self.Group + offset) % ledger.GroupCount)
		load, _ := s.detector.GetLoad(aggregator)
		return isElected && isFull(load)
	}
	return isFull(s.diagnostics.load) || hasFullAggregator(1) && hasFullAggregator(2) || s.replica == nil && hasFullAggregator(0)
}

// computeLinkLag expresses the excess of slow transfers as a part of roundDuration.
func computeLinkLag(backlog worker.Backlog, toleratedSlowDivisor int, roundDuration time.Duration) time.Duration {
	excessCount := backlog.SlowCount - max(2, backlog.TotalCount/toleratedSlowDivisor)
	return roundDuration * time.Duration(max(0, excessCount)) / time.Duration(max(1, backlog.TotalCount))
}

// hasRepresentativeMembers reports whether a server with memberCount has a quarter of the usual number. The
// few members of another one are those that are slow themselves, and have therefore left all other workers.
func hasRepresentativeMembers(memberCount uint32, identity *protocol.Identity) bool {
	return 4*float64(memberCount) >= capacity.GetMemberCount(identity.Configuration, identity.Self.Group, 0)
}

// measureLag returns ServerStatus.Lag. It runs once per heartbeat.
func (s *Server) measureLag() time.Duration {
	m, roundDuration := &s.diagnostics.loadMonitor, s.tip.Configuration.Parameters.RoundDuration
	inbound, outbound := s.worker.MeasureBacklog()
	linkLag := computeLinkLag(outbound, outboundSlowDivisor, roundDuration)
	// Peers measure a stall themselves, and its effect on the parts of a round must not count again.
	if s.options.Host.Now()-m.stallTime > roundDuration {
		linkLag = max(linkLag, computeLinkLag(inbound, inboundSlowDivisor, roundDuration))
	}
	if !hasRepresentativeMembers(m.load.MemberCount, s.identity) {
		linkLag = 0
	}
	m.wasLinkSlow = m.wasLinkSlow || linkLag > 0 || s.hasJoinedRounds && s.detector.GetGroupsWithoutQuorum()>>s.identity.Self.Group&1 != 0
	return max(linkLag, m.computeLag)
}

// measureLoad updates the server's load after the report deadline of each used round.
func (s *Server) measureLoad(now time.Duration) {
	m, round := &s.diagnostics.loadMonitor, s.supervision.overdueRound
	if !s.isServing || round == m.round {
		return
	}
	gap := s.worker.GetSchedule().GetRecentGap()
	if s.options.MeasureResources != nil && now-m.measurementTime >= minMeasurementDuration {
		m.load.ResourceUse = s.options.MeasureResources()
		m.measurementTime, m.load.Gap = now, gap
	}
	if m.round = round; !s.worker.IsRoundUsed(round) {
		return
	}
	m.load.LinkRate = uint64(s.worker.GetLinkRate())
	m.load.MemberCount, m.load.OverdueCount = s.worker.CountMembers(round)
	m.load.IsUpgradeStaged, m.load.StagedMemberCount = s.isUpgradeStaged.Load(), s.worker.CountStagedMembers(round)
	sample := roundSample{
		duration: now - m.roundTime, stalledDuration: m.stalledDuration,
		isLedgerSlow: len(s.supervision.diagnoses) > 1 || gap > 0, isEjected: m.wasAvailable && s.detector.IsEjected(s.identity.Self),
		isCongested: s.detector.IsCongested(), isDelayed: m.wasLinkSlow || s.detector.GetTypicalDelay() >= minSlowDuration,
	}
	if s.options.GetBusyDuration != nil {
		total := s.options.GetBusyDuration()
		sample.busyDuration, m.busyDuration = total-m.busyDuration, total
	}
	if s.replica != nil {
		sample.syncDuration = s.replica.TakeMaxSyncDuration()
	}
	m.roundTime, m.stalledDuration, m.wasLinkSlow = now, 0, false
	m.wasAvailable = m.wasAvailable || s.isReady && s.tip.Height > 0 && !s.detector.IsEjected(s.identity.Self)
	m.addSample(sample)
}

// addSample updates computeLag and the bottleneck. An ejected server has no load, so it keeps
// the bottleneck that it had at the ejection.
func (m *loadMonitor) addSample(sample roundSample) {
	load, processorUse := &m.load, capacity.GetUse(m.load).Processors
	m.computeLag = max(0, sample.busyDuration-sample.duration*3/4)
	hasOverdueMembers := load.OverdueCount > max(1, load.MemberCount/3)
	isDiskSlow := sample.syncDuration >= minSlowDuration
	if isDiskSlow {
		load.SyncMilliseconds = uint32(sample.syncDuration.Milliseconds())
	}
	for resource, isSlow := range [...]bool{
		protocol.ResourceDisk: isDiskSlow,
		protocol.ResourceProcessors: processorUse*load.Gap.GetRounds() >= capacity.MaxUse || load.StalledPercent >= maxStalledPercent ||
			m.computeLag >= minSlowDuration || sample.stalledDuration >= 2*minSlowDuration,
		protocol.ResourceLink: sample.isDelayed || hasOverdueMembers,
	} {
		m.shortages[resource] = m.shortages[resource]<<1 | getBit(isSlow)
	}
	hasSymptom := hasOverdueMembers || sample.isLedgerSlow && (sample.isCongested || isDiskSlow || processorUse >= saturatedUse)
	m.symptoms = m.symptoms<<1 | uint16(getBit(hasSymptom))
	switch {
	case sample.isEjected && load.Bottleneck != protocol.ResourceNone:
	case sample.isEjected || hasSymptom && bits.OnesCount16(m.symptoms) >= overloadRoundCount:
		load.Bottleneck = m.findBottleneck()
	default:
		load.Bottleneck = protocol.ResourceNone
	}
}

func getBit(isSet bool) uint8 {
	if isSet {
		return 1
	}
	return 0
}

// findBottleneck returns the first cause in the chain: a blocking disk stalls the process, and a stall delays its messages.
func (m *loadMonitor) findBottleneck() protocol.Resource {
	for _, resource := range [...]protocol.Resource{protocol.ResourceDisk, protocol.ResourceProcessors, protocol.ResourceLink} {
		if m.shortages[resource] != 0 {
			return resource
		}
	}
	return protocol.ResourceNone
}

// describeOverload explains the bottleneck of a server, and its remedy.
func describeOverload(report Report) string {
	load := *report.Load
	symptom := "messages from other servers are delayed"
	if report.IsEjected {
		symptom = "it has been slower than its peers, which have taken over its work"
	} else if load.OverdueCount > 0 {
		symptom = fmt.Sprintf("%d of its %d members are running but overdue", load.OverdueCount, load.MemberCount)
	}
	if load.Bottleneck == protocol.ResourceDisk {
		return fmt.Sprintf("the disk of %s is slow: a write has taken %d ms, and %s; check the disk and its other users", report.Name, load.SyncMilliseconds, symptom)
	}
	if load.Bottleneck == protocol.ResourceProcessors {
		return fmt.Sprintf("the processors of %s are overloaded: its %d cores are %.0f%% busy, it cannot run for %d%% of the time, and %s; check its quota and other processes, or add cores or workers",
			report.Name, load.CoreCount, 100*capacity.GetUse(load).Processors, load.StalledPercent, symptom)
	}
	if load.Throughput > 0 && load.LinkRate > 0 {
		symptom = fmt.Sprintf("it carries %.1f Mbit/s of a nominal %.0f, and %s",
			capacity.ToMbitPerSecond(float64(load.Throughput)), capacity.ToMbitPerSecond(float64(load.LinkRate)), symptom)
	}
	return fmt.Sprintf("the link of %s is overloaded or unreliable: %s; repair or upgrade the path to its members, or add workers", report.Name, symptom)
}
