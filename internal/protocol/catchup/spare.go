package catchup

import (
	"time"

	"golang.org/x/time/rate"
)

// SetSpareRate limits members' catch-up to the bytes per second that the live rounds leave.
// Otherwise members that fall behind a congested link would congest it further.
func (r *Responder) SetSpareRate(spareRate float64) {
	now := time.Unix(0, 0).Add(r.clock.Now())
	for limiter, maxRate := range map[*rate.Limiter]float64{r.recentLimiter: urgentRate, r.historicalLimiter: historicalRate} {
		limit := min(spareRate/2, maxRate)
		limiter.SetLimitAt(now, rate.Limit(limit))
		limiter.SetBurstAt(now, max(int(limit)/4, 2*r.getBlockSize()))
	}
}
