// Package version2 completes a block that was locked by a release with headers of version 2.
// Replicas may have signed that header already, so its rules must never change.
package version2

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// Candidate is protocol.Candidate in consensus states of versions 2 and 3.
type Candidate struct {
	_                struct{} `cbor:",toarray"`
	Round            uint64
	ParticipantCount uint32
	Aggregators      [ledger.GroupCount]uint8
	Workers          [ledger.GroupCount][]uint8
	Ciphertexts      [][]byte
	WitnessedHeight  uint64
	Table            ledger.TableState
	// Load is the stride shift itself if it is below loadNormal, and demands a stride if it is above.
	Load uint8
}

const (
	loadNormal    = ledger.MaxStrideShift + 1
	lag           = 3
	historyLength = 8
	minRate       = ledger.RateOne / 100
	// A stride began after 2*maxGapWeight void rounds, of which one gap counted for at most maxGapWeight.
	maxGapWeight = 4
)

// limits are in force from firstRound on.
type limits struct {
	round, firstRound uint64
	rate              uint32
	strideShift       uint8
}

// history has the limits of the latest headers, newest first, and then those for all earlier rounds.
type history []limits

func newHistory(initialRate uint32, headers []ledger.Header) history {
	h := history{{rate: initialRate}}
	for index, header := range headers {
		firstRound := max(h[0].firstRound+1, header.Round+lag<<h[0].strideShift)
		if index == 0 && header.Height > 1 {
			firstRound = header.Round + lag<<header.StrideShift
		}
		h = slices.Insert(h[:min(len(h), historyLength)], 0, limits{header.Round, firstRound, header.GetRate(), header.StrideShift})
	}
	if len(headers) > 0 && headers[len(headers)-1].Height > historyLength {
		h[len(h)-1] = h[len(h)-2]
	}
	h[len(h)-1].firstRound = 0
	return h
}

func (h history) findLimits(round uint64) limits {
	return h[slices.IndexFunc(h, func(l limits) bool { return l.firstRound <= round })]
}

// CompleteHeader sets the version, stride and rate of header, which is that of c under p. headers
// are the preceding ones, oldest first, and genesis are the parameters of the first block.
func (c *Candidate) CompleteHeader(header *ledger.Header, genesis, p ledger.Parameters, headers []ledger.Header) {
	h := newHistory(uint32(genesis.WriteCount)*ledger.RateOne, headers)
	header.IsVersion2, header.StrideShift = true, c.computeStrideShift(h)
	header.SetRate(min(max(c.computeRate(h), minRate), uint32(p.WriteCount)*ledger.RateOne))
}

func (c *Candidate) computeRate(h history) uint32 {
	rate, inForce := h[0].rate, h.findLimits(c.Round)
	switch {
	case c.Table == ledger.TableOverflowed && inForce.strideShift == ledger.MaxStrideShift:
		return min(rate, min(inForce.rate, ledger.RateOne)/2)
	case c.Table == ledger.TableOverflowed && c.Load < loadNormal:
		return min(rate, max(ledger.RateOne, rate/2), inForce.rate/2)
	case c.Table == ledger.TableOverflowed:
		return min(rate, ledger.RateOne, inForce.rate/2)
	case c.Table == ledger.TableDamaged:
		return min(rate, ledger.RateOne)
	case c.Table == ledger.TableAbsent:
		return rate
	}
	return rate + rate/16
}

func (c *Candidate) computeStrideShift(h history) uint8 {
	retained := h[:len(h)-1]
	switch {
	case c.Load < loadNormal:
		return c.Load
	case c.Load > loadNormal:
		return 1
	case h[0].strideShift > 0:
		if len(retained) < historyLength || slices.ContainsFunc(retained, func(l limits) bool { return l.strideShift == 0 }) {
			return 1
		}
		return 0
	}
	weight, laterRound := 0, c.Round
	for _, earlier := range retained {
		if earlier.strideShift > 0 {
			weight += maxGapWeight
			break
		}
		weight, laterRound = weight+h.countVoidRounds(earlier.round, laterRound), earlier.round
	}
	return uint8(min(weight/(2*maxGapWeight), 1))
}

func (h history) countVoidRounds(earlierRound, laterRound uint64) (count int) {
	for round := earlierRound + 1; round < laterRound && count < maxGapWeight; round++ {
		if round%(1<<h.findLimits(round).strideShift) == 0 {
			count++
		}
	}
	return count
}
