package history

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// computeUploadSize returns the bytes of a submission to groupCount groups. The sizes of its parts
// follow from the configuration.
func computeUploadSize(configuration *ledger.Configuration, traffic client.RoundTraffic, groupCount int) int {
	const overhead = node.FrameHeaderSize + protocol.SubmissionHeaderSize
	earlySize := overhead + submission.GetEarlySize(configuration.Parameters)
	lateSize := overhead + submission.GetLateSize(configuration.Parameters)
	return groupCount*(earlySize+lateSize) + traffic.AbandonedPartCount*earlySize + traffic.StripeRequestCount*overhead
}

// isPossibleUpload reports whether traffic is that of any number of groups under any configuration.
func (c *checker) isPossibleUpload(traffic client.RoundTraffic) bool {
	for _, tip := range c.tips {
		for groupCount := range ledger.GroupCount + 1 {
			if traffic.UploadBytes == computeUploadSize(tip.Configuration, traffic, groupCount) {
				return max(traffic.AbandonedPartCount, traffic.StripeRequestCount) <= ledger.GroupCount
			}
		}
	}
	return false
}

// checkTraffic requires that a member's upload follows from public state. A submission that
// was not accepted may lack the parts of unreachable groups, or be of another configuration.
func (c *checker) checkTraffic(entryCounts map[memberRound]int) {
	configurations, hasFailovers := map[uint64]*ledger.Configuration{}, map[memberRound]bool{} // by round
	for height, block := range c.blocks {
		configurations[block.Round] = c.getConfiguration(height)
	}
	for _, event := range c.listHealthSamples() {
		for _, traffic := range event.Health.Traffic {
			key, configuration := memberRound{event.Node, traffic.Round}, configurations[traffic.Round]
			isValid := c.isPossibleUpload(traffic)
			if configuration != nil && traffic.IsAccepted {
				hasFailover := traffic.AbandonedPartCount > 0
				isValid = isValid && traffic.UploadBytes == computeUploadSize(configuration, traffic, ledger.GroupCount)
				if !hasFailovers[key] && hasFailover {
					c.FailoverRoundCount++
				}
				hasFailovers[key] = hasFailover
			}
			if !isValid {
				c.reportViolation(RuleTraffic, "%s has the traffic %+v, which is not that of its scheduled parts", event.Node, traffic)
			}
		}
	}
	c.checkFailovers(hasFailovers, entryCounts)
	for key, hasFailover := range hasFailovers {
		c.WritingRoundCount += min(1, entryCounts[key])
		if !c.hasFailoverCause(key, configurations[key.round], hasFailovers) {
			c.UndisturbedRoundCount++
			if hasFailover {
				c.reportViolation(RuleTraffic, "%s repeated an early part in round %d without a cause", key.node, key.round)
			}
		}
	}
	c.CaseCounts[RuleTraffic] = len(hasFailovers)
	c.IdleRoundCount = len(hasFailovers) - c.WritingRoundCount
}

// hasFailoverCause reports whether a fault, an ejection, or a submission that is not among the keys of accepted,
// may have made a member leave its worker in the round of key.
func (c *checker) hasFailoverCause(key memberRound, configuration *ledger.Configuration, accepted map[memberRound]bool) bool {
	// The next report tells a member of an ejection, and it then leaves a worker that has answered everything.
	if slices.ContainsFunc(c.events[KindEjection], func(event *Event) bool {
		round := configuration.RoundAt(time.Unix(0, event.StartTime))
		return round <= key.round && key.round <= round+2
	}) {
		return true
	}
	// A member judges a miss once it has that round's header, which a stalled consensus delays.
	const maxMissAge = 8
	for round := key.round - min(key.round, maxMissAge); round < key.round; round++ {
		if _, isAccepted := accepted[memberRound{key.node, round}]; !isAccepted {
			return !c.hasNoFault("", configuration, key.round-1, key.round)
		}
	}
	return !c.hasNoFault(key.node, configuration, key.round-1, key.round)
}

// checkFailovers requires that failovers, which members report themselves, spare neither the idle
// nor the writing members of a round. Faults also stop writes, so only a fourfold bias counts.
func (c *checker) checkFailovers(hasFailovers map[memberRound]bool, entryCounts map[memberRound]int) {
	const maxBias = 4
	// The arrays have the idle members at index 0, and the writing ones at index 1.
	memberCounts := map[uint64][2]float64{} // by round
	for key := range hasFailovers {
		counts := memberCounts[key.round]
		counts[min(1, entryCounts[key])]++
		memberCounts[key.round] = counts
	}
	var failoverCounts, means [2]float64
	for key, hasFailover := range hasFailovers {
		if !hasFailover {
			continue
		}
		failoverCounts[min(1, entryCounts[key])]++
		counts := memberCounts[key.round]
		for index, count := range counts {
			means[index] += count / (counts[0] + counts[1])
		}
	}
	for index, count := range failoverCounts {
		// This is the Chernoff bound of the lower tail.
		if mean := means[index]; maxBias*count < mean && count-mean+count*math.Log(mean/max(count, 1)) < math.Log(maxTailProbability) {
			c.reportViolation(RuleTraffic, "idle and writing members have %v failovers, expected about %.0f", failoverCounts, means)
		}
	}
}
