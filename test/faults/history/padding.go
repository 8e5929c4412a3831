package history

import (
	"maps"
	"math"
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

// checkPadding requires that every opened table has K attempts, less those that collided,
// and that no other block has an entry.
//
// With load attempts per cell of two projections, a set of n >= 2 attempts that cannot be
// peeled occurs with a probability of at most load^n / n, and only for an even n.
func (c *checker) checkPadding() {
	collisionCount, meanCollisionCount := 0, 0.0
	for _, height := range slices.Sorted(maps.Keys(c.blocks)) {
		block, p := c.blocks[height], c.getConfiguration(height).Parameters
		if c.getBlockTime(height).UnixNano() < c.upgradeTime {
			continue
		}
		c.countCase(RulePadding)
		c.TableCounts[block.Table]++
		attemptCount := p.GetAttemptCount()
		missingCount, load := attemptCount-len(block.Entries), min(1, 2*float64(attemptCount)/float64(p.ProjectionCount*p.CellCount))
		var isValid bool
		switch block.Table {
		case ledger.TableOverflowed.String(), ledger.TableAbsent.String():
			isValid = len(block.Entries) == 0
		case ledger.TableDecoded.String(), ledger.TableDamaged.String():
			isValid = missingCount == 0 || missingCount >= 2 && math.Pow(load, float64(missingCount)) >= maxTailProbability
			collisionCount, meanCollisionCount = collisionCount+min(1, missingCount), meanCollisionCount-math.Log(1-load*load)/2
		}
		if !isValid {
			c.reportViolation(RulePadding, "block %d has %d entries and the table state %q, expected %d attempts", height, len(block.Entries), block.Table, attemptCount)
		}
	}
	if isImprobable(collisionCount, meanCollisionCount) {
		c.reportViolation(RulePadding, "%d blocks lack attempts, but collisions explain a mean of %.1f", collisionCount, meanCollisionCount)
	}
}

// countParts splits an upload into the early and late parts whose sizes follow from the
// configuration, the round and the member's index. After a failover, a group gets its early
// part again.
func (c *checker) countParts(configuration *ledger.Configuration, name string, traffic client.RoundTraffic) (earlyCount, lateCount int, isValid bool) {
	const overhead = node.FrameHeaderSize + protocol.SubmissionHeaderSize
	member, _ := configuration.FindMemberByName(name)
	round := submission.Round{LedgerID: c.tips[0].LedgerID, Configuration: configuration, Number: traffic.Round}
	earlySize := overhead + submission.GetEarlySize(configuration.Parameters, submission.CountDecoys(round, member))
	for lateCount := ledger.GroupCount; lateCount >= 0; lateCount-- {
		rest := traffic.UploadBytes - lateCount*(overhead+submission.GetLateSize(configuration.Parameters))
		if earlyCount := rest / earlySize; rest%earlySize == 0 && lateCount <= earlyCount && earlyCount <= lateCount+ledger.GroupCount {
			return earlyCount, lateCount, true
		}
	}
	return 0, 0, false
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
			isValid := slices.ContainsFunc(c.tips, func(tip ledger.Tip) bool {
				_, _, isValid := c.countParts(tip.Configuration, event.Node, traffic)
				return isValid
			})
			if configuration != nil && traffic.IsAccepted {
				earlyCount, lateCount, _ := c.countParts(configuration, event.Node, traffic)
				isValid = lateCount == ledger.GroupCount && (earlyCount == lateCount || !c.hasNoFault(configuration, traffic.Round-1, traffic.Round))
				if !isCompared[key] && earlyCount > lateCount {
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
