package seal

import (
	"crypto/ed25519"
	"crypto/sha256"

	"meridian.example/meridian/ledger"
)

// The files old_*.go read the formats of the first four releases: single records, and packs of versions 1 and 2.
// Only single records can still be written, which recognizes a request that such a release has saved.
//
// The layout of an entry:
//
//	payload   = slots || ChaCha20(plaintext) || MAC
//	plaintext = header || ID of the next entry || data    (every entry but the last)
//	plaintext = header || data || trailer                 (the last entry)
//	header    = version || index || count || record tag
//	trailer   = author || request tag || encoding || length || signature
//
// Each entry names its successor and the signature is in the last one, so any chain
// that contains one of an author's entries ends in that author's signature.
const (
	formatVersion = 1

	slotCount     = MaxRecipientCount
	entryKeySize  = slotsSize / slotCount
	slotsSize     = ledger.SealSlotsSize
	macOffset     = ledger.MaxPayloadSize - sha256.Size
	plaintextSize = macOffset - slotsSize

	versionOffset   = 0
	indexOffset     = 1
	countOffset     = 2
	recordTagOffset = 3
	recordTagSize   = 8
	headerSize      = recordTagOffset + recordTagSize
	dataOffset      = headerSize + len(ledger.Hash{})

	requestTagSize = 16
	trailerSize    = 4 + requestTagSize + 1 + 3 + ed25519.SignatureSize

	dataSize     = plaintextSize - dataOffset
	lastDataSize = plaintextSize - headerSize - trailerSize
)

// MaxEntryCount is the number of entries of the largest incompressible record.
const MaxEntryCount = 1 + (MaxRecordSize-lastDataSize+dataSize-1)/dataSize

// MayHaveOldEntries reports whether the block of header is one of the first four releases.
func MayHaveOldEntries(header *ledger.Header) bool { return header.GetVersion() < 3 }

// countEntries returns the number of entries for an encoded body of length bytes.
func countEntries(length int) int {
	return 1 + (length-lastDataSize+dataSize-1)/dataSize
}

// computeSignedDigest returns the digest that the author signs. bindings is the
// concatenation of all entries' bindings; stream is all data and the trailer up to
// the signature.
func computeSignedDigest(bindings, stream []byte) ledger.Hash {
	return ledger.ComputeHash("seal/signature", bindings, stream)
}
