package liveness

import (
	"cmp"
	"maps"
	"math"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// handoverLead is the least time from a vote for a planned change until the most distant members
	// fix the session keys of its first round. They and all servers then know the change.
	handoverLead = 2 * HeartbeatInterval
	// distantRound stands for the rounds after every announced change.
	distantRound = math.MaxUint64 - 1
	// keyTransitDuration is the time in which a change of keys reaches near members.
	keyTransitDuration = 40 * time.Millisecond
)

// GetAggregator returns the aggregator of group for round: the ready replica that a majority of the group
// nominates for it. Without one, it is the first ready replica that a majority trusts, or the most trusted.
func (d *Detector) GetAggregator(group uint8, round uint64) (aggregator ledger.ServerID, isFound bool) {
	if nominee, isNominated := d.findNominee(group, round); isNominated && round < d.getFirstFailedRound(nominee) {
		return nominee, true
	}
	return d.findFirstTrusted(group)
}

// getFirstFailedRound returns the first round that replica id cannot aggregate. Members have fixed the keys of
// earlier rounds before it fell silent, so a successor could only void them, whereas the replica may yet resume.
func (d *Detector) getFirstFailedRound(id ledger.ServerID) uint64 {
	p, configuration := d.findPeer(id), d.identity.Configuration
	switch {
	case d.IsReady(id):
		return math.MaxUint64
	case p == nil || !p.latest.Status.IsReady || p.liveUntil == 0:
		return 0
	}
	failureTime := d.clock.Now().Add(p.liveUntil - d.source.Now())
	if p.isStalled {
		// It will probably resume, so it also keeps the round whose keys only distant members have fixed.
		failureTime = failureTime.Add(protocol.GetMaxSendLead(configuration.Parameters))
	}
	return configuration.RoundAt(failureTime.Add(protocol.GetKeyMargin(configuration.Parameters)+keyTransitDuration)) + 1
}

// GetCurrentAggregator is GetAggregator for the round that has begun last.
func (d *Detector) GetCurrentAggregator(group uint8) (aggregator ledger.ServerID, isFound bool) {
	return d.GetAggregator(group, d.identity.Configuration.RoundAt(d.clock.Now()))
}

// GetNextAggregator is GetAggregator for the rounds after every announced change.
func (d *Detector) GetNextAggregator(group uint8) (aggregator ledger.ServerID, isFound bool) {
	return d.GetAggregator(group, distantRound)
}

func (d *Detector) findNominee(group uint8, round uint64) (nominee ledger.ServerID, isFound bool) {
	replicas := d.identity.ListGroupReplicas(group)
	var voteCounts [ledger.MaxReplicaCount]int
	for _, voter := range replicas {
		if status := d.GetStatus(voter); status.IsReady && status.Nomination.FirstRound != 0 {
			if index := status.Nomination.GetIndex(round); int(index) < len(replicas) {
				if voteCounts[index]++; 2*voteCounts[index] > len(replicas) {
					return replicas[index], true
				}
			}
		}
	}
	return nominee, false
}

func (d *Detector) findFirstTrusted(group uint8) (first ledger.ServerID, isFound bool) {
	replicas, bestCount := d.identity.ListGroupReplicas(group), 0
	for _, candidate := range replicas {
		if trustCount := d.countTrust(candidate); trustCount > bestCount && d.IsReady(candidate) {
			first, bestCount = candidate, trustCount
		}
	}
	return first, bestCount > 0
}

// countTrust returns the number of live replicas that trust candidate, up to a majority.
func (d *Detector) countTrust(candidate ledger.ServerID) (trustCount int) {
	replicas := d.identity.ListGroupReplicas(candidate.Group)
	for _, voter := range replicas {
		trustCount += int(d.GetStatus(voter).TrustedReplicas >> candidate.Index & 1)
	}
	return min(trustCount, len(replicas)/2+1)
}

// Elector casts one replica's votes: which servers of its group to eject (ejection.go), which replicas
// it trusts to aggregate (faults.go, noise.go), and which of them does.
type Elector struct {
	detector *Detector
	health   healthMonitor
	faultMonitor
	noiseMonitor
	nomination protocol.Nomination
	// hasDecided is true once this process has seen a candidate decided, or joined a running group. Until then no aggregator is the incumbent.
	hasDecided bool
	// stopTime is 0, or the monotonic time of the first BeginStop.
	stopTime time.Duration
	// cutOffCount is the number of consecutive heartbeats at which this replica could not
	// reach the aggregator of a lower group.
	cutOffCount int
}

// NewElector returns an elector that trusts every ready replica.
func NewElector(detector *Detector) *Elector {
	return &Elector{detector: detector, health: healthMonitor{detector: detector, records: map[ledger.PublicKey]*healthRecord{}}}
}

// Configure follows Detector.Configure. Measurements of the servers that remain stay valid, and rounds' numbers may not.
func (e *Elector) Configure() {
	e.faultMonitor = faultMonitor{}
	e.nomination.PreviousIndex = e.nomination.Index
	maps.DeleteFunc(e.health.records, func(key ledger.PublicKey, _ *healthRecord) bool {
		_, isServer := e.detector.identity.Configuration.FindServer(key)
		return !isServer
	})
}

// CastVotes sets the votes in the detector's own status, whose other fields are current. It is
// called once per HeartbeatInterval.
func (e *Elector) CastVotes() {
	d, status := e.detector, &e.detector.ownStatus
	e.health.measureServers(e.candidateRound < e.endedRound)
	e.cutOffCount++
	if e.reachesLowerAggregators() {
		e.cutOffCount = 0
	}
	// Only the higher group reacts. Otherwise both could change their aggregators in step indefinitely.
	status.HasResigned = e.stopTime != 0 || time.Duration(e.cutOffCount)*HeartbeatInterval > FailureTimeout
	status.TrustedReplicas, status.Nomination = e.getTrustedReplicas(), e.nomination
	if status.GroupsWithoutQuorum != 0 {
		// The grace period keeps an aggregator, but a minority elects no new one.
		status.TrustedReplicas &= 1 << e.nomination.Index
		return
	}
	if status.IsReady {
		ejected := d.GetEjectedServers()
		clear(ejected[d.identity.Self.Group][:])
		for _, id := range e.health.selectEjected() {
			ejected.Add(id)
		}
		status.Ejected = ejected
	}
	e.recordEjections(d.GetEjectedServers())
	e.updateNomination()
	if n := &e.nomination; n.PreviousIndex != n.Index {
		// A successor that has stood in keeps the role, even if the failed replica resumes before the handover.
		n.FirstRound = min(n.FirstRound, max(1, d.getFirstFailedRound(ledger.ServerID{Group: d.identity.Self.Group, Index: n.PreviousIndex})))
	}
	status.Nomination = e.nomination
}

// updateNomination keeps the incumbent while no replica has more of a majority's trust.
func (e *Elector) updateNomination() {
	d, group := e.detector, e.detector.identity.Self.Group
	if _, isNominated := d.findNominee(group, distantRound); isNominated && e.nomination.FirstRound == 0 && d.ownStatus.Height > 0 {
		// This process has joined a running group. Its vote for another replica could split the majority.
		e.hasDecided = true
	}
	nominee, isFound := d.findFirstTrusted(group)
	if incumbent, _ := d.GetAggregator(group, distantRound); e.hasDecided && d.countTrust(incumbent) >= d.countTrust(nominee) {
		nominee = incumbent
	}
	if !isFound || nominee.Index == e.nomination.Index && e.nomination.FirstRound != 0 {
		// After a backward step of the clock, the previous aggregator must not return.
		if e.nomination.FirstRound > e.getHandoverRound() {
			e.nomination.PreviousIndex = e.nomination.Index
		}
		return
	}
	firstRound := e.getHandoverRound()
	previous, _ := d.GetCurrentAggregator(group)
	if upcoming, _ := d.GetAggregator(group, firstRound-1); upcoming != nominee {
		previous = upcoming
	}
	if !e.hasDecided {
		// Later, an immediate change would void the rounds whose keys members have fixed, which may yet succeed.
		previous = nominee
	}
	e.nomination = protocol.Nomination{Index: nominee.Index, FirstRound: firstRound, PreviousIndex: previous.Index}
}

func (e *Elector) getHandoverRound() uint64 {
	configuration := e.detector.identity.Configuration
	lead := handoverLead + protocol.GetMaxSendLead(configuration.Parameters) + protocol.GetKeyMargin(configuration.Parameters)
	return configuration.RoundAt(e.detector.clock.Now().Add(lead)) + 1
}

// BeginStop makes this replica resign.
func (e *Elector) BeginStop() { e.stopTime = cmp.Or(e.stopTime, max(1, e.detector.source.Now())) }

// CanStopBefore reports whether this server is stopping, and either aggregates no round from round on
// or has waited FailureTimeout without a successor.
func (e *Elector) CanStopBefore(round uint64) bool {
	d := e.detector
	if e.stopTime == 0 {
		return false
	}
	aggregator, _ := d.GetAggregator(d.identity.Self.Group, round)
	if successor, _ := d.GetAggregator(d.identity.Self.Group, distantRound); successor == d.identity.Self {
		return d.source.Now()-e.stopTime >= FailureTimeout
	}
	return aggregator != d.identity.Self
}

func (e *Elector) reachesLowerAggregators() bool {
	for group := range e.detector.identity.Self.Group {
		if nominee, isFound := e.detector.findNominee(group, distantRound); isFound && !e.detector.IsLive(nominee) {
			return false
		}
	}
	return true
}

// selectReplicas returns the bitmap of the replicas of this group that satisfy isSelected.
func (e *Elector) selectReplicas(isSelected func(ledger.ServerID) bool) (replicas uint8) {
	for _, id := range e.detector.identity.ListGroupReplicas(e.detector.identity.Self.Group) {
		if isSelected(id) {
			replicas |= 1 << id.Index
		}
	}
	return replicas
}

// getTrustedReplicas applies each reason for distrust in turn, unless it would leave no replica.
func (e *Elector) getTrustedReplicas() uint8 {
	trusted := e.selectReplicas(e.detector.IsReady)
	resigned := e.selectReplicas(func(id ledger.ServerID) bool { return e.detector.GetStatus(id).HasResigned })
	for _, excluded := range [...]uint8{resigned, e.demoted, e.selectReplicas(e.health.isOnProbation)} {
		if trusted&^excluded != 0 {
			trusted &^= excluded
		}
	}
	return e.excludeNoisyReplicas(trusted)
}
