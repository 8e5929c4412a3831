package public

import (
	"crypto/ed25519"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRetiredMemberFetchesWithAKeyThatTheLedgerKnows(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	_, unused := fixture.NewMember("member-0", 1)
	replacement, _ := fixture.NewMember("member-0", 2)
	keys := []ed25519.PrivateKey{fixture.Members[0].SigningKey, unused.SigningKey}
	for _, change := range []*ledger.Change{{Revoke: []string{"member-0"}}, {Rotate: []ledger.Member{replacement}}} {
		chain := fixture.NewChain()
		running := loadIdentity(keys, chain.Genesis, nil, chain.Tip.Configuration)
		chain.AppendChange(change)
		for _, retired := range []*identity{running.applyConfiguration(chain.Tip.Configuration), loadIdentity(keys, chain.Genesis, chain.Blocks, chain.Tip.Configuration)} {
			testutil.RequireEqual(t, "the key is the named one", retired.getFetchKey().Equal(keys[0]), true)
		}
	}
}
