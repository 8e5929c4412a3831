package inbox

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sort"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/storage/record"
	"meridian.example/meridian/internal/storage/vfs"
)

// Cursor is the position in the ledger of the entry that completed a record. The zero
// value precedes every record.
type Cursor struct {
	Height uint64
	Index  uint32
}

// String returns "HEIGHT-INDEX".
func (c Cursor) String() string { return fmt.Sprintf("%d-%d", c.Height, c.Index) }

// ParseCursor reverses Cursor.String. "" and "0" denote the zero cursor.
func ParseCursor(text string) (cursor Cursor, err error) {
	if text == "" || text == "0" {
		return Cursor{}, nil
	}
	if _, err := fmt.Sscanf(text, "%d-%d", &cursor.Height, &cursor.Index); err != nil || cursor.String() != text {
		return Cursor{}, fmt.Errorf("cursor %.100q is malformed, expected the cursor of an earlier response", text)
	}
	return cursor, nil
}

// delivery is one element of the sequence file, which is sorted by cursor.
type delivery struct {
	Cursor     Cursor
	Descriptor pointer
}

const (
	deliverySize      = 8 + 4 + 8
	deliveryFrameSize = record.HeaderSize + deliverySize
)

var deliveryFormat = record.Format{Kind: 'D', Version: formatVersion, MaxPayloadSize: deliverySize}

// view accesses the data files as of one state. Writing through it modifies that state.
type view struct {
	state        *state
	trie         trie
	sequenceFile vfs.File
}

func (b *Inbox) newView(s *state) view {
	return view{s, trie{&s.Trie, b.trieFile, b.options.Pause}, b.sequenceFile}
}

func (v view) appendDelivery(d delivery) error {
	payload, err := binary.Append(nil, binary.BigEndian, d)
	if err != nil {
		return err
	}
	_, err = writeFrame(deliveryFormat, v.sequenceFile, int64(v.state.RecordCount)*deliveryFrameSize, payload)
	v.state.RecordCount++
	return err
}

func (v view) readDelivery(index int) (d delivery, err error) {
	payload, err := readFrame(deliveryFormat, v.sequenceFile, int64(index)*deliveryFrameSize)
	if err == nil {
		_, err = binary.Decode(payload, binary.BigEndian, &d)
	}
	return d, err
}

// countDeliveries returns the number of records at or before cursor.
func (v view) countDeliveries(cursor Cursor) (count int, err error) {
	count = sort.Search(int(v.state.RecordCount), func(index int) bool {
		d, readErr := v.readDelivery(index)
		err = cmp.Or(err, readErr)
		return cmp.Or(cmp.Compare(d.Cursor.Height, cursor.Height), cmp.Compare(d.Cursor.Index, cursor.Index)) > 0
	})
	return count, err
}

func (v view) readFragments(chain []pointer) ([]*seal.Fragment, error) {
	fragments := make([]*seal.Fragment, len(chain))
	for index, at := range chain {
		fragments[index] = &seal.Fragment{}
		if err := v.trie.readValue(at, fragments[index]); err != nil {
			return nil, err
		}
	}
	return fragments, nil
}
