package history

import (
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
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
		case ledger.TableDecoded.String(), ledger.TableDamaged.String():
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

// computeUploadSize returns the bytes of a submission to groupCount groups. The sizes of its parts
// follow from the configuration, the round and the member's index.
func (c *checker) computeUploadSize(configuration *ledger.Configuration, name string, traffic client.RoundTraffic, groupCount int) int {
	const overhead = node.FrameHeaderSize + protocol.SubmissionHeaderSize
	member, _ := configuration.FindMemberByName(name)
	round := submission.Round{LedgerID: c.tips[0].LedgerID, Configuration: configuration, Number: traffic.Round}
	earlySize := overhead + submission.GetEarlySize(configuration.Parameters, submission.CountDecoys(round, member))
	lateSize := overhead + submission.GetLateSize(configuration.Parameters)
	return groupCount*(earlySize+lateSize) + traffic.AbandonedPartCount*earlySize + traffic.StripeRequestCount*overhead
}

// isPossibleUpload reports whether traffic is that of any number of groups under any configuration.
func (c *checker) isPossibleUpload(name string, traffic client.RoundTraffic) bool {
	for _, tip := range c.tips {
		for groupCount := range ledger.GroupCount + 1 {
			if traffic.UploadBytes == c.computeUploadSize(tip.Configuration, name, traffic, groupCount) {
				return max(traffic.AbandonedPartCount, traffic.StripeRequestCount) <= ledger.GroupCount
			}
		}
	}
	return false
}

// checkTraffic requires that a member's upload follows from public state. A submission that
// was not accepted may lack the parts of unreachable groups, or be of another configuration.
func (c *checker) checkTraffic(entryCounts map[memberRound]int) {
	configurations, isCompared := map[uint64]*ledger.Configuration{}, map[memberRound]bool{} // by round
	for height, block := range c.blocks {
		configurations[block.Round] = c.getConfiguration(height)
	}
	for _, event := range c.listHealthSamples() {
		for _, traffic := range event.Health.Traffic {
			key, configuration := memberRound{event.Node, traffic.Round}, configurations[traffic.Round]
			isValid := c.isPossibleUpload(event.Node, traffic)
			if configuration != nil && traffic.IsAccepted {
				hasFailover := traffic.AbandonedPartCount > 0
				isValid = isValid && traffic.UploadBytes == c.computeUploadSize(configuration, event.Node, traffic, ledger.GroupCount) &&
					(!hasFailover || !c.hasNoFault(configuration, traffic.Round-1, traffic.Round))
				if !isCompared[key] && hasFailover {
					c.FailoverRoundCount++
				}
				isCompared[key] = true
			}
			if !isValid {
				c.reportViolation(RuleTraffic, "%s has the traffic %+v, which is not that of its scheduled parts", event.Node, traffic)
			}
		}
	}
	for key := range isCompared {
		c.WritingRoundCount += min(1, entryCounts[key])
	}
	c.CaseCounts[RuleTraffic] = len(isCompared)
	c.IdleRoundCount = len(isCompared) - c.WritingRoundCount
}
