package ledger_test

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyEqualCallsOfApplyShareTheirResult(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	base := fixture.Genesis.Configuration
	change := fixture.SignChange(base, &ledger.Change{Parameters: new(base.Parameters.WithRoundDuration(ledger.MaxRoundDuration))})
	first, copied := must.Get(base.Apply(change, 1)), *change
	testutil.RequireEqual(t, "result is shared", must.Get(base.Apply(&copied, 1)) == first, true)
	copied.Signatures[0][0] ^= 1
	if _, err := base.Apply(&copied, 1); err == nil {
		t.Error("Apply accepts an invalid signature after a valid call")
	}
	// The encoding, and so the hash, has only the low 32 bits of a count.
	copied.Signatures, copied.Parameters = change.Signatures, new(*change.Parameters)
	copied.Parameters.MinDecoyRosterSize += 1 << 32
	if _, err := base.Apply(&copied, 1); err == nil {
		t.Error("Apply accepts an invalid min_decoy_roster_size after a valid call")
	}
	testutil.RequireEqual(t, "StartRound for a later block", must.Get(base.Apply(change, 2)).StartRound, first.StartRound+1)
}
