package liveness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/ledger"
)

const (
	// A sample is a server's delay or lag at one heartbeat, up to maxSample.
	maxSample = 200 * time.Millisecond
	// A server may exceed 1.5 times the typical mean of the samples by sampleTolerance.
	sampleTolerance = 25 * time.Millisecond
	// The cumulative sum (CUSUM) of the samples beyond that ejects it at minExcess plus twice the typical peak delay.
	// That is multiplied by spareFactor if the group can spare no further server, since an ejection could then overload the others.
	minExcess, spareFactor = 600 * time.Millisecond, 8
	// maxUse is the share of its link and processors that the median server may need after an ejection.
	maxUse = 0.9
	// A link that is used to minBusyUse has queues without any fault, and one bad burst shows in a second of
	// samples. While it carries minThroughputShare of the typical bytes per member and blocks and its heartbeats are timely, an ejection takes two bad rounds in a row.
	minBusyUse, minThroughputShare = 0.4, 0.8
	busyTolerance, busyExcess      = 100 * time.Millisecond, 800 * time.Millisecond
	// overloadSample is the typical mean from which all servers are slow, and none that runs can be spared.
	overloadSample = 90 * time.Millisecond
	// meanDivisor is the number of heartbeats over which samples are smoothed.
	meanDivisor = 32
	// An ejected server must measure well for its probation. That is usually long,
	// because a server without members measures well whatever its capacity.
	shortProbation, minProbation = 8 * time.Second, time.Minute
	// minSaturationDuration exceeds the time in which links deliver the backlog of a failover.
	minSaturationDuration = 4 * time.Second
	// A probation ends if no majority has voted for it within confirmationTimeout. Unrelated
	// timeouts at different replicas would otherwise add up to an ejection.
	confirmationTimeout = 3 * time.Second
	// maxProbationLevel is the number of times that a probation can double.
	maxProbationLevel = 4
	// probationMemory is the multiple of its probation within which another ejection of a server doubles it.
	probationMemory = 4
	// maxHeightLag is the number of blocks that an available server may lack.
	maxHeightLag = 3
	// spareServerDivisor bounds the ejection of servers that run: a group spares that part of its servers, and at least one.
	spareServerDivisor = 4
)

// IsEjected reports whether a majority of the replicas of its group have voted to eject server id. A
// stand-alone worker takes the result of another group from its own replicas.
func (d *Detector) IsEjected(id ledger.ServerID) bool {
	voters, voteCount := d.identity.ListGroupReplicas(id.Group), 0
	if self := d.identity.Self; !d.identity.Configuration.IsReplica(self) {
		voters = d.identity.ListGroupReplicas(self.Group)
	}
	for _, voter := range voters {
		if status := d.GetStatus(voter); status.Ejected.Contains(id) {
			voteCount++
		}
	}
	return 2*voteCount > len(voters)
}

// IsDrained reports whether server id is ejected, and its latest list has had under a hundredth of the roster.
func (d *Detector) IsDrained(id ledger.ServerID) bool {
	return d.IsEjected(id) && 100*int(d.GetStatus(id).ListedCount) < len(d.identity.Configuration.Members)
}

// IsAvailable reports whether server id is ready and not ejected.
func (d *Detector) IsAvailable(id ledger.ServerID) bool { return d.IsReady(id) && !d.IsEjected(id) }

// GetEjectedServers returns the servers of all groups for which IsEjected holds.
func (d *Detector) GetEjectedServers() (ejected protocol.ServerSet) {
	for group := range uint8(ledger.GroupCount) {
		for _, id := range d.identity.Configuration.ListServers(group) {
			if d.IsEjected(id) {
				ejected.Add(id)
			}
		}
	}
	return ejected
}

// healthRecord is one replica's measurement of a server of its group. Its times are monotonic, or 0.
type healthRecord struct {
	// isUp is true if the server was ready and had the recent blocks at the latest measurement.
	isUp bool
	// downTime is the latest time at which it was not, after it had been. delayTime is the latest
	// one at which it was delayed enough to miss a round.
	downTime, delayTime time.Duration
	// behindCount is the number of consecutive measurements at which it lacked a block of this replica.
	behindCount int
	excess      time.Duration
	// noise is the mean of the server's StolenPercent. It last extended a probation at noisyTime,
	// which is no bad measurement: a slow server can take this one's place.
	noise     float64
	noisyTime time.Duration
	// badTime is that of the latest bad measurement. Its probation has doubled level times.
	badTime time.Duration
	level   int
	// isConfirmed is true once the server has been ejected during that probation.
	isConfirmed bool
	// incarnation is that of the server's process before that ejection. isShort is true
	// if it has changed since, or if the other servers are saturated.
	incarnation uint64
	isShort     bool
}

func (r *healthRecord) getProbation() time.Duration {
	if r.isShort {
		return shortProbation << r.level
	}
	return minProbation << r.level
}

func (r *healthRecord) getProbationEnd() time.Duration {
	if r.badTime == 0 {
		return 0
	}
	return max(r.badTime, r.noisyTime) + r.getProbation()
}

// startProbation starts or extends an ejection.
func (r *healthRecord) startProbation(now time.Duration) {
	switch end := r.getProbationEnd(); {
	case now < end:
	case end != 0 && now < end+probationMemory*r.getProbation():
		r.level, r.isShort, r.isConfirmed = min(r.level+1, maxProbationLevel), false, false
	default:
		r.level, r.isShort, r.isConfirmed = 0, false, false
	}
	r.badTime = now
}

// healthMonitor compares the servers of one replica's group with their peers.
type healthMonitor struct {
	detector *Detector
	// records is keyed by public key, which outlasts a change of configuration.
	records map[ledger.PublicKey]*healthRecord
	// headroomTime is the latest monotonic time at which most servers were not saturated.
	headroomTime time.Duration
}

func (m *healthMonitor) listServers() []ledger.ServerID {
	return m.detector.identity.Configuration.ListServers(m.detector.identity.Self.Group)
}

func (m *healthMonitor) getRecord(id ledger.ServerID) *healthRecord {
	server, _ := m.detector.identity.Configuration.GetServer(id)
	if m.records[server.PublicKey] == nil {
		m.records[server.PublicKey] = new(healthRecord)
	}
	return m.records[server.PublicKey]
}

// measureServers runs once per HeartbeatInterval. A replica without a quorum cannot tell a
// peer's failure from its own.
func (m *healthMonitor) measureServers(isRoundOverdue bool) {
	d, now := m.detector, m.detector.source.Now()
	hasQuorum := d.ownStatus.IsReady && d.GetGroupsWithoutQuorum() == 0
	typical, isOverloaded := m.updateTypicalSample()
	typicalPeak, typicalThroughput := d.GetTypicalDelay(), m.getTypicalThroughput()
	aggregator, _ := d.GetCurrentAggregator(d.identity.Self.Group)
	serverCount := float64(len(m.listServers()))
	if m.hasHeadroom(1) {
		m.headroomTime = now
	}
	ejected, isSaturated, typicalNoise := m.selectEjected(), now-m.headroomTime >= minSaturationDuration, m.measureNoise()
	// A slow server can also take the place of one that has measured well since its ejection.
	isReplaceable := slices.ContainsFunc(ejected, func(id ledger.ServerID) bool {
		return m.getRecord(id).isUp && now-m.getRecord(id).badTime > shortProbation
	})
	hasSpareServer := len(ejected) < m.countSpareServers() && m.hasHeadroom(serverCount/(serverCount-1))
	hasSpareLink := len(m.filterServing(ejected)) < m.countSpareLinks()
	for _, id := range m.listServers() {
		r, status := m.getRecord(id), d.GetStatus(id)
		hasSpare := isReplaceable || hasSpareServer && (hasSpareLink || !m.canServe(id))
		delay, peakDelay, incarnation := time.Duration(0), time.Duration(0), d.incarnation
		if p := d.findPeer(id); p != nil {
			delay, peakDelay, incarnation = p.getCurrentDelay(now), p.delay.peak.getValue(now), p.latest.Sent.Incarnation
		}
		// A list can take longer than a heartbeat, and longer still to be verified.
		if p := d.identity.Configuration.Parameters; delay > p.RoundDuration/5 || status.ListDelay+delay > p.SubmissionDeadline+protocol.GetListTimeout(p)*9/10 {
			r.delayTime = now
		}
		allowance, excessLimit := sampleTolerance+typical*3/2, minExcess+2*typicalPeak
		if !isRoundOverdue && delay < congestedDelay && m.isLinkBusyAndSufficient(id, typicalThroughput) {
			allowance, excessLimit = max(allowance, busyTolerance), excessLimit+busyExcess
		}
		if isRoundOverdue && id == aggregator && peakDelay >= max(maxSample, 2*typicalPeak) {
			// The damage is evident, and each further round on a slow link takes seconds.
			excessLimit -= minExcess / 2
		}
		wasUp := r.isUp
		r.isUp = status.IsReady && status.Height+maxHeightLag >= d.ownStatus.Height
		if !r.isUp && (wasUp || r.downTime != 0) {
			r.downTime = now
		}
		if r.behindCount++; status.Height >= d.ownStatus.Height {
			r.behindCount = 0
		}
		// A slow disk lets a heartbeat pass between two syncs, which extends the server's failure timeout.
		isBlocked := time.Duration(r.behindCount)*HeartbeatInterval >= FailureTimeout+2*typical && peakDelay >= max(congestedDelay, 2*typicalPeak)
		switch {
		case isOverloaded && hasQuorum && peakDelay <= 2*typicalPeak+maxSample:
			r.excess, r.badTime = 0, 0
		case !hasQuorum:
		case !r.isUp:
			r.excess = 0
			if wasUp || now < r.getProbationEnd() {
				r.startProbation(now)
			}
		default:
			r.excess = max(0, r.excess+computeSample(delay, status.Lag)-allowance)
			// In a small group, the other links' additional load costs every member more than the noise does.
			if now < r.getProbationEnd() && r.isConfirmed && r.noise > 2*typicalNoise+probationNoise && !isSaturated && m.countSpareServers() > 1 {
				r.noisyTime = now
			}
			if isBlocked || r.excess >= spareFactor*excessLimit || r.excess >= excessLimit && (hasSpare || now < r.getProbationEnd()) {
				r.excess = minExcess / 2
				r.startProbation(now)
				r.incarnation = incarnation
			}
		}
		if r.isConfirmed = r.isConfirmed || d.IsEjected(id); !r.isConfirmed && now-r.badTime > confirmationTimeout {
			r.badTime = 0
		}
		if now < r.getProbationEnd() {
			r.isShort = incarnation != r.incarnation || isSaturated
		} else if r.isUp {
			r.incarnation = incarnation
		}
	}
}

func computeSample(delay, lag time.Duration) time.Duration {
	return min(max(0, delay, lag), maxSample)
}

// updateTypicalSample returns the median of the mean samples of all replicas, or of the group's servers if that
// is higher. It is at least the median of the latest samples, which covers a stall of this replica itself.
func (m *healthMonitor) updateTypicalSample() (typical time.Duration, isOverloaded bool) {
	d, now := m.detector, m.detector.source.Now()
	getSample := func(p *peer) time.Duration { return computeSample(p.getCurrentDelay(now), p.latest.Status.Lag) }
	for _, p := range d.peers {
		p.delay.meanSample += (getSample(p) - p.delay.meanSample) / meanDivisor
	}
	getTypical := func(p *peer) time.Duration { return max(p.delay.meanSample, getSample(p)*2/3) }
	groupSamples := []time.Duration{computeSample(0, d.ownStatus.Lag)}
	for _, id := range m.listServers() {
		if p := d.findLivePeer(id); p != nil {
			groupSamples = append(groupSamples, getTypical(p))
		}
	}
	isOverloaded = d.computeTypicalValue(func(p *peer) time.Duration { return p.delay.meanSample }) >= overloadSample
	return max(d.computeTypicalValue(getTypical), computeLowerMedian(groupSamples)), isOverloaded
}

// getTypicalThroughput returns the bytes per second and member of the median server of the group.
func (m *healthMonitor) getTypicalThroughput() uint64 {
	var throughputs []uint64
	for _, id := range m.listServers() {
		if load, _ := m.detector.GetLoad(id); load.MemberCount > 0 && !m.detector.IsEjected(id) {
			throughputs = append(throughputs, load.Throughput/uint64(load.MemberCount))
		}
	}
	return computeLowerMedian(throughputs)
}

// isLinkBusyAndSufficient reports whether server id fills its link in bursts, and serves its members as its peers do.
func (m *healthMonitor) isLinkBusyAndSufficient(id ledger.ServerID, typicalThroughput uint64) bool {
	load, _ := m.detector.GetLoad(id)
	// An unknown use is NaN.
	return capacity.GetUse(load).Link >= minBusyUse && float64(load.Throughput) >= minThroughputShare*float64(load.MemberCount)*float64(typicalThroughput)
}

// hasHeadroom reports whether most servers of the group could carry loadFactor times their load.
func (m *healthMonitor) hasHeadroom(loadFactor float64) bool {
	servers, fullCount := m.listServers(), 0
	for _, id := range servers {
		load, _ := m.detector.GetLoad(id)
		// An unknown use is NaN.
		if use := capacity.GetUse(load); use.Link*loadFactor > maxUse || use.Processors*loadFactor > maxUse {
			fullCount++
		}
	}
	return 2*fullCount < len(servers)
}

func (m *healthMonitor) countSpareServers() int {
	return max(1, len(m.listServers())/spareServerDivisor)
}

// canServe reports whether server id is up, and is some member's first choice.
func (m *healthMonitor) canServe(id ledger.ServerID) bool {
	return m.getRecord(id).isUp && capacity.HasMembers(m.detector.identity.Configuration, id)
}

func (m *healthMonitor) filterServing(servers []ledger.ServerID) []ledger.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(id ledger.ServerID) bool { return !m.canServe(id) })
}

// countSpareLinks returns how many servers for which canServe holds can be ejected, at least one, while the roster
// would fill the others' links to at most maxUse after a further failure. Unknown link rates set no bound.
func (m *healthMonitor) countSpareLinks() int {
	var linkRates []uint64
	for _, id := range m.filterServing(m.listServers()) {
		load, _ := m.detector.GetLoad(id)
		linkRates = append(linkRates, load.LinkRate)
	}
	configuration, requiredCount := m.detector.identity.Configuration, 0
	if linkRate := computeLowerMedian(linkRates); linkRate > 0 {
		need := capacity.GetNeed(configuration, float64(len(configuration.Members)))
		requiredCount = 1 + int(math.Ceil(need.LinkRate/(maxUse*float64(linkRate))))
	}
	return max(1, len(linkRates)-requiredCount)
}

func (m *healthMonitor) isOnProbation(id ledger.ServerID) bool {
	return m.detector.source.Now() < m.getRecord(id).getProbationEnd()
}

// selectEjected returns this replica's vote: the servers that are down, and as many of those
// on probation as the group can spare.
func (m *healthMonitor) selectEjected() (ejected []ledger.ServerID) {
	var slow []ledger.ServerID
	for _, id := range m.listServers() {
		if !m.getRecord(id).isUp {
			ejected = append(ejected, id)
		} else if m.isOnProbation(id) {
			slow = append(slow, id)
		}
	}
	slices.SortStableFunc(slow, func(a, b ledger.ServerID) int { return cmp.Compare(m.getRecord(b).badTime, m.getRecord(a).badTime) })
	spareLinkCount := m.countSpareLinks()
	for _, id := range slow {
		if len(ejected) < m.countSpareServers() && (!m.canServe(id) || len(m.filterServing(ejected)) < spareLinkCount) {
			ejected = append(ejected, id)
		}
	}
	return ejected
}
