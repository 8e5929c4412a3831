package adversary

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

func TestSilentReplicasCostOneRoundAndNoCatchUp(t *testing.T) {
	t.Parallel()
	const memberCount = 6
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.RunRounds(3)
	// The servers detect the failure in time for the next round, and the members do not.
	failureTime := c.GetInstant(c.GetRound()+1, 40)
	c.FilterSent(func(f *lockstep.Frame) {
		f.IsDropped = c.GetTime().After(failureTime) && (f.From.IsServer && f.From.Server.Index == 0 || f.To.IsServer && f.To.Server.Index == 0)
		if f.Kind == protocol.KindBlockRequest && !f.From.IsServer {
			t.Errorf("member %d sent a block request, expected its standby to resend the missed block", f.From.Member)
		}
	})
	c.RunUntil(3, "a block lacks the members of the silent replicas", func() bool {
		return c.ReadLatestBlock().Header.ParticipantCount < memberCount
	})
	for range 6 {
		c.RunRounds(1)
		header := c.ReadLatestBlock().Header
		testutil.RequireEqual(t, "participant count", header.ParticipantCount, memberCount)
		for _, m := range c.Members {
			testutil.RequireEqual(t, "height of a member", m.Store().Tip().Height, header.Height)
		}
	}
}

// Consensus keeps the first candidate that it cannot decide, and saves it after the pause. A surviving
// aggregator combines rounds until the failure timeout and the grace period have passed.
func TestLostQuorumVoidsRounds(t *testing.T) {
	t.Parallel()
	const pauseRoundCount = 8
	for name, test := range map[string]struct {
		survivorIndex uint8
		// voidRoundCount rounds after the loss have no submissions.
		voidRoundCount uint64
		// expectedRounds are those of the pause that get a block, counted from the loss.
		expectedRounds []uint64
	}{
		"aggregator is lost": {1, 0, nil},
		// The first round lacks the members of the lost workers.
		"aggregator survives":                {0, 0, []uint64{2}},
		"aggregator survives, 3 void rounds": {0, 3, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lockstep.Start(t, lockstep.Options{MemberCount: 3, Parameters: lockstep.NewSmallParameters().WithRoundDuration(500 * time.Millisecond)})
			c.RunRounds(3)
			lossRound, lossHeight := c.GetRound(), c.ReadLatestBlock().Header.Height
			isLost := func(peer lockstep.Peer) bool {
				return peer.IsServer && peer.Server.Group == 1 && peer.Server.Index != test.survivorIndex && c.GetRound() <= lossRound+pauseRoundCount
			}
			c.FilterSent(func(f *lockstep.Frame) {
				id, _, _ := f.GetSubmission()
				f.IsDropped = isLost(f.From) || isLost(f.To) || f.Kind == protocol.KindLatePart && id.Round <= lossRound+test.voidRoundCount
			})
			c.SubmitEntry(0)
			c.RunRounds(pauseRoundCount)
			testutil.RequireEqual(t, "height without a quorum", c.ReadLatestBlock().Header.Height, lossHeight)
			c.RunUntil(10, "rounds resume", func() bool { return c.ReadLatestBlock().Header.Round > lossRound+pauseRoundCount })
			var rounds []uint64
			for _, block := range c.CheckLedger()[lossHeight:] {
				if round := block.Header.Round - lossRound; round <= pauseRoundCount {
					rounds = append(rounds, round)
				}
			}
			if !slices.Equal(rounds, test.expectedRounds) {
				t.Errorf("rounds %v of the pause have a block, expected %v", rounds, test.expectedRounds)
			}
		})
	}
}
