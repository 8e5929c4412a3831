package envelope

import (
	"encoding/binary"
	"testing"

	"meridian.example/meridian/internal/crypto/keystream"
)

func TestAlteredPaddingIsRefused(t *testing.T) {
	const payloadSize = 137
	var key [CipherKeySize]byte
	ciphertext := make([]byte, CiphertextSize)
	body := ciphertext[bodyOffset:proofOffset]
	binary.BigEndian.PutUint16(body[lengthOffset:], payloadSize)
	keystream.Apply(&key, 0, body, body)
	encrypted := (*[EncryptedEntrySize]byte)(AppendEncryptedEntry(nil, ciphertext))
	if _, payload := DecryptEntry(new(EntryBuffer), key, encrypted); len(payload) != payloadSize {
		t.Fatalf("the payload has %d bytes, expected %d", len(payload), payloadSize)
	}
	for offset := EncryptedEntrySize - MaxPayloadSize + payloadSize; offset < EncryptedEntrySize; offset++ {
		encrypted[offset] ^= 1
		if _, payload := DecryptEntry(new(EntryBuffer), key, encrypted); payload != nil {
			t.Fatalf("an entry with a flipped bit at offset %d is accepted", offset)
		}
		encrypted[offset] ^= 1
	}
}
