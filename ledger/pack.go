package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// The part of the format of sealed entries that can be checked without a key.
// docs/records.md specifies the rest.
const (
	// SealSlotsSize is the size of the recipients' slots at the start of a sealed payload.
	SealSlotsSize = 128
	// MaxPackRecordCount limits the number of records that are sealed together.
	MaxPackRecordCount = 1024
	// PackVersion is the version of the packs that members write.
	PackVersion = 3

	sealHeaderSize = 11
)

// ComputeSealBinding commits to a sealed entry's ledger, one-time key and slots.
func ComputeSealBinding(ledgerID Hash, oneTimeKey PublicKey, slots []byte) Hash {
	return ComputeHash("seal/binding", ledgerID[:], oneTimeKey[:], slots)
}

// ComputePackedID returns the ID of the packed record with the Merkle leaf leaf.
func ComputePackedID(leaf Hash) Hash { return ComputeHash("seal/packed-id", leaf[:]) }

// ComputeEntryCommitment returns the start of the payload of an entry whose pack has the Merkle root root.
func ComputeEntryCommitment(root, salt Hash) Hash {
	return ComputeHash("seal/3/commitment", root[:], salt[:])
}

// ComputePackCommitment returns the value by which the first entry of a pack of version 1 or 2 commits to
// all its entries and records. bindings is the concatenation of the entries' bindings.
func ComputePackCommitment(bindings []byte, recordCount int, root, salt Hash) Hash {
	return ComputeHash("seal/pack-commitment", bindings, appendCount(nil, recordCount), root[:], salt[:])
}

// PackProof shows that a pack commits to one record. It reveals neither an author, a body
// nor another record's ID. Only that of a pack of version 1 reveals the number of records.
type PackProof struct {
	// Version is PackVersion, or 0 for a pack of version 1 or 2.
	Version int `json:"version,omitempty"`
	// Leaf is the salted hash of the record's author and body.
	Leaf        Hash `json:"leaf"`
	Index       int  `json:"index"`
	RecordCount int  `json:"record_count"`
	// Proof is the RFC 6962 audit path from Leaf to Root.
	Proof []Hash `json:"proof"`
	Root  Hash   `json:"root"`
	Salt  Hash   `json:"salt"`
}

// PackTree is the Merkle tree of a pack.
type PackTree struct {
	Leaves []Hash
	Salt   Hash

	tree lazy[merkleTree]
}

// ProveRecord returns the proof of Leaves[index].
func (t *PackTree) ProveRecord(index int) (*PackProof, error) {
	tree := t.tree.getValue(func() merkleTree { return buildMerkleTree(t.Leaves) })
	root, rootErr := tlog.TreeHash(tree.leafCount, tree)
	proof, err := tree.proveLeaf(index)
	if err := errors.Join(rootErr, err); err != nil {
		return nil, fmt.Errorf("prove record %d of %d: %w", index, len(t.Leaves), err)
	}
	return &PackProof{Leaf: t.Leaves[index], Index: index, RecordCount: len(t.Leaves), Proof: proof, Root: Hash(root), Salt: t.Salt}, nil
}

// Verify checks that entries commit to p.Leaf. They are one entry of a pack, or all entries of a
// pack of version 1, in order.
func (p *PackProof) Verify(ledgerID Hash, entries []IncludedEntry) error {
	if err := checkRange("record_count", p.RecordCount, 1, MaxPackRecordCount); err != nil {
		return err
	}
	if tlog.CheckRecord(convertHashes[tlog.Hash](p.Proof), int64(p.RecordCount), tlog.Hash(p.Root), int64(p.Index), tlog.RecordHash(p.Leaf[:])) != nil {
		return fmt.Errorf("proof does not show leaf %s at index %d of the pack", p.Leaf, p.Index)
	}
	switch p.Version {
	case 0:
		return p.verifyVersion1Commitment(ledgerID, entries)
	case PackVersion:
		return p.verifyCommitment(entries)
	}
	return fmt.Errorf("pack has version %d, expected none or %d", p.Version, PackVersion)
}

func (p *PackProof) verifyCommitment(entries []IncludedEntry) error {
	if len(entries) != 1 || len(entries[0].Payload) != MaxPayloadSize || p.RecordCount != MaxPackRecordCount {
		return fmt.Errorf("proof has %d entries and record_count %d, expected one entry of %d bytes and %d", len(entries), p.RecordCount, MaxPayloadSize, MaxPackRecordCount)
	}
	if Hash(entries[0].Payload) != ComputeEntryCommitment(p.Root, p.Salt) {
		return fmt.Errorf("the entry does not commit to the pack with root %s", p.Root)
	}
	return nil
}

// verifyVersion1Commitment also serves version 2, in which each entry is like a pack of version 1.
func (p *PackProof) verifyVersion1Commitment(ledgerID Hash, entries []IncludedEntry) error {
	var bindings []byte
	for index, entry := range entries {
		if len(entry.Payload) != MaxPayloadSize {
			return fmt.Errorf("entry %d of the pack has %d bytes, expected %d", index, len(entry.Payload), MaxPayloadSize)
		}
		binding := ComputeSealBinding(ledgerID, entry.PublicKey, entry.Payload[:SealSlotsSize])
		bindings = append(bindings, binding[:]...)
	}
	// The commitment starts the data field, which follows the next entry's ID if there is one.
	offset := SealSlotsSize + sealHeaderSize
	if len(entries) > 1 {
		offset += len(Hash{})
	}
	commitment := ComputePackCommitment(bindings, p.RecordCount, p.Root, p.Salt)
	if len(entries) == 0 || !bytes.HasPrefix(entries[0].Payload[offset:], commitment[:]) {
		return fmt.Errorf("the %d entries do not commit to the pack with root %s", len(entries), p.Root)
	}
	return nil
}
