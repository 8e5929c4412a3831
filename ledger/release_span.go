package ledger

import (
	"math"
	"time"
)

// A table shows the number of real attempts only by overflowing. It must therefore hold the honest
// count L, four standard deviations of it, and the claims of four members with W writes each:
//
//	L + 4 sqrt(L) + 4 W <= K
//
// With a arrivals per round, a table carries up to s rounds of them. L is the larger of two cases.
// After a pause, all members drain a backlog, and three lists get one write each: s a + 3. After an
// exclusion, half of the members do, and three lists of the others get W writes: (s + 1) a / 2 + 3 W.
const (
	// ColluderCount is the number of colluding members for which the release span leaves room.
	ColluderCount = 4

	listCount      = 3
	deviationCount = 4
	// ownDecoyCount is the mean number of entries per round that members send to blur the count.
	ownDecoyCount = 2.5

	// s is a multiple of 1/speedupDivisor. A table without a margin still drains a backlog at minSpeedupSteps.
	speedupDivisor, minSpeedupSteps = 20, 25

	// Without a PeakRate, s is at most 2. A roster of more than half of defaultRosterSize is then
	// assumed to submit defaultArrivalCount entries per round, the load of DefaultParameters.
	undeclaredSpeedupSteps                 = 2 * speedupDivisor
	defaultRosterSize, defaultArrivalCount = 6000, 40
)

// CountToleratedColluders returns how many members can claim all their writes without making an
// overflow likely, while tables carry span of the submissions at PeakRate.
func (p Parameters) CountToleratedColluders(span time.Duration) int {
	return p.countToleratedColluders(float64(p.PeakRate)*p.RoundDuration.Seconds(), float64(span)/float64(p.RoundDuration))
}

func (p Parameters) countToleratedColluders(arrivalCount, speedup float64) int {
	arrivalCount += ownDecoyCount
	honestCount := max(speedup*arrivalCount+listCount, (speedup+1)*arrivalCount/2+float64(listCount*p.WriteCount))
	return int(max(0, float64(p.GetAttemptCount())-honestCount-deviationCount*math.Sqrt(honestCount))) / p.WriteCount
}

// GetReleaseSpan returns s rounds: the most submission time whose entries one table may carry. It is
// the longest span that tolerates ColluderCount members, so it follows any change of the table.
func (c *Configuration) GetReleaseSpan() time.Duration {
	p := c.Parameters
	arrivalCount, maxSteps := float64(p.PeakRate)*p.RoundDuration.Seconds(), math.MaxInt
	if p.PeakRate == 0 {
		if arrivalCount, maxSteps = defaultArrivalCount, undeclaredSpeedupSteps; 2*c.CountActiveMembers() <= defaultRosterSize {
			return p.RoundDuration * undeclaredSpeedupSteps / speedupDivisor
		}
	}
	steps := minSpeedupSteps
	for steps < maxSteps && p.countToleratedColluders(arrivalCount, float64(steps+1)/speedupDivisor) >= ColluderCount {
		steps++
	}
	return p.RoundDuration * time.Duration(steps) / speedupDivisor
}
