package seal

import (
	"cmp"
	"encoding/binary"
	"slices"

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

// IDKey turns the request tags of a pack into the salts of its records' IDs. A request tag
// survives a key rotation and an ID key does not, so a retired key file cannot compute later IDs.
// The zero value, which packs of version 1 use, leaves the tags as they are.
type IDKey [16]byte

// DeriveIDKey returns the ID key for records to the members recipientNames, in ascending order.
// A recipient thus learns only the keys of records that it receives.
func DeriveIDKey(authorSecret [32]byte, ledgerID ledger.Hash, recipientNames []string) IDKey {
	inputs := [][]byte{ledgerID[:]}
	for _, name := range recipientNames {
		inputs = append(inputs, []byte(name))
	}
	mac := computeMAC(authorSecret[:], "seal/id-key", inputs...)
	return IDKey(mac[:])
}

// FindIDKey returns the key under which draft has the packed ID id. If there is none, it
// returns that of the current secret, which is the last of authorSecrets.
func FindIDKey(draft Draft, ledgerID ledger.Hash, author uint32, id ledger.Hash, authorSecrets [][32]byte, recipientNames []string) IDKey {
	keys := []IDKey{{}}
	for _, secret := range authorSecrets {
		keys = append(keys, DeriveIDKey(secret, ledgerID, recipientNames))
	}
	for _, draft.IDKey = range slices.Backward(keys[:len(keys)-1]) {
		if id != (ledger.Hash{}) && draft.ComputePackedID(ledgerID, author) == id {
			return draft.IDKey
		}
	}
	return keys[len(keys)-1]
}

// IDSalt hides a packed record's author and body in its ID. A disclosure reveals it.
type IDSalt [16]byte

func (k IDKey) computeSalt(tag RequestTag) IDSalt {
	if k == (IDKey{}) {
		return IDSalt(tag)
	}
	mac := computeMAC(k[:], "seal/id-salt", tag[:])
	return IDSalt(mac[:])
}

// ComputePackedID returns the ID that a record has in any pack.
func ComputePackedID(ledgerID ledger.Hash, author uint32, salt IDSalt, body []byte) ledger.Hash {
	return ledger.ComputePackedID(computeLeaf(ledgerID, author, salt, body))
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

// ComputePackedID returns the ID that d has in any pack of author.
func (d Draft) ComputePackedID(ledgerID ledger.Hash, author uint32) ledger.Hash {
	return ledger.ComputePackedID(d.computeLeaf(ledgerID, author))
}

func (d Draft) computeLeaf(ledgerID ledger.Hash, author uint32) ledger.Hash {
	return computeLeaf(ledgerID, author, d.IDKey.computeSalt(d.getTag()), d.Body)
}
