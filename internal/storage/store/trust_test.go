package store

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func trustBlock(genesis *ledger.Genesis, transitions []*ledger.Block, block *ledger.Block) *ledger.Genesis {
	return must.Get(genesis.WithTrustedCheckpoint(&ledger.Checkpoint{Transitions: transitions, Header: block.Header, Certificate: block.Certificate}))
}

func TestSnapshotKeepsTheTrustedCheckpoint(t *testing.T) {
	disk, _, chain := createSnapshotDisk(t)
	_, _, branch := createSnapshotDisk(t)
	transitions := chain.Blocks
	trusted := chain.AppendBlock()
	tip := must.Get(OpenReadOnly(disk, trustBlock(chain.Genesis, transitions, trusted))).Tip()
	must.Get(tip.Extend(trusted))
	_, err := tip.Extend(branch.AppendBlock(ledgertest.NewEntry("other")))
	testutil.RequireErrorContains(t, err, ledger.ErrUntrusted.Error())
}

func TestStoredChainThatContradictsTheTrustedCheckpointIsRefused(t *testing.T) {
	const blockCount = 5
	disk, stored, other := memfs.New(1), getChain().NewChain(), getChain().NewChain()
	s := openStore(t, disk, Options{})
	for range blockCount {
		block := stored.AppendBlock()
		testutil.RequireSuccess(t, s.Append(block, stored.Tip))
		other.AppendBlock(ledgertest.NewEntry(stored.Tip.Hash.String()))
	}
	for index := range blockCount {
		testutil.RequireEqual(t, "height", must.Get(OpenReadOnly(disk, trustBlock(stored.Genesis, nil, stored.Blocks[index]))).Tip().Height, blockCount)
		_, err := OpenReadOnly(disk, trustBlock(stored.Genesis, nil, other.Blocks[index]))
		testutil.RequireErrorContains(t, err, ledger.ErrUntrusted.Error())
	}
}

// The node has no hash of the trusted height, and the two chains have no change that differs.
func TestKnownIssuePrunedCopyIsNotComparedWithAnOlderCheckpoint(t *testing.T) {
	disk, stored := memfs.New(1), getChain().NewChain()
	s := openStore(t, disk, Options{RetainBlocks: 1})
	for s.FirstHeight() <= 2 {
		block := stored.AppendBlock()
		testutil.RequireSuccess(t, s.Append(block, stored.Tip))
	}
	errAccepted := errors.New("a copy of another branch opens")
	result := errAccepted
	if _, err := OpenReadOnly(disk, trustBlock(stored.Genesis, nil, getChain().NewChain().AppendBlock(ledgertest.NewEntry("other")))); err != nil {
		testutil.RequireErrorContains(t, err, ledger.ErrUntrusted.Error())
		result = nil
	}
	testutil.ExpectFailure(t, errAccepted, result)
}
