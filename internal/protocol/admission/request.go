package admission

import (
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// minNoticeDuration is the least time that members get from a header to a round that it adds.
	minNoticeDuration = 500 * time.Millisecond
	// maxDelayMargin bounds what is added to a delay because queues grow.
	maxDelayMargin = 500 * time.Millisecond
)

// Request is the pace that a worker or a group asks for in one round.
type Request struct {
	_   struct{} `cbor:",toarray"`
	Gap ledger.Gap
	// LeadRounds is the distance from that round to the first one for which members can prepare
	// after they have its header.
	LeadRounds uint8
}

// ComputeRequest returns the request for round, whose block is expected at delay after its start. hasQueues
// means that the servers show signs of overload.
//
// A late header adds a round only at its lead, so at most Lag rounds are in progress, and rounds start
// at the rate at which they end. The rule therefore needs no estimate of the capacity.
func (s *Schedule) ComputeRequest(roundDuration time.Duration, round uint64, delay time.Duration, hasQueues bool) Request {
	if hasQueues {
		delay += min(delay/2, maxDelayMargin)
	}
	countRounds := func(duration time.Duration) uint64 {
		return min(uint64((duration+roundDuration-1)/roundDuration), ledger.MaxNamedDistance)
	}
	// Members anticipate the round that follows the named ones. For any other, distant members need a round more.
	anticipatedDelay := delay + max(roundDuration*5/4, minNoticeDuration)
	lead, window := countRounds(anticipatedDelay+max(roundDuration, minNoticeDuration)), GetWindow(roundDuration)
	hasUnusedRounds := s.FindEarlierRound(round, HistoryLength)+HistoryLength < round
	if lead <= window || countRounds(anticipatedDelay) <= window && (!hasQueues || !hasUnusedRounds) {
		return Request{LeadRounds: uint8(min(lead, window))}
	}
	request := Request{LeadRounds: uint8(lead)}
	if hasUnusedRounds {
		// The delay has outlasted a break, so it is no brief stall. Later rounds are spread evenly.
		request.Gap = ledger.Gap(min((2*lead+Lag-1)/Lag-2, uint64(ledger.MaxGap)))
	}
	return request
}

// ComputeMedian returns the lower median of each field. Of the three groups' requests, one can
// therefore neither raise nor lower the result beyond the other two.
func ComputeMedian(requests []Request) Request {
	if len(requests) == 0 {
		return Request{}
	}
	gaps, leads := make([]ledger.Gap, len(requests)), make([]uint8, len(requests))
	for index, request := range requests {
		gaps[index], leads[index] = request.Gap, request.LeadRounds
	}
	slices.Sort(gaps)
	slices.Sort(leads)
	middle := (len(requests) - 1) / 2
	return Request{Gap: min(gaps[middle], ledger.MaxGap), LeadRounds: leads[middle]}
}
