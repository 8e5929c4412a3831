// Package compressor compresses the records of a pack by context mixing. It predicts each byte from the same
// field of the previous record, so that an event costs little more than its random values. That is about a third
// less than DEFLATE needs, at 40 to 120 µs for an event; journal/record-compression.md has the comparison.
//
// The model and its dictionary are a stored format: any change to a probability makes saved records unreadable.
package compressor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A stream is its expanded size and the size of its code, as unsigned varints, and then the code. A code
// size of 0 means that the data follows as it is.

// yieldSize is the number of bytes between two calls of a yield function.
const yieldSize = 512

// Stream is the result of compressing some data. The zero value is no stream, and has size 0.
type Stream struct {
	// ExpandedSize is the size of the data.
	ExpandedSize int
	// Cost measures the time to decompress it: 1 for each byte, and 8 more for each that is mispredicted.
	Cost int

	header, body, trailer []byte
}

// NewStoredStream returns the stream that holds data uncompressed. It keeps data.
func NewStoredStream(data []byte) Stream {
	return Stream{ExpandedSize: len(data), Cost: len(data), header: appendHeader(len(data), 0), body: data}
}

func appendHeader(expandedSize, codeSize int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(expandedSize)), uint64(codeSize))
}

// Size returns the size of the stream's encoding.
func (s Stream) Size() int { return len(s.header) + len(s.body) + len(s.trailer) }

// Encode returns the input of Decompress.
func (s Stream) Encode() []byte { return slices.Concat(s.header, s.body, s.trailer) }

// Encoder compresses one stream at a time. It is not safe for concurrent use, and must be closed.
type Encoder struct {
	// model is nil before the first data of a stream.
	model        *model
	coder        coder
	expandedSize int
}

// Append returns the stream of all data so far. The results of earlier calls stay valid, so the caller
// can stop at the last one that fits. yield is called at short intervals, and may block.
func (e *Encoder) Append(data []byte, yield func()) Stream {
	if e.model == nil {
		*e = Encoder{model: acquireModel(), coder: newEncodingCoder()}
	}
	for chunk := range slices.Chunk(data, yieldSize) {
		yield()
		for _, value := range chunk {
			e.model.codeByte(&e.coder, value)
		}
	}
	e.expandedSize += len(data)
	return Stream{
		ExpandedSize: e.expandedSize, Cost: e.model.decisionCount,
		header: appendHeader(e.expandedSize, len(e.coder.data)+1), body: e.coder.data, trailer: []byte{e.coder.getLastByte()},
	}
}

// Close releases the encoder's memory. The next Append starts another stream.
func (e *Encoder) Close() {
	if e.model != nil {
		models.Put(e.model)
		e.model = nil
	}
}

// Budget bounds the sums of Stream.ExpandedSize and Stream.Cost over several streams.
type Budget struct{ ExpandedSize, Cost int }

// Decompress returns the data of the stream at the start of input, and the remainder of input. It
// subtracts the stream from budget, and fails as soon as that is exceeded.
func Decompress(input []byte, budget *Budget, yield func()) (data, remainder []byte, _ error) {
	var sizes [2]uint64
	for index := range sizes {
		size, headerSize := binary.Uvarint(input)
		if headerSize <= 0 {
			return nil, nil, errors.New("header of the stream is truncated")
		}
		sizes[index], input = size, input[headerSize:]
	}
	expandedSize, bodySize, isStored := sizes[0], sizes[1], sizes[1] == 0
	if isStored {
		bodySize = expandedSize
	}
	if maxSize := min(budget.ExpandedSize, budget.Cost); expandedSize == 0 || expandedSize > uint64(maxSize) || bodySize > uint64(len(input)) {
		return nil, nil, fmt.Errorf("stream has %d bytes that expand to %d, expected at most %d that expand to 1 to %d", bodySize, expandedSize, len(input), maxSize)
	}
	data, cost := input[:bodySize:bodySize], int(expandedSize)
	if !isStored {
		if data, cost = decodeBytes(data, int(expandedSize), budget.Cost, yield); cost > budget.Cost {
			return nil, nil, fmt.Errorf("stream exceeds the cost limit of %d", budget.Cost)
		}
	}
	budget.ExpandedSize, budget.Cost = budget.ExpandedSize-len(data), budget.Cost-cost
	return data, input[bodySize:], nil
}

// decodeBytes stops early once cost exceeds maxCost.
func decodeBytes(code []byte, size, maxCost int, yield func()) (data []byte, cost int) {
	m, c := acquireModel(), newDecodingCoder(code)
	defer models.Put(m)
	data = make([]byte, size)
	for chunk := range slices.Chunk(data, yieldSize) {
		if yield(); m.decisionCount > maxCost {
			break
		}
		for index := range chunk {
			chunk[index] = m.codeByte(&c, 0)
		}
	}
	return data, m.decisionCount
}
