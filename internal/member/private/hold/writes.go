package hold

import "meridian.example/meridian/ledger"

// minSharedWriteCount is the number of writes from which one is reserved for batches, so
// that a stream of single submissions cannot stop them.
const minSharedWriteCount = 4

// DivideWrites returns how many of the ready entries of single submissions and of batches
// the member sends in a round with writeCount usable writes.
func (r *Rule) DivideWrites(writeCount, readySingleCount, readyBatchCount int) (singleCount, batchCount int) {
	singleCount = min(readySingleCount, writeCount)
	if readyBatchCount > 0 && writeCount >= minSharedWriteCount {
		singleCount = min(singleCount, writeCount-1)
	}
	return singleCount, min(readyBatchCount, writeCount-singleCount, r.getBatchLimit())
}

// fullRosterSize is the number of members whose peak load the default table is sized for.
const fullRosterSize = 6000

// getBatchLimit returns the most writes for batches in a round. While many members drain a backlog,
// or while rounds are left out, single submissions need the capacity. A smaller roster has fewer of them.
func (r *Rule) getBatchLimit() int {
	limit := max(1, fullRosterSize/max(1, r.rosterSize))
	switch {
	case r.state.LedgerDebt > 0 || r.state.AbsenceDebt > 0:
		return limit
	case r.state.isPaced:
		return limit * maxTableRounds
	}
	return ledger.MaxWriteCount
}
