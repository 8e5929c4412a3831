package seal

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Points of small order and invalid encodings must not disturb the other keys of the block.
func TestConvertPublicKeysMatchesLibrary(t *testing.T) {
	encoded := must.Get(ledger.ParseHash("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	torsionGenerator, point := must.Get(new(edwards25519.Point).SetBytes(encoded[:])), edwards25519.NewIdentityPoint()
	var entries []ledger.Entry
	for index := range byte(200) {
		entries = append(entries,
			ledger.Entry{PublicKey: ledger.PublicKey(ledger.ComputeHash("test/point", []byte{index}))},
			ledger.Entry{PublicKey: ledger.PublicKey(point.Add(point, torsionGenerator).Bytes())})
	}
	for index, actual := range convertPublicKeys(entries) {
		expected, err := new(edwards25519.Point).SetBytes(entries[index].PublicKey[:])
		if err == nil && !bytes.Equal(actual[:], expected.BytesMontgomery()) {
			t.Errorf("key %s converts to %x, expected %x", entries[index].PublicKey, actual, expected.BytesMontgomery())
		}
	}
}

func TestHMACAndHKDFMatchLibrary(t *testing.T) {
	for seed := range byte(200) {
		key, message := generateBytes(seed, int(seed)%65), generateBytes(seed+1, int(seed))
		mac := hmac.New(sha256.New, key)
		mac.Write(message)
		if actual := computeHMAC(key, message); !bytes.Equal(actual[:], mac.Sum(nil)) {
			t.Fatalf("HMAC of %x under %x is %x, expected %x", message, key, actual, mac.Sum(nil))
		}
		exchange := agreement{sharedSecret: [32]byte(generateBytes(seed, 32))}
		info := ledger.ComputeHash(slotsLabel, exchange.ledgerID[:], exchange.oneTimeKey[:], exchange.recipient[:])
		expected := must.Get(hkdf.Key(sha256.New, exchange.sharedSecret[:], nil, string(info[:]), slotsSize))
		if actual := exchange.deriveSlotMasks(slotsLabel); !bytes.Equal(actual, expected) {
			t.Fatalf("masks are %x, expected %x", actual, expected)
		}
	}
}
