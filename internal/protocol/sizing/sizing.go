// Package sizing derives a ledger's round and table from the load that its operators declare.
// No node uses it yet; see journal/protocol-4.md.
//
// With joint decoys, a table shows the number of real attempts only by overflowing. It must
// therefore hold the honest count L, four standard deviations of it, and the claims of four
// colluding members with W writes each:
//
//	L + 4 sqrt(L) + 4 W <= K
//
// With a arrivals per round, a table carries up to s rounds of them. L is the larger of two cases.
// After a pause, all members drain a backlog, and three lists get one write each: s a + 3. After an
// exclusion, half of the members do, and three lists of the others get W writes: (s + 1) a / 2 + 3 W.
package sizing

import (
	"fmt"
	"math"
	"time"

	"meridian.example/meridian/internal/crypto/cell"
)

const (
	// MaxAttemptCount is the largest K that Derive returns.
	MaxAttemptCount = 640
	// MaxWriteCount is the largest W that Derive returns.
	MaxWriteCount = 32
	// ColluderCount is the least number of colluding members that a derived table tolerates.
	ColluderCount = 4

	listCount      = 3
	deviationCount = 4
	// ownDecoyCount is the mean number of entries per round that members send to blur the count.
	ownDecoyCount = 2.5
	// writeHeadroom is W over the busiest member's arrivals per round.
	writeHeadroom = 1.6
	// s is a multiple of 1/speedupDivisor, and at least 1.7.
	speedupDivisor, minSpeedupSteps = 20, 34
	// A control byte of the DPF holds eight writes.
	writeStep, attemptStep = 8, 32

	projectionCount = 3
	// Peeling loses about 0.01% at 5 attempts in 12 cells, and 3% if garbage fills a quarter of them.
	minCellsPerAttempt, minCellsPerWrite = 12.0 / 5, 4 * ColluderCount
)

// roundDurations are in order of preference: every member's work per round is the same whatever
// it carries, so the longest round costs least per second.
var roundDurations = [...]time.Duration{time.Second, 750 * time.Millisecond, 500 * time.Millisecond, 250 * time.Millisecond}

// Load is in entries per second.
type Load struct {
	// PeakRate is that of all members together, and MemberRate that of the busiest.
	PeakRate, MemberRate float64
}

// Size holds the parameters that follow from a Load.
type Size struct {
	RoundDuration time.Duration
	// AttemptCount is K, and WriteCount is W.
	AttemptCount, WriteCount int
	Geometry                 cell.Geometry
	// ReleaseSpan is s rounds: the most submission time whose entries one table may carry.
	ReleaseSpan time.Duration
}

// Derive returns the longest round and the smallest table for load, and the largest s that fits.
func Derive(load Load) (Size, error) {
	if !(load.MemberRate > 0 && load.MemberRate <= load.PeakRate) {
		return Size{}, fmt.Errorf("sizing: MemberRate is %g, expected more than 0 and at most PeakRate %g", load.MemberRate, load.PeakRate)
	}
	for _, duration := range roundDurations {
		if size, fits := deriveTable(load, duration); fits {
			return size, nil
		}
	}
	return Size{}, fmt.Errorf("sizing: PeakRate %g with MemberRate %g needs more than %d attempts or %d writes in a round of %s",
		load.PeakRate, load.MemberRate, MaxAttemptCount, MaxWriteCount, roundDurations[len(roundDurations)-1])
}

func deriveTable(load Load, duration time.Duration) (size Size, fits bool) {
	writeCount := writeStep * math.Ceil(writeHeadroom*load.MemberRate*duration.Seconds()/writeStep)
	countAttempts := func(speedupSteps int) float64 {
		return computeHonestBound(load, duration, float64(speedupSteps)/speedupDivisor, writeCount) + ColluderCount*writeCount
	}
	attemptCount := attemptStep * math.Ceil(countAttempts(minSpeedupSteps)/attemptStep)
	if writeCount > MaxWriteCount || attemptCount > MaxAttemptCount {
		return Size{}, false
	}
	speedupSteps := minSpeedupSteps
	for countAttempts(speedupSteps+1) <= attemptCount {
		speedupSteps++
	}
	cellCount := cell.MinCellCount
	for float64(cellCount) < max(attemptCount*minCellsPerAttempt/projectionCount, writeCount*minCellsPerWrite) {
		cellCount *= 2
	}
	return Size{
		RoundDuration: duration, AttemptCount: int(attemptCount), WriteCount: int(writeCount),
		Geometry:    cell.Geometry{ProjectionCount: projectionCount, CellCount: cellCount},
		ReleaseSpan: duration * time.Duration(speedupSteps) / speedupDivisor,
	}, true
}

// computeHonestBound returns L + 4 sqrt(L).
func computeHonestBound(load Load, duration time.Duration, speedup, writeCount float64) float64 {
	arrivalCount := load.PeakRate*duration.Seconds() + ownDecoyCount
	honestCount := max(speedup*arrivalCount+listCount, (speedup+1)*arrivalCount/2+listCount*writeCount)
	return honestCount + deviationCount*math.Sqrt(honestCount)
}

// CountToleratedColluders returns how many members can claim all their writes at load without
// making an overflow likely. More can learn about the count, and raise the overflow alarm.
func (s Size) CountToleratedColluders(load Load) int {
	bound := computeHonestBound(load, s.RoundDuration, float64(s.ReleaseSpan)/float64(s.RoundDuration), float64(s.WriteCount))
	return int(max(0, float64(s.AttemptCount)-bound)) / s.WriteCount
}
