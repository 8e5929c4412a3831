package liveness

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxFailureTimeout bounds the timeout of a slow network. A longer gap is an outage, and no sample of delay.
	maxFailureTimeout = 4 * FailureTimeout
	// peakHalfLife is the time in which a peak falls by half.
	peakHalfLife = 4 * time.Second
	// congestedDelay is the typical delay from which the network is congested.
	congestedDelay = 300 * time.Millisecond
	// saturatedDelay is the least delay of queues if the processors have no idle time. The kernel favors a
	// server's short steps, so its heartbeats stay timely while other work waits.
	saturatedDelay = 500 * time.Millisecond
	// retransmissionDelay is the least delay of a heartbeat that TCP has had to repeat.
	retransmissionDelay = 150 * time.Millisecond
	// backlogTimeout covers several retransmission timeouts in a row.
	backlogTimeout = 4 * time.Second
	// loadLifetime is how long a peer's load counts. It outlasts the peer's liveness, because an
	// overloaded server's heartbeats have gaps.
	loadLifetime = 10 * time.Second
)

// peak is the maximum of a series of delays, with exponential decay. Its times are monotonic.
type peak struct{ value, sampleTime time.Duration }

func (p *peak) getValue(now time.Duration) time.Duration {
	age := now - p.sampleTime
	value := p.value >> (age / peakHalfLife)
	return value - value*((age%peakHalfLife)/time.Millisecond)/(2*peakHalfLife/time.Millisecond)
}

func (p *peak) addSample(sample, now time.Duration) {
	if sample >= p.getValue(now) {
		p.value, p.sampleTime = sample, now
	}
}

// pathDelay measures how late the heartbeats between this server and one peer are. A queue, a
// retransmission, a starved processor and a blocking disk at either end all show in it.
type pathDelay struct {
	// minRoundTrip is that of the idle path. It rises slowly, so that it follows a change of the route.
	minRoundTrip time.Duration
	// latest is the delay of the latest heartbeat.
	latest time.Duration
	peak   peak
	// retransmissionTime is when a heartbeat last arrived after retransmissionDelay or more.
	retransmissionTime time.Duration
	// meanSample belongs to the healthMonitor.
	meanSample time.Duration
}

// recordDelay precedes the replacement of p.latest by heartbeat, which echoes one of this process.
func (p *peer) recordDelay(heartbeat *protocol.Heartbeat, now time.Duration) {
	d, roundTrip := &p.delay, max(1, now-heartbeat.Echo.Time-heartbeat.EchoDelay)
	if d.minRoundTrip == 0 {
		d.minRoundTrip = roundTrip
	}
	d.minRoundTrip = min(roundTrip, d.minRoundTrip+HeartbeatInterval/1000)
	d.latest = max(roundTrip-d.minRoundTrip, heartbeat.EchoDelay-HeartbeatInterval)
	sample := max(d.latest, now-p.receiveTime-HeartbeatInterval)
	if heartbeat.Sent.Incarnation == p.latest.Sent.Incarnation && sample < maxFailureTimeout {
		d.peak.addSample(min(sample, maxFailureTimeout/2), now)
		if sample >= retransmissionDelay {
			d.retransmissionTime = now
		}
	}
}

// getCurrentDelay includes the time by which the next heartbeat is overdue.
func (p *peer) getCurrentDelay(now time.Duration) time.Duration {
	return max(p.delay.latest, now-p.receiveTime-HeartbeatInterval)
}

// computeTypicalValue returns the lower median of getValue over the other replicas that this server is linked
// to. On a replica, no single group can raise it.
func (d *Detector) computeTypicalValue(getValue func(*peer) time.Duration) time.Duration {
	return d.computeMedianValue(d.listLinkedGroups(), getValue)
}

func (d *Detector) computeMedianValue(groups []uint8, getValue func(*peer) time.Duration) time.Duration {
	values := make([]time.Duration, 0, ledger.GroupCount*ledger.MaxReplicaCount)
	for _, group := range groups {
		for _, id := range d.identity.ListGroupReplicas(group) {
			if p := d.findPeer(id); p != nil {
				values = append(values, getValue(p))
			} else if id != d.identity.Self {
				values = append(values, 0)
			}
		}
	}
	return computeLowerMedian(values)
}

func computeLowerMedian[T time.Duration | uint64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// GetTypicalDelay returns the recent peak delay of the median peer. It is high if the whole network
// is slow, or this server itself.
func (d *Detector) GetTypicalDelay() time.Duration {
	now := d.source.Now()
	return d.computeTypicalValue(func(p *peer) time.Duration { return p.delay.peak.getValue(now) })
}

// getOtherGroupsDelay is the lower of the two other groups' GetTypicalDelay. Only a replica may call it.
func (d *Detector) getOtherGroupsDelay() time.Duration {
	now, delay := d.source.Now(), maxFailureTimeout
	for offset := uint8(1); offset < ledger.GroupCount; offset++ {
		group := (d.identity.Self.Group + offset) % ledger.GroupCount
		delay = min(delay, d.computeMedianValue([]uint8{group}, func(p *peer) time.Duration { return p.delay.peak.getValue(now) }))
	}
	return delay
}

// IsCongested reports whether the heartbeats of most peers have recently been much delayed.
func (d *Detector) IsCongested() bool { return d.GetTypicalDelay() >= congestedDelay }

// GetQueueDelay is GetTypicalDelay, but falls as soon as the latest heartbeats of most peers are timely again.
func (d *Detector) GetQueueDelay() (delay time.Duration, isSaturated bool) {
	now := d.source.Now()
	delay = min(d.GetTypicalDelay(), 3*d.computeTypicalValue(func(p *peer) time.Duration { return p.getCurrentDelay(now) }))
	if d.isSaturated {
		delay = max(delay, saturatedDelay)
	}
	return delay, d.isSaturated
}

// SetOverload takes the signs of overload that heartbeats miss: the parts of most members wait in
// queues, or the processors have no idle time.
func (d *Detector) SetOverload(hasBacklog, isSaturated bool) {
	d.hasBacklog, d.isSaturated = hasBacklog || d.isLinkLossy(), isSaturated
}

// isLinkLossy reports whether the heartbeats of most peers are late, and some still arrive. That
// precedes the overdue parts of a full link by up to a round, and a partition delivers none.
func (d *Detector) isLinkLossy() bool {
	now, lateCount := d.source.Now(), 0
	for _, p := range d.peers {
		if p.delay.retransmissionTime > max(0, now-2*FailureTimeout) {
			lateCount++
		}
	}
	return lateCount >= 2 && d.computeTypicalValue(func(p *peer) time.Duration { return p.getCurrentDelay(now) }) >= retransmissionDelay
}

// isLive extends the timeout of p while members' parts fill the link, which then drops heartbeats too.
func (d *Detector) isLive(p *peer) bool {
	now := d.source.Now()
	return now < p.liveUntil || d.hasBacklog && p.liveUntil > 0 && !p.hasExited && now < p.liveUntil+backlogTimeout
}

// RecordExit ends the liveness of the server that has key as its key, without waiting for the timeout.
func (d *Detector) RecordExit(key ledger.PublicKey) {
	if p := d.peers[key]; p != nil {
		p.liveUntil, p.hasExited = min(p.liveUntil, d.source.Now()), true
	}
}

// getFailureTimeout keeps a slow network from costing the quorum.
func (d *Detector) getFailureTimeout(p *peer) time.Duration {
	return min(max(FailureTimeout, 4*p.delay.peak.getValue(d.source.Now()), 4*d.GetTypicalDelay()), maxFailureTimeout)
}

// DiscountStall precedes each step of the server, and returns the time for which the server has not run
// since the previous one. Peers get that much longer, because their heartbeats may be waiting to be read.
func (d *Detector) DiscountStall() time.Duration {
	previousTime := d.stepTime
	d.stepTime = d.source.Now()
	stall := d.stepTime - previousTime - HeartbeatInterval
	if stall <= 0 || previousTime == 0 {
		return 0
	}
	for _, p := range d.peers {
		if previousTime < p.liveUntil {
			p.liveUntil += min(stall, maxFailureTimeout)
		}
	}
	return stall
}

// GetEchoTime returns the monotonic time of the latest heartbeat that server id has echoed, or 0.
// Every earlier message to that server has arrived or is lost.
func (d *Detector) GetEchoTime(id ledger.ServerID) time.Duration {
	if p := d.findPeer(id); p != nil && p.latest.Echo.Incarnation == d.incarnation {
		return p.latest.Echo.Time
	}
	return 0
}

// SetLoad sets what this server reports about its resources.
func (d *Detector) SetLoad(load protocol.ServerLoad) { d.ownLoad = load }

// GetLoad returns the load of server id, if that is this one or has sent a recent heartbeat.
func (d *Detector) GetLoad(id ledger.ServerID) (load protocol.ServerLoad, isKnown bool) {
	if id == d.identity.Self {
		return d.ownLoad, true
	}
	if p := d.findPeer(id); p != nil && d.source.Now()-p.receiveTime < loadLifetime {
		return p.latest.Load, true
	}
	return load, false
}
