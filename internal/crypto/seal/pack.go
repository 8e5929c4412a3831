package seal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// The layout of an entry of a pack. In the entry layer, it is a complete message of one entry
// with encodingPack. Its data field and request tag hold a commitment and the pack layer:
//
//	data || request tag = masked commitment || ChaCha20(part)
//	part                = header || ID of the next entry || contents   (every entry but the last)
//	part                = header || contents || zeros                  (the last entry)
//
// Each entry is signed and commits to all records, so a receipt or a disclosure needs only one,
// and shows neither the other entries nor their number. The commitment is masked with the entry
// layer's keystream, so that it appears in the payload as it is, and a receipt needs no key.
const (
	packVersion = 2

	commitmentSize   = len(ledger.Hash{})
	partSize         = lastDataSize - commitmentSize + requestTagSize
	partDataSize     = partSize - dataOffset
	lastPartDataSize = partSize - headerSize
)

// MaxPackEntryCount limits the entries of a pack. It is a whole number of rounds' writes, and
// enough for the largest record.
const MaxPackEntryCount = 12 * ledger.MaxWriteCount

// getPackCapacity returns the size of the contents that entryCount entries hold.
func getPackCapacity(entryCount int) int { return (entryCount-1)*partDataSize + lastPartDataSize }

// countParts returns the number of entries for contents of size bytes.
func countParts(size int) int { return 1 + max(0, size-lastPartDataSize+partDataSize-1)/partDataSize }

// Pack is the result of EncryptPack.
type Pack struct {
	Entries []Entry
	// IDs[i] is the ID of drafts[i]. The further drafts did not fit.
	IDs []ledger.Hash
}

// EncryptPack compresses and seals a nonempty prefix of drafts together.
func (p Parties) EncryptPack(drafts []Draft) (Pack, error) {
	return p.encryptPrefix(drafts, len(drafts), MaxPackEntryCount)
}

// EncryptIsolatedPack is EncryptPack for records from different sources. It compresses each by
// itself, so that the number of entries does not show whether they are similar. The pack exceeds
// maxEntryCount entries only if drafts[0] alone does.
func (p Parties) EncryptIsolatedPack(drafts []Draft, maxEntryCount int) (Pack, error) {
	return p.encryptPrefix(drafts, 1, min(max(maxEntryCount, 1), MaxPackEntryCount))
}

// encryptPrefix compresses up to groupSize drafts together.
func (p Parties) encryptPrefix(drafts []Draft, groupSize, maxEntryCount int) (Pack, error) {
	drafts, err := selectDrafts(drafts)
	if err != nil {
		return Pack{}, err
	}
	contents := fitContents(drafts, groupSize, maxEntryCount, p.Yield)
	if contents.recordCount == 0 {
		contents = fitContents(drafts[:1], 1, MaxPackEntryCount, p.Yield)
	}
	var ids, leaves []ledger.Hash
	for _, draft := range drafts[:contents.recordCount] {
		p.Yield.call()
		leaf := draft.computeLeaf(p.LedgerID, p.Author)
		ids, leaves = append(ids, ledger.ComputePackedID(leaf)), append(leaves, leaf)
	}
	entries, err := p.encryptContents(drafts[0].Seed, contents.encode(drafts), leaves)
	return Pack{Entries: entries, IDs: ids}, err
}

// selectDrafts returns the prefix of drafts that one pack could hold at the best compression.
func selectDrafts(drafts []Draft) ([]Draft, error) {
	if len(drafts) == 0 {
		return nil, errors.New("pack has no records")
	}
	expandedSize := 0
	for index, draft := range drafts {
		if err := validateBodySize(len(draft.Body)); err != nil {
			return nil, err
		}
		expandedSize += integerSize + len(draft.Body)
		if index == ledger.MaxPackRecordCount || expandedSize > maxExpandedSize {
			return drafts[:index], nil
		}
	}
	return drafts, nil
}

// encryptContents returns the entries of a pack whose commitments have leaves.
func (p Parties) encryptContents(seed [32]byte, contents []byte, leaves []ledger.Hash) ([]Entry, error) {
	entryCount := countParts(len(contents))
	// The leaves cover the author's index. No stream of a single record is as short as a hash.
	digest := ledger.ComputeHash("seal/pack-contents", contents, leaves[0][:])
	prepared, err := p.prepareEntries(packLayer, seed, digest[:], entryCount)
	if err != nil {
		return nil, err
	}
	root := buildPaddedTree(prepared[0].keys.Pack, leaves).getRoot()
	padded := slices.Concat(contents, make([]byte, getPackCapacity(entryCount)-len(contents)))
	return encryptChain(prepared, packVersion, padded, partDataSize, func(entry *preparedEntry, part []byte) Entry {
		p.Yield.call()
		return p.encryptPart(entry, part, root)
	}), nil
}

// encryptPart applies both layers to part, which it overwrites.
func (p Parties) encryptPart(entry *preparedEntry, part []byte, root ledger.Hash) Entry {
	packLayer.applyKeystream(entry.keys.Pack, entry.binding, part)
	tagOffset := partSize - requestTagSize
	data := append(computeMaskedCommitment(entry.keys, entry.binding[:], ledger.MaxPackRecordCount, root), part[:tagOffset]...)
	return p.encryptStream([]preparedEntry{*entry}, p.buildStream(RequestTag(part[tagOffset:]), encodingPack, data))[0]
}

// computeCommitmentSalt keeps somebody who knows the root from recognizing an entry's commitment.
func computeCommitmentSalt(packKey Key) ledger.Hash { return computeMAC(packKey[:], "seal/pack-salt") }

// computeMaskedCommitment returns the data that keys encrypt to the commitment to root, in the
// first of the entries with bindings.
func computeMaskedCommitment(keys Keys, bindings []byte, leafCount int, root ledger.Hash) []byte {
	commitment := ledger.ComputePackCommitment(bindings, leafCount, root, computeCommitmentSalt(keys.Pack))
	offset := getDataOffset(len(bindings) == len(ledger.Hash{}))
	text := slices.Concat(make([]byte, offset), commitment[:])
	entryLayer.applyKeystream(keys.Entry, ledger.Hash(bindings), text)
	return text[offset:]
}

func (m *Message) decodePack() ([]OpenedRecord, PackProver, error) {
	var contents []byte
	for _, fragment := range m.fragments {
		contents = append(contents, fragment.getData()...)
	}
	records, padding, err := parseRecords(contents, len(IDKey{}), getExpansionLimit(len(m.fragments)), m.opener.Yield)
	if err != nil {
		return nil, nil, err
	}
	if !isZero(padding) {
		return nil, nil, errors.New("pack padding is not zero")
	}
	tree := buildPaddedTree(m.fragments[0].Keys.Pack, m.identifyRecords(records))
	for index, fragment := range m.fragments {
		if !bytes.HasPrefix(m.streams[index].data, computeMaskedCommitment(fragment.Keys, fragment.Binding[:], ledger.MaxPackRecordCount, tree.getRoot())) {
			return nil, nil, fmt.Errorf("commitment of entry %d does not match the pack's records", index)
		}
	}
	return records, func(recordIndex, entryIndex int) (*ledger.PackProof, error) {
		return tree.proveLeaf(recordIndex, computeCommitmentSalt(m.fragments[entryIndex].Keys.Pack))
	}, nil
}

// identifyRecords sets the IDs of the records of a pack, and returns their leaves.
func (m *Message) identifyRecords(records []OpenedRecord) []ledger.Hash {
	leaves := make([]ledger.Hash, len(records))
	for index := range records {
		m.opener.Yield.call()
		record := &records[index]
		record.RequestID = ComputeRequestID(m.Author, record.Tag, record.Body)
		leaves[index] = computeLeaf(m.opener.LedgerID, m.Author, record.IDSalt, record.Body)
		record.ID = ledger.ComputePackedID(leaves[index])
	}
	return leaves
}
