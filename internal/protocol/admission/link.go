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
	// A slower link gets linkHeadroom times the rounds that it needs, which keeps its queue short. Beyond maxPaddedDistance
	// it gets only minSpareRounds more, because a recovery takes two gaps.
	linkHeadroom, maxPaddedDistance, minSpareRounds = 1.25, 4, 0.3
	// linkPipeline is the time from a list to its block on a link that is nearly full, and until members act on its header.
	linkPipeline = 1500 * time.Millisecond
)

// getLinkDistance returns the distance of used rounds for a link that needs load rounds for one. It is
// whole, since members send a round's parts within the distance from the previous one.
func getLinkDistance(load float64) float64 {
	if load <= maxHalfRateLoad {
		return 2
	}
	return math.Ceil(min(load*linkHeadroom, max(maxPaddedDistance, load+minSpareRounds)))
}

// ComputeLinkRequest is ComputeRequest for a worker whose link needs load > 1 rounds for one round, and
// whose list leaves elapsed after the start of its round. The lead leaves members the time for their uploads.
func ComputeLinkRequest(roundDuration, elapsed time.Duration, load float64) Request {
	distance := getLinkDistance(load)
	lead := (elapsed+linkPipeline).Seconds()/roundDuration.Seconds() + max(load, 1.5*(distance-1))
	return Request{Gap: ledger.Gap(min(2*distance-2, float64(ledger.MaxGap))), LeadRounds: uint8(min(math.Ceil(lead), ledger.MaxNamedDistance))}
}

// GetLinkFallbackShift returns the argument of WithFallback for such a worker. One value covers
// the usual loads, since workers that disagree divide the members among the rounds.
func GetLinkFallbackShift(load float64) uint8 {
	if load > 1<<(MaxFallbackShift-1)+2*minSpareRounds {
		return MaxFallbackShift
	}
	return MaxFallbackShift - 1
}
