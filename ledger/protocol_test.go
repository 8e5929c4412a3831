package ledger_test

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestProtocolOnlyRises(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{MemberCount: 3}).NewChain()
	change := cloneBlock(t, chain.AppendChange(&ledger.Change{Protocol: 5})).Change
	encoded, err := change.MarshalBinary()
	testutil.RequireSuccess(t, err)
	checkVector(t, "change-3.hex", hex.AppendEncode(nil, encoded))
	var decoded ledger.Change
	testutil.RequireSuccess(t, decoded.UnmarshalJSON(encodeJSON(t, change)))
	testutil.RequireEqual(t, "hash after JSON", decoded.Hash(), change.Hash())

	chain.AppendChange(&ledger.Change{Revoke: []string{"member-2"}})
	c := chain.Tip.Configuration
	testutil.RequireEqual(t, "protocol after another change", c.Protocol, 5)
	for _, protocol := range []uint32{4, 5} {
		_, err := c.Apply(chain.SignChange(c, &ledger.Change{Protocol: protocol}), 3)
		testutil.RequireErrorContains(t, err, "expected more than 5")
	}

	// A store's snapshot and a probe's input are JSON.
	restored := new(ledger.Configuration)
	testutil.RequireSuccess(t, json.Unmarshal(encodeJSON(t, c), restored))
	testutil.RequireEqual(t, "hash of the decoded configuration", restored.Hash(), c.Hash())
	restored = c.Clone()
	restored.Protocol = 0
	if restored.Hash() == c.Hash() {
		t.Error("the configuration hash does not cover the protocol")
	}
}
