package envelope

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"testing"

	"meridian.example/meridian/internal/must"
)

// TestVector pins every format of the package. In the file, keys are
// hexadecimal and other byte strings are base64.
func TestVector(t *testing.T) {
	var vector struct {
		SecretKeys  [groupCount]*SecretKey `json:"secret_keys"`
		PublicKeys  [groupCount]PublicKey  `json:"public_keys"`
		LedgerID    []byte                 `json:"ledger_id"`
		Round       uint64                 `json:"round"`
		OneTimeSeed []byte                 `json:"one_time_seed"`
		Random      []byte                 `json:"random"`
		Payloads    [][]byte               `json:"payloads"`
		Ciphertexts [][]byte               `json:"ciphertexts"`
		Shares      [groupCount][]byte     `json:"shares"`
	}
	if err := json.Unmarshal(must.Get(os.ReadFile("testdata/vector.json")), &vector); err != nil {
		t.Fatal(err)
	}
	c := Context{LedgerID: [32]byte(vector.LedgerID), Round: vector.Round, Key: must.Get(NewJointKey(vector.PublicKeys))}
	batch, shares := (&fixture{keys: vector.SecretKeys, context: c}).createAllShares(vector.Ciphertexts)
	for group, key := range vector.SecretKeys {
		if key.PublicKey() != vector.PublicKeys[group] {
			t.Errorf("public key %d is %s, expected %s", group, key.PublicKey(), vector.PublicKeys[group])
		}
		if !bytes.Equal(shares[group], vector.Shares[group]) {
			t.Errorf("shares of group %d are %x, expected %x", group, shares[group], vector.Shares[group])
		}
	}
	plaintexts := batch.Decrypt()
	if len(plaintexts) != len(vector.Payloads) {
		t.Fatalf("got %d plaintexts, expected %d", len(plaintexts), len(vector.Payloads))
	}
	for index, payload := range vector.Payloads {
		ciphertext := must.Get(Encrypt(c, ed25519.NewKeyFromSeed(vector.OneTimeSeed), payload, bytes.NewReader(vector.Random)))
		if !bytes.Equal(ciphertext, vector.Ciphertexts[index]) {
			t.Errorf("ciphertext %d is %x, expected %x", index, ciphertext, vector.Ciphertexts[index])
		}
		if !bytes.Equal(plaintexts[index].Payload, payload) {
			t.Errorf("payload %d is %x, expected %x", index, plaintexts[index].Payload, payload)
		}
	}
}
