package worker

import (
	"math"

	"meridian.example/meridian/internal/protocol/capacity"
)

// minSpareShare is the share of a link that catch-up gets even if rounds need all of it.
const minSpareShare = 1.0 / 30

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
	return max(linkEfficiency*w.GetLinkRate()-capacity.GetLinkLoad(w.identity.Configuration, w.identity.Self.Group, 1), minSpareShare*w.GetLinkRate())
}
