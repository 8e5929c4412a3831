package delivery

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// EntryKeySize is the size of an entry's cipher key and its one-time public key, in that order.
const EntryKeySize = len(attempt.CipherKey{}) + len(ledger.PublicKey{})

// lengthFieldSize is the offset of the payload in an encrypted entry.
const lengthFieldSize = attempt.EncryptedPayloadSize - attempt.MaxPayloadSize

// Announcement is a certified header, and what turns a content into its block.
type Announcement struct {
	// Block has neither entries nor a change.
	Block     ledger.Summary
	ContentID ContentID
	// IsEncrypted is false if the content is the encoded block.
	IsEncrypted bool
	// Keys has EntryKeySize bytes for each encrypted entry. They are zero if the block drops the entry.
	// A member that takes no stripe from the worker gets none.
	Keys          []byte
	PaddingDigest PaddingDigest
}

// PaddingDigest covers the bytes of encrypted entries that their block does not: length fields, padding and
// dropped entries. Stripes travel outside TLS, so a party on the path could otherwise alter
// one byte, and learn a payload's length from whether the member accepts the block.
type PaddingDigest [16]byte

type announcementHeader struct {
	ContentID           ContentID
	PaddingDigest       PaddingDigest
	IsEncrypted         bool
	BlockSize, KeysSize uint32
}

const announcementHeaderSize = 41

// GetAnnouncementSize returns the size of an encoded Announcement that is padded to keyCount keys.
func GetAnnouncementSize(keyCount int) int {
	return announcementHeaderSize + ledger.MaxSummarySize(0) + keyCount*EntryKeySize
}

// Encode returns the encoding of a, padded to at least keyCount keys.
func (a *Announcement) Encode(keyCount int) []byte {
	block := must.Get(a.Block.MarshalBinary())
	encoded := make([]byte, GetAnnouncementSize(max(keyCount, len(a.Keys)/EntryKeySize)))
	must.Get(binary.Encode(encoded, binary.BigEndian, announcementHeader{a.ContentID, a.PaddingDigest, a.IsEncrypted, uint32(len(block)), uint32(len(a.Keys))}))
	copy(encoded[announcementHeaderSize:], block)
	copy(encoded[announcementHeaderSize+len(block):], a.Keys)
	return encoded
}

// DecodeAnnouncement decodes an untrusted announcement. The result shares no memory with encoded.
func DecodeAnnouncement(encoded []byte) (*Announcement, error) {
	var header announcementHeader
	if _, err := binary.Decode(encoded, binary.BigEndian, &header); err != nil {
		return nil, fmt.Errorf("decode an announcement of %d bytes: %w", len(encoded), err)
	}
	body := encoded[announcementHeaderSize:]
	if uint64(header.BlockSize)+uint64(header.KeysSize) > uint64(len(body)) {
		return nil, fmt.Errorf("announcement declares %d and %d bytes, and holds %d", header.BlockSize, header.KeysSize, len(body))
	}
	a := &Announcement{ContentID: header.ContentID, PaddingDigest: header.PaddingDigest, IsEncrypted: header.IsEncrypted, Keys: bytes.Clone(body[header.BlockSize:][:header.KeysSize])}
	return a, a.Block.UnmarshalBinary(body[:header.BlockSize])
}

// openContent returns the block of a, which the caller must verify. buffer is nil, or the node
// buffer that holds the block's payloads.
func (a *Announcement) openContent(content []byte) (block *ledger.Block, buffer []byte, err error) {
	block = &ledger.Block{}
	if a.IsEncrypted {
		var digest PaddingDigest
		block.Entries, digest, err = decryptEntries(content, a.Keys, func(size int) []byte {
			buffer = node.AcquireBuffer(size)
			return buffer
		})
		if digest != a.PaddingDigest && len(block.Entries) > 0 {
			// The block then fails the same check as one with an altered payload, after the same time.
			block.Entries[0].Payload = digest[:]
		}
	} else {
		err = block.UnmarshalBinary(content)
	}
	block.Header, block.Certificate = a.Block.Header, a.Block.Certificate
	return block, buffer, err
}

// EncodeContent returns the content of block for a worker that lacks its candidate, and sets the fields of
// a that open it. All workers get the same result, and the stripes need TLS, because the cipher key is a constant.
func (a *Announcement) EncodeContent(block *ledger.Block) []byte {
	// Only an earlier release can have ordered an empty payload.
	if block.Change != nil || slices.ContainsFunc(block.Entries, func(entry ledger.Entry) bool { return len(entry.Payload) == 0 }) {
		return must.Get(block.MarshalBinary())
	}
	key, content := attempt.CipherKey{1}, make([]byte, len(block.Entries)*attempt.EncryptedPayloadSize)
	for index, entry := range block.Entries {
		(*attempt.EncryptedPayload)(content[index*attempt.EncryptedPayloadSize:]).Encrypt(&key, entry.Payload)
		a.Keys = append(append(a.Keys, key[:]...), entry.PublicKey[:]...)
	}
	_, digest, err := DecryptEntries(content, a.Keys)
	must.Succeed(err)
	a.IsEncrypted, a.PaddingDigest = true, digest
	return content
}

// DecryptEntries applies the Keys of an Announcement to encrypted entries. The caller must
// check the result against a certified header.
func DecryptEntries(encrypted, keys []byte) ([]ledger.Entry, PaddingDigest, error) {
	return decryptEntries(encrypted, keys, func(size int) []byte { return make([]byte, size) })
}

// decryptEntries returns payloads within the result of one call of allocate.
func decryptEntries(encrypted, keys []byte, allocate func(size int) []byte) ([]ledger.Entry, PaddingDigest, error) {
	count := len(keys) / EntryKeySize
	if len(keys) != count*EntryKeySize || len(encrypted) != count*attempt.EncryptedPayloadSize {
		return nil, PaddingDigest{}, fmt.Errorf("content has %d bytes of entries and %d bytes of keys, expected %d and %d for each entry",
			len(encrypted), len(keys), attempt.EncryptedPayloadSize, EntryKeySize)
	}
	entries, buffers, padding := make([]ledger.Entry, 0, count), allocate(len(encrypted)), sha256.New()
	for index := range count {
		entry, payloadEnd := (*attempt.EncryptedPayload)(encrypted[index*attempt.EncryptedPayloadSize:]), lengthFieldSize
		if key := (*attempt.CipherKey)(keys[index*EntryKeySize:]); *key != (attempt.CipherKey{}) {
			payload := entry.Decrypt(key, (*attempt.EncryptedPayload)(buffers[index*attempt.EncryptedPayloadSize:]))
			entries = append(entries, ledger.Entry{PublicKey: ledger.PublicKey(keys[index*EntryKeySize+len(key):]), Payload: payload})
			payloadEnd += len(payload)
		}
		padding.Write(entry[:lengthFieldSize])
		padding.Write(entry[payloadEnd:])
	}
	return entries, PaddingDigest(padding.Sum(nil)), nil
}
