package seal

import (
	"cmp"
	"encoding/binary"

	"meridian.example/meridian/ledger"
)

// RequestTag is equal for all repetitions of one request, and otherwise pseudorandom.
type RequestTag [requestTagSize]byte

// ComputeRequestTag returns the tag of the request with seed.
func ComputeRequestTag(seed [32]byte) RequestTag {
	mac := computeMAC(seed[:], "seal/request-tag")
	return RequestTag(mac[:])
}

// ComputeRequestID is equal for records that one author sealed with one tag and body,
// even if keys, packing or the compressor, and therefore all entries, differed.
func ComputeRequestID(author uint32, tag RequestTag, body []byte) ledger.Hash {
	return ledger.ComputeHash("seal/request-id", append(binary.BigEndian.AppendUint32(nil, author), tag[:]...), body)
}

// IDKey turns the request tags of records that were submitted together into the salts of their
// IDs. A request tag survives a key rotation and an ID key does not, so a retired key file cannot
// compute later IDs. The zero value, which packs of version 1 use, leaves the tags as they are.
type IDKey [16]byte

// IDSalt hides a packed record's author and body in its ID. A disclosure reveals it.
type IDSalt [16]byte

// ComputeSalt returns the salt of the record with tag.
func (k IDKey) ComputeSalt(tag RequestTag) IDSalt {
	if k == (IDKey{}) {
		return IDSalt(tag)
	}
	mac := computeMAC(k[:], "seal/id-salt", tag[:])
	return IDSalt(mac[:])
}

// computeLeaf returns a packed record's Merkle leaf.
func computeLeaf(ledgerID ledger.Hash, author uint32, salt IDSalt, body []byte) ledger.Hash {
	salted := ComputeRequestID(author, RequestTag(salt), body)
	return ledger.ComputeHash("seal/pack-leaf", ledgerID[:], salted[:])
}

// Draft is a record to be sealed.
type Draft struct {
	// Seed is secret and uniformly random, or a pseudorandom function of the request.
	Seed [32]byte
	// Tag, unless zero, replaces ComputeRequestTag(Seed).
	Tag RequestTag
	// IDKey is used only in a pack.
	IDKey IDKey
	Body  []byte
}

func (d Draft) getTag() RequestTag { return cmp.Or(d.Tag, ComputeRequestTag(d.Seed)) }
