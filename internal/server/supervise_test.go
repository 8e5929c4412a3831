package server

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestClockHasAFloorAfterAChangeOfRoundDuration(t *testing.T) {
	const blockRound = 90000
	fixture := ledgertest.New(ledgertest.Options{})
	previous := fixture.Genesis.Configuration
	for _, duration := range []time.Duration{ledger.MinRoundDuration, ledger.MaxRoundDuration} {
		change := fixture.SignChange(previous, &ledger.Change{Parameters: new(previous.Parameters.WithRoundDuration(duration))})
		next, err := previous.Apply(change, blockRound)
		testutil.RequireSuccess(t, err)
		floor := getClockFloor(ledger.Tip{Round: blockRound, Configuration: next})
		if distance := previous.RoundStart(blockRound).Sub(floor); distance < 0 || distance > ledger.MaxRoundDuration {
			t.Errorf("with rounds of %v the floor is %v before the block's round, expected 0 to %v", duration, distance, ledger.MaxRoundDuration)
		}
	}
}
