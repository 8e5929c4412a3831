package inbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// An inbox of version 1 has three files. The trie holds decrypted entries and the descriptors of
// records, in the order of their arrival. The sequence holds the cursor of each descriptor, and
// the state commits the lengths of both. A pointer is 1 + an offset in the trie.
const (
	version1StateName    = "state"
	version1TrieName     = "trie"
	version1SequenceName = "sequence"

	version1DeliverySize = 8 + 4 + 8
)

var version1Formats = map[string]framing.Format{
	version1TrieName:     {Kind: 'N', Version: 1, MaxPayloadSize: 4 << 10},
	version1SequenceName: {Kind: 'D', Version: 1, MaxPayloadSize: version1DeliverySize},
}

type version1State struct {
	_                                 struct{} `cbor:",toarray"`
	Version                           uint8
	LedgerID                          ledger.Hash
	FirstHeight, Height, MissedHeight uint64
	RecordCount                       int64
	Trie                              struct {
		_         struct{} `cbor:",toarray"`
		Root, End int64
	}
}

type version1Node struct {
	_        struct{} `cbor:",toarray"`
	Key      ledger.Hash
	Branches [33]int64
	Value    []byte
}

type version1Fragment struct {
	_           struct{} `cbor:",toarray"`
	ID, Binding ledger.Hash
	Plaintext   seal.Plaintext
}

type version1Descriptor struct {
	_                  struct{} `cbor:",toarray"`
	Author             string
	IsAuthorKeyRetired bool
	Round              uint64
	FragmentPointers   []int64
}

type version1Delivery struct {
	Height            uint64
	Index             uint32
	DescriptorPointer int64
}

// version1Inbox reads an inbox of version 1. It holds no descriptor between calls.
type version1Inbox struct{ directory vfs.FS }

func newVersion1Error(name string, offset int64) error {
	return fmt.Errorf("%w: file %q of format version 1 is unreadable at offset %d", archive.ErrDamaged, name, offset)
}

func (v version1Inbox) readState(ledgerID ledger.Hash) (state version1State, err error) {
	data, err := store.ReadStateFile(v.directory, version1StateName)
	switch {
	case vfs.IgnoreNotExist(err) != nil:
		return state, err
	case codec.Unmarshal(data, &state) != nil || state.Version != 1:
		return version1State{}, newVersion1Error(version1StateName, 0)
	case state.LedgerID != ledgerID:
		return state, fmt.Errorf("inbox belongs to ledger %s, expected %s", state.LedgerID, ledgerID)
	}
	return state, nil
}

// readFrame passes the payload at offset to decode, and returns the offset of the next frame.
func (v version1Inbox) readFrame(name string, offset int64, decode func([]byte) error) (int64, error) {
	var frame framing.Frame
	file, err := v.directory.Open(name)
	if err == nil {
		defer file.Close()
		frame, err = version1Formats[name].ReadAt(file, offset, nil)
	}
	if errors.Is(err, framing.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || err == nil && (frame.Sequence != uint64(offset) || decode(frame.Payload) != nil) {
		return 0, newVersion1Error(name, offset)
	}
	return frame.End(), err
}

func (v version1Inbox) readDelivery(index int64) (delivery version1Delivery, err error) {
	_, err = v.readFrame(version1SequenceName, index*(framing.HeaderSize+version1DeliverySize), func(payload []byte) error {
		_, err := binary.Decode(payload, binary.BigEndian, &delivery)
		return err
	})
	return delivery, err
}

func (v version1Inbox) readNode(offset int64) (node version1Node, next int64, err error) {
	next, err = v.readFrame(version1TrieName, offset, func(payload []byte) error { return codec.Unmarshal(payload, &node) })
	return node, next, err
}

// decodeFragment returns nil if the node holds another kind of value.
func (n *version1Node) decodeFragment() *seal.Fragment {
	var stored version1Fragment
	if codec.Unmarshal(n.Value, &stored) != nil || stored.ID == (ledger.Hash{}) {
		return nil
	}
	return &seal.Fragment{ID: stored.ID, Binding: stored.Binding, Plaintext: stored.Plaintext}
}

// readDescriptor returns the descriptor at offset and the ID of its record.
func (v version1Inbox) readDescriptor(offset int64) (descriptor version1Descriptor, id ledger.Hash, err error) {
	node, _, err := v.readNode(offset)
	if err == nil && codec.Unmarshal(node.Value, &descriptor) == nil && len(descriptor.FragmentPointers) > 0 {
		node, _, err = v.readNode(descriptor.FragmentPointers[0] - 1)
		if first := node.decodeFragment(); first != nil {
			return descriptor, first.ID, err
		}
	}
	if err == nil {
		err = newVersion1Error(version1TrieName, offset)
	}
	return descriptor, id, err
}
