package liveness

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// loadLifetime is how long a peer's load counts. It outlasts the peer's liveness, because an
// overloaded server's heartbeats have gaps.
const loadLifetime = 10 * time.Second

// GetLoad returns the load in a recent heartbeat of the peer id.
func (d *Detector) GetLoad(id ledger.ServerID) (load protocol.ServerLoad, isKnown bool) {
	if p := d.findPeer(id); p != nil && d.source.Now()-p.receiveTime < loadLifetime {
		return p.latest.Load, true
	}
	return load, false
}

// IsOwnLinkCongested reports whether the heartbeats of most peers have recently waited in a queue.
func (d *Detector) IsOwnLinkCongested() bool {
	congestedCount := 0
	for _, p := range d.peers {
		if d.source.Now() < p.congestedUntil {
			congestedCount++
		}
	}
	return 2*congestedCount > len(d.peers)
}
