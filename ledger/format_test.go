package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func listBinaryValues(chain *ledgertest.Chain) map[string]binaryValue {
	return map[string]binaryValue{
		"header": &chain.Blocks[2].Header, "block": chain.Blocks[3], "summary": chain.Blocks[2].Summarize(),
		"change": chain.Blocks[1].Change, "checkpoint": chain.GetCheckpoint(5),
	}
}

func listDocuments(chain *ledgertest.Chain) map[string]json.Unmarshaler {
	return map[string]json.Unmarshaler{
		"genesis": chain.Genesis, "change": chain.Blocks[1].Change, "checkpoint": chain.GetCheckpoint(5),
		"receipt": buildAuthoredReceipt(chain, 3, "member-0", 1),
	}
}

func newZeroValue[T any](pointer T) T {
	return reflect.New(reflect.TypeOf(pointer).Elem()).Interface().(T)
}

func encodeJSON(t testing.TB, value any) []byte {
	t.Helper()
	text, err := json.MarshalIndent(value, "", "  ")
	testutil.RequireSuccess(t, err)
	return text
}

func checkVector(t *testing.T, name string, actual []byte) {
	t.Helper()
	testutil.CheckGoldenFile(t, filepath.Join("testdata", name), append(actual, '\n'))
}

func TestBinaryFormats(t *testing.T) {
	for name, value := range listBinaryValues(buildChain()) {
		t.Run(name, func(t *testing.T) {
			encoded, err := value.MarshalBinary()
			testutil.RequireSuccess(t, err)
			checkVector(t, name+".hex", hex.AppendEncode(nil, encoded))
			if appended, _ := value.AppendBinary([]byte{7}); !bytes.Equal(appended, append([]byte{7}, encoded...)) {
				t.Error("AppendBinary differs from MarshalBinary")
			}
			decoded := newZeroValue(value)
			testutil.RequireSuccess(t, decoded.UnmarshalBinary(encoded))
			for size := range encoded {
				if decoded.UnmarshalBinary(encoded[:size]) == nil {
					t.Fatalf("a prefix of %d bytes was accepted", size)
				}
			}
			testutil.RequireErrorContains(t, decoded.UnmarshalBinary(append(encoded, 0)), "trailing")
			encoded[0] = 4
			testutil.RequireErrorContains(t, decoded.UnmarshalBinary(encoded), "format version is 4")
			if clear(encoded); !reflect.DeepEqual(decoded, value) {
				t.Errorf("decoded value is %+v, expected %+v", decoded, value)
			}
		})
	}
}

func TestJSONFormats(t *testing.T) {
	for name, document := range listDocuments(buildChain()) {
		t.Run(name, func(t *testing.T) {
			text := encodeJSON(t, document)
			checkVector(t, name+".json", text)
			decoded := newZeroValue(document)
			testutil.RequireSuccess(t, decoded.UnmarshalJSON(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n\r\n"))))
			checkVector(t, name+".json", encodeJSON(t, decoded))
			for replacement, expectedText := range map[string]string{
				`"version": 4, "other": 0,`:           "format version is 4",
				``:                                    "format version is 0",
				`"version": 1, "other": 0,`:           `unknown field "other"`,
				`"version": 1, "version": 1,`:         `duplicate field "version"`,
				`"version": 1, "Version": 1,`:         `unknown field "Version"`,
				`"version": 1, "ver\u017fion": 1,`:    "unknown field",
				`"other":` + strings.Repeat("[", 100): "nesting depth",
			} {
				testutil.RequireErrorContains(t, decoded.UnmarshalJSON(bytes.Replace(text, []byte(`"version": 1,`), []byte(replacement), 1)), expectedText)
			}
			testutil.RequireErrorContains(t, decoded.UnmarshalJSON(append(text, "{}"...)), "trailing data")
			testutil.RequireErrorContains(t, decoded.UnmarshalJSON(text[:len(text)-1]), "unexpected")
		})
	}
}

func TestHashVectors(t *testing.T) {
	expected := sha256.Sum256([]byte("\x00\x00\x00\x00\x00\x00\x00\x0dmeridian/v1/x\x00\x00\x00\x00\x00\x00\x00\x02ab\x00\x00\x00\x00\x00\x00\x00\x00"))
	if actual := ledger.ComputeHash("x", []byte("ab"), nil); actual != expected {
		t.Errorf("ComputeHash is %s, expected %x", actual, expected)
	}
	chain := buildChain()
	checkVector(t, "hashes.json", encodeJSON(t, map[string]ledger.Hash{
		"ledger_id": chain.Genesis.LedgerID(), "configuration": chain.Genesis.Configuration.Hash(), "header": chain.Blocks[2].Header.Hash(),
		"change": chain.Blocks[1].Change.Hash(), "change_proposal": chain.Blocks[1].Change.SigningDigest(),
	}))
}

func TestEntriesRootFollowsRFC6962(t *testing.T) {
	ids := []ledger.Hash{{1}, {2}, {3}}
	hashLeaf := func(id ledger.Hash) ledger.Hash { return sha256.Sum256(append([]byte{0}, id[:]...)) }
	hashNode := func(a, b ledger.Hash) ledger.Hash { return sha256.Sum256(append(append([]byte{1}, a[:]...), b[:]...)) }
	pair := hashNode(hashLeaf(ids[0]), hashLeaf(ids[1]))
	for count, expected := range []ledger.Hash{sha256.Sum256(nil), hashLeaf(ids[0]), pair, hashNode(pair, hashLeaf(ids[2]))} {
		if actual := ledger.ComputeEntriesRoot(ids[:count]); actual != expected {
			t.Errorf("root of %d IDs is %s, expected %s", count, actual, expected)
		}
	}
}

func TestEntriesRootAgreesWithAuditPaths(t *testing.T) {
	block := new(ledger.Block)
	for count := 1; count <= 70; count++ {
		block.Entries = append(block.Entries, ledger.Entry{PublicKey: ledger.PublicKey{byte(count)}, Payload: make([]byte, count*count%1025)})
		ids := block.Summarize().EntryIDs
		entries, err := block.ProveEntries([]int{count / 2})
		testutil.RequireSuccess(t, err)
		var proof tlog.RecordProof
		for _, hash := range entries[0].Proof {
			proof = append(proof, tlog.Hash(hash))
		}
		id := entries[0].ID()
		testutil.RequireSuccess(t, tlog.CheckRecord(proof, int64(count), tlog.Hash(ledger.ComputeEntriesRoot(ids)), int64(count/2), tlog.RecordHash(id[:])))
	}
}

func TestGroupArraysNeedThreeElements(t *testing.T) {
	testutil.RequireErrorContains(t, new(ledger.Change).UnmarshalJSON([]byte(`{"version":1,"groups":[null,null,null,null]}`)), "4 elements")
	_, err := ledger.ParseGenesis([]byte(`{"version":1,"groups":[{},{}]}`))
	testutil.RequireErrorContains(t, err, "2 elements")
}

func TestSizeLimits(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{ReplicaCount: 5}).NewChain()
	block := chain.AppendBlock(ledgertest.NewEntries("full", 80, ledger.MaxPayloadSize)...)
	for expectedSize, value := range map[int]binaryValue{ledger.MaxBlockSize(80): block, ledger.MaxSummarySize(80): block.Summarize(), ledger.HeaderSize: &block.Header} {
		if encoded, _ := value.MarshalBinary(); len(encoded) != expectedSize {
			t.Errorf("%T has %d bytes, expected %d", value, len(encoded), expectedSize)
		}
	}
	block.Certificate = nil
	if !reflect.DeepEqual(cloneBlock(t, block), block) {
		t.Error("a block without a certificate does not round-trip")
	}
	block.Entries[0].Payload = make([]byte, ledger.MaxPayloadSize+1)
	_, err := block.MarshalBinary()
	testutil.RequireErrorContains(t, err, "payload size is 1025")
	_, err = (&ledger.Change{Admit: make([]ledger.Member, 16000)}).MarshalBinary()
	testutil.RequireErrorContains(t, err, "split it")
	header, _ := block.Header.MarshalBinary()
	testutil.RequireErrorContains(t, block.UnmarshalBinary(append(header, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff)), "entry count is 4294967295")
}

func fuzzBinary(f *testing.F, name string) {
	value := listBinaryValues(buildChain())[name]
	seed, err := value.MarshalBinary()
	testutil.RequireSuccess(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := newZeroValue(value); decoded.UnmarshalBinary(data) == nil {
			if encoded, err := decoded.MarshalBinary(); !bytes.Equal(encoded, data) {
				t.Fatalf("accepted input re-encodes to %x, error %v", encoded, err)
			}
		}
	})
}

func FuzzHeader(f *testing.F)     { fuzzBinary(f, "header") }
func FuzzBlock(f *testing.F)      { fuzzBinary(f, "block") }
func FuzzSummary(f *testing.F)    { fuzzBinary(f, "summary") }
func FuzzChange(f *testing.F)     { fuzzBinary(f, "change") }
func FuzzCheckpoint(f *testing.F) { fuzzBinary(f, "checkpoint") }

func FuzzDocuments(f *testing.F) {
	chain := buildChain()
	documents := listDocuments(chain)
	for _, document := range documents {
		f.Add(encodeJSON(f, document))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for name, document := range documents {
			decoded, second := newZeroValue(document), newZeroValue(document)
			if decoded.UnmarshalJSON(data) != nil {
				continue
			}
			testutil.RequireSuccess(t, second.UnmarshalJSON(encodeJSON(t, decoded)))
			if !reflect.DeepEqual(encodeJSON(t, second), encodeJSON(t, decoded)) {
				t.Fatalf("%s does not round-trip", name)
			}
			if receipt, ok := decoded.(*ledger.Receipt); ok && receipt.Verify(chain.Genesis) == nil && !bytes.HasPrefix(receipt.Payload, []byte("third/")) {
				t.Fatalf("a receipt with payload %q was accepted", receipt.Payload)
			}
			if checkpoint, ok := decoded.(*ledger.Checkpoint); ok {
				if tip, err := checkpoint.Verify(chain.Genesis); err == nil {
					requireEqualTips(t, tip, chain.Tips[tip.Height-1])
				}
			}
		}
	})
}
