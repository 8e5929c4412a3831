package history

import (
	"testing"

	"meridian.example/meridian/client"
)

// The member has a backlog without a debt, and ten consecutive blocks each lack unusedCount of its entries.
func TestOverheldCountsEachTombstoneOnce(t *testing.T) {
	const firstRound, blockCount = modelOutageRound + sendDelay, 10
	for name, test := range map[string]struct {
		cancellationCount, cancellationRound, unusedCount int
		isViolation                                       bool
	}{
		"no cancellation":           {0, firstRound, 1, true},
		"one tombstone a round":     {5, firstRound - 1, 1, false},
		"two tombstones a round":    {10, firstRound - 1, 2, false},
		"too few cancellations":     {1, firstRound - 1, 1, true},
		"three unused writes":       {20, firstRound - 1, 3, true},
		"tombstones of idle rounds": {5, firstRound / 2, 1, true},
	} {
		c := holdModel{lastRound: modelOutageRound + 19}.generateHistory(modelGenesis)
		member := c.listTimelines(c.checkAllowances())[0]
		for index := range blockCount {
			member.steps[member.findStepAfter(firstRound-1)+index].entryCount -= test.unusedCount
		}
		cancellation := &Event{
			EndTime: modelGenesis.Configuration.RoundStart(uint64(test.cancellationRound)).UnixNano(),
			Request: new(Request), Status: &client.EntryStatus{State: client.StateCancelled},
		}
		for range test.cancellationCount {
			member.ownRequests = append(member.ownRequests, &request{Event: cancellation, observations: []*Event{cancellation}})
		}
		member.checkFullSpeedRelease(nil)
		if count := c.ViolationCounts[RuleOverheld]; (count > 0) != test.isViolation {
			t.Errorf("%s: %d violations of %s, expected isViolation = %t", name, count, RuleOverheld, test.isViolation)
		}
	}
}
