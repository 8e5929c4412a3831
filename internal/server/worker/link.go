package worker

import (
	"math"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
)

// minSpareShare is the share of a link that catch-up gets even if rounds need all of it.
const minSpareShare = 1.0 / 30

// orderingShare is the share of its link that a replica keeps for other servers if it is no member's first choice.
const orderingShare = 0.4

// GetLinkRate returns the declared or assumed bytes per second of the server's link, or 0 without one.
func (w *Worker) GetLinkRate() float64 { return w.fanout.stripes.linkRate }

// configureLink follows a change of the identity.
func (w *Worker) configureLink() {
	rate := w.options.FanoutRate
	if rate > 0 && w.options.IsRateAssumed {
		rate = max(rate, capacity.GetRequiredLinkRate(w.identity.Configuration, w.identity.Self.Group))
	}
	w.fanout.stripes.setLinkRate(rate)
}

// GetSpareRate returns the bytes per second that rounds leave on the link after the loss of
// another server. That is the fixed budget for catch-up.
func (w *Worker) GetSpareRate() float64 {
	if w.identity == nil || w.GetLinkRate() == 0 {
		return math.Inf(1)
	}
	if w.schedule.IsPaced() {
		return minSpareShare * w.GetLinkRate()
	}
	configuration, self := w.identity.Configuration, w.identity.Self
	load := capacity.GetLinkLoad(configuration, self.Group, 1)
	if group := &configuration.Groups[self.Group]; protocol.CountPreferredServers(group) == len(group.Workers) && int(self.Index) < len(group.Replicas) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		load = orderingShare*w.GetLinkRate() + capacity.GetNeed(configuration, float64(len(w.submitters))).LinkRate
	}
	return max(linkEfficiency*w.GetLinkRate()-load, minSpareShare*w.GetLinkRate())
}
