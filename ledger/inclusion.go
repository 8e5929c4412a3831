package ledger

import (
	"cmp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/meridian/internal/must"
)

// Inclusion proves that several entries are saved, to a holder of the chain's [History].
type Inclusion struct {
	// Headers are those of exactly the blocks that hold Entries, in ascending order.
	Headers []CertifiedHeader `json:"headers"`
	Entries []IncludedEntry   `json:"entries"`
}

// CertifiedHeader is a header with its certificate.
type CertifiedHeader struct {
	Header      Header      `json:"header"`
	Certificate Certificate `json:"certificate"`
}

// IncludedEntry is an entry with its position and its RFC 6962 audit path.
type IncludedEntry struct {
	Entry
	Height uint64 `json:"height"`
	Index  int    `json:"index"`
	Proof  []Hash `json:"proof"`
}

// GetLastHeader returns the header of the block that completed the entries. Its height
// and time are those of the record that they hold.
func (i *Inclusion) GetLastHeader() *CertifiedHeader { return &i.Headers[len(i.Headers)-1] }

// GetLastEntry returns the entry that was saved last.
func (i *Inclusion) GetLastEntry() IncludedEntry {
	return slices.MaxFunc(i.Entries, IncludedEntry.ComparePosition)
}

// ComparePosition orders entries as the ledger does.
func (e IncludedEntry) ComparePosition(other IncludedEntry) int {
	return cmp.Or(cmp.Compare(e.Height, other.Height), cmp.Compare(e.Index, other.Index))
}

// ProveEntries returns the entries at indexes with their audit paths.
func (b *Block) ProveEntries(indexes []int) ([]IncludedEntry, error) {
	tree := buildMerkleTree(computeEntryIDs(b.Entries))
	entries := make([]IncludedEntry, 0, len(indexes))
	for _, index := range indexes {
		proof, err := tree.proveLeaf(index)
		if err != nil {
			return nil, err
		}
		entries = append(entries, IncludedEntry{Entry: b.Entries[index], Height: b.Header.Height, Index: index, Proof: proof})
	}
	return entries, nil
}

// merkleTree holds every complete subtree hash of an RFC 6962 tree.
type merkleTree struct {
	leafCount int64
	stored    []tlog.Hash
}

func buildMerkleTree(leaves []Hash) (tree merkleTree) {
	for _, leaf := range leaves {
		tree.stored = append(tree.stored, must.Get(tlog.StoredHashes(tree.leafCount, leaf[:], tree))...)
		tree.leafCount++
	}
	return tree
}

// ReadHashes implements [tlog.HashReader]. It never fails.
func (t merkleTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		hashes[position] = t.stored[index]
	}
	return hashes, nil
}

func (t merkleTree) proveLeaf(index int) ([]Hash, error) {
	proof, err := tlog.ProveRecord(t.leafCount, int64(index), t)
	return convertHashes[Hash](proof), err
}
