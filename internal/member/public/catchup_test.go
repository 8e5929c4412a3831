package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyWithheldEntriesChangeThePayloadGroup(t *testing.T) {
	for announcedHeight, expected := range map[uint64]int{1: 0, 2: 1} {
		s := newFixture(t)
		l := s.links
		s.Host.Elapsed, l.claim.height = (stripeTimeoutRounds+1)*time.Second, 2
		l.announcedHeight.Store(announcedHeight)
		testutil.RequireEqual(t, "catch-up signal", l.takeCatchUpSignal(&chainState{tip: ledger.Tip{Height: 1}}), true)
		testutil.RequireEqual(t, "source shift", l.stripes.shift, expected)
	}
}

func TestLaterBlockEndsTheWaitForAContent(t *testing.T) {
	s := newFixture(t)
	s.runRounds(5)
	height := s.links.chain.getState().tip.Height + 1
	for completeHeight, expected := range map[uint64]bool{0: true, height + 1: false} {
		s.links.receiver.completeHeight.Store(completeHeight)
		testutil.RequireEqual(t, "content is due", s.links.isContentDue(height), expected)
	}
}
