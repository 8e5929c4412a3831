package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/meridian/internal/crypto/envelope"
)

// MaxPayloadSize is the size limit of an entry's payload: 1,024 bytes.
const MaxPayloadSize = envelope.MaxPayloadSize

// entryOverhead is the encoded size of an entry without its payload.
const entryOverhead = len(PublicKey{}) + 2

// Entry is one record of the ledger.
type Entry struct {
	// PublicKey is a one-time Ed25519 key that is unrelated to the author's keys.
	PublicKey PublicKey `json:"public_key"`
	Payload   []byte    `json:"payload"`
}

// ID returns the hash that identifies the entry.
func (e Entry) ID() Hash { return ComputeHash("entry", e.PublicKey[:], e.Payload) }

func appendEntry(buffer []byte, e Entry) []byte {
	buffer = append(buffer, e.PublicKey[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(e.Payload)))
	return append(buffer, e.Payload...)
}

func (d *decoder) readEntry() (e Entry) {
	d.readArray(e.PublicKey[:])
	size := int(d.readUint16())
	if err := checkPayloadSize(size); err != nil {
		d.setError("%w", err)
	}
	e.Payload = d.readBytes(size)
	return e
}

func checkPayloadSize(size int) error { return checkRange("payload size", size, 0, MaxPayloadSize) }

func computeEntryIDs(entries []Entry) []Hash {
	ids := make([]Hash, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID()
	}
	return ids
}

// ComputeEntriesRoot returns the RFC 6962 Merkle tree hash of ids.
func ComputeEntriesRoot(ids []Hash) Hash {
	return Hash(computeTreeHash(ids, func(id Hash) Hash { return id }))
}

// computeTreeHash equals tlog.TreeHash, but needs no storage for the tree.
func computeTreeHash[T any](leaves []T, getID func(T) Hash) tlog.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		id := getID(leaves[0])
		return tlog.RecordHash(id[:])
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return tlog.NodeHash(computeTreeHash(leaves[:split], getID), computeTreeHash(leaves[split:], getID))
}

func verifyInclusion(header *Header, id Hash, index int, proof []Hash) error {
	return tlog.CheckRecord(convertHashes[tlog.Hash](proof),
		int64(header.EntryCount), tlog.Hash(header.EntriesRoot), int64(index), tlog.RecordHash(id[:]))
}

func convertHashes[To, From ~[sha256.Size]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for index, hash := range hashes {
		converted[index] = To(hash)
	}
	return converted
}
