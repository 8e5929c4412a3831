package ledger_test

import (
	"encoding/json"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestChangeReplacesOnlyTheKeyFilesOfRotatedMembers(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	base := chain.Tip.Configuration
	rotated, _ := chain.NewMember("member-1", 1)
	newChange := func(names ...string) *ledger.Change {
		return chain.SignChange(base, &ledger.Change{Rotate: []ledger.Member{rotated}, Replace: names})
	}
	change := newChange("member-1")
	must.Get(base.Apply(change, 1))
	var fromBinary, fromJSON ledger.Change
	testutil.RequireSuccess(t, fromBinary.UnmarshalBinary(must.Get(change.MarshalBinary())))
	testutil.RequireSuccess(t, json.Unmarshal(must.Get(json.Marshal(change)), &fromJSON))
	testutil.RequireEqual(t, "decoded names", slices.Equal(slices.Concat(fromBinary.Replace, fromJSON.Replace), []string{"member-1", "member-1"}), true)
	testutil.RequireEqual(t, "the signatures cover the names", change.SigningDigest() != newChange().SigningDigest(), true)

	_, err := base.Apply(newChange("member-2"), 1)
	testutil.RequireErrorContains(t, err, `replace names "member-2"`)
	_, err = base.Apply(newChange("member-1", "member-1"), 1)
	testutil.RequireErrorContains(t, err, "replaced key file count")
}
