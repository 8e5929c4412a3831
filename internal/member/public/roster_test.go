package public

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestHeadersShowTheRosterOfANodeThatLacksContents(t *testing.T) {
	for _, hasChange := range []bool{false, true} {
		s := newCurrentFixture(t)
		firstHeight := s.Ledger.Tip.Height + 1
		s.BuildBlock = func(tip ledger.Tip, round uint64) *ledger.Block {
			var change *ledger.Change
			if hasChange && tip.Height == firstHeight {
				change = s.Ledger.SignChange(tip.Configuration, &ledger.Change{Revoke: []string{"member-3"}})
			}
			return membertest.BuildBlock(tip, round, change)
		}
		s.WithheldHeight, s.IgnoresBlockRequests = firstHeight, true
		requireRoster := func(name string, expected bool) {
			t.Helper()
			tip, err := s.GetCurrentTip()
			testutil.RequireEqual(t, "the tip is current "+name, err == nil, false)
			testutil.RequireEqual(t, fmt.Sprintf("the roster is current %s, with hasChange %t", name, hasChange), s.IsRosterCurrent(tip), expected)
		}
		s.runUntilHeight(firstHeight+3, s.processIgnoringErrors)
		s.runRounds(1)
		requireRoster("without the contents", !hasChange)
		s.skipRounds(10)
		requireRoster("after a freeze", false)
	}
}
