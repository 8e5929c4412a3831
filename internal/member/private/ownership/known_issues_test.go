package ownership

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// A node must refuse another member's directory. This inbox is member 1's, and the ledger copy starts
// above the block of its only sealed record.
func TestKnownIssueVersion1DirectoryWithoutEvidenceIsAdopted(t *testing.T) {
	errAdopted := errors.New("member 2 accepts the inbox of member 1")
	genesis := must.Get(config.LoadGenesis("testdata/genesis.json"))
	checkpoint := must.Get(must.Get(store.OpenReadOnly(must.Get(vfs.OpenReadOnly("testdata/ledger")), genesis)).GetCheckpoint())
	blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: genesis, Checkpoint: checkpoint}))
	keyPath := testutil.WriteTemporaryFile(t, testutil.ReadFile(t, "testdata/keys-2.json"))
	checker := Checker{Genesis: genesis, Keyring: must.Get(config.LoadKeyring(keyPath))}
	result := checker.CheckContents(datadir.InboxName, must.Get(vfs.OpenReadOnly("testdata/inbox")), blocks)
	switch {
	case result == nil:
		result = errAdopted
	case errors.Is(result, datadir.ErrWrongOwner), errors.Is(result, datadir.ErrUnknownOwner):
		result = nil
	}
	testutil.ExpectFailure(t, errAdopted, result)
}
