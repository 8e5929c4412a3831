package seal

import (
	"bytes"

	"meridian.example/meridian/ledger"
)

// Keys decrypt one entry and nothing else.
type Keys struct {
	Entry Key
	// Pack is meaningful only in the first entry of a pack, all of whose records it decrypts.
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
}

// Plaintext is the decrypted part of a payload.
type Plaintext [plaintextSize]byte

// hasValidHeader also ties the record tag to the first entry, so that a sender cannot
// make a recipient traverse one long chain from many first entries.
func (f *Fragment) hasValidHeader() bool {
	index, count := int(f.Plaintext[indexOffset]), int(f.Plaintext[countOffset])
	return f.Plaintext[versionOffset] == formatVersion && index < count && count <= MaxEntryCount &&
		(index > 0 || bytes.Equal(f.Plaintext[recordTagOffset:headerSize], f.Binding[:recordTagSize]))
}

// IsFirst reports whether the fragment begins a message.
func (f *Fragment) IsFirst() bool { return f.Plaintext[indexOffset] == 0 }

// IsLast reports whether the fragment ends a message.
func (f *Fragment) IsLast() bool { return f.Plaintext[indexOffset]+1 == f.Plaintext[countOffset] }

// ComputeLink returns the value by which the preceding fragment refers to f.
func (f *Fragment) ComputeLink() ledger.Hash {
	return ledger.ComputeHash("seal/link", f.Plaintext[:headerSize], f.ID[:])
}

// GetNextID returns the ID of the following entry. f must not be the last.
func (f *Fragment) GetNextID() ledger.Hash { return ledger.Hash(f.Plaintext[headerSize:dataOffset]) }

// ComputeNextLink returns the link of the following fragment. f must not be the last.
func (f *Fragment) ComputeNextLink() ledger.Hash {
	next := Fragment{ID: f.GetNextID(), Plaintext: f.Plaintext}
	next.Plaintext[indexOffset]++
	return next.ComputeLink()
}

// getData returns the fragment's part of the data, followed by the trailer if it is the last.
func (f *Fragment) getData() []byte { return f.Plaintext[getDataOffset(f.IsLast()):] }

func getDataOffset(isLast bool) int {
	if isLast {
		return headerSize
	}
	return dataOffset
}
