package history

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// addCancellation adds a request that precedes all others, and is reported cancelled in round.
func (t *timeline) addCancellation(orderingKey string, round int) *Event {
	event := &Event{
		EndTime: modelGenesis.Configuration.RoundStart(uint64(round)).UnixNano(),
		Request: &Request{OrderingKey: orderingKey}, Status: &client.EntryStatus{State: client.StateCancelled},
	}
	t.ownRequests = append(t.ownRequests, &request{Event: event, observations: []*Event{event}})
	return event
}

// One entry with the ordering key "1" waits for delayRounds rounds.
func TestCancellationExcusesOnlyItsQueueUntilItIsConfirmed(t *testing.T) {
	const arrivalRound = 20
	for _, test := range []struct {
		orderingKey                    string
		delayRounds, cancellationRound int
		isViolation                    bool
	}{{"1", 12, arrivalRound + 12, false}, {"2", 12, arrivalRound + 12, true}, {"1", 12, arrivalRound + 1, true}, {"1", 30, arrivalRound + 30, true}} {
		model := releaseModel{hasOneOrderingKey: true, delayRounds: test.delayRounds, countArrivals: func(round int) int { return map[int]int{arrivalRound: 1}[round] }}
		c := model.generateHistory(modelGenesis)
		member := c.listTimelines(c.checkAllowances())[0]
		member.addCancellation(test.orderingKey, test.cancellationRound).StartTime = modelGenesis.Configuration.RoundStart(arrivalRound - 1).UnixNano()
		member.checkFullSpeedRelease(member.listBacklogSteps())
		if count := c.ViolationCounts[RuleOverheld]; (count > 0) != test.isViolation {
			t.Errorf("%+v has %d violations of %s", test, count, RuleOverheld)
		}
	}
}

// The member has a released backlog, and ten consecutive blocks each lack unusedCount of its entries.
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
		c := releaseModel{lastRound: modelOutageRound + 19}.generateHistory(modelGenesis)
		member := c.listTimelines(c.checkAllowances())[0]
		for index := range blockCount {
			member.steps[member.findStepAfter(firstRound-1)+index].entryCount = getListAllowance(ledger.DefaultWriteCount) - test.unusedCount
		}
		for range test.cancellationCount {
			member.addCancellation("", test.cancellationRound)
		}
		member.checkFullSpeedRelease(member.listBacklogSteps())
		if count := c.ViolationCounts[RuleOverheld]; (count > 0) != test.isViolation {
			t.Errorf("%s: %d violations of %s, expected isViolation = %t", name, count, RuleOverheld, test.isViolation)
		}
	}
}
