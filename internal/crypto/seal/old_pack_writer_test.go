package seal

// The writer of packs of version 2, from which the tests of their reader get valid and malformed input.

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/meridian/ledger"
)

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

// packContents holds the ID keys and the compressed groups of the first recordCount drafts.
type packContents struct {
	recordCount, expandedSize int
	compressed                []byte
}

func (c packContents) getSize() int {
	return integerSize + c.recordCount*requestTagSize + len(c.compressed)
}

func (c packContents) encode(drafts []Draft) []byte {
	encoded := binary.BigEndian.AppendUint16(nil, uint16(c.recordCount))
	for _, draft := range drafts[:c.recordCount] {
		tag := draft.getTag()
		encoded = append(encoded, tag[:]...)
	}
	return append(encoded, c.compressed...)
}

// fitContents compresses groups of up to groupSize drafts with one ID key until maxEntryCount
// entries are full.
func fitContents(drafts []Draft, groupSize, maxEntryCount int, yield Yield) (contents packContents) {
	for contents.recordCount < len(drafts) {
		group := selectGroup(drafts[contents.recordCount:], groupSize)
		completeCount := contents.recordCount + len(group)
		contents = contents.appendGroup(group, getPackCapacity(maxEntryCount), yield)
		if contents.recordCount < completeCount {
			break
		}
	}
	return contents
}

// selectGroup returns the longest prefix of at most maxCount drafts that have one ID key.
func selectGroup(drafts []Draft, maxCount int) []Draft {
	count := 1
	for count < min(len(drafts), maxCount) && drafts[count].IDKey == drafts[0].IDKey {
		count++
	}
	return drafts[:count]
}

// appendGroup returns c with about as many of drafts as maxSize and the expansion limit permit.
func (c packContents) appendGroup(drafts []Draft, maxSize int, yield Yield) packContents {
	var records [][]byte
	expandedSizes := []int{c.expandedSize} // with each prefix of records
	for index, draft := range drafts {
		records = append(records, append(binary.BigEndian.AppendUint16(nil, uint16(len(draft.Body)-1)), draft.Body...))
		expandedSizes = append(expandedSizes, expandedSizes[index]+len(records[index]))
	}
	for len(records) > 0 {
		compressed, count := compressParts(records, maxSize, yield)
		next := packContents{c.recordCount + count, expandedSizes[count], slices.Concat(c.compressed, drafts[0].IDKey[:], compressed)}
		limit := getExpansionLimit(countParts(next.getSize()))
		if next.getSize() <= maxSize && next.expandedSize <= limit {
			return next
		}
		// The margin of 1% bounds the number of attempts when the records are uneven.
		estimate := min(count*maxSize/next.getSize(), count*limit/next.expandedSize) * 99 / 100
		records = records[:min(count-1, max(estimate, 1))]
	}
	return c
}

// DeriveIDSeed returns the value whose start is the ID key of the records that are submitted
// together with the request of firstSeed. Recipients see the key, so no other submission shares it:
// a key for each list of recipients would show them which records have the same other recipients.
func DeriveIDSeed(authorSecret, firstSeed [32]byte) [32]byte {
	return computeMAC(authorSecret[:], "seal/id-key", firstSeed[:])
}

// ComputePackedID returns the ID that d has in any pack of author.
func (d Draft) ComputePackedID(ledgerID ledger.Hash, author uint32) ledger.Hash {
	return ledger.ComputePackedID(d.computeLeaf(ledgerID, author))
}

func (d Draft) computeLeaf(ledgerID ledger.Hash, author uint32) ledger.Hash {
	return computeLeaf(ledgerID, author, d.IDKey.ComputeSalt(d.getTag()), d.Body)
}

// ComputePackedID returns the ID that a record has in any pack.
func ComputePackedID(ledgerID ledger.Hash, author uint32, salt IDSalt, body []byte) ledger.Hash {
	return ledger.ComputePackedID(computeLeaf(ledgerID, author, salt, body))
}
