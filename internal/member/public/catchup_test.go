package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyWithheldEntriesChangeThePayloadGroup(t *testing.T) {
	for summaryHeight, expected := range map[uint64]int{1: 0, 2: 1} {
		s := newFixture(t)
		l := s.links
		s.Host.Elapsed, l.claim.height = time.Second, 2
		testutil.RequireEqual(t, "catch-up signal", l.takeCatchUpSignal(&chainState{tip: ledger.Tip{Height: summaryHeight}, blockHeight: 1}), true)
		testutil.RequireEqual(t, "payloadShift", l.payload.shift, expected)
	}
}
