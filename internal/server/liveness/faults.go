package liveness

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxBlocklessRounds is the number of consecutive used rounds with a quorum and
	// without a block after which the aggregator is demoted.
	maxBlocklessRounds = 3
	// maxExcusedRounds replaces it while other servers explain the delay.
	maxExcusedRounds = 12
	// minExcusingDelay is the typical delay of heartbeats from which the network does.
	minExcusingDelay = 150 * time.Millisecond
	// faultWindowRounds is the number of used rounds within which two faults demote an aggregator.
	faultWindowRounds = 10
	// demotionRounds is the number of used rounds for which demotions last after the latest one. A replica's first
	// one for rounds without a block lasts shortDemotionRounds, because all three groups demote for one group's fault.
	demotionRounds, shortDemotionRounds = 3600, 30
	// reconnectionDuration is the time in which a server that has become ready, and so reaches
	// a quorum, has also replaced its dead connections to all other peers. The members of an
	// ejected server leave it within the same time.
	reconnectionDuration = 3 * time.Second
)

// faultMonitor is the state by which an Elector demotes an aggregator that measures well, but damages
// tables, omits workers, or voids or delays the rounds in which it cannot exclude a member.
type faultMonitor struct {
	// demoted has bit i set if replica i is demoted, and lasting if that outlasts shortDemotionRounds.
	// suspected has the replicas whose next demotion does.
	demoted, lasting, suspected uint8
	// roundCount counts the calls of EndRound. faultCount and demotionCount are its values, plus
	// one, at the latest fault and demotion, or 0.
	roundCount, faultCount, demotionCount uint64
	blocklessRounds                       int
	// candidateRound and aggregators are those of the latest decided candidate.
	// candidateRound is 0 if none has followed the latest demotion or pause.
	candidateRound uint64
	aggregators    [ledger.GroupCount]uint8
	// usualDuration is the smoothed time from a round's start to its decision, or 0. It covers
	// the rounds since then that were decided by their report deadline.
	usualDuration time.Duration
	// endedRound is the latest argument of EndRound.
	endedRound uint64
	// overdueRound is 0, or an undecided round that becomes a fault if it stays void.
	overdueRound uint64
	// ejectionTime is the monotonic time at which ejected last gained a server, or 0.
	ejected      protocol.ServerSet
	ejectionTime time.Duration
}

func (e *Elector) recordEjections(ejected protocol.ServerSet) {
	if !e.ejected.ContainsAll(&ejected) {
		e.ejectionTime = e.detector.source.Now()
		// The slow server has probably caused the faults just before its ejection.
		e.faultCount, e.overdueRound = 0, 0
	}
	e.ejected = ejected
}

func (e *Elector) getRoundAge(round uint64) time.Duration {
	return e.detector.clock.Now().Sub(e.detector.identity.Configuration.RoundStart(round))
}

// wasFitForRound reports whether server id has been available and timely throughout round, and has not
// returned shortly before. An aggregator cannot change that, since it follows from the server's own heartbeats.
func (e *Elector) wasFitForRound(id ledger.ServerID, round uint64) bool {
	r, startTime := e.health.getRecord(id), e.detector.source.Now()-e.getRoundAge(round)
	return e.detector.IsAvailable(id) && r.delayTime < startTime && r.getProbationEnd() < startTime && (r.downTime == 0 || r.downTime+reconnectionDuration <= startTime)
}

// isDelayExcused reports whether other servers than this group's aggregator explain a round without
// a block. No aggregator can pretend that, since it takes the majority of a group or both other groups.
func (e *Elector) isDelayExcused() bool {
	return e.detector.hasBacklog || e.detector.isSaturated || e.detector.getOtherGroupsDelay() >= minExcusingDelay ||
		e.ejectionTime != 0 && e.detector.source.Now()-e.ejectionTime < reconnectionDuration
}

func (e *Elector) areOtherAggregatorsAvailable() bool {
	for group, index := range e.aggregators {
		if id := (ledger.ServerID{Group: uint8(group), Index: index}); id.Group != e.detector.identity.Self.Group && !e.detector.IsAvailable(id) {
			return false
		}
	}
	return true
}

// EndRound is called once at the report deadline of every used round. lacksMembers is true if the
// group's workers have heard too few members for a block, which no aggregator can change.
func (e *Elector) EndRound(round uint64, lacksMembers bool) {
	d := e.detector
	e.roundCount, e.endedRound = e.roundCount+1, round
	if e.roundCount > e.demotionCount+demotionRounds {
		e.lasting, e.suspected = 0, 0
	}
	if e.roundCount > e.demotionCount+shortDemotionRounds {
		e.demoted &= e.lasting
	}
	aggregator, isElected := d.GetAggregator(d.identity.Self.Group, round)
	if !isElected || !d.ownStatus.IsReady {
		e.forgetRounds()
		return
	}
	if lacksMembers && e.candidateRound < round || e.demoted>>aggregator.Index&1 != 0 && e.nomination.FirstRound > round {
		return
	}
	e.blocklessRounds++
	switch {
	case e.isDelayExcused() && e.blocklessRounds <= maxExcusedRounds:
	case e.blocklessRounds > maxBlocklessRounds:
		e.demoteReplica(aggregator.Index)
	case e.candidateRound >= round || e.candidateRound == 0 || !e.areOtherAggregatorsAvailable() || !e.wasFitForRound(d.identity.Self, round):
	case e.overdueRound != 0 && e.blocklessRounds > 1:
		// The previous round is void and this one overdue. The change takes two more rounds, so waiting
		// for a second void round would let the members' attempt window end.
		e.demoteReplica(e.aggregators[d.identity.Self.Group])
	case e.usualDuration != 0 && e.getRoundAge(round) > 2*e.usualDuration+4*d.GetTypicalDelay():
		e.recordFault()
	default:
		// A ledger that is always slow, or a noisy one, is no reason to change the aggregator.
		e.overdueRound = round
	}
}

// HasNewDistrust reports whether the latest votes trust a replica that has since been demoted.
func (e *Elector) HasNewDistrust() bool {
	return e.detector.ownStatus.TrustedReplicas&^e.getTrustedReplicas() != 0
}

func (e *Elector) forgetRounds() {
	e.blocklessRounds, e.candidateRound, e.usualDuration, e.overdueRound = 0, 0, 0, 0
}

func (e *Elector) demoteReplica(index uint8) {
	e.demoted, e.lasting, e.suspected = e.demoted|1<<index, e.lasting|e.suspected&(1<<index), e.suspected|1<<index
	if e.selectReplicas(e.detector.IsReady)&^e.demoted == 0 {
		e.demoted = 1 << index
	}
	e.demotionCount, e.faultCount = e.roundCount+1, 0
	e.forgetRounds()
}

// recordFault reports whether the fault demotes the latest candidate's aggregator.
func (e *Elector) recordFault() (isDemoted bool) {
	isDemoted = e.faultCount != 0 && e.roundCount < e.faultCount+faultWindowRounds
	e.faultCount, e.overdueRound = e.roundCount+1, 0
	if isDemoted {
		e.demoteReplica(e.aggregators[e.detector.identity.Self.Group])
	}
	return isDemoted
}

// RecordBlock notes that the chain advanced.
func (e *Elector) RecordBlock() { e.blocklessRounds = 0 }

// CheckCandidate judges this group's aggregator by a decided candidate. If that
// demotes the aggregator, it returns the workers that were omitted without a reason.
func (e *Elector) CheckCandidate(candidate *protocol.Candidate) (omitted []ledger.ServerID) {
	group, round := e.detector.identity.Self.Group, candidate.Round
	e.hasDecided = true
	if e.demoted>>candidate.Aggregators[group]&1 != 0 && e.nomination.FirstRound > round {
		// A demoted aggregator finishes the rounds before the handover.
		return nil
	}
	for _, worker := range e.health.listServers() {
		if !slices.Contains(candidate.Workers[group], worker.Index) && e.wasFitForRound(worker, round) && !e.detector.IsCongested() {
			omitted = append(omitted, worker)
		}
	}
	followsVoidRound := e.overdueRound != 0 && e.overdueRound < round && candidate.Aggregators == e.aggregators
	e.candidateRound, e.aggregators = round, candidate.Aggregators
	if e.overdueRound <= round {
		e.overdueRound = 0
	}
	if age := max(1, e.getRoundAge(round)); round > e.endedRound && e.usualDuration == 0 {
		e.usualDuration = age
	} else if round > e.endedRound {
		e.usualDuration += (age - e.usualDuration) / 8
	}
	isDeviation := len(omitted) > 0 || candidate.Table == ledger.TableDamaged
	if isDeviation {
		e.suspected |= 1 << candidate.Aggregators[group]
	}
	if (isDeviation || followsVoidRound) && e.recordFault() {
		return omitted
	}
	return nil
}
