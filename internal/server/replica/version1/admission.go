package version1

import (
	"math/bits"
	"slices"

	"meridian.example/meridian/ledger"
)

// one is 1.0 in the fixed-point format of rates and densities. A rate is the
// expected number of writes per round of a member with a backlog: allowance
// times probability. A density is a number of writes per cell of one projection.
const one = ledger.ProbabilityOne

const (
	// lag is the number of rounds after which the admission of a block is in force.
	lag = 2
	// maxUndecodedDensity bounds the garbage that an allowance above 1 admits.
	maxUndecodedDensity = one
	// maxOversubscription bounds the decoded ciphertexts of a round, as a
	// multiple of RoundCapacity. Aggregators verify the proof of each.
	maxOversubscription = 3
)

// densityLimits is indexed by ProjectionCount. Up to lowLoss, peeling recovers
// most entries. Near peak, it recovers the largest number of them.
var densityLimits = [...]struct{ lowLoss, peak uint64 }{
	1: {lowLoss: one * 50 / 100, peak: one * 100 / 100},
	2: {lowLoss: one * 120 / 100, peak: one * 150 / 100},
	3: {lowLoss: one * 200 / 100, peak: one * 210 / 100},
	4: {lowLoss: one * 240 / 100, peak: one * 250 / 100},
}

// Load describes one round's table. Cell counts cover all projections.
type Load struct {
	// EmptyCellCount is the number of zero cells before peeling.
	EmptyCellCount int
	// UndecodedCellCount is the number of cells that peeling did not resolve.
	UndecodedCellCount int
	// DecodedCount is the number of ciphertexts with a valid proof, before the
	// batch is truncated to RoundCapacity.
	DecodedCount int
}

// ComputeAdmission returns the admission in the header of the candidate's block. previous
// ends with the preceding header, and has at least the last two, or all if there are fewer.
func (c *Candidate) ComputeAdmission(p ledger.Parameters, previous []ledger.Header) ledger.Admission {
	load, inForce := c.Load, ledger.Admission{Allowance: uint8(p.WriteCount), Probability: one}
	for _, header := range slices.Backward(previous) {
		if header.Round+lag <= c.Round {
			inForce.Allowance = min(inForce.Allowance, header.Admission.Allowance)
			inForce.Probability = min(inForce.Probability, header.Admission.Probability)
			break
		}
	}
	var latest ledger.Header
	if len(previous) > 0 {
		latest = previous[len(previous)-1]
	}
	limits, capacity := densityLimits[p.ProjectionCount], uint64(p.RoundCapacity)
	cellCount := p.ProjectionCount * p.CellCount
	density := estimateDensity(load.EmptyCellCount, cellCount)
	undecodedDensity := estimateDensity(cellCount-max(load.UndecodedCellCount, 0), cellCount)
	decodedCount := uint64(max(load.DecodedCount, 0))
	if latest.Round+lag < c.Round && density > limits.lowLoss {
		// After void rounds members declare one write, so that rate caused the overload.
		inForce.Allowance = 1
	}
	rate := max(uint64(inForce.Allowance)*uint64(inForce.Probability), 1)
	scaleRate := func(limit, measurement uint64) uint64 { return rate * limit / max(measurement, 1) }

	allowance := min(
		uint64(p.WriteCount),
		scaleRate(limits.lowLoss, density)/one,
		scaleRate(maxUndecodedDensity, undecodedDensity)/one,
		(scaleRate(capacity, decodedCount)+one-1)/one, // rounded up, so the batch stays full
	)
	if allowance > 1 {
		return ledger.Admission{Allowance: uint8(allowance), Probability: one}
	}
	maxDecodedCount := maxOversubscription * capacity
	probability := min(scaleRate(limits.peak, density), scaleRate(maxDecodedCount, decodedCount))
	if participantCount := uint64(latest.ParticipantCount); participantCount > 0 {
		// At this probability all participants together stay within both limits.
		// A lower one could only be a reaction to garbage.
		probability = max(probability, min(limits.peak*uint64(p.CellCount), maxDecodedCount*one)/participantCount)
	}
	return ledger.Admission{Allowance: 1, Probability: uint32(min(max(probability, 1), one))}
}

// estimateDensity returns ln(cellCount/emptyCount), the density at which
// emptyCount of cellCount cells are expected to receive no write. An emptyCount
// of zero counts as one half.
func estimateDensity(emptyCount, cellCount int) uint64 {
	const ln2 = 45426 // in units of 1/one
	doubledEmptyCount := max(2*uint64(min(max(emptyCount, 0), cellCount)), 1)
	return (computeLog2(2*uint64(cellCount)) - computeLog2(doubledEmptyCount)) * ln2 / one
}

// computeLog2 returns the fixed-point binary logarithm of a value in [1, 2^31).
// Each squaring of the mantissa yields one fractional bit.
func computeLog2(value uint64) uint64 {
	const mantissaBits = 30
	exponent := bits.Len64(value) - 1
	logarithm, mantissa := uint64(exponent)*one, value<<(mantissaBits-exponent)
	for bit := uint64(one / 2); bit > 0; bit /= 2 {
		mantissa = mantissa * mantissa >> mantissaBits
		if mantissa >= 2<<mantissaBits {
			logarithm, mantissa = logarithm+bit, mantissa/2
		}
	}
	return logarithm
}
