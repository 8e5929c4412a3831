package liveness

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// minCongestionGap is the time between two consecutive heartbeats that shows a congestion.
	minCongestionGap = FailureTimeout - HeartbeatInterval
	// congestionDuration is how long a congestion counts after it has last shown.
	congestionDuration = 6 * time.Second
	// congestedTimeout replaces FailureTimeout for that time.
	congestedTimeout = 4 * FailureTimeout
)

// recordDelay precedes the replacement of p.latest by heartbeat. A heartbeat that left in time
// and is overdue has waited in a queue. After a crash, a pause or a new connection, the
// sender's times have a gap too.
func (p *peer) recordDelay(heartbeat *protocol.Heartbeat, now time.Duration) {
	isConsecutive := heartbeat.Sent.Incarnation == p.latest.Sent.Incarnation && heartbeat.Sent.Time-p.latest.Sent.Time < 2*HeartbeatInterval
	if isConsecutive && now-p.receiveTime > minCongestionGap {
		p.congestedUntil = now + congestionDuration
	}
}

func (d *Detector) findPeer(id ledger.ServerID) *peer {
	server, _ := d.identity.Configuration.GetServer(id)
	return d.peers[server.PublicKey]
}

// IsCongested reports whether messages have recently waited in a queue, from this server's
// group or from both others. One group alone could pretend that.
func (d *Detector) IsCongested() bool { return d.WasCongested(congestionDuration) }

// WasCongested is IsCongested for the last duration, which is at most congestionDuration.
func (d *Detector) WasCongested(duration time.Duration) bool {
	return d.wasGroupDelayed(0, duration) || d.wereOtherGroupsDelayed(duration)
}

func (d *Detector) wereOtherGroupsDelayed(duration time.Duration) bool {
	return d.wasGroupDelayed(1, duration) && d.wasGroupDelayed(2, duration)
}

// wasGroupDelayed takes the group's offset from this server's group.
func (d *Detector) wasGroupDelayed(offset uint8, duration time.Duration) bool {
	return slices.ContainsFunc(d.identity.Configuration.ListServers((d.identity.Self.Group+offset)%ledger.GroupCount), func(id ledger.ServerID) bool {
		p := d.findPeer(id)
		return p != nil && d.source.Now() < p.congestedUntil-congestionDuration+duration && p.congestedUntil != 0
	})
}

// getFailureTimeout keeps an overload from costing the quorum.
func (d *Detector) getFailureTimeout(p *peer) time.Duration {
	if d.source.Now() < p.congestedUntil || d.IsCongested() {
		return congestedTimeout
	}
	return FailureTimeout
}

// GetEchoTime returns the monotonic time of the latest heartbeat that server id has echoed, or 0.
// Every earlier message to that server has arrived or is lost.
func (d *Detector) GetEchoTime(id ledger.ServerID) time.Duration {
	if p := d.findPeer(id); p != nil && p.latest.Echo.Incarnation == d.incarnation {
		return p.latest.Echo.Time
	}
	return 0
}
