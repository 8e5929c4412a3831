package ceremony

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestChangeReplacesOnlyAFormerDefaultCapacity(t *testing.T) {
	for _, test := range []struct{ memberCount, capacity, expected int }{{200, 160, 200}, {200, 170, 200}, {200, 150, 150}, {50, 160, 160}, {50, 140, 140}, {200, 140, 140}} {
		parameters := ledger.DefaultParameters()
		parameters.CellCount, parameters.RoundCapacity = 128, test.capacity
		base := ledgertest.New(ledgertest.Options{MemberCount: test.memberCount, Parameters: parameters}).Genesis.Configuration
		proposal := Proposal{OverrideParameters: func(defaults ledger.Parameters) (ledger.Parameters, error) { return defaults, nil }}
		next := must.Get(base.PreviewChange(must.Get(proposal.BuildChange(State{Configuration: base})), base.StartRound))
		testutil.RequireEqual(t, "round_capacity", next.Parameters.RoundCapacity, test.expected)
	}
}

func TestChangeGivesASmallRosterAMargin(t *testing.T) {
	base := ledgertest.New(ledgertest.Options{MemberCount: 12, Parameters: ledger.DefaultParameters().WithRosterSize(12)}).Genesis.Configuration
	proposal := Proposal{OverrideParameters: func(defaults ledger.Parameters) (ledger.Parameters, error) { return defaults, nil }}
	testutil.RequireEqual(t, "attempt count", must.Get(proposal.BuildChange(State{Configuration: base})).Parameters.GetAttemptCount(), 112)
}

func TestDefaultTableFollowsAnActivation(t *testing.T) {
	base := ledgertest.New(ledgertest.Options{MemberCount: 200, Parameters: sizing.WithDefaultTable(ledger.DefaultParameters(), 199)}).Genesis.Configuration.Clone()
	base.Members[199].Pending = true
	proposal := Proposal{OverrideParameters: func(defaults ledger.Parameters) (ledger.Parameters, error) { return defaults, nil }}
	testutil.RequireEqual(t, "parameters of 199 active members", must.Get(proposal.BuildChange(State{Configuration: base})).Parameters, nil)
	proposal.ActivateMembers = []string{base.Members[199].Name}
	testutil.RequireEqual(t, "parameters of 200", *must.Get(proposal.BuildChange(State{Configuration: base})).Parameters, ledger.DefaultParameters())
}
