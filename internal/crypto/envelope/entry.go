package envelope

import (
	"crypto/ed25519"

	"meridian.example/meridian/internal/crypto/keystream"
)

// EncryptedEntrySize is the size of the part of a ciphertext that holds its entry:
// the encrypted body without its signature.
const EncryptedEntrySize = bodySize - ed25519.SignatureSize

// AppendEncryptedEntry appends that part of ciphertext, which has CiphertextSize bytes.
func AppendEncryptedEntry(output, ciphertext []byte) []byte {
	body := ciphertext[bodyOffset:proofOffset]
	return append(append(output, body[:signatureOffset]...), body[lengthOffset:]...)
}

// EntryBuffer holds a decrypted entry.
type EntryBuffer [bodySize]byte

// DecryptEntry decrypts a result of AppendEncryptedEntry with its Plaintext.CipherKey. payload
// is part of body. The result is not authenticated: a wrong key gives a wrong or nil payload. Altered
// padding gives nil, or whoever alters bytes on the path could learn the payload's length from its acceptance.
func DecryptEntry(body *EntryBuffer, key [CipherKeySize]byte, encrypted *[EncryptedEntrySize]byte) (publicKey [ed25519.PublicKeySize]byte, payload []byte) {
	copy(body[:], encrypted[:signatureOffset])
	copy(body[lengthOffset:], encrypted[signatureOffset:])
	keystream.Apply(&key, 0, body[:], body[:])
	return splitBody(body[:])
}
