package admission

import (
	"math"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// Up to a load of maxHalfRateLoad, every second round is used. A table carries the arrivals of about two
	// rounds, so any longer gap makes entries wait. Measured loads are a little too high.
	maxHalfRateLoad = 2.15
	// On a slower link, each round gets linkHeadroom rounds more than it needs, which keeps the queue short.
	linkHeadroom = 0.5
	// linkPipeline is the time from a list to its block on a link that is nearly full.
	linkPipeline = time.Second
)

// getLinkDistance returns the mean distance of used rounds for a link that needs load rounds for one. It is at least
// 2, since members send a round's parts within the distance from the previous one.
func getLinkDistance(load float64) float64 {
	if load <= maxHalfRateLoad {
		return 2
	}
	return load + linkHeadroom
}

// ComputeLinkRequest is ComputeRequest for a worker whose link needs load > 1 rounds for one round, and
// whose list leaves elapsed after the start of its round. The lead leaves members the time for their uploads.
func ComputeLinkRequest(roundDuration, elapsed time.Duration, load float64) Request {
	distance := getLinkDistance(load)
	lead := (elapsed+linkPipeline).Seconds()/roundDuration.Seconds() + max(load, 1.5*(distance-1))
	return Request{Gap: ledger.Gap(min(math.Ceil(2*distance)-2, float64(ledger.MaxGap))), LeadRounds: uint8(min(math.Ceil(lead), ledger.MaxNamedDistance))}
}

// GetLinkFallbackShift returns the argument of WithFallback for such a worker. One value covers
// the usual loads, since workers that disagree divide the members among the rounds.
func GetLinkFallbackShift(load float64) uint8 {
	if load > 1<<(MaxFallbackShift-1)+linkHeadroom {
		return MaxFallbackShift
	}
	return MaxFallbackShift - 1
}
