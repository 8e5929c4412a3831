package seal

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/meridian/ledger"
)

// paddedTree is an RFC 6962 tree of ledger.MaxPackRecordCount leaves, whatever the number of
// records. The records are consecutive leaves from a random offset, and a subtree without one has
// a random hash, so an audit path does not show how many there are.
//
// Node 1 is the root, and the children of node i are 2i and 2i + 1.
type paddedTree struct {
	key    Key
	offset int
	leaves []ledger.Hash
	// hashes holds the nodes above a record, and their children.
	hashes map[int]tlog.Hash
}

// buildPaddedTree derives all random values from key.
func buildPaddedTree(key Key, leaves []ledger.Hash) *paddedTree {
	draw := computeMAC(key[:], "seal/pack-offset")
	offset := binary.BigEndian.Uint64(draw[:]) % uint64(ledger.MaxPackRecordCount-len(leaves)+1)
	t := &paddedTree{key: key, offset: int(offset), leaves: leaves, hashes: make(map[int]tlog.Hash, 2*len(leaves))}
	t.hashSubtree(1, ledger.MaxPackRecordCount)
	return t
}

// hashSubtree stores and returns the hash of node, which is above leafCount leaves.
func (t *paddedTree) hashSubtree(node, leafCount int) (hash tlog.Hash) {
	switch recordIndex := node*leafCount - ledger.MaxPackRecordCount - t.offset; {
	case recordIndex+leafCount <= 0 || recordIndex >= len(t.leaves):
		hash = computeMAC(t.key[:], "seal/pack-padding", binary.BigEndian.AppendUint16(nil, uint16(node)))
	case leafCount == 1:
		hash = tlog.RecordHash(t.leaves[recordIndex][:])
	default:
		hash = tlog.NodeHash(t.hashSubtree(2*node, leafCount/2), t.hashSubtree(2*node+1, leafCount/2))
	}
	t.hashes[node] = hash
	return hash
}

func (t *paddedTree) getRoot() ledger.Hash { return ledger.Hash(t.hashes[1]) }

// proveLeaf returns the proof of leaves[recordIndex] for the commitment with salt.
func (t *paddedTree) proveLeaf(recordIndex int, salt ledger.Hash) (*ledger.PackProof, error) {
	if recordIndex < 0 || recordIndex >= len(t.leaves) {
		return nil, fmt.Errorf("record index %d is out of range: the pack has %d records", recordIndex, len(t.leaves))
	}
	proof := &ledger.PackProof{Leaf: t.leaves[recordIndex], Index: t.offset + recordIndex, RecordCount: ledger.MaxPackRecordCount, Root: t.getRoot(), Salt: salt}
	for node := ledger.MaxPackRecordCount + proof.Index; node > 1; node /= 2 {
		proof.Proof = append(proof.Proof, ledger.Hash(t.hashes[node^1]))
	}
	return proof, nil
}
