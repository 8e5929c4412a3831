package worker

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestSlowThirdOfTheMembersRaisesNoGap(t *testing.T) {
	const memberCount, number = 48, 1
	for slowCount, isRaised := range map[int]bool{memberCount / 3: false, memberCount * 2 / 3: true} {
		f := newFanoutFixture()
		f.rounds[number] = &round{expectedCount: memberCount}
		now := f.identity.Configuration.RoundStart(number)
		for index := range memberCount {
			if index >= memberCount-slowCount {
				now = now.Add(100 * time.Millisecond)
			}
			f.recordActivity(number, now)
			f.countLatePart(protocol.SubmissionHeader{Round: number}, now)
		}
		hasBacklog := f.rounds[number].collectDelay > getMaxCollectDelay(f.identity.Configuration.Parameters)
		testutil.RequireEqual(t, fmt.Sprintf("%d slow members show a backlog", slowCount), hasBacklog, isRaised)
		// The slow members go on sending, and the worker closes the round as soon as it may.
		r := f.rounds[number]
		r.arrivedCount, r.members = memberCount-slowCount, map[uint32]memberState{}
		for now = f.identity.Configuration.RoundStart(number); !isRaised && !f.isRoundDue(number, now); now = now.Add(10 * time.Millisecond) {
			r.activityTime, r.arrivalTime = now, now
		}
		if elapsed := now.Sub(f.identity.Configuration.RoundStart(number)); elapsed > protocol.GetLatestClose(f.identity.Configuration.Parameters) {
			t.Errorf("%d slow members keep the round open for %v", slowCount, elapsed)
		}
	}
}

func TestThirdOfTheMembersCannotFeignASlowDelivery(t *testing.T) {
	const memberCount, number, height = 48, 9, 5
	for laggingCount, expected := range map[int]time.Duration{memberCount / 3: 0, memberCount / 2: 4 * time.Second} {
		f := newFanoutFixture()
		f.rounds[number] = &round{expectedCount: memberCount}
		now := f.identity.Configuration.RoundStart(number)
		f.pace.blocks[height] = blockArrival{height, now.Add(-4 * time.Second)}
		for index := range memberCount {
			header := protocol.SubmissionHeader{Round: number, Height: height}
			if index < laggingCount {
				header.Height--
			}
			f.countLatePart(header, now)
		}
		testutil.RequireEqual(t, fmt.Sprintf("deliveryDelay with %d lagging members", laggingCount), f.rounds[number].deliveryDelay, expected)
	}
}
