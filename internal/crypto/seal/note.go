package seal

import "golang.org/x/crypto/cryptobyte"

const (
	// MaxSequence is the largest Note.Sequence.
	MaxSequence = 1<<48 - 1

	minNoteSize = 6 + MaxRecipientCount*memberIndexSize
)

// Note is what only the author can read of a pack.
type Note struct {
	_ struct{} `cbor:",toarray"`
	// Sequence is a number of the author's choice.
	Sequence uint64
	// Recipients holds roster indexes.
	Recipients []uint32
	// PartialBits holds Record.IsPartial of each record, from the lowest bit of the first byte on.
	PartialBits []byte
}

func newNote(sequence uint64, recipients []Recipient, records []Record) Note {
	note := Note{Sequence: sequence, PartialBits: make([]byte, getNoteSize(len(records))-minNoteSize)}
	for _, recipient := range recipients {
		note.Recipients = append(note.Recipients, recipient.Index)
	}
	for index, record := range records {
		if record.IsPartial {
			note.PartialBits[index/8] |= 1 << (index % 8)
		}
	}
	return note
}

// IsPartial returns Record.IsPartial of the pack's record recordIndex.
func (n Note) IsPartial(recordIndex int) bool {
	return recordIndex/8 < len(n.PartialBits) && n.PartialBits[recordIndex/8]>>(recordIndex%8)&1 == 1
}

func getNoteSize(recordCount int) int { return minNoteSize + (recordCount+7)/8 }

// encode stores each recipient's index plus 1, and 0 for the unused elements.
func (n Note) encode() []byte {
	builder := cryptobyte.NewBuilder(nil)
	builder.AddUint48(n.Sequence)
	for _, index := range n.Recipients {
		builder.AddUint24(index + 1)
	}
	builder.AddBytes(make([]byte, (MaxRecipientCount-len(n.Recipients))*memberIndexSize))
	builder.AddBytes(n.PartialBits)
	return builder.BytesOrPanic()
}

func decodeNote(encoded []byte) Note {
	note, fields := Note{PartialBits: encoded[minNoteSize:]}, cryptobyte.String(encoded[:minNoteSize])
	fields.ReadUint48(&note.Sequence)
	for value := uint32(0); fields.ReadUint24(&value) && value > 0; {
		note.Recipients = append(note.Recipients, value-1)
	}
	return note
}
