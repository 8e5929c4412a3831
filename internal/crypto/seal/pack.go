package seal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

// The layout of a pack, which is a message with encodingPack and a zero request tag:
//
//	data     = masked commitment || slots of the pack key || ChaCha20(contents)
//	contents = record count || request tags || DEFLATE(size - 1 || body, for each record)
//
// The commitment is masked with the entry layer's keystream, so that it appears in the
// first payload as it is, and a receipt can open it without any key.
const (
	packSlotsOffset    = len(ledger.Hash{})
	packContentsOffset = packSlotsOffset + slotsSize
	maxContentsSize    = (MaxEntryCount-1)*dataSize + lastDataSize - packContentsOffset

	// integerSize is the size of the record count, and of each record's size.
	integerSize = 2
	// maxExpandedSize limits the decompressed part of a pack's contents.
	maxExpandedSize = 1 << 20
)

// getExpansionLimit returns how far a pack of entryCount entries may expand. No entry
// expands further than one of a single record can.
func getExpansionLimit(entryCount int) int {
	return min(maxExpandedSize, entryCount*(integerSize+MaxRecordSize))
}

// Pack is the result of EncryptPack.
type Pack struct {
	Entries []Entry
	// IDs[i] is the ID of drafts[i]. The further drafts did not fit.
	IDs []ledger.Hash
}

// EncryptPack seals a nonempty prefix of drafts together. If drafts[0] fits no pack, it is
// sealed as a single record.
func (p Parties) EncryptPack(drafts []Draft) (Pack, error) {
	drafts = drafts[:min(len(drafts), ledger.MaxPackRecordCount)]
	if len(drafts) == 0 {
		return Pack{}, errors.New("pack has no records")
	}
	for _, draft := range drafts {
		if err := validateBodySize(len(draft.Body)); err != nil {
			return Pack{}, err
		}
	}
	contents, recordCount := fitContents(drafts)
	if recordCount == 0 {
		entries, err := p.EncryptRecord(drafts[0])
		if err != nil {
			return Pack{}, err
		}
		return Pack{Entries: entries, IDs: []ledger.Hash{entries[0].ID()}}, nil
	}
	var ids, leaves []ledger.Hash
	for _, draft := range gate.All(drafts[:recordCount]) {
		leaf := computeLeaf(p.LedgerID, ComputeRequestID(p.Author, draft.getTag(), draft.Body))
		ids, leaves = append(ids, ledger.ComputePackedID(leaf)), append(leaves, leaf)
	}
	entries, err := p.encryptContents(drafts[0].Seed, contents, leaves)
	return Pack{Entries: entries, IDs: ids}, err
}

// fitContents encodes about as many of drafts as the limits of a pack permit.
func fitContents(drafts []Draft) (contents []byte, recordCount int) {
	var parts [][]byte
	var tags []byte
	expandedSizes := []int{0} // of each prefix of parts
	for _, draft := range gate.All(drafts) {
		size := expandedSizes[len(parts)] + integerSize + len(draft.Body)
		if size > maxExpandedSize {
			break
		}
		tag := draft.getTag()
		tags, expandedSizes = append(tags, tag[:]...), append(expandedSizes, size)
		parts = append(parts, append(binary.BigEndian.AppendUint16(nil, uint16(len(draft.Body)-1)), draft.Body...))
	}
	for len(parts) > 0 {
		compressed, count := compressParts(parts, maxContentsSize)
		contents = slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(count)), tags[:count*requestTagSize], compressed)
		limit := getExpansionLimit(countEntries(packContentsOffset + len(contents)))
		if len(contents) <= maxContentsSize && expandedSizes[count] <= limit {
			return contents, count
		}
		// The margin of 1% bounds the number of attempts when the records are uneven.
		estimate := min(count*maxContentsSize/len(contents), count*limit/expandedSizes[count]) * 99 / 100
		parts = parts[:min(count-1, max(estimate, 1))]
	}
	return nil, 0
}

// encryptContents returns the entries of a pack whose commitment has leaves.
func (p Parties) encryptContents(seed [32]byte, contents []byte, leaves []ledger.Hash) ([]Entry, error) {
	m, err := p.prepareMessage(seed, p.buildStream(RequestTag{}, encodingPack, slices.Concat(make([]byte, packContentsOffset), contents)))
	if err != nil {
		return nil, err
	}
	first, slots := &m.entries[0], m.stream[packSlotsOffset:packContentsOffset]
	var packKey Key
	expandSeed(computeMAC(m.secret[:], "seal/pack-seed"), packKey[:], slots)
	if p.AuthorSecret != [32]byte{} {
		packKey = packLayer.deriveAuthorKey(p.AuthorSecret, p.LedgerID, first.PublicKey)
	}
	first.writeSlots(packLayer, slots, packKey)
	packLayer.applyKeystream(packKey, first.binding, m.stream[packContentsOffset:][:len(contents)])
	copy(m.stream, computeMaskedCommitment(first.key, m.bindings, newPackTree(packKey, leaves)))
	return m.encryptEntries(p.AuthorKey), nil
}

// newPackTree salts the root, so that somebody who can guess every leaf still cannot
// recognize the commitment.
func newPackTree(packKey Key, leaves []ledger.Hash) *ledger.PackTree {
	return &ledger.PackTree{Leaves: leaves, Salt: computeMAC(packKey[:], "seal/pack-salt")}
}

// computeMaskedCommitment returns the data that firstKey encrypts to the commitment to tree.
func computeMaskedCommitment(firstKey Key, bindings []byte, tree *ledger.PackTree) []byte {
	commitment := ledger.ComputePackCommitment(bindings, len(tree.Leaves), ledger.ComputeEntriesRoot(tree.Leaves), tree.Salt)
	offset := getDataOffset(len(bindings) == len(ledger.Hash{}))
	text := slices.Concat(make([]byte, offset), commitment[:])
	entryLayer.applyKeystream(firstKey, ledger.Hash(bindings), text)
	return text[offset:]
}

func (m *Message) decodePack() ([]Record, *ledger.PackTree, error) {
	if len(m.data) < packContentsOffset {
		return nil, nil, fmt.Errorf("pack has %d bytes, expected at least %d", len(m.data), packContentsOffset)
	}
	contents := slices.Clone(m.data[packContentsOffset:])
	packLayer.applyKeystream(m.first.Keys.Pack, m.first.Binding, contents)
	records, err := parseContents(contents, getExpansionLimit(m.entryCount))
	if err != nil {
		return nil, nil, err
	}
	leaves := make([]ledger.Hash, len(records))
	for index, record := range gate.All(records) {
		records[index].RequestID = ComputeRequestID(m.Author, record.Tag, record.Body)
		leaves[index] = computeLeaf(m.ledgerID, records[index].RequestID)
		records[index].ID = ledger.ComputePackedID(leaves[index])
	}
	tree := newPackTree(m.first.Keys.Pack, leaves)
	if !bytes.HasPrefix(m.data, computeMaskedCommitment(m.first.Keys.Entry, m.bindings, tree)) {
		return nil, nil, errors.New("pack's commitment does not match its records")
	}
	return records, tree, nil
}

// parseContents returns the tags and bodies of a pack.
func parseContents(contents cryptobyte.String, expansionLimit int) ([]Record, error) {
	var count uint16
	var tags []byte
	if !contents.ReadUint16(&count) || count < 1 || count > ledger.MaxPackRecordCount || !contents.ReadBytes(&tags, int(count)*requestTagSize) {
		return nil, fmt.Errorf("pack has a record count of %d, expected 1 to %d with a request tag each", count, ledger.MaxPackRecordCount)
	}
	expanded, err := decompressData(contents, expansionLimit)
	if err != nil {
		return nil, err
	}
	input, records := cryptobyte.String(expanded), make([]Record, count)
	for index := range records {
		var size uint16
		if !input.ReadUint16(&size) || !input.ReadBytes(&records[index].Body, int(size)+1) {
			return nil, fmt.Errorf("record %d of the pack is truncated", index)
		}
		records[index].Tag = RequestTag(tags[index*requestTagSize:])
	}
	if !input.Empty() {
		return nil, fmt.Errorf("%d bytes follow the last record of the pack", len(input))
	}
	return records, nil
}
