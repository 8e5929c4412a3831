package seal

import (
	"encoding/binary"
	"fmt"
)

const (
	lagBitCount = 10
	orderSize   = 8

	// MaxPosition is the last position of a run: 36 hours at 32 packs a second.
	MaxPosition = 1<<(32-lagBitCount) - 1
	// MaxLag limits Order.Position - Order.FirstUnsaved.
	MaxLag = 1<<lagBitCount - 1
	// MaxWindowEntryCount limits the entries of the packs to one recipient, from the first unsaved
	// pack on. A recipient holds no more than that for one author.
	MaxWindowEntryCount = MaxLag + 1
)

// Order is a pack's index among its author's packs to one recipient. Only that recipient can read
// it, and it depends on no pack to anybody else.
type Order struct {
	_ struct{} `cbor:",toarray"`
	// Run is a random ID. The author opens a new run only when all its earlier packs to the recipient
	// are saved. A pack with Run 0 has no position, and is delivered at once.
	Run uint32
	// Position counts the packs of the run from 0.
	Position uint32
	// FirstUnsaved is at most Position. The author had seen all lower positions in blocks.
	FirstUnsaved uint32
}

func (o Order) validate() error {
	if o.Position > MaxPosition || o.FirstUnsaved > o.Position || o.Position-o.FirstUnsaved > MaxLag {
		return fmt.Errorf("position is %d and the first unsaved position %d, expected a position of at most %d and a difference of 0 to %d",
			o.Position, o.FirstUnsaved, MaxPosition, MaxLag)
	}
	return nil
}

func (o Order) encode() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(o.Run)<<32|uint64(o.Position<<lagBitCount|(o.Position-o.FirstUnsaved)))
}

// decodeOrder returns a valid Order for any input.
func decodeOrder(encoded []byte) Order {
	value := binary.BigEndian.Uint64(encoded)
	position, lag := uint32(value)>>lagBitCount, uint32(value)&MaxLag
	return Order{Run: uint32(value >> 32), Position: position, FirstUnsaved: position - min(lag, position)}
}
