package disclosure_test

import (
	"bytes"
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

// Release b02b658 wrote these files. They prove a single record and a pack of three.
func readFourthReleaseFile(name string) []byte {
	return must.Get(os.ReadFile("testdata/b02b658/" + name + ".json"))
}

func TestProofsOfFourthReleaseVerifyAndCannotBeAltered(t *testing.T) {
	t.Parallel()
	genesis := must.Get(ledger.ParseGenesis(readFourthReleaseFile("genesis")))
	records := must.Get(verifyFile(genesis, readFourthReleaseFile("all")))
	if len(records) != 4 || records[0].IsCommitmentOnly || !records[1].IsCommitmentOnly || !bytes.HasPrefix(records[3].Body, []byte("packed ")) {
		t.Fatalf("the file proves %.40v, expected a single record and three packed ones", records)
	}
	requireAlterationsRefused(t, readFourthReleaseFile("all"), func(altered []byte) error {
		_, err := verifyFile(genesis, altered)
		return err
	})
	for _, name := range []string{"receipt-packed", "receipt-single"} {
		requireAlterationsRefused(t, readFourthReleaseFile(name), func(altered []byte) error { return verifyReceipt(genesis, altered) })
	}
}

func verifyReceipt(genesis *ledger.Genesis, document []byte) error {
	receipt, err := ledger.ParseReceipt(document)
	if err != nil {
		return err
	}
	return receipt.Verify(genesis)
}
