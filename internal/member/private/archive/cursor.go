package archive

import (
	"cmp"
	"fmt"
)

// Cursor is the position in the ledger of the entry that completed or released a record, and the
// record's index among those of that entry. The zero value precedes every record.
type Cursor struct {
	Height    uint64 `cbor:"1,keyasint"`
	Index     uint32 `cbor:"2,keyasint"`
	PackIndex uint32 `cbor:"3,keyasint"`
}

// String returns "HEIGHT-INDEX", followed by "-PACKINDEX" unless that is 0.
func (c Cursor) String() string {
	if c.PackIndex == 0 {
		return fmt.Sprintf("%d-%d", c.Height, c.Index)
	}
	return fmt.Sprintf("%d-%d-%d", c.Height, c.Index, c.PackIndex)
}

// ParseCursor reverses Cursor.String. "" and "0" denote the zero cursor.
func ParseCursor(text string) (cursor Cursor, err error) {
	if text == "" || text == "0" {
		return Cursor{}, nil
	}
	// Comparing with the canonical form detects every error of the scan.
	_, _ = fmt.Sscanf(text, "%d-%d-%d", &cursor.Height, &cursor.Index, &cursor.PackIndex)
	if cursor.String() != text {
		return Cursor{}, fmt.Errorf("cursor %.100q is malformed, expected the cursor of an earlier response", text)
	}
	return cursor, nil
}

// hasEntryOf reports whether c and other differ at most in PackIndex.
func (c Cursor) hasEntryOf(other Cursor) bool {
	return c.Height == other.Height && c.Index == other.Index
}

// Compare orders cursors as the ledger orders their records.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Index, other.Index), cmp.Compare(c.PackIndex, other.PackIndex))
}
