package admission

import "meridian.example/meridian/ledger"

// minRate is 0.01 writes per member and round.
const minRate = ledger.ProbabilityOne / 100

func getMaxRate(p ledger.Parameters) uint32 { return uint32(p.WriteCount) * ledger.ProbabilityOne }

// ClassifyTable returns the state of an opened table, of which decodedCount attempts
// have a valid proof and undecodedCellCount cells remain after peeling.
func ClassifyTable(p ledger.Parameters, decodedCount, undecodedCellCount int) ledger.TableState {
	switch {
	case 4*undecodedCellCount > p.ProjectionCount*p.CellCount || decodedCount > p.RoundCapacity:
		return ledger.TableDamaged
	case 8*(decodedCount+2*undecodedCellCount) < 7*p.GetAttemptCount():
		// An undecoded cell holds at least two attempts, which are not missing.
		return ledger.TableShort
	}
	return ledger.TableDecoded
}

// getMinRetryCount returns the fewest entries of a damaged table that allow immediate retries.
func getMinRetryCount(p ledger.Parameters) int { return (2*p.GetAttemptCount() + 4) / 5 }

// AllowsRetries reports whether members retry at once after the damaged table of header. Jammers
// can damage every table, and the retries fit if members have one write and two fifths succeed.
func AllowsRetries(p ledger.Parameters, header *ledger.Header) bool {
	return header.GetRate() <= ledger.RateOne && int(header.EntryCount) >= getMinRetryCount(p)
}

// GetEntryLimit returns the most attempts to keep of a table with the counts of ClassifyTable. A
// group can forge attempts in place of those that it destroys, so only the undecoded cells and the
// decoded attempts together bound the loss. If they are many, the limit makes AllowsRetries false.
func GetEntryLimit(p ledger.Parameters, decodedCount, undecodedCellCount int) int {
	// The number of forged attempts that decode depends on the cells, and not on the capacity.
	cellCount := p.ProjectionCount * p.CellCount
	plausibleCount := min(p.RoundCapacity, max(p.GetAttemptCount(), cellCount*5/12))
	missingCount, excessCount := max(0, p.GetAttemptCount()-decodedCount), max(0, decodedCount-plausibleCount)
	if 2*(undecodedCellCount-missingCount)+5*excessCount > cellCount {
		return getMinRetryCount(p) - 1
	}
	return p.RoundCapacity
}

// ComputeRate returns the rate for the header that follows s, whose round had a table in
// state. It uses only integers, so every architecture computes the same header.
func (s *Schedule) ComputeRate(p ledger.Parameters, round uint64, state ledger.TableState) uint32 {
	rateInForce, _ := s.GetRate(round)
	rate := s.initialRate
	if s.count > 0 {
		rate = s.rates[0].rate
	}
	switch {
	case state == ledger.TableOverflowed:
		// Below one write, which few members exceed, a decrease waits for the effect of the previous one.
		rate = min(rate, ledger.RateOne, rateInForce/2)
	case state == ledger.TableDamaged:
		rate = min(rate, ledger.RateOne)
	case state != ledger.TableAbsent:
		rate += rate / 16
	}
	return min(max(rate, minRate), getMaxRate(p))
}
