package disclosure_test

import (
	"errors"
	"os"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Release 1436264 wrote these files, on a ledger that release edd0bbd had begun. The records
// with retired keys were honestly queued in the first release.
func readReleasedFile(name string) []byte {
	return must.Get(os.ReadFile("testdata/1436264/" + name + ".json"))
}

func TestReleasedProofsVerify(t *testing.T) {
	genesis := must.Get(ledger.ParseGenesis(readReleasedFile("genesis")))
	for name, isKeyRetired := range map[string]bool{"packed": false, "retired-before-upgrade": true, "retired-across-upgrade": true} {
		records, err := verifyFile(genesis, readReleasedFile(name))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, name+": is_author_key_retired", records[0].IsAuthorKeyRetired, isKeyRetired)
	}
	for _, name := range []string{"receipt-packed", "receipt-single"} {
		testutil.RequireSuccess(t, must.Get(ledger.ParseReceipt(readReleasedFile(name))).Verify(genesis))
	}
}

// Nothing in this file differs from what the thief of a key can obtain after its rotation.
func TestReleasedDisclosureOfKeyRetiredAfterUpgradeIsRefused(t *testing.T) {
	_, err := verifyFile(must.Get(ledger.ParseGenesis(readReleasedFile("genesis"))), readReleasedFile("retired-after-upgrade"))
	if !errors.Is(err, seal.ErrRetiredKey) {
		t.Errorf("error is %v, expected ErrRetiredKey", err)
	}
}
