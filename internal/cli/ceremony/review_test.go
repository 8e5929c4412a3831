package ceremony

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyAChangeThatWorsensAPauseIsARisk(t *testing.T) {
	base := ledgertest.New(ledgertest.Options{MemberCount: 5}).Genesis.Configuration
	state := State{Configuration: base, Presence: &admin.Presence{Absent: []string{"member-2", "member-3", "member-4"}}}
	for name, expectedCount := range map[string]int{"member-0": 1, "member-4": 0} {
		next := must.Get(base.PreviewChange(&ledger.Change{BaseHash: base.Hash(), Revoke: []string{name}}, base.StartRound))
		testutil.RequireEqual(t, "risk count of revoking "+name, len(listPauseRisks(state, next)), expectedCount)
	}
}

func TestBrieflyAbsentMembersAreNoRisk(t *testing.T) {
	base, late := ledgertest.New(ledgertest.Options{MemberCount: 5}).Genesis.Configuration, []string{"member-3", "member-4"}
	next := must.Get(base.PreviewChange(&ledger.Change{BaseHash: base.Hash(), Revoke: []string{"member-0"}}, base.StartRound))
	for briefCount, expectedCount := range []int{1, 0} {
		state := State{Configuration: base, Presence: &admin.Presence{Absent: late, BrieflyAbsent: late[:briefCount]}}
		testutil.RequireEqual(t, "risk count", len(listPauseRisks(state, next)), expectedCount)
	}
}
