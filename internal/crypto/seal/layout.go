package seal

import (
	"crypto/ed25519"

	"golang.org/x/crypto/chacha20"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// The layout of an entry, and of the data of all entries of a pack:
//
//	payload  = commitment || slots || ChaCha20(pack ID || index || count || data) || ChaCha20(author || signature)
//	slot     = view tag || masked entry key
//	all data = masked orders || contents || zeros
//
// Each entry is signed and commits to all records of its pack, so a proof needs only one entry, and
// a recipient attributes an entry before it stores it. The signature covers the ciphertext and has
// its own key, so a disclosure can reveal it alone.
const (
	slotsOffset      = len(ledger.Hash{})
	slotSize         = 1 + len(Key{})
	ciphertextOffset = slotsOffset + MaxRecipientCount*slotSize
	memberIndexSize  = 3
	authorOffset     = ledger.MaxPayloadSize - ed25519.SignatureSize - memberIndexSize

	entryHeaderSize = len(PackID{}) + 2
	// EntryDataSize is the number of bytes of Contents.Size that one entry holds.
	EntryDataSize = authorOffset - ciphertextOffset - entryHeaderSize

	contentsOffset = MaxRecipientCount * orderSize
)

// PackID is the pseudorandom secret that the entries of one pack share.
type PackID [16]byte

// computeSalt returns the salt of the commitment in the entry index.
func (id PackID) computeSalt(index int) ledger.Hash {
	return ledger.ComputeHash("seal/3/commitment-salt", id[:], []byte{byte(index)})
}

// DisclosureKeys decrypt an entry. They reveal no Order, no Note and no request tag.
type DisclosureKeys struct{ Signature, Data Key }

// DeriveDisclosureKeys returns the keys that derive from the entry key k.
func (k Key) DeriveDisclosureKeys() DisclosureKeys {
	digest := ledger.ComputeHash("seal/3/disclosure-keys", k[:])
	return DisclosureKeys{Signature: Key(digest[:]), Data: Key(digest[len(k):])}
}

// applyCipher returns text XOR the keystream of k. The nonce is zero because a key and a one-time key
// encrypt exactly one plaintext.
func (k Key) applyCipher(oneTimeKey ledger.PublicKey, text []byte) []byte {
	cipherKey, output := ledger.ComputeHash("seal/3/cipher-key", k[:], oneTimeKey[:]), make([]byte, len(text))
	var nonce [chacha20.NonceSize]byte
	must.Get(chacha20.NewUnauthenticatedCipher(cipherKey[:], nonce[:])).XORKeyStream(output, text)
	return output
}

// deriveTagKey returns the key of the request tags of a pack whose first entry has the key k.
func (k Key) deriveTagKey() Key {
	digest := ledger.ComputeHash("seal/3/tag-key", k[:])
	return Key(digest[:])
}

// slotMask is all that a recipient derives from its exchange with one entry.
type slotMask ledger.Hash

// deriveSlotMask covers recipientIndex, so that members that registered one seal key get unrelated slots.
func deriveSlotMask(sharedSecret *[32]byte, oneTimeKey, sealKey *ledger.PublicKey, recipientIndex uint32) slotMask {
	return slotMask(ledger.ComputeHash("seal/3/slot", sharedSecret[:], oneTimeKey[:], sealKey[:], encodeMemberIndex(recipientIndex)))
}

func (m *slotMask) getViewTag() byte     { return m[0] }
func (m *slotMask) getKeyMask() []byte   { return m[1:slotSize] }
func (m *slotMask) getOrderMask() []byte { return m[slotSize:][:orderSize] }

func encodeMemberIndex(index uint32) []byte {
	return []byte{byte(index >> 16), byte(index >> 8), byte(index)}
}

// deriveKeySeed returns the seed of the one-time key of the entry with commitment. The commitment is
// in the saved entry, so the author needs nothing else to derive the key again.
func deriveKeySeed(entrySecret [32]byte, ledgerID, commitment ledger.Hash) [32]byte {
	return computeMAC(entrySecret[:], "seal/3/one-time-key", ledgerID[:], commitment[:])
}

// deriveAuthorKeys returns the entry key and the key of the note.
func deriveAuthorKeys(entrySecret *[32]byte, oneTimeKey *ledger.PublicKey) (entryKey, noteKey Key) {
	digest := ledger.ComputeHash("seal/3/author", entrySecret[:], oneTimeKey[:])
	return Key(digest[:]), Key(digest[len(entryKey):])
}

// computeEntryDigest returns what the author signs. entry.Payload has the full size.
func computeEntryDigest(ledgerID ledger.Hash, entry ledger.Entry, author uint32) ledger.Hash {
	return ledger.ComputeHash("seal/3/signature", ledgerID[:], entry.PublicKey[:], entry.Payload[:authorOffset], encodeMemberIndex(author))
}
