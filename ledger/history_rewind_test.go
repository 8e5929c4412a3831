package ledger_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRewoundHistoryEqualsAShorterOne(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{MemberCount: 8}).NewChain()
	newMembers := func(name string, rotationCount int) []ledger.Member {
		member, _ := chain.NewMember(name, rotationCount)
		return []ledger.Member{member}
	}
	keys := []ledger.PublicKey{chain.Genesis.Configuration.Members[1].PublicKey, newMembers("member-1", 1)[0].PublicKey, newMembers("member-1", 2)[0].PublicKey}
	for _, change := range []*ledger.Change{
		{Rotate: newMembers("member-1", 1)}, {Admit: newMembers("surveyor", 0)}, {Rotate: newMembers("surveyor", 1)}, {Rotate: newMembers("member-1", 2)}, {Revoke: []string{"member-1"}},
	} {
		chain.AppendBlock()
		chain.AppendChange(change)
	}
	chain.AppendBlock()
	transitions, full := chain.GetTransitions(chain.Tip.Height), ledger.NewHistory(chain.Genesis)
	testutil.RequireSuccess(t, full.ApplyTransitions(transitions...))
	for _, block := range chain.Blocks {
		count := must.Get(full.CheckPosition(&block.Header))
		rewound, expected := full.Rewind(count), ledger.NewHistory(chain.Genesis)
		testutil.RequireSuccess(t, expected.ApplyTransitions(transitions[:count]...))
		testutil.RequireEqual(t, "configuration hash", rewound.GetConfiguration().Hash(), block.Header.ConfigurationHash)
		testutil.RequireEqual(t, "rosters are equal", slices.Equal(rewound.GetConfiguration().Members, expected.GetConfiguration().Members), true)
		for _, key := range keys {
			findSigner := func(h *ledger.History) [2]bool {
				_, isKeyRetired, isFound := h.FindSigner(1, func(candidate ledger.PublicKey) bool { return candidate == key })
				return [2]bool{isKeyRetired, isFound}
			}
			testutil.RequireEqual(t, "signer", findSigner(rewound), findSigner(expected))
		}
	}

	late, replaced, inserted := chain.Blocks[0].Header, chain.Blocks[1].Header, chain.Blocks[1].Header
	late.Round, replaced.EntryCount, inserted.Height = transitions[0].Header.Round, 1, chain.Tip.Height
	for _, forged := range []ledger.Header{late, replaced, inserted} {
		_, err := full.CheckPosition(&forged)
		testutil.RequireErrorContains(t, err, "contradicts")
	}
}
