package public

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestStripeRequestsOfALongPath(t *testing.T) {
	pool := &workerPool{identity: &identity{configuration: &ledger.Configuration{Parameters: ledger.DefaultParameters()}}}
	for index := range uint8(2 * ledger.GroupCount) {
		w := newReadyWorker()
		w.connection.group = index / 2
		pool.workers[index/2] = append(pool.workers[index/2], w)
	}
	var selector stripeSelector
	long, lossy := pathEstimate{isLong: true}, pathEstimate{isLong: true, hasLoss: true}
	// expected is the count, and the group that sends each index.
	requireRequest := func(name string, path pathEstimate, now time.Duration, expected string) {
		t.Helper()
		selector.requested = selector.selectStripes(pool, pool.selectActiveWorkers(now), path, now)
		groups := []byte("------")
		for index, c := range selector.requested.sources {
			if c != nil {
				groups[index] = '0' + c.group
			}
		}
		testutil.RequireEqual(t, name, fmt.Sprintf("%d of %s", selector.requested.count, groups), expected)
	}
	requireRequest("short path", pathEstimate{}, 0, "1 of 0-----")
	requireRequest("long path without loss", long, 0, "1 of 0-----")
	selector.recordTimeout(0, time.Second)
	requireRequest("short path after a timeout", pathEstimate{}, 0, "1 of 1-----")
	requireRequest("long path after a timeout", long, 0, "4 of 100122")
	selector.recordTimeout(0, time.Second)
	requireRequest("after a timeout", lossy, 0, "4 of 100122")

	lost := pool.workers[0][0].connection
	pool.workers[0][0].connection = nil
	requireRequest("without one connection", lossy, 0, "4 of 1-0122")
	pool.workers[0][0].connection = lost

	selector.recordMiss(0, time.Second)
	selector.recordMiss(time.Second, time.Second)
	requireRequest("after corrupt stripes", lossy, time.Second, "3 of 0-0-22")
	selector.recordMiss(5*time.Second, time.Second)
	requireRequest("after corrupt stripes without group 1", lossy, 5*time.Second, "3 of 0101--")
	requireRequest("after sourceShiftRounds", lossy, 69*time.Second, "4 of 010122")
}

func TestOnlyARepeatedTimeoutShiftsTheSourceForLong(t *testing.T) {
	pool := &workerPool{identity: &identity{configuration: &ledger.Configuration{Parameters: ledger.DefaultParameters()}}}
	for group := range uint8(ledger.GroupCount) {
		pool.workers[group] = []*workerRecord{newReadyWorker()}
		pool.workers[group][0].connection.group = group
	}
	var selector stripeSelector
	for _, step := range []struct {
		round      time.Duration
		hasTimeout bool
		expected   uint8
	}{{10, true, 1}, {13, false, 1}, {14, false, 0}, {18, true, 1}, {81, false, 1}, {82, false, 0}} {
		now := step.round * time.Second
		if step.hasTimeout {
			selector.recordTimeout(now, time.Second)
		}
		selector.requested = selector.selectStripes(pool, pool.selectActiveWorkers(now), pathEstimate{}, now)
		testutil.RequireEqual(t, fmt.Sprintf("group of the source at %v", now), selector.requested.sources[0].group, step.expected)
	}
}
