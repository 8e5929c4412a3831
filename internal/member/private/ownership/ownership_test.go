package ownership

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// A dev cluster of the first release wrote testdata. Member 0 has a saved record for member 1,
// and member 2 a queued one.
func TestVersion1ContentsShowTheOwner(t *testing.T) {
	genesis := must.Get(config.LoadGenesis("testdata/genesis.json"))
	blocks := must.Get(store.OpenReadOnly(must.Get(vfs.OpenReadOnly("testdata/ledger")), genesis))
	for ownerIndex, test := range []struct{ name, path string }{{datadir.OutboxName, "saved"}, {datadir.InboxName, "inbox"}, {datadir.OutboxName, "queued"}} {
		for index := range 3 {
			keyPath := testutil.WriteTemporaryFile(t, testutil.ReadFile(t, fmt.Sprintf("testdata/keys-%d.json", index)))
			checker, expected := Checker{Genesis: genesis, Keyring: must.Get(config.LoadKeyring(keyPath))}, datadir.ErrWrongOwner
			if index == ownerIndex {
				expected = nil
			}
			if err := checker.CheckContents(test.name, must.Get(vfs.OpenReadOnly("testdata/"+test.path)), blocks); !errors.Is(err, expected) {
				t.Errorf("directory %s, member %d: error is %v, expected %v", test.path, index, err, expected)
			}
		}
	}
}

func TestVersion1DirectoryWaitsForTheBlocksThatShowItsOwner(t *testing.T) {
	genesis := must.Get(config.LoadGenesis("testdata/genesis.json"))
	blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: genesis}))
	keyPath := testutil.WriteTemporaryFile(t, testutil.ReadFile(t, "testdata/keys-2.json"))
	checker := Checker{Genesis: genesis, Keyring: must.Get(config.LoadKeyring(keyPath))}
	if err := checker.CheckContents(datadir.InboxName, must.Get(vfs.OpenReadOnly("testdata/inbox")), blocks); !errors.Is(err, inbox.ErrLedgerBehind) {
		t.Errorf("error is %v, expected %v", err, inbox.ErrLedgerBehind)
	}
}
