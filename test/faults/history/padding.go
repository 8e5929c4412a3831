package history

import (
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/ledger"
)

// minDecoyByteValueCount is far below the 251 distinct values of 1,024 random bytes.
const minDecoyByteValueCount = 225

func isPossibleDecoy(payload []byte) bool {
	return len(payload) == ledger.MaxPayloadSize && len(slices.Compact(slices.Sorted(slices.Values(payload)))) >= minDecoyByteValueCount
}

// drawCollidedCount peels a table of randomly placed attempts, and returns the number that remain.
func drawCollidedCount(p ledger.Parameters, random *rand.Rand) int {
	attempts, loads := make([][ledger.MaxProjectionCount]int, p.GetAttemptCount()), make([]int, p.ProjectionCount*p.CellCount)
	for index := range attempts {
		for projection := range p.ProjectionCount {
			attempts[index][projection] = projection*p.CellCount + random.IntN(p.CellCount)
			loads[attempts[index][projection]]++
		}
	}
	for previousCount := 0; previousCount != len(attempts); {
		previousCount = len(attempts)
		attempts = slices.DeleteFunc(attempts, func(cells [ledger.MaxProjectionCount]int) bool {
			if !slices.ContainsFunc(cells[:p.ProjectionCount], func(cell int) bool { return loads[cell] == 1 }) {
				return false
			}
			for _, cell := range cells[:p.ProjectionCount] {
				loads[cell]--
			}
			return true
		})
	}
	return len(attempts)
}

// checkPadding requires that every opened table has K attempts, less those that collided,
// and that no other block has an entry.
func (c *checker) checkPadding() {
	missingCounts := map[ledger.Parameters][]int{}
	for _, height := range slices.Sorted(maps.Keys(c.blocks)) {
		block, p := c.blocks[height], c.getConfiguration(height).Parameters
		if c.getBlockTime(height).UnixNano() < c.upgradeTime {
			continue
		}
		c.countCase(RulePadding)
		c.TableCounts[block.Table]++
		missingCount, isValid := p.GetAttemptCount()-len(block.Entries), false
		switch block.Table {
		case ledger.TableOverflowed.String(), ledger.TableAbsent.String():
			isValid = len(block.Entries) == 0
		case ledger.TableDecoded.String(), ledger.TableDamaged.String(), ledger.TableMuted.String():
			isValid, missingCounts[p] = missingCount == 0 || missingCount >= 2, append(missingCounts[p], missingCount)
		}
		if !isValid {
			c.reportViolation(RulePadding, "block %d has %d entries and the table state %q, expected %d attempts", height, len(block.Entries), block.Table, p.GetAttemptCount())
		}
	}
	for p, counts := range missingCounts {
		if slices.Max(counts) > 0 {
			c.checkMissingCounts(p, counts)
		}
	}
}

// checkMissingCounts compares each tail of the blocks' numbers of missing attempts with that
// of simulated tables. sampleMargin covers collisions that are too rare for the simulation.
func (c *checker) checkMissingCounts(p ledger.Parameters, missingCounts []int) {
	const sampleCount, sampleMargin = 5000, 3
	samples, random := make([]int, sampleCount), rand.New(rand.NewPCG(1, 1))
	for index := range samples {
		samples[index] = drawCollidedCount(p, random)
	}
	slices.Sort(samples)
	slices.Sort(missingCounts)
	for index, missingCount := range missingCounts {
		smallerCount, _ := slices.BinarySearch(samples, missingCount)
		mean := float64(len(missingCounts)*(sampleCount-smallerCount+sampleMargin)) / sampleCount
		if blockCount := len(missingCounts) - index; isImprobable(blockCount, mean) {
			c.reportViolation(RulePadding, "%d blocks lack %d or more attempts, but collisions explain a mean of %.2f", blockCount, missingCount, mean)
			return
		}
	}
}
