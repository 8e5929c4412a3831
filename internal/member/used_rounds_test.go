package member

import (
	"math/rand/v2"
	"testing"
)

func TestClaimRoundAfterStepsOfTheClock(t *testing.T) {
	var used usedRounds
	for _, step := range []struct {
		round    uint64
		expected bool
	}{
		{10, true}, {10, false}, {12, true}, {11, false}, {3600, true}, {3601, true},
		{12, false}, {13, true}, {3601 - maxRewindRounds, false}, {3600, false}, {3602, true},
	} {
		if isClaimed := used.claimRound(step.round); isClaimed != step.expected {
			t.Errorf("claimRound(%d) = %t, expected %t", step.round, isClaimed, step.expected)
		}
	}
}

func TestNoRoundIsClaimedTwice(t *testing.T) {
	random, isClaimed := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	var used usedRounds
	var highestRound uint64
	for step := range uint64(5000) {
		round := 1 + random.Uint64N(1000+step)
		canClaim := used.claimRound(round)
		if canClaim && isClaimed[round] || !canClaim && round > highestRound || len(used) > maxRangeCount {
			t.Fatalf("claimRound(%d) = %t with the ranges %v", round, canClaim, used)
		}
		isClaimed[round], highestRound = isClaimed[round] || canClaim, max(highestRound, round)
	}
}

func TestRoundsThatCannotHoldEntriesGetNoShares(t *testing.T) {
	s := new(sender)
	for _, round := range []uint64{10, 12, 3600} {
		s.claimRound(round)
	}
	if s.usedRounds.closeEarlierRounds(12); s.claimRound(11) {
		t.Error("claimRound(11) = true after the mailbox has closed round 12")
	}
	s.nextRound.Store(3601)
	if s.hasClockStepped = true; s.claimRound(13) || !s.claimRound(14) {
		t.Error("expected shares from the second round after a step of the clock")
	}
}
