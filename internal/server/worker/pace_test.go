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
			f.countLatePart(protocol.SubmissionHeader{Round: number})
		}
		testutil.RequireEqual(t, fmt.Sprintf("gap is raised by %d slow members", slowCount), f.pace.controller.GetGap() > 0, isRaised)
	}
}
