package worker

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestOnlyAPunctualLatePartShowsARunningProcess(t *testing.T) {
	for name, test := range map[string]struct {
		kind        node.Kind
		roundOffset uint64
		expected    bool
	}{
		"punctual late part": {protocol.KindLatePart, 1, true},
		"overdue late part":  {protocol.KindLatePart, 0, false},
		"early part":         {protocol.KindEarlyPart, 1, false},
	} {
		f := newFanoutFixture()
		startTime := f.options.Clock.Now()
		older, _ := f.openSession(0)
		newer, _ := f.openSession(0)
		newer.openTime--
		round := older.worker.closedRound
		older.claimMember(test.kind, protocol.SubmissionHeader{Round: round + test.roundOffset, Incarnation: protocol.NewIncarnation(startTime, 1)})
		isClaimed := newer.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 1, Incarnation: protocol.NewIncarnation(startTime, 2)})
		testutil.RequireEqual(t, name+": the newer process is a duplicate", !isClaimed, test.expected)
	}
}

func TestPartThatWaitedForAPausedWorkerShowsNoRunningProcess(t *testing.T) {
	f := newFanoutFixture()
	startTime := f.options.Clock.Now()
	older, _ := f.openSession(0)
	newer, _ := f.openSession(0)
	newer.openTime--
	f.options.Clock.Adjust(10 * time.Second)
	round := older.worker.identity.Configuration.RoundAt(older.worker.options.Clock.Now())
	older.worker.closedRound = round - 2
	older.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round - 1, Incarnation: protocol.NewIncarnation(startTime, 1)})
	isClaimed := newer.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 1, Incarnation: protocol.NewIncarnation(startTime, 2)})
	testutil.RequireEqual(t, "the newer process speaks for the member", isClaimed, true)
}

// A copy of a virtual machine has the nonce of its original. A member therefore replaces its
// connections to one worker when its own start time changes.
func TestLaterStartTimeWithTheSameNonceIsADuplicate(t *testing.T) {
	const nonce = 1
	f := newFanoutFixture()
	startTime := f.options.Clock.Now()
	original, _ := f.openSession(0)
	clone, _ := f.openSession(0)
	clone.openTime -= 2 * time.Second
	round := original.worker.closedRound
	original.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 1, Incarnation: protocol.NewIncarnation(startTime, nonce)})
	isClaimed := clone.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 2, Incarnation: protocol.NewIncarnation(startTime.Add(time.Second), nonce)})
	testutil.RequireEqual(t, "the later process speaks for the member", isClaimed, false)
}

// manualClock is a clock whose monotonic time the test sets.
type manualClock struct {
	node.Clock
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func TestSlowFirstProcessKeepsItsKey(t *testing.T) {
	// resumed is the incarnation of the first process after an interruption.
	const first, second, resumed = 0, 1, 2
	// share is a late part for round that arrives in arrivalRound. The second process connects in round 0.
	type share struct {
		process, round, arrivalRound uint64
		isDuplicate                  bool
	}
	for name, shares := range map[string][]share{
		"one overdue round":        {{second, 2, 2, false}, {first, 1, 2, false}, {first, 2, 2, false}, {second, 3, 3, true}, {first, 3, 3, false}},
		"only overdue rounds":      {{first, 2, 3, false}, {second, 3, 3, true}, {first, 6, 7, false}, {second, 7, 7, true}},
		"overdue after takeover":   {{second, 2, 2, false}, {first, 2, 3, false}, {second, 3, 3, true}},
		"part of a dead process":   {{second, 2, 2, false}, {first, 1, 2, false}, {second, 3, 3, false}},
		"return after a long gap":  {{second, 2, 2, false}, {second, 6, 6, false}, {resumed, 6, 6, true}, {second, 7, 7, false}},
		"overdue part after a gap": {{second, 2, 2, false}, {second, 6, 6, false}, {first, 1, 6, false}, {resumed, 6, 6, true}, {second, 7, 7, false}},
		"share from before a gap":  {{second, 8, 8, false}, {first, 3, 8, false}, {resumed, 9, 9, true}, {second, 9, 9, false}},
	} {
		f := newFanoutFixture()
		host := &manualClock{Clock: f.options.Host}
		f.options.Host = host
		advanceTo := func(now time.Duration) {
			f.options.Clock.Adjust(now - host.now)
			host.now = now
		}
		const startTime = 10 * time.Second
		advanceTo(startTime)
		startRound := f.identity.Configuration.RoundAt(f.options.Clock.Now())
		var incarnations [3]protocol.Incarnation
		for index := range incarnations {
			incarnations[index] = protocol.NewIncarnation(f.options.Clock.Now(), uint64(index))
		}
		var sessions [2]*Session
		sessions[first], _ = f.openSession(0)
		sessions[first].claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: startRound, Incarnation: incarnations[first]})
		sessions[second], _ = f.openSession(0)
		for index, s := range shares {
			advanceTo(startTime + time.Duration(s.arrivalRound)*time.Second)
			isClaimed := sessions[s.process%2].claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: startRound + s.round, Incarnation: incarnations[s.process]})
			testutil.RequireEqual(t, fmt.Sprintf("%s: share %d is a duplicate", name, index), !isClaimed, s.isDuplicate)
		}
	}
}

func TestFirstProcessHasPrecedenceAtTheWorkerOfTheSecond(t *testing.T) {
	f := newFanoutFixture()
	startTime := f.options.Clock.Now()
	second, _ := f.openSession(0)
	first, _ := f.openSession(0)
	first.openTime--
	second.openTime--
	round := f.closedRound + 1
	second.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round, Incarnation: protocol.NewIncarnation(startTime, 2)})
	for _, kind := range []node.Kind{protocol.KindEarlyPart, protocol.KindLatePart} {
		testutil.RequireEqual(t, "the first process submits", first.claimMember(kind, protocol.SubmissionHeader{Round: round + 1, Incarnation: protocol.NewIncarnation(startTime, 1)}), true)
	}
	testutil.RequireEqual(t, "the next report of the second process has IsDuplicate", second.newReport(0).IsDuplicate, true)
	testutil.RequireEqual(t, "the second process submits", second.claimMember(protocol.KindEarlyPart, protocol.SubmissionHeader{Round: round + 2, Incarnation: protocol.NewIncarnation(startTime, 2)}), false)
}
