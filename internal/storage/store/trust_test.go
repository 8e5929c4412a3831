package store

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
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

// createPrunedDisk returns a store that has pruned its first two blocks.
func createPrunedDisk(t *testing.T, keepsHashes bool) (*memfs.FS, *ledgertest.Chain) {
	disk, stored := memfs.New(1), getChain().NewChain()
	s := openStore(t, disk, Options{RetainBlocks: 1, KeepsHashes: keepsHashes})
	for s.FirstHeight() <= 2 {
		block := stored.AppendBlock()
		testutil.RequireSuccess(t, s.Append(block, stored.Tip))
	}
	return disk, stored
}

// openUnderAnotherBranch trusts block 1 of a branch that has no change.
func openUnderAnotherBranch(disk *memfs.FS) error {
	other := getChain().NewChain()
	_, err := OpenReadOnly(disk, trustBlock(other.Genesis, nil, other.AppendBlock(ledgertest.NewEntry("other"))))
	return err
}

func TestPrunedCopyIsComparedWithAnOlderCheckpoint(t *testing.T) {
	disk, stored := createPrunedDisk(t, true)
	genesis, copied := trustBlock(stored.Genesis, nil, stored.Blocks[0]), memfs.New(2)
	s := must.Get(OpenReadOnly(disk, genesis))
	testutil.RequireErrorContains(t, openUnderAnotherBranch(disk), ledger.ErrUntrusted.Error())
	testutil.RequireSuccess(t, s.CopyFiles(t.Context(), copied, 0, nil))
	testutil.RequireErrorContains(t, openUnderAnotherBranch(copied), ledger.ErrUntrusted.Error())

	// A damaged record contradicts no checkpoint.
	name, offset := s.locateHashRecord(1)
	testutil.RequireSuccess(t, vfs.WriteFileAt(disk, name, []byte{^stored.Tips[0].Hash[0]}, offset))
	_, err := OpenReadOnly(disk, genesis)
	testutil.RequireSuccess(t, err)
}

// Earlier releases pruned without keeping hashes, and the two chains have no change that differs.
func TestKnownIssueCopyWithoutHashesIsNotComparedWithAnOlderCheckpoint(t *testing.T) {
	errAccepted := errors.New("a copy of another branch opens")
	disk, _ := createPrunedDisk(t, false)
	result := errAccepted
	if err := openUnderAnotherBranch(disk); err != nil {
		testutil.RequireErrorContains(t, err, ledger.ErrUntrusted.Error())
		result = nil
	}
	testutil.ExpectFailure(t, errAccepted, result)
}
