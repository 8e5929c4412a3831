package pacing

import (
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestEmptyMemberIsPacedOnAnEstablishedLedger(t *testing.T) {
	for height, expected := range map[uint64]Recovery{500: {}, 90_000: {StartRound: 89_401, EndRound: 91_801}} {
		p, acceptedRounds := NewPacer(rand.New(rand.NewPCG(1, 2)), State{}), []uint64{height + 1}
		for tip := uint64(1); tip <= height+101; tip += 100 {
			p.ObserveChain(min(tip, height+1), min(tip, height+1), acceptedRounds, 0)
		}
		testutil.RequireEqual(t, "recovery", p.GetState().Recovery, expected)
		testutil.RequireEqual(t, "a backlog of 60 is limited", p.GetLimit(height+2, 60) < 8, expected != Recovery{})
	}
}
