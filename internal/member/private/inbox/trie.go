package inbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// prefixBitCount is the number of key bits on which the trie branches.
const prefixBitCount = 32

var nodeFormat = record.Format{Kind: 'N', Version: formatVersion, MaxPayloadSize: 4 << 10}

// pointer is 1 + the file offset of a node, or 0 for no node.
type pointer int64

// trieExtent identifies one version of a trie.
type trieExtent struct {
	_ struct{} `cbor:",toarray"`
	// Root is the newest node, and End the offset after it.
	Root pointer
	End  int64
}

// trie is a multimap from hashes to values in an append-only file. Every node is the
// root of all nodes up to itself, so an insertion is one append, a lookup reads
// O(log n) nodes, and nothing is kept in memory or rebuilt after a crash.
type trie struct {
	*trieExtent
	file  vfs.File
	pause func()
}

type trieNode struct {
	_   struct{} `cbor:",toarray"`
	Key ledger.Hash
	// Branches[d] is the newest older node whose key shares exactly d of its first
	// prefixBitCount bits, counted from the start, with Key.
	Branches [prefixBitCount + 1]pointer
	Value    []byte
}

// readFrame returns the payload of the checksummed frame at offset.
func readFrame(format record.Format, file vfs.File, offset int64) ([]byte, error) {
	frame, err := format.ReadAt(file, offset, nil)
	if errors.Is(err, record.ErrCorrupt) || (err == nil && frame.Sequence != uint64(offset)) {
		return nil, fmt.Errorf("%w: no intact frame of kind %c at offset %d", ErrDamaged, format.Kind, offset)
	}
	return frame.Payload, err
}

// writeFrame returns the offset after the frame.
func writeFrame(format record.Format, file vfs.File, offset int64, payload []byte) (int64, error) {
	size, err := file.WriteAt(format.Append(nil, uint64(offset), payload), offset)
	return offset + int64(size), err
}

func (t trie) readNode(at pointer) (*trieNode, error) {
	t.pause()
	payload, err := readFrame(nodeFormat, t.file, int64(at-1))
	if err != nil {
		return nil, err
	}
	// Branches point strictly backwards, so every traversal terminates.
	node := &trieNode{}
	if codec.Unmarshal(payload, node) != nil || slices.Max(node.Branches[:]) >= at || slices.Min(node.Branches[:]) < 0 {
		return nil, fmt.Errorf("%w: node at offset %d is malformed", ErrDamaged, at-1)
	}
	return node, nil
}

// readValue decodes the value of the node at into target.
func (t trie) readValue(at pointer, target any) error {
	node, err := t.readNode(at)
	if err != nil {
		return err
	}
	if err := codec.Unmarshal(node.Value, target); err != nil {
		return fmt.Errorf("%w: node at offset %d: %w", ErrDamaged, at-1, err)
	}
	return nil
}

// computeBranches returns the branches that a new node with key would have.
func (t trie) computeBranches(key ledger.Hash) (branches [prefixBitCount + 1]pointer, err error) {
	// at is the newest node that shares at least depth bits with key.
	for at, depth := t.Root, 0; at != 0 && depth <= prefixBitCount; {
		node, err := t.readNode(at)
		if err != nil {
			return branches, err
		}
		shared := bits.LeadingZeros32(binary.BigEndian.Uint32(key[:]) ^ binary.BigEndian.Uint32(node.Key[:]))
		if shared < depth {
			return branches, fmt.Errorf("%w: node at offset %d is in the wrong branch", ErrDamaged, at-1)
		}
		copy(branches[depth:shared], node.Branches[depth:shared])
		branches[shared] = at
		at, depth = node.Branches[shared], shared+1
	}
	return branches, nil
}

// findNodes returns the nodes with key, newest first.
func (t trie) findNodes(key ledger.Hash) (matches []pointer, err error) {
	branches, err := t.computeBranches(key)
	if err != nil {
		return nil, err
	}
	for at := branches[prefixBitCount]; at != 0; {
		node, err := t.readNode(at)
		if err != nil {
			return nil, err
		}
		if node.Key == key {
			matches = append(matches, at)
		}
		at = node.Branches[prefixBitCount]
	}
	return matches, nil
}

// insertValue appends a node without making it durable.
func (t trie) insertValue(key ledger.Hash, value any) (pointer, error) {
	branches, err := t.computeBranches(key)
	if err != nil {
		return 0, err
	}
	end, err := writeFrame(nodeFormat, t.file, t.End, codec.Marshal(trieNode{Key: key, Branches: branches, Value: codec.Marshal(value)}))
	if err != nil {
		return 0, err
	}
	t.Root, t.End = pointer(t.End+1), end
	return t.Root, nil
}
