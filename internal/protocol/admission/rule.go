package admission

import "meridian.example/meridian/ledger"

const (
	// minRate is 0.01 writes per member and round.
	minRate = ledger.ProbabilityOne / 100
	// minPauseRounds is the number of consecutive void rounds that lowers the rate. A
	// failover voids fewer, and its backlog fits in the table.
	minPauseRounds = 3
)

func getMaxRate(p ledger.Parameters) uint32 { return uint32(p.WriteCount) * ledger.ProbabilityOne }

// ClassifyTable returns the state of an opened table, of which decodedCount attempts
// have a valid proof and undecodedCellCount cells remain after peeling.
func ClassifyTable(p ledger.Parameters, decodedCount, undecodedCellCount int) ledger.TableState {
	switch {
	case 6*undecodedCellCount > p.ProjectionCount*p.CellCount || decodedCount > p.RoundCapacity:
		return ledger.TableDamaged
	case 8*(decodedCount+2*undecodedCellCount) < 7*p.GetAttemptCount():
		// An undecoded cell holds at least two attempts, which are not missing.
		return ledger.TableShort
	}
	return ledger.TableDecoded
}

// ComputeRate returns the rate for the header that follows s, whose round had a table in
// state. It uses only integers, so every architecture computes the same header.
func (s *Schedule) ComputeRate(p ledger.Parameters, round uint64, state ledger.TableState) uint32 {
	inForce, _ := s.GetLimits(round, 0)
	rate, isAfterPause := s.initial.Rate, false
	if newest := s.decisions[0]; s.count > 0 {
		rate, isAfterPause = newest.Rate, (round-newest.round)>>inForce.StrideShift > minPauseRounds
	}
	switch {
	case state == ledger.TableOverflowed:
		rate = min(rate, inForce.Rate/2)
	case state == ledger.TableDamaged || isAfterPause:
		rate = min(rate, max(ledger.ProbabilityOne, inForce.Rate/2))
	case state != ledger.TableAbsent:
		rate += rate / 16
	}
	return min(max(rate, minRate), getMaxRate(p))
}
