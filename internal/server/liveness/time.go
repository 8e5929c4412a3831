package liveness

import (
	"time"

	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

const (
	// stepThreshold is the disagreement with the other replicas above which the
	// clock steps to their time.
	stepThreshold = 5 * time.Millisecond
	// agreementThreshold is the largest disagreement that does not affect rounds.
	agreementThreshold = 50 * time.Millisecond
	// maxSlew is how far one synchronization moves the clock toward wall time: 0.1%.
	maxSlew = HeartbeatInterval / 1000
)

// SynchronizeClock moves ledger time to the median, over the linked groups, of
// each group's median. While it agrees with them it slews toward wall time
// instead. It never leaves the clock before floor. The caller calls it once per
// HeartbeatInterval while every linked group has a quorum.
func (d *Detector) SynchronizeClock(floor time.Time) {
	var groupCorrections []time.Duration
	for _, group := range d.listLinkedGroups() {
		var corrections []time.Duration
		for _, replica := range d.identity.ListGroupReplicas(group) {
			if replica == d.identity.Self {
				corrections = append(corrections, 0)
			} else if p := d.findLivePeer(replica); p != nil {
				corrections = append(corrections, d.clock.GetCorrection(p.bounds))
			}
		}
		groupCorrections = append(groupCorrections, clock.ComputeMedian(corrections))
	}
	correction := clock.ComputeMedian(groupCorrections)
	if correction.Abs() <= stepThreshold {
		correction = clock.LimitCorrection(-d.clock.GetWallOffset(), maxSlew)
	}
	d.clock.Adjust(max(correction, floor.Sub(d.clock.Now())))
}

// IsClockAgreed reports whether a majority of every linked group has this server's
// ledger time. A server waits for that before it first reports time to members,
// who cannot take back a round. A stand-alone worker counts only ready replicas,
// since the others may not have compared their clocks with the other groups yet.
func (d *Detector) IsClockAgreed() bool {
	isReplica := d.identity.Configuration.IsReplica(d.identity.Self)
	_, isFound := d.findGroupWithoutMajority(func(replica ledger.ServerID) bool {
		return d.hasSameTime(replica) && (isReplica || d.IsReady(replica))
	})
	return !isFound
}

// IsClockAgreedInPause reports whether the server's own group, and every other linked
// one that has a quorum, has a majority with this server's ledger time.
func (d *Detector) IsClockAgreedInPause() bool {
	excusedGroups := d.GetGroupsWithoutQuorum() &^ (1 << d.identity.Self.Group)
	return d.getGroupsWithoutMajority(d.hasSameTime)&^excusedGroups == 0
}

func (d *Detector) hasSameTime(replica ledger.ServerID) bool {
	p := d.findLivePeer(replica)
	return replica == d.identity.Self || p != nil && d.clock.GetCorrection(p.bounds).Abs() <= agreementThreshold
}
