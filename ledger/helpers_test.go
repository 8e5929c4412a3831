package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// buildChain returns 6 blocks of 3 entries. Block 2 has a change that sets every
// field, and block 4 rotates the keys of member-0. Only block 6 has header version 2.
func buildChain() *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{WorkerCount: 1}).NewChain()
	chain.Version1Height = 5
	chain.AppendBlock(ledgertest.NewEntries("first", 3, 0)...)

	group := chain.Tip.Configuration.Groups[1].Clone()
	group.Replicas[0], _ = chain.NewServer("replacement")
	group.OperatorKey = ledger.GetPublicKey(chain.DeriveSigningKey("rotated operator"))
	group.EncryptionKey = chain.DeriveGroupKey("rotated group").PublicKey()
	admitted, _ := chain.NewMember("insurer", 0)
	rotated, _ := chain.NewMember("member-1", 1)
	parameters := ledgertest.GetVectorParameters().WithRoundDuration(500 * time.Millisecond)
	parameters.MinDecoyRosterSize = 0
	chain.AppendChange(&ledger.Change{
		Parameters: &parameters,
		Groups:     [ledger.GroupCount]*ledger.Group{1: group},
		Admit:      []ledger.Member{admitted}, Rotate: []ledger.Member{rotated}, Revoke: []string{"member-2"},
	}, ledgertest.NewEntries("second", 3, 0)...)

	block := ledgertest.BuildBlock(chain.Tip, 9, ledgertest.NewEntries("third", 3, 0), nil)
	block.Header.Proposer = ledger.ServerID{Group: 1, Index: 2}
	chain.CommitBlock(block)
	rotated, _ = chain.NewMember("member-0", 1)
	chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{rotated}}, ledgertest.NewEntries("fourth", 3, 0)...)
	chain.AppendBlock(ledgertest.NewEntries("fifth", 3, 0)...)
	chain.AppendBlock(ledgertest.NewEntries("sixth", 3, 0)...)
	return chain
}

func cloneBlock(t testing.TB, block *ledger.Block) *ledger.Block {
	t.Helper()
	encoded, err := block.MarshalBinary()
	testutil.RequireSuccess(t, err)
	clone := new(ledger.Block)
	testutil.RequireSuccess(t, clone.UnmarshalBinary(encoded))
	clear(encoded) // The clone must not alias its input.
	return clone
}
