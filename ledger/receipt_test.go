package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func buildAuthoredReceipt(chain *ledgertest.Chain, height uint64, name string, rotationCount int) *ledger.Receipt {
	receipt := chain.GetReceipt(height, 1)
	_, keys := chain.NewMember(name, rotationCount)
	receipt.AddAuthorship(ledgertest.DeriveEntryKey(string(receipt.Payload)), keys.SigningKey, name, "claim 17")
	return receipt
}

func verifyReceiptText(text []byte, genesis *ledger.Genesis) error {
	receipt, err := ledger.ParseReceipt(text)
	if err != nil {
		return err
	}
	return receipt.Verify(genesis)
}

func TestEveryEntryHasValidReceipt(t *testing.T) {
	chain := buildChain()
	chain.AppendBlock(ledger.Entry{})
	for count := 2; count <= 9; count++ {
		chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(count), count, ledger.MaxPayloadSize)...)
	}
	for _, block := range chain.Blocks {
		for index := range block.Entries {
			testutil.RequireSuccess(t, verifyReceiptText(encodeJSON(t, chain.GetReceipt(block.Header.Height, index)), chain.Genesis))
		}
		_, err := ledger.NewReceipt(chain.Tip.LedgerID, nil, block, len(block.Entries))
		testutil.RequireErrorContains(t, err, "out of range")
	}
	receipt, other := chain.GetReceipt(3, 0), ledgertest.New(ledgertest.Options{Seed: 1}).Genesis
	testutil.RequireErrorContains(t, receipt.Verify(other), "ledger_id")
	receipt.LedgerID = other.LedgerID()
	testutil.RequireErrorContains(t, receipt.Verify(other), "configuration_hash")
}

// visitMutations calls visit with copies of a JSON value in which one scalar is
// altered, one field is removed, or one array element is removed or repeated.
func visitMutations(path string, value any, visit func(path string, mutated any)) {
	switch value := value.(type) {
	case float64:
		visit(path, value+1)
		visit(path, value-1)
	case string:
		for _, index := range []int{0, len(value) - 3, len(value) - 1} {
			mutated := []byte(value)
			if mutated[index] = '0'; value[index] == '0' {
				mutated[index] = '1'
			}
			visit(path, string(mutated))
		}
	case []any:
		for index, element := range value {
			elementPath := fmt.Sprintf("%s[%d]", path, index)
			visit(elementPath+" removed", slices.Delete(slices.Clone(value), index, index+1))
			visit(elementPath+" repeated", append(slices.Clone(value), element))
			visitMutations(elementPath, element, func(path string, mutated any) {
				visit(path, slices.Replace(slices.Clone(value), index, index+1, mutated))
			})
		}
	case map[string]any:
		for name, field := range value {
			object := maps.Clone(value)
			delete(object, name)
			visit(path+"."+name+" removed", object)
			visitMutations(path+"."+name, field, func(path string, mutated any) {
				object[name] = mutated
				visit(path, object)
			})
		}
	}
}

func TestReceiptFailsWhicheverFieldIsAltered(t *testing.T) {
	chain := buildChain()
	// Block 2 is itself a transition, and block 3 is between two.
	for _, receipt := range []*ledger.Receipt{chain.GetReceipt(2, 0), buildAuthoredReceipt(chain, 3, "member-0", 1)} {
		var tree any
		testutil.RequireSuccess(t, json.Unmarshal(encodeJSON(t, receipt), &tree))
		testutil.RequireSuccess(t, verifyReceiptText(encodeJSON(t, tree), chain.Genesis))
		mutationCount := 0
		visitMutations("", tree, func(path string, mutated any) {
			mutationCount++
			// Without its optional authorship, a receipt claims no author.
			if err := verifyReceiptText(encodeJSON(t, mutated), chain.Genesis); (err == nil) != (path == ".authorship removed") {
				t.Errorf("mutation of %s: error is %v", path, err)
			}
		})
		if t.Logf("%d mutations", mutationCount); mutationCount < 400 {
			t.Errorf("mutation count is %d, expected at least 400", mutationCount)
		}
	}
}

func TestReceiptRefusesNoncanonicalPayload(t *testing.T) {
	chain := buildChain()
	text := encodeJSON(t, chain.GetReceipt(1, 0))
	// Both strings decode to "first/0".
	testutil.RequireErrorContains(t, verifyReceiptText(bytes.Replace(text, []byte("Zmlyc3QvMA=="), []byte("Zmlyc3QvMB=="), 1), chain.Genesis), "canonical")
}

func TestAuthorshipAcrossRosterChanges(t *testing.T) {
	chain := buildChain()
	for _, test := range []struct {
		name                    string
		rotationCount           int
		firstHeight, lastHeight uint64 // of the entries that the key can claim
	}{
		{"member-3", 0, 1, 6},
		{"member-3", 1, 0, 0}, // never configured
		{"member-0", 0, 1, 4}, // replaced by block 4
		{"member-0", 1, 1, 6}, // introduced by block 4
		{"member-2", 0, 1, 2}, // revoked by block 2
		{"insurer", 0, 3, 6},  // admitted by block 2
	} {
		for height := uint64(1); height <= chain.Tip.Height; height++ {
			err := verifyReceiptText(encodeJSON(t, buildAuthoredReceipt(chain, height, test.name, test.rotationCount)), chain.Genesis)
			if (err == nil) != (test.firstHeight <= height && height <= test.lastHeight) {
				t.Errorf("%+v at height %d: error is %v", test, height, err)
			}
		}
	}
}

func TestAuthorshipNeedsBothKeys(t *testing.T) {
	chain := buildChain()
	genuine := buildAuthoredReceipt(chain, 1, "member-0", 0).Authorship

	receipt := buildAuthoredReceipt(chain, 1, "member-3", 0)
	receipt.Authorship.EntrySignature = genuine.EntrySignature
	testutil.RequireErrorContains(t, receipt.Verify(chain.Genesis), "entry_signature")

	receipt = buildAuthoredReceipt(chain, 3, "member-0", 0)
	receipt.Authorship.MemberSignature = genuine.MemberSignature
	testutil.RequireErrorContains(t, receipt.Verify(chain.Genesis), "member_signature")

	oneTimeKey := ledgertest.DeriveEntryKey(string(receipt.Payload))
	receipt.AddAuthorship(oneTimeKey, chain.Members[3].SigningKey, "member-0", "")
	testutil.RequireErrorContains(t, receipt.Verify(chain.Genesis), `not the key of "member-0"`)

	receipt.AddAuthorship(oneTimeKey, chain.Members[3].SigningKey, "member-3", "invalid UTF-8 \xff, <markup> and \n")
	testutil.RequireSuccess(t, verifyReceiptText(encodeJSON(t, receipt), chain.Genesis))

	// With the identity as the key, (R, S) = (identity, 0) signs any message.
	chain.AppendBlock(ledgertest.NewEntry("other"), ledger.Entry{PublicKey: ledger.PublicKey{1}})
	receipt = buildAuthoredReceipt(chain, 7, "member-3", 0)
	receipt.Authorship.EntrySignature = ledger.Signature{1}
	testutil.RequireErrorContains(t, receipt.Verify(chain.Genesis), "small order")
}

func ExampleReceipt_Verify() {
	genesisText, _ := os.ReadFile("testdata/genesis.json")
	genesis, err := ledger.ParseGenesis(genesisText)
	if err != nil {
		log.Fatal(err)
	}
	receiptText, _ := os.ReadFile("testdata/receipt.json")
	receipt, err := ledger.ParseReceipt(receiptText)
	if err != nil {
		log.Fatal(err)
	}
	if err := receipt.Verify(genesis); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%q is saved at height %d\n", receipt.Payload, receipt.Checkpoint.Header.Height)
	// Output: "third/1" is saved at height 3
}
