package worker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

// newClosingWorker returns a worker, and a function that returns the time just before a round's deadline.
func newClosingWorker() (*Worker, func(round uint64) time.Time) {
	fixture, w := ledgertest.New(ledgertest.Options{}), New(Options{})
	configuration := fixture.Genesis.Configuration
	w.identity = protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0])
	return w, func(round uint64) time.Time {
		return configuration.RoundStart(round).Add(configuration.Parameters.SubmissionDeadline - 1)
	}
}

func TestOverdueShareDisablesEarlyClose(t *testing.T) {
	w, getLastInstant := newClosingWorker()
	w.recordStraggler(0, protocol.KindEarlyPart, 10, getLastInstant(10))
	for _, number := range []uint64{12, 10 + awaitedRounds, 11 + awaitedRounds} {
		expected := number > 10+awaitedRounds
		testutil.RequireEqual(t, fmt.Sprintf("round %d is due before its deadline", number), w.isRoundDue(number, getLastInstant(number)), expected)
	}
}

func TestEarlyCloseLeavesOutFewMembersAndNoneForLong(t *testing.T) {
	w, getLastInstant := newClosingWorker()
	var silence time.Duration
	canClose := func(memberCount, missingCount int, elapsed time.Duration) bool {
		arrivalTime := w.identity.Configuration.RoundStart(20).Add(elapsed*time.Millisecond - silence)
		r := &round{members: map[uint32]memberState{}, arrivedCount: memberCount - missingCount, arrivalTime: arrivalTime}
		for member := range memberCount {
			r.members[uint32(member)] = memberState{hasArrived: member >= missingCount}
		}
		return w.canCloseEarly(20, r, elapsed*time.Millisecond)
	}
	testutil.RequireEqual(t, "complete at 70 ms", canClose(1200, 0, 70), true)
	testutil.RequireEqual(t, "1 of 1,200 missing at 100 ms", canClose(1200, 1, 100), false)
	testutil.RequireEqual(t, "6 of 1,200 missing at 399 ms", canClose(1200, 6, 399), false)
	testutil.RequireEqual(t, "1 of 200 missing at 399 ms", canClose(200, 1, 399), false)
	silence = 20 * time.Millisecond
	testutil.RequireEqual(t, "12 of 1,200 missing at 70 ms, after a silence", canClose(1200, 12, 70), true)
	testutil.RequireEqual(t, "13 of 1,200 missing at 70 ms, after a silence", canClose(1200, 13, 70), false)
	testutil.RequireEqual(t, "36 of 1,200 missing at 399 ms, after a silence", canClose(1200, 36, 399), false)
	for round, expected := range []bool{true, true, true, true, true, true, false} {
		testutil.RequireEqual(t, fmt.Sprintf("1 of 1,200 missing at 130 ms, after %d earlier misses", round), canClose(1200, 1, 130), expected)
		w.recordStraggler(0, protocol.KindEarlyPart, uint64(12+round), getLastInstant(uint64(12+round)))
	}
}

func TestIdleReplicaDelaysNoRound(t *testing.T) {
	for workerCount, expected := range map[int]bool{5: false, 6: true} {
		fixture, w := ledgertest.New(ledgertest.Options{WorkerCount: workerCount}), New(Options{})
		w.identity = protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0])
		configuration := w.identity.Configuration
		earliestClose := configuration.RoundStart(9).Add(configuration.Parameters.SendWindow + configuration.Parameters.ReleaseInterval)
		testutil.RequireEqual(t, fmt.Sprintf("empty round beside %d workers is due at the earliest close", workerCount), w.isRoundDue(9, earliestClose), expected)
	}
}

func TestMembersThatMissDeadlinesHoldNoRoundOpen(t *testing.T) {
	const memberCount, firstRound = 1200, 10
	for name, test := range map[string]struct {
		lateCount int
		// meetsDeadline applies to the late members, by round.
		meetsDeadline func(round uint64) bool
		// expected has, for each round, whether it closes early.
		expected string
	}{
		"always overdue":            {40, func(uint64) bool { return false }, "-yyyyyyy"},
		"too many":                  {151, func(uint64) bool { return false }, "--------"},
		"slow within the deadline":  {40, func(uint64) bool { return true }, "--------"},
		"slow again":                {40, func(round uint64) bool { return round > 11 }, "-yy-----"},
		"one slow member":           {1, func(uint64) bool { return true }, "yyyyyy" + strings.Repeat("-", 100)},
		"one that is slow at times": {1, func(round uint64) bool { return round%3 != 0 }, "yyyyyyyy"},
		"one that is overdue once":  {1, func(round uint64) bool { return round != 18 }, "yyyyyy----------"},
		"one that turns overdue":    {1, func(round uint64) bool { return round < 18 }, "yyyyyy-----yyy"},
	} {
		w, getLastInstant := newClosingWorker()
		var actual string
		for number := uint64(firstRound); number < firstRound+uint64(len(test.expected)); number++ {
			r := &round{members: map[uint32]memberState{}, arrivedCount: memberCount - test.lateCount}
			for member := range memberCount {
				r.members[uint32(member)] = memberState{hasLatePart: member >= test.lateCount, hasArrived: member >= test.lateCount}
			}
			w.rounds[number] = r
			isEarly := w.canCloseEarly(number, r, 70*time.Millisecond)
			actual += map[bool]string{false: "-", true: "y"}[isEarly]
			for member := uint32(0); member < uint32(test.lateCount) && test.meetsDeadline(number); member++ {
				if isEarly {
					w.recordStraggler(member, protocol.KindLatePart, number, getLastInstant(number))
				} else {
					r.members[member] = memberState{hasLatePart: true, hasArrived: true}
				}
			}
		}
		testutil.RequireEqual(t, "early closes with "+name, actual, test.expected)
	}
}
