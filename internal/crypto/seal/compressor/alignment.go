package compressor

// class is a kind of byte. The bytes of all classes but classDelimiter form words.
type class uint8

const (
	classDelimiter class = iota
	classDigit
	classHexLetter
	classLetter
	classCapital
	classCount
)

// classes holds the class of each byte. shapes equates all digits and hexadecimal letters, and all capitals,
// so that two identifiers of one kind have the same shape.
var classes, shapes = buildClasses()

func buildClasses() (classes [256]class, shapes [256]byte) {
	for value := range 256 {
		shapes[value] = byte(value)
		switch {
		case value >= '0' && value <= '9':
			classes[value], shapes[value] = classDigit, '0'
		case value >= 'a' && value <= 'f':
			classes[value], shapes[value] = classHexLetter, '0'
		case value >= 'g' && value <= 'z' || value >= 0x80:
			classes[value] = classLetter
		case value >= 'A' && value <= 'Z':
			classes[value], shapes[value] = classCapital, 'A'
		}
	}
	return classes, shapes
}

const (
	// The confidence in an alignment is about the number of bytes whose shapes it has predicted. It is
	// replaced only by one of at least minConfidence, and never once it has maxConfidence.
	minConfidence, maxConfidence = 4, 32
	// maxSkipSize bounds the search for the end of a field that is longer in the source.
	maxSkipSize = 32

	indexBitCount = 13
)

// alignment finds the earlier byte that corresponds to the next one: usually that in the same field of the
// previous record. It compares shapes, so it stays aligned across values that differ.
type alignment struct {
	// source is the offset of that byte in the history.
	source, confidence int
	// lastBytes holds the latest 8 bytes, and lastShapes 5 bits for each of the latest 12.
	lastBytes, lastShapes uint64
	// byteIndex and shapeIndex hold the offset after the latest occurrence of 4 bytes, and of 12 shapes.
	byteIndex, shapeIndex [1 << indexBitCount]int32
}

// advance follows the last byte of history.
func (a *alignment) advance(history []byte) {
	value, predicted := history[len(history)-1], history[a.source]
	switch {
	case shapes[value] == shapes[predicted]:
		a.source, a.confidence = a.source+1, min(a.confidence+1, maxConfidence)
	case classes[value] == classDelimiter:
		a.skipToDelimiter(history, value)
	case classes[predicted] == classDelimiter: // The field is shorter in the source.
		a.confidence /= 2
	default:
		a.source, a.confidence = a.source+1, a.confidence/4
	}
	a.lastBytes, a.lastShapes = a.lastBytes<<8|uint64(value), a.lastShapes<<5^uint64(shapes[value])
	for _, candidate := range [...]*int32{&a.shapeIndex[hashValue(a.lastShapes<<4, indexBitCount)], &a.byteIndex[hashValue(a.lastBytes<<32, indexBitCount)]} {
		if a.confidence < maxConfidence {
			a.tryCandidate(history, int(*candidate))
		}
		*candidate = int32(len(history))
	}
}

// skipToDelimiter looks for delimiter in the source, within one quoted string.
func (a *alignment) skipToDelimiter(history []byte, delimiter byte) {
	for offset := a.source; offset < min(a.source+maxSkipSize, len(history)-1); offset++ {
		if history[offset] == delimiter {
			a.source, a.confidence = offset+1, a.confidence*3/4
			return
		} else if history[offset] == '"' {
			break
		}
	}
	a.confidence = 0
}

func (a *alignment) tryCandidate(history []byte, source int) {
	length := 0
	for length < min(source, maxConfidence) && shapes[history[source-1-length]] == shapes[history[len(history)-1-length]] {
		length++
	}
	if length > a.confidence && length >= minConfidence {
		a.source, a.confidence = source, length
	}
}

func hashValue(value uint64, bitCount int) uint32 {
	return uint32((value ^ value>>32) * 0x9e3779b97f4a7c15 >> (64 - bitCount))
}
