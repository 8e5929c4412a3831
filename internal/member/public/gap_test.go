package public

import (
	"cmp"
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestNodeWritesAtTheTipBeforeItHasTheGap(t *testing.T) {
	for _, hasChange := range []bool{false, true} {
		s := newCurrentFixture(t)
		storeHeight := s.Store().Tip().Height
		if s.skipRounds(20); hasChange {
			s.Ledger.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
		}
		s.skipRounds(20)
		s.WithholdsGap = true
		s.startNode(s.options.Keys[0])
		s.runRounds(6)
		s.requireShares(true)
		tip, err := s.GetCurrentTip()
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "tip", tip.Hash, s.Ledger.Tip.Hash)
		view := s.getView()
		testutil.RequireEqual(t, "HasGap", view.HasGap(storeHeight) && s.Store().Tip().Height == storeHeight, true)
		testutil.RequireEqual(t, "entries of the tip", len(view.FindSummary(tip.Height).EntryIDs), 2)
		testutil.RequireErrorContains(t, s.CheckCaughtUp(ReadBarrier{}), mailbox.ErrBehind.Error())

		gapEnd := s.chain.getGap().Last
		s.runRounds(3 * minHeldCount)
		testutil.RequireEqual(t, "last height of the gap after further blocks", s.chain.getGap().Last, gapEnd)
		s.requireNoAlarm()
		s.WithholdsGap = false
		s.runRounds(3)
		s.requireCompleteStore()
	}
}

func TestNewMemberStartsAtItsAdmission(t *testing.T) {
	const admissionHeight = 13
	for retainedCount, expected := range map[uint64]uint64{0: 1, 1000: admissionHeight + 1} {
		s := newFixture(t)
		s.skipRounds(admissionHeight - 1)
		s.Ledger.AppendChange(&ledger.Change{Admit: []ledger.Member{s.newMember("new")}})
		s.Ledger.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
		s.skipRounds(20)
		s.retainedCount = retainedCount
		for range 2 {
			s.startNode(s.Ledger.DeriveSigningKey("new"))
			// A replica that answers with blocks cannot make the member fetch the whole chain.
			testutil.RequireSuccess(t, s.chain.addBlock(s.Ledger.Blocks[0]))
			s.runRounds(5)
			s.requireCaughtUp(true)
			testutil.RequireEqual(t, "FirstHeight", s.Store().FirstHeight(), expected)
			testutil.RequireEqual(t, "stored tip", s.Store().Tip().Hash, s.Ledger.Tip.Hash)
		}
	}
}

func TestTipSkipsOnlyToACertifiedHeader(t *testing.T) {
	s := newFixture(t)
	s.skipRounds(maxTipLag + 1)
	summary := s.Ledger.Blocks[maxTipLag].Summarize()
	summary.Header.Round++
	testutil.RequireErrorContains(t, s.chain.checkAnnouncement(summary), "invalid signature")
	testutil.RequireEqual(t, "height", s.getView().Tip.Height, 0)
}

func TestGapThatEndsInAnotherBranchIsAFork(t *testing.T) {
	s, other := newFixture(t), newFixture(t)
	s.skipRounds(10)
	other.Ledger.AppendBlock()
	other.skipRounds(10)
	testutil.RequireSuccess(t, s.chain.checkAnnouncement(s.Ledger.Blocks[8].Summarize()))
	for _, block := range append(s.Ledger.Blocks[9:10:10], other.Ledger.Blocks[:8]...) {
		testutil.RequireSuccess(t, s.chain.addBlock(block))
	}
	testutil.RequireErrorContains(t, s.chain.addBlock(other.Ledger.Blocks[8]), "expected the certified hash")
	s.processIgnoringErrors()
	s.links.maintain(s.chain.getState())
	s.requireAlarm(AlarmFork, "9")
	testutil.RequireEqual(t, "stored height", s.Store().Tip().Height, 8)
}

func TestCopyOnAnAbandonedBranchRaisesTheForkAlarmUntilItIsExtended(t *testing.T) {
	s, other := newFixture(t), newFixture(t)
	s.skipRounds(4)
	other.Ledger.AppendBlock()
	other.skipRounds(4)
	testutil.RequireSuccess(t, s.chain.addBlock(s.Ledger.Blocks[0]))
	s.chain.recordDivergence(other.Ledger.Blocks[1])
	s.links.maintain(s.chain.getState())
	s.requireAlarm(AlarmFork, "another branch")
	testutil.RequireEqual(t, "the member can write", s.canWrite(s.chain.getState(), s.links.state.Load()), false)
	testutil.RequireSuccess(t, s.chain.addBlock(s.Ledger.Blocks[1]))
	s.links.maintain(s.chain.getState())
	testutil.RequireEqual(t, "the alarm remains", s.hasAlarm(AlarmFork), false)
	testutil.RequireEqual(t, "the member can write again", s.canWrite(s.chain.getState(), s.links.state.Load()), true)
}

func TestLongGapIsFetchedAlikeWhileTheDiskHangs(t *testing.T) {
	var traces [2][]string
	for index, isHanging := range []bool{false, true} {
		s := newCurrentFixture(t)
		for _, name := range []string{"member-3", "member-4"} {
			s.skipRounds(750)
			s.Ledger.AppendChange(&ledger.Change{Revoke: []string{name}})
		}
		s.skipRounds(10)
		s.startNode(s.options.Keys[0])
		s.runUntilHeight(s.Ledger.Tip.Height+5, func() {
			if !isHanging {
				s.processIgnoringErrors()
			}
		})
		s.runRounds(2)
		s.requireCompleteStore()
		traces[index] = s.Trace
	}
	testutil.RequireEqual(t, "the traces are equal", slices.Equal(traces[0], traces[1]), true)
}

func TestChangedRetentionApplies(t *testing.T) {
	s := newChangingFixture(t)
	s.runUntilHeight(60, s.processIgnoringErrors)
	for _, retainedCount := range []uint64{10, 40, 0} {
		s.retainedCount = retainedCount
		s.startNode(s.options.Keys[0])
		s.runRounds(4)
		storedCount, expected := s.Ledger.Tip.Height+1-s.Store().FirstHeight(), cmp.Or(retainedCount, s.Ledger.Tip.Height)
		if storedCount < expected || storedCount > expected+8 {
			t.Fatalf("the store has %d blocks with RetainBlocks = %d, expected %d to %d", storedCount, retainedCount, expected, expected+8)
		}
	}
	s.requireCompleteStore()
}

func TestSecondSkipKeepsTheBlocksAboveTheFirstGap(t *testing.T) {
	s := newFixture(t)
	s.skipRounds(30)
	addBlocks := func(first, last int) {
		for _, block := range s.Ledger.Blocks[first-1 : last] {
			testutil.RequireSuccess(t, s.chain.addBlock(block))
		}
	}
	requireGap := func(first, last uint64) {
		gap := s.chain.getGap()
		testutil.RequireEqual(t, "the gap", [2]uint64{gap.First, gap.Last}, [2]uint64{first, last})
	}
	testutil.RequireSuccess(t, s.chain.checkAnnouncement(s.Ledger.Blocks[7].Summarize()))
	addBlocks(9, 18)
	testutil.RequireSuccess(t, s.chain.checkAnnouncement(s.Ledger.Blocks[25].Summarize()))
	requireGap(1, 8)
	addBlocks(27, 30)
	addBlocks(1, 8)
	requireGap(19, 26)
	addBlocks(19, 26)
	s.processIgnoringErrors()
	testutil.RequireEqual(t, "stored tip", s.Store().Tip().Hash, s.Ledger.Tip.Hash)
}
