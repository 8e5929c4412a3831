package worker

import (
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
		older, _ := f.openSession(0)
		newer, _ := f.openSession(0)
		newer.openTime--
		round := older.worker.closedRound
		older.claimMember(test.kind, protocol.SubmissionHeader{Round: round + test.roundOffset, Incarnation: 1})
		isClaimed := newer.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 1, Incarnation: 2})
		testutil.RequireEqual(t, name+": the newer process is a duplicate", !isClaimed, test.expected)
	}
}

func TestPartThatWaitedForAPausedWorkerShowsNoRunningProcess(t *testing.T) {
	f := newFanoutFixture()
	older, _ := f.openSession(0)
	newer, _ := f.openSession(0)
	newer.openTime--
	f.options.Clock.Adjust(10 * time.Second)
	round := older.worker.identity.Configuration.RoundAt(older.worker.options.Clock.Now())
	older.worker.closedRound = round - 2
	older.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round - 1, Incarnation: 1})
	isClaimed := newer.claimMember(protocol.KindLatePart, protocol.SubmissionHeader{Round: round + 1, Incarnation: 2})
	testutil.RequireEqual(t, "the newer process speaks for the member", isClaimed, true)
}
