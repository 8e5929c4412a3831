package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"reflect"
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
	request := Request{LedgerID: v.LedgerID, Author: v.Author, AuthorKey: ed25519.NewKeyFromSeed(v.AuthorKeySeed[:]), Seed: v.Seed, Body: v.Body}
	for _, secret := range v.RecipientSecrets {
		request.Recipients = append(request.Recipients, ledger.PublicKey(must.Get(ecdh.X25519().NewPrivateKey(secret[:])).PublicKey().Bytes()))
	}
	for _, entry := range must.Get(EncryptRecord(request, skipPause)) {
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
			var fragments []*Fragment
			for _, entry := range v.Entries {
				if fragment, ok := OpenEntry(v.LedgerID, []*ecdh.PrivateKey{must.Get(ecdh.X25519().NewPrivateKey(secret[:]))}, entry); ok {
					fragments = append(fragments, fragment)
				}
			}
			record, err := AssembleRecord(fragments)
			if err != nil || !bytes.Equal(record.Body, v.Body) || record.Author != v.Author ||
				!record.IsSignedBy(ledger.GetPublicKey(ed25519.NewKeyFromSeed(v.AuthorKeySeed[:]))) {
				t.Errorf("vector %d does not open: %v", index, err)
			}
		}
	}
}
