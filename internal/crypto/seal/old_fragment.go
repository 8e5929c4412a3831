package seal

import (
	"bytes"
	"slices"

	"meridian.example/meridian/ledger"
)

// Keys are those of one entry.
type Keys struct {
	Entry Key
	// Pack decrypts the pack layer: of this entry, or of all entries of a pack of version 1.
	Pack Key
}

// Fragment is a decrypted entry. Anybody can have written it: only the signature of
// a complete chain of fragments identifies an author.
type Fragment struct {
	// ID is the ID of the entry.
	ID ledger.Hash
	// Binding commits to the entry's ledger, one-time key and slots.
	Binding   ledger.Hash
	Plaintext Plaintext
	Keys      Keys

	// In a pack of version 2, signed is the parsed Plaintext and part its decrypted pack layer.
	signed *signedStream
	part   []byte
}

// Plaintext is the decrypted entry layer of a payload.
type Plaintext [plaintextSize]byte

// getChainText returns the innermost layer, whose header and next ID link the entries.
func (f *Fragment) getChainText() []byte {
	if f.part != nil {
		return f.part
	}
	return f.Plaintext[:]
}

// hasValidHeader also ties the record tag to the first entry, so that a sender cannot
// make a recipient traverse one long chain from many first entries.
func (f *Fragment) hasValidHeader(version byte, maxCount int) bool {
	text := f.getChainText()
	index, count := int(text[indexOffset]), int(text[countOffset])
	return text[versionOffset] == version && index < count && count <= maxCount &&
		(index > 0 || bytes.Equal(text[recordTagOffset:headerSize], f.Binding[:recordTagSize]))
}

// openPackLayer sets Keys.Pack, and decrypts the pack layer if the keys are those of a pack of
// version 2. It returns f, or nil if f is nil or malformed.
func (f *Fragment) openPackLayer(packKey Key) *Fragment {
	if f == nil {
		return nil
	}
	f.Keys.Pack = packKey
	if packLayer.deriveKeys(packKey, f.Binding) != f.Keys {
		return f
	}
	if !f.IsFirst() || !f.IsLast() {
		return nil
	}
	signed, err := parseSignedStream([]*Fragment{f})
	if err != nil || signed.encoding != encodingPack || len(signed.data) != lastDataSize {
		return nil
	}
	f.signed, f.part = signed, slices.Concat(signed.data[commitmentSize:], signed.tag[:])
	packLayer.applyKeystream(packKey, f.Binding, f.part)
	if !f.hasValidHeader(packVersion, MaxPackEntryCount) {
		return nil
	}
	return f
}

// IsFirst reports whether the fragment begins a message.
func (f *Fragment) IsFirst() bool { return f.getChainText()[indexOffset] == 0 }

// IsLast reports whether the fragment ends a message.
func (f *Fragment) IsLast() bool {
	text := f.getChainText()
	return text[indexOffset]+1 == text[countOffset]
}

// ComputeLink returns the value by which the preceding fragment refers to f.
func (f *Fragment) ComputeLink() ledger.Hash {
	return computeLink([headerSize]byte(f.getChainText()), f.ID)
}

// GetNextID returns the ID of the following entry. f must not be the last.
func (f *Fragment) GetNextID() ledger.Hash { return ledger.Hash(f.getChainText()[headerSize:]) }

// ComputeNextLink returns the link of the following fragment. f must not be the last.
func (f *Fragment) ComputeNextLink() ledger.Hash {
	header := [headerSize]byte(f.getChainText())
	header[indexOffset]++
	return computeLink(header, f.GetNextID())
}

func computeLink(header [headerSize]byte, id ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("seal/link", header[:], id[:])
}

// getData returns what follows the header and the next ID.
func (f *Fragment) getData() []byte { return f.getChainText()[getDataOffset(f.IsLast()):] }

func getDataOffset(isLast bool) int {
	if isLast {
		return headerSize
	}
	return dataOffset
}
