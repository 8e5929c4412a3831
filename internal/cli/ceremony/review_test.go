package ceremony

import (
	"slices"
	"strings"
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

func TestEffectListsAnotherOrderOfReplicas(t *testing.T) {
	base := ledgertest.New(ledgertest.Options{}).Genesis.Configuration
	group := base.Clone().Groups[1]
	group.Replicas = slices.Clone(group.Replicas)
	slices.Reverse(group.Replicas)
	next := base.Clone()
	testutil.RequireEqual(t, "orders without a change", len(describeChange(base, next, new(ledger.Change)).Orders), 0)
	next.Groups[1], next.Groups[2] = next.Groups[2], group
	testutil.RequireEqual(t, "orders", strings.Join(describeChange(base, next, new(ledger.Change)).Orders, "; "),
		"groups: group-0, group-2, group-1; replicas of group group-1: server-1-2, server-1-1, server-1-0")
}
