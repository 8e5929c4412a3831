package adversary

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// A member that is known to be unable to write hides no author. The target gets a new entry in every round, so
// it makes an attempt whenever it can.
func TestMemberCountsOnlyInRoundsInWhichItCanWrite(t *testing.T) {
	const target = 1
	isFrameForTarget := func(f *lockstep.Frame) bool {
		return f.To.Member == target && (f.Kind == protocol.KindSummary || f.Kind == protocol.KindStripe || f.Kind == protocol.KindBlockResponse)
	}
	isPartOfTarget := func(f *lockstep.Frame) bool {
		return f.From.Member == target && f.Kind == protocol.KindLatePart
	}
	for _, test := range []struct {
		name       string
		isDropped  func(*lockstep.Frame) bool
		roundCount int
	}{{"restart", nil, 0}, {"stall", isFrameForTarget, 3}, {"stall", isFrameForTarget, 6}, {"absence", isPartOfTarget, 2}, {"absence", isPartOfTarget, 5}} {
		t.Run(fmt.Sprint(test.name, " of ", test.roundCount, " rounds"), func(t *testing.T) {
			t.Parallel()
			c := startCoalition(t, role{})
			if test.isDropped == nil {
				c.Members[target].Stop()
				c.StartMember(target)
			}
			endRound := c.GetRound() + uint64(test.roundCount)
			c.FilterSent(func(f *lockstep.Frame) {
				f.IsDropped = c.GetRound() <= endRound && test.isDropped != nil && test.isDropped(f)
			})
			var entries []lockstep.Entry
			attemptCount, participantCount := 0, uint32(0)
			for range 24 {
				entries = append(entries, c.SubmitEntry(target))
				c.RunRounds(1)
				previousCount := attemptCount
				attemptCount, participantCount = 0, c.ReadLatestBlock().Header.ParticipantCount
				for _, entry := range entries {
					attemptCount += c.GetStatus(entry).Attempts
				}
				if participantCount == memberCount && attemptCount == previousCount {
					t.Errorf("round %d counts all %d members, although the target could make no attempt", c.GetRound(), memberCount)
				}
			}
			testutil.RequireEqual(t, "final participant count", participantCount, memberCount)
		})
	}
}

// The network cuts most members off in turn, so that they wait in their barriers while the author can write.
func TestTableOfMostlyMutedMembersHasOnlyDecoys(t *testing.T) {
	t.Parallel()
	const restartedCount = memberCount/2 + 1
	c := startCoalition(t, role{})
	restartMembers := func(firstIndex, endIndex int) {
		for index := firstIndex; index < endIndex; index++ {
			c.Members[index].Stop()
			c.StartMember(index)
		}
	}
	restartMembers(0, restartedCount/2)
	c.RunRounds(1)
	restartMembers(restartedCount/2, restartedCount)
	mutedCount := 0
	for range 12 {
		entry := c.SubmitEntry(memberCount - 1)
		c.RunRounds(1)
		block := c.ReadLatestBlock()
		if block.Header.Round != c.GetRound() || block.Header.Table != ledger.TableMuted {
			continue
		}
		mutedCount++
		c.requireBlock(ledger.TableMuted, int(block.Header.ParticipantCount))
		if status := c.GetStatus(entry); status.Attempts != 1 || status.Location.Height != 0 {
			t.Errorf("the entry of the muted round %d has the status %+v, expected one unsaved attempt", c.GetRound(), status)
		}
	}
	if mutedCount == 0 {
		t.Errorf("no table is muted, although %d of %d members were in their barriers", restartedCount, memberCount)
	}
	c.RunUntil(10, "the author's queue is empty", func() bool { return c.Members[memberCount-1].Writer().GetQueuedCount() == 0 })
	c.CheckLedger()
}
