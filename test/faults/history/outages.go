package history

import (
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// alarmRoundCount is the number of rounds without progress after which a member
// must show an alarm.
const alarmRoundCount = 10

// recentSubmissionCount is the number of a sample's latest submissions whose acceptance
// counts as progress.
const recentSubmissionCount = 4

// checkQuorumLosses requires that no node has, before a quorum returns, the block
// of a round that began after it was lost. One round at each end allows for clock error.
func (c *checker) checkQuorumLosses() {
	tips := slices.Concat(c.events[KindTip], c.events[KindReplicaTip])
	for _, loss := range c.events[KindQuorumLoss] {
		for _, event := range tips {
			configuration := c.getConfiguration(event.Tip.Height)
			lastRound := configuration.RoundAt(time.Unix(0, loss.StartTime)) + 1
			if event.EndTime >= loss.EndTime-int64(configuration.Parameters.RoundDuration) {
				continue
			}
			if configuration.RoundAt(time.Unix(0, event.EndTime)) > lastRound {
				c.countCase(RuleQuorum)
			}
			if event.Tip.Round > lastRound {
				c.reportViolation(RuleQuorum, "%s has a block of round %d without a quorum since round %d", event.Node, event.Tip.Round, lastRound)
			}
		}
	}
}

// checkAlarms requires an alarm from a member that submits without a block or an acceptance.
func (c *checker) checkAlarms() {
	stallStarts, sentRoundCounts := map[string]*Event{}, map[string]uint64{}
	for _, event := range c.listHealthSamples() {
		start, health := stallStarts[event.Node], event.Health
		hasRestarted := health.SentRoundCount < sentRoundCounts[event.Node]
		sentRoundCounts[event.Node] = health.SentRoundCount
		recentTraffic := health.Traffic[max(0, len(health.Traffic)-recentSubmissionCount):]
		if start == nil || hasRestarted || event.Tip.Height != start.Tip.Height ||
			slices.ContainsFunc(recentTraffic, func(traffic client.RoundTraffic) bool { return traffic.IsAccepted }) {
			stallStarts[event.Node] = event
		} else if count := health.SentRoundCount - start.Health.SentRoundCount; count >= alarmRoundCount {
			if c.countCase(RuleAlarm); len(health.Alarms) == 0 {
				c.reportViolation(RuleAlarm, "%s has no alarm after %d rounds at height %d", event.Node, count, event.Tip.Height)
			}
		}
	}
}

// checkReplicaHeights requires that a replica catches up before it is ready, whatever
// happened to its disk. It may have been the only holder of its last certificate.
func (c *checker) checkReplicaHeights() {
	maxHeights := map[string]uint64{}
	for _, event := range c.events[KindReplicaTip] {
		if c.countCase(RuleStale); event.Tip.Height+1 < maxHeights[event.Node] {
			c.reportViolation(RuleStale, "%s is ready at height %d after height %d", event.Node, event.Tip.Height, maxHeights[event.Node])
		}
		maxHeights[event.Node] = max(maxHeights[event.Node], event.Tip.Height)
	}
}

// checkChanges requires that a configuration change voids at most one round, if the
// history declares that there was no fault from its block until the next one was due.
func (c *checker) checkChanges() {
	const maxVoidRoundCount = 1
	for _, tip := range c.tips[1:] {
		block, next := c.blocks[tip.Height], c.blocks[tip.Height+1]
		if block == nil || next == nil {
			continue
		}
		dueRound := block.Round + 1 + maxVoidRoundCount
		if c.hasNoFault("", tip.Configuration, block.Round+1, dueRound) {
			if c.countCase(RuleChange); next.Round > dueRound {
				c.reportViolation(RuleChange, "%d void rounds follow the change at height %d, expected at most %d", next.Round-block.Round-1, tip.Height, maxVoidRoundCount)
			}
		}
	}
}

// hasNoFault reports whether the history declares that no fault was active from firstRound to
// lastRound, in the whole cluster or for the member name.
func (c *checker) hasNoFault(name string, configuration *ledger.Configuration, firstRound, lastRound uint64) bool {
	return slices.ContainsFunc(c.events[KindNoFault], func(event *Event) bool {
		return (event.Node == "" || event.Node == name) &&
			event.StartTime <= configuration.RoundStart(firstRound).UnixNano() && configuration.RoundStart(lastRound+1).UnixNano() <= event.EndTime
	})
}
