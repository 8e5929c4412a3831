package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/multihash"
)

// MaxPayloadSize is the size limit of an entry's payload: 1,024 bytes.
const MaxPayloadSize = envelope.MaxPayloadSize

// entryOverhead is the encoded size of an entry without its payload.
const entryOverhead = len(PublicKey{}) + 2

const entryLabel = "entry"

// Entry is one record of the ledger.
type Entry struct {
	// PublicKey is a one-time Ed25519 key that is unrelated to the author's keys.
	PublicKey PublicKey `json:"public_key"`
	Payload   []byte    `json:"payload"`
}

// ID returns the hash that identifies the entry.
func (e Entry) ID() Hash { return ComputeHash(entryLabel, e.PublicKey[:], e.Payload) }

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

// computeEntryIDs returns Entry.ID of each entry.
func computeEntryIDs(entries []Entry) []Hash {
	ids := make([]Hash, len(entries))
	multihash.SumMessages(ids, func(buffer []byte, index int) []byte {
		return appendHashPart(appendHashPart(appendHashLabel(buffer, entryLabel), entries[index].PublicKey[:]), entries[index].Payload)
	})
	return ids
}

// ComputeEntriesRoot returns the RFC 6962 Merkle tree hash of ids.
func ComputeEntriesRoot(ids []Hash) Hash {
	const leafPrefix, nodePrefix = 0, 1
	if len(ids) == 0 {
		return sha256.Sum256(nil)
	}
	level := make([]Hash, len(ids))
	multihash.SumMessages(level, func(buffer []byte, index int) []byte { return append(append(buffer, leafPrefix), ids[index][:]...) })
	for len(level) > 1 {
		pairCount := len(level) / 2
		multihash.SumMessages(level[:pairCount], func(buffer []byte, index int) []byte {
			return append(append(append(buffer, nodePrefix), level[2*index][:]...), level[2*index+1][:]...)
		})
		// A node without a sibling moves up unchanged.
		level = append(level[:pairCount], level[2*pairCount:]...)
	}
	return level[0]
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
