// Package margin computes how much a table may carry. A table shows the number of real attempts only
// by overflowing, so it must hold the mean L of the single entries, four standard deviations, the
// writes of three lists, and the claims of four colluding members with W writes each:
//
//	L + 4 sqrt(L) + 3 listWrites + 4 W <= K
//
// With a arrivals per round, a table carries up to s rounds of them. After a pause, L is s a, and a list
// gets one write. After a few members with half of the load were excluded, L is (s + 1) a / 2, and a list gets W.
package margin

import (
	"math"

	"meridian.example/meridian/ledger"
)

// ColluderCount is the number of colluding members for which a margin leaves room.
const ColluderCount = 4

// SmallRosterCapacity is the default round_capacity of a production ledger with under 200 members. It holds
// three lists at the full allowance and four colluders beside smallRosterArrivalCount entries per round, also while a backlog drains.
const SmallRosterCapacity = 140

const (
	smallRosterArrivalCount = 7

	listCount      = 3
	deviationCount = 4
	// catchUpFactor is how many more lists run at a time while delayed ones catch up.
	catchUpFactor = 1.5
	// ownDecoyCount is the mean number of entries per round that members send to blur the count.
	ownDecoyCount = 2.5
	// minSpeedup applies to a table without a margin, whose backlog must still drain.
	minSpeedup = 1.4

	// The default table is sized for defaultRosterSize members that submit defaultArrivalCount entries per round.
	defaultRosterSize, defaultArrivalCount = 6000, 40
	// undeclaredSpeedup is the highest s without a peak rate. It lets a backlog drain at a gap of 2.
	undeclaredSpeedup = 2.2
	// From minPacedAttemptCount on, a table holds defaultPacedSpeedup rounds of the default load, though only
	// the default table does so beside colluders. With less, a backlog would grow at a gap of 2.
	minPacedAttemptCount, defaultPacedSpeedup = 136, 2.12
)

// Margin is that of one configuration.
type Margin struct {
	// Speedup is s. PacedSpeedup replaces it while the ledger leaves out rounds, when a
	// table has only one round of the members' own decoys.
	Speedup, PacedSpeedup float64

	attemptCount, writeCount, arrivalCount float64
	minListWriteCount                      int
}

// Compute returns the margin of p with memberCount active members. Its Speedup is the highest that
// tolerates ColluderCount members, so it follows any change of the table.
//
// Without a PeakRate, a roster of over half the default size is assumed to have the default load.
// A smaller one is assumed to stay within the load of SmallRosterCapacity, or far below any other capacity.
func Compute(p ledger.Parameters, memberCount int) Margin {
	m := Margin{attemptCount: float64(p.GetAttemptCount()), writeCount: float64(p.WriteCount), minListWriteCount: 1}
	if m.arrivalCount = float64(p.PeakRate) * p.RoundDuration.Seconds(); p.PeakRate > 0 {
		m.Speedup = min(m.computeMaxMean(1)/(m.arrivalCount+ownDecoyCount), 2*m.computeMaxMean(m.writeCount)/(m.arrivalCount+ownDecoyCount)-1)
		m.PacedSpeedup = (m.Speedup*(m.arrivalCount+ownDecoyCount) - ownDecoyCount) / m.arrivalCount
	} else {
		m.arrivalCount, m.minListWriteCount = defaultArrivalCount, max(1, defaultRosterSize/max(1, memberCount))
		m.Speedup, m.PacedSpeedup = undeclaredSpeedup, undeclaredSpeedup
		if 2*memberCount > defaultRosterSize {
			m.Speedup = min(m.computeMaxMean(1)/(m.arrivalCount+ownDecoyCount), undeclaredSpeedup)
			m.PacedSpeedup = min((m.computeMaxMean(1)-ownDecoyCount)/m.arrivalCount, undeclaredSpeedup)
		} else if p.RoundCapacity == SmallRosterCapacity {
			m.arrivalCount, m.minListWriteCount = smallRosterArrivalCount, 1
		}
		if m.attemptCount >= minPacedAttemptCount {
			m.PacedSpeedup = max(m.PacedSpeedup, defaultPacedSpeedup)
		}
	}
	m.Speedup, m.PacedSpeedup = max(minSpeedup, math.Floor(100*m.Speedup+1e-9)/100), max(minSpeedup, math.Floor(100*m.PacedSpeedup+1e-9)/100)
	return m
}

// computeMaxMean solves the inequality for L.
func (m Margin) computeMaxMean(listWriteCount float64) float64 {
	room := max(0, m.attemptCount-ColluderCount*m.writeCount-listCount*listWriteCount)
	root := math.Sqrt(room+deviationCount*deviationCount/4) - deviationCount/2
	return root * root
}

// countSpareAttempts returns the attempts that the single entries of roundCount rounds leave.
func (m Margin) countSpareAttempts(roundCount float64) float64 {
	mean := roundCount * (m.arrivalCount + ownDecoyCount)
	return m.attemptCount - mean - deviationCount*math.Sqrt(mean)
}

// CountListWrites returns the writes of each list in a table that carries roundCount rounds of single entries.
// Without a backlog that is more than W, so that delayed lists catch up.
func (m Margin) CountListWrites(roundCount float64) int {
	count := max(m.minListWriteCount, int((m.countSpareAttempts(roundCount)-ColluderCount*m.writeCount)/(catchUpFactor*listCount)))
	if roundCount <= 1 {
		return max(count, int(math.Ceil(catchUpFactor*m.writeCount)))
	}
	return count
}

// CountToleratedColluders returns how many members can claim all their writes at the peak rate
// without making an overflow likely, even while a backlog drains.
func (m Margin) CountToleratedColluders() int {
	spareCount := min(m.countSpareAttempts(m.Speedup)-listCount, m.countSpareAttempts((m.Speedup+1)/2)-listCount*m.writeCount)
	return int(max(0, spareCount) / m.writeCount)
}
