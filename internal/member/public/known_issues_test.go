package public

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// In a pause, a node that has every block must answer reads and accept records, which need GetCurrentTip.
func TestKnownIssueSomePausesRefuseRequests(t *testing.T) {
	t.Run("new record while no group has a quorum", func(t *testing.T) {
		s := newCurrentFixture(t)
		s.PausedGroups = 0b111
		s.runRounds(10)
		testutil.RequireEqual(t, "stored height", s.Store().Tip().Height, s.Ledger.Tip.Height)
		_, err := s.GetCurrentTip()
		testutil.ExpectFailure(t, mailbox.ErrBehind, err)
	})
	t.Run("read between signing and certification", func(t *testing.T) {
		s := newCurrentFixture(t)
		s.PausedGroups, s.Groups[1].IsSilent = 0b010, true
		for group := range s.Groups {
			s.Groups[group].EditReport = func(report *protocol.Report) { report.IsNextBlockSigned = true }
		}
		s.runRounds(3)
		barrier := s.NewReadBarrier()
		s.runRounds(10)
		testutil.RequireEqual(t, "stored height", s.Store().Tip().Height, s.Ledger.Tip.Height)
		testutil.ExpectFailure(t, mailbox.ErrBehind, s.CheckCaughtUp(barrier))
	})
}

func (s *fixture) countBlockRequests() int {
	return len(slices.DeleteFunc(slices.Clone(s.Trace), func(event string) bool { return !strings.Contains(event, "FromHeight") }))
}

// Traffic must not depend on the disk, which the outbox can fill. The small queue only shortens
// the time until the blocks in memory overflow.
func TestKnownIssueFullDiskCausesASecondFetch(t *testing.T) {
	errExtraRequests := errors.New("a full disk causes additional block requests")
	countRequests := func(diskCapacity int64) int {
		s := newFixture(t)
		s.chain.queue.maxSize = 5 * blockOverhead
		s.disk.SetCapacity(diskCapacity)
		s.runUntilHeight(maxHeldCount+20, s.processIgnoringErrors)
		s.disk.SetCapacity(memfs.Unlimited)
		s.runUntilHeight(maxHeldCount+30, s.processIgnoringErrors)
		s.requireCompleteStore()
		return s.countBlockRequests()
	}
	var result error
	if actual, expected := countRequests(5000), countRequests(memfs.Unlimited); actual > expected {
		result = fmt.Errorf("%w: %d, expected %d", errExtraRequests, actual, expected)
	}
	testutil.ExpectFailure(t, errExtraRequests, result)
}
