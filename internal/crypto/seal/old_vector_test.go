package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const vectorPath = "testdata/records.json"

type vector struct {
	LedgerID         ledger.Hash    `json:"ledger_id"`
	Author           uint32         `json:"author"`
	AuthorKeySeed    ledger.Hash    `json:"author_key_seed"`
	RecipientSecrets []ledger.Hash  `json:"recipient_private_keys"`
	Seed             ledger.Hash    `json:"seed"`
	Body             []byte         `json:"body"`
	IsCompressed     bool           `json:"is_compressed"`
	Entries          []ledger.Entry `json:"entries"`
}

func (v vector) sealEntries() (entries []ledger.Entry) {
	request := testRequest{Parties{LedgerID: v.LedgerID, Author: v.Author, AuthorKey: ed25519.NewKeyFromSeed(v.AuthorKeySeed[:])}, Draft{Seed: v.Seed, Body: v.Body}}
	for _, secret := range v.RecipientSecrets {
		request.Recipients = append(request.Recipients, ledger.PublicKey(must.Get(ecdh.X25519().NewPrivateKey(secret[:])).PublicKey().Bytes()))
	}
	for _, entry := range must.Get(request.encrypt()) {
		entries = append(entries, entry.Entry)
	}
	return entries
}

func writeVectors() error {
	vectors := []vector{{Body: []byte("TSTU0000001 gate in")}, {Body: generateBytes(1, 1700)}, {Body: generateDocument(1500), IsCompressed: true}}
	for index := range vectors {
		v := &vectors[index]
		v.LedgerID, v.Author, v.AuthorKeySeed, v.Seed = ledger.Hash{1}, 258, ledger.Hash{2}, ledger.Hash{3}
		v.RecipientSecrets = []ledger.Hash{{1: 4}, {1: 5}}
		v.Entries = v.sealEntries()
	}
	return os.WriteFile(vectorPath, append(must.Get(json.MarshalIndent(vectors, "", "  ")), '\n'), 0o644)
}

func TestVectors(t *testing.T) {
	if testutil.ShouldUpdate() {
		if err := writeVectors(); err != nil {
			t.Fatal(err)
		}
	}
	var vectors []vector
	if err := json.Unmarshal(must.Get(os.ReadFile(vectorPath)), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%s has no vectors: %v", vectorPath, err)
	}
	for index, v := range vectors {
		// The output of the compressor may change between Go releases.
		if !v.IsCompressed && !reflect.DeepEqual(v.sealEntries(), v.Entries) {
			t.Errorf("vector %d: sealing gives other entries", index)
		}
		for _, secret := range v.RecipientSecrets {
			fragments := Opener{LedgerID: v.LedgerID}.OpenEntries([]*ecdh.PrivateKey{must.Get(ecdh.X25519().NewPrivateKey(secret[:]))}, v.Entries)
			message := must.Get(Opener{LedgerID: v.LedgerID}.AssembleMessage(fragments))
			record, err := assembleRecord(fragments)
			if err != nil || !bytes.Equal(record.Body, v.Body) || message.Author != v.Author ||
				!message.isSignedBy(ledger.GetPublicKey(ed25519.NewKeyFromSeed(v.AuthorKeySeed[:]))) {
				t.Errorf("vector %d does not open: %v", index, err)
			}
		}
	}
}

// packVector pins decryption only, because the compressor's output may change.
type packVector struct {
	LedgerID        ledger.Hash    `json:"ledger_id"`
	AuthorSecret    ledger.Hash    `json:"author_secret"`
	RecipientSecret ledger.Hash    `json:"recipient_private_key"`
	IDs             []ledger.Hash  `json:"ids"`
	Bodies          [][]byte       `json:"bodies"`
	Entries         []ledger.Entry `json:"entries"`
}

func TestPackVector(t *testing.T) {
	const path = "testdata/pack.json"
	if testutil.ShouldUpdate() {
		request, bodies := newRequest(nil, 1, 2), [][]byte{[]byte("gate in"), generateBytes(1, 700), []byte("gate out")}
		drafts := newDrafts(bodies...)
		for index := range drafts {
			drafts[index].IDKey = deriveIDKey(request.AuthorSecret, drafts[index/2*2])
		}
		pack := must.Get(request.encryptPrefix(drafts, 2, MaxEntryCount))
		v := packVector{request.LedgerID, request.AuthorSecret, ledger.Hash(fixture.Members[1].SealKey.Bytes()), pack.IDs, bodies, listLedgerEntries(pack.Entries)}
		testutil.RequireSuccess(t, os.WriteFile(path, append(must.Get(json.MarshalIndent(v, "", "  ")), '\n'), 0o644))
	}
	checkPackVector(t, path)
}

// Release 1436264 wrote this vector.
func TestVersion1PackVector(t *testing.T) { checkPackVector(t, "testdata/pack-version1.json") }

func checkPackVector(t *testing.T, path string) {
	t.Helper()
	var v packVector
	testutil.RequireSuccess(t, json.Unmarshal(must.Get(os.ReadFile(path)), &v))
	for _, fragments := range [][]*Fragment{
		Opener{LedgerID: v.LedgerID}.OpenEntries([]*ecdh.PrivateKey{must.Get(ecdh.X25519().NewPrivateKey(v.RecipientSecret[:]))}, v.Entries),
		Opener{LedgerID: v.LedgerID}.OpenOwnEntries([][32]byte{v.AuthorSecret}, v.Entries),
	} {
		records, _, err := decodeRecords(fragments)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "record count", len(records), 3)
		for index, record := range records {
			testutil.RequireEqual(t, "ID", record.ID, v.IDs[index])
			testutil.RequireEqual(t, "body", string(record.Body), string(v.Bodies[index]))
		}
		message, parties := must.Get(Opener{LedgerID: v.LedgerID}.AssembleMessage(fragments)), newRequest(nil, 1, 2).Parties
		for index, entry := range v.Entries {
			_, isFound := message.FindKeySeed(entry, newDrafts(v.Bodies...)[0].Seed, slices.Values([]Parties{newRequest(nil, 1).Parties, parties}))
			testutil.RequireEqual(t, fmt.Sprint("the key seed of entry ", index, " is found"), isFound, true)
		}
	}
}
