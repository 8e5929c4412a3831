package liveness

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxBlocklessRounds is the number of consecutive rounds with a quorum and
	// without a block after which the aggregator is demoted.
	maxBlocklessRounds = 3
	// maxCongestedRounds replaces it while isCongestionShared.
	maxCongestedRounds = 12
	// faultWindowRounds is the distance within which two faults demote an aggregator.
	// A fault is a faulty candidate, or a void or overdue round.
	faultWindowRounds = 10
	// demotionRounds is how long demotions last after the latest one.
	demotionRounds = 3600
	// reconnectionDuration is the time in which a server that has become ready, and so reaches
	// a quorum, has also replaced its dead connections to all other peers.
	reconnectionDuration = 3 * time.Second
)

// GetAggregator returns the aggregator of group for a round.
func (d *Detector) GetAggregator(group uint8, _ uint64) (aggregator ledger.ServerID, isFound bool) {
	return d.GetCurrentAggregator(group)
}

// IsEjected reports whether a majority of the replicas of its group have found server id slower than its peers.
func (d *Detector) IsEjected(id ledger.ServerID) bool {
	voters, voteCount := d.identity.ListGroupReplicas(id.Group), 0
	for _, voter := range voters {
		if status := d.GetStatus(voter); status.Ejected.Contains(id) {
			voteCount++
		}
	}
	return 2*voteCount > len(voters)
}

// GetCurrentAggregator returns the first ready replica of group that a majority of the
// group trusts. Without such a majority it returns the most trusted one.
func (d *Detector) GetCurrentAggregator(group uint8) (aggregator ledger.ServerID, isFound bool) {
	replicas, bestCount := d.identity.ListGroupReplicas(group), 0
	for _, candidate := range replicas {
		if trustCount := min(d.countTrust(candidate), len(replicas)/2+1); trustCount > bestCount && d.IsReady(candidate) {
			aggregator, bestCount = candidate, trustCount
		}
	}
	return aggregator, bestCount > 0
}

// countTrust returns the number of live replicas that trust candidate.
func (d *Detector) countTrust(candidate ledger.ServerID) (trustCount int) {
	for _, voter := range d.identity.ListGroupReplicas(candidate.Group) {
		trustCount += int(d.GetStatus(voter).TrustedReplicas >> candidate.Index & 1)
	}
	return trustCount
}

// isAggregatorUnreachable reports whether a majority of group has elected a replica that is not live here.
func (d *Detector) isAggregatorUnreachable(group uint8) bool {
	replicas := d.identity.ListGroupReplicas(group)
	index := slices.IndexFunc(replicas, func(id ledger.ServerID) bool { return 2*d.countTrust(id) > len(replicas) })
	return index >= 0 && !d.IsLive(replicas[index])
}

// Elector decides which replicas of its group one replica trusts to aggregate. It
// demotes an aggregator that is reachable but produces no blocks, omits a ready
// worker, or signs damaged tables. A needless demotion voids only rounds that are late.
type Elector struct {
	detector *Detector
	// demoted has bit i set if replica i is demoted.
	demoted         uint8
	demotionRound   uint64
	blocklessRounds int
	faultRound      uint64
	// candidateRound and aggregators are those of the latest decided candidate.
	// candidateRound is 0 if none has followed the latest demotion or pause.
	candidateRound uint64
	aggregators    [ledger.GroupCount]uint8
	// hasMetDeadline is true if a round has since been decided by its report deadline.
	hasMetDeadline bool
	// unreadyTimes has the servers of the group that have been ready, each with the latest
	// monotonic time since then at which it was not, or 0.
	unreadyTimes map[ledger.ServerID]time.Duration
	// cutOffCount is the number of consecutive heartbeats at which this replica could not
	// reach the aggregator of a lower group.
	cutOffCount int
}

// NewElector returns an elector that trusts every ready replica.
func NewElector(detector *Detector) *Elector {
	return &Elector{detector: detector, unreadyTimes: map[ledger.ServerID]time.Duration{}}
}

// RecordReadiness is called once per HeartbeatInterval.
func (e *Elector) RecordReadiness() {
	e.cutOffCount++
	if e.reachesLowerAggregators() {
		e.cutOffCount = 0
	}
	for _, id := range e.detector.identity.Configuration.ListServers(e.detector.identity.Self.Group) {
		switch _, wasReady := e.unreadyTimes[id]; {
		case wasReady && !e.detector.IsReady(id):
			e.unreadyTimes[id] = e.detector.source.Now()
		case !wasReady && e.detector.IsReady(id):
			e.unreadyTimes[id] = 0
		}
	}
}

func (e *Elector) reachesLowerAggregators() bool {
	for group := range e.detector.identity.Self.Group {
		if e.detector.isAggregatorUnreachable(group) {
			return false
		}
	}
	return true
}

// getResignedReplicas returns the ready replicas that trust others but not themselves.
func (e *Elector) getResignedReplicas() (resigned uint8) {
	self := e.detector.identity.Self
	for _, replica := range e.detector.identity.ListGroupReplicas(self.Group) {
		// A replica without a quorum names only the previous aggregator.
		if status := e.detector.GetStatus(replica); replica != self && status.TrustedReplicas != 0 && status.GroupsWithoutQuorum == 0 {
			resigned |= 1 << replica.Index &^ status.TrustedReplicas
		}
	}
	return resigned
}

// wasReadyForRound reports whether server id is ready, and has not returned shortly before round. An
// aggregator cannot change that, since it follows from the server's own heartbeats.
func (e *Elector) wasReadyForRound(id ledger.ServerID, round uint64) bool {
	d := e.detector
	unreadyTime := e.unreadyTimes[id]
	roundAge := d.clock.Now().Sub(d.identity.Configuration.RoundStart(round))
	return d.IsReady(id) && (unreadyTime == 0 || d.source.Now()-unreadyTime >= roundAge+reconnectionDuration)
}

func (e *Elector) getReadyReplicas() uint8 {
	var ready uint8
	for _, replica := range e.detector.identity.ListGroupReplicas(e.detector.identity.Self.Group) {
		if e.detector.IsReady(replica) {
			ready |= 1 << replica.Index
		}
	}
	return ready
}

// GetTrustedReplicas returns the value of ServerStatus.TrustedReplicas.
func (e *Elector) GetTrustedReplicas() uint8 {
	trusted, cutOff := e.getReadyReplicas(), uint8(0)
	if time.Duration(e.cutOffCount)*HeartbeatInterval > FailureTimeout {
		// Only the higher group reacts. Otherwise both could change their aggregators in step indefinitely.
		cutOff = 1 << e.detector.identity.Self.Index
	}
	for _, excluded := range [...]uint8{cutOff, e.getResignedReplicas(), e.demoted} {
		if trusted&^excluded != 0 {
			trusted &^= excluded
		}
	}
	return trusted
}

func (e *Elector) demoteReplica(index uint8, round uint64) {
	e.demoted |= 1 << index
	if e.getReadyReplicas()&^e.demoted == 0 {
		e.demoted = 1 << index
	}
	e.demotionRound, e.blocklessRounds, e.faultRound = round, 0, 0
	e.candidateRound, e.hasMetDeadline = 0, false
}

// EndRound is called once at the report deadline of every round. lacksMembers is true if the
// group's workers have heard too few members for a block, which no aggregator can change.
func (e *Elector) EndRound(round uint64, lacksMembers bool) {
	if round > e.demotionRound+demotionRounds {
		e.demoted = 0
	}
	aggregator, ok := e.detector.GetCurrentAggregator(e.detector.identity.Self.Group)
	if !ok || !e.detector.ownStatus.IsReady {
		e.blocklessRounds, e.candidateRound, e.hasMetDeadline = 0, 0, false
		return
	}
	if lacksMembers && e.candidateRound < round {
		return
	}
	e.blocklessRounds++
	switch {
	case e.isCongestionShared() && e.blocklessRounds <= maxCongestedRounds:
	case e.blocklessRounds > maxBlocklessRounds:
		e.demoteReplica(aggregator.Index, round)
	case e.candidateRound >= round:
		e.hasMetDeadline = true
	case e.isDelayUnexplained() && e.wasReadyForRound(e.detector.identity.Self, round):
		e.recordFault(round)
	}
}

// isCongestionShared reports whether slow links explain delays and omitted workers. Each demotion would
// then void the rounds in progress. No aggregator can pretend that, since it needs both other groups.
func (e *Elector) isCongestionShared() bool {
	return e.detector.wereOtherGroupsDelayed(congestionDuration)
}

// isDelayUnexplained reports whether a round that is undecided at its report deadline
// is a fault. Otherwise an aggregator could void the rounds in which it cannot exclude
// a member, and delay the others. A ledger that is always overdue, or another group's
// failover, is no reason to change the aggregator.
func (e *Elector) isDelayUnexplained() bool {
	for group, index := range e.aggregators {
		if id := (ledger.ServerID{Group: uint8(group), Index: index}); id.Group != e.detector.identity.Self.Group && !e.detector.IsReady(id) {
			return false
		}
	}
	return e.hasMetDeadline || e.candidateRound != 0 && e.blocklessRounds > 1
}

// recordFault reports whether the fault demotes the latest candidate's aggregator.
func (e *Elector) recordFault(round uint64) (isDemoted bool) {
	isDemoted = e.faultRound != 0 && round <= e.faultRound+faultWindowRounds
	e.faultRound = round
	if isDemoted {
		e.demoteReplica(e.aggregators[e.detector.identity.Self.Group], round)
	}
	return isDemoted
}

// RecordBlock notes that the chain advanced.
func (e *Elector) RecordBlock() { e.blocklessRounds = 0 }

// CheckCandidate judges this group's aggregator by a decided candidate. If that
// demotes the aggregator, it returns the ready workers that were omitted.
func (e *Elector) CheckCandidate(candidate *protocol.Candidate) (omitted []ledger.ServerID) {
	group := e.detector.identity.Self.Group
	for _, worker := range e.detector.identity.Configuration.ListServers(group) {
		if e.wasReadyForRound(worker, candidate.Round) && !slices.Contains(candidate.Workers[group], worker.Index) {
			omitted = append(omitted, worker)
		}
	}
	e.candidateRound, e.aggregators = candidate.Round, candidate.Aggregators
	if (len(omitted) > 0 && !e.isCongestionShared() || candidate.Table == ledger.TableDamaged) && e.recordFault(candidate.Round) {
		return omitted
	}
	return nil
}
