// Package ipc connects two processes of one executable so that neither ever waits for the
// other, and so that either can be stopped or killed at any instruction.
//
// The types of this file hold no pointers, and their zero values are ready for use, so they
// can be placed in the memory of MapMemory. Only the pages that they have used are resident.
package ipc

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
)

const (
	// MaxValueSize is the capacity of a TripleBuffer.
	MaxValueSize = 40 << 20
	// MaxLogSize is the capacity of a Log.
	MaxLogSize = 128 << 20
	lengthSize = 4

	indexBitCount = 2
	indexMask     = 1<<indexBitCount - 1
)

// TripleBuffer passes the latest value from one writer to one reader. The writer does the same
// work whether the reader is fast, slow or dead, and a new reader can replace a dead one.
type TripleBuffer struct {
	state   atomic.Uint64
	sizes   [3]int
	buffers [3][MaxValueSize]byte
}

// tripleState is the decoded TripleBuffer.state. Only the writer changes version and latestIndex,
// and the reader only sets readIndex to latestIndex.
type tripleState struct{ version, latestIndex, readIndex uint64 }

func (s tripleState) encode() uint64 {
	return (s.version<<indexBitCount|s.latestIndex)<<indexBitCount | s.readIndex
}

func (b *TripleBuffer) loadState() tripleState {
	state := b.state.Load()
	return tripleState{version: state >> (2 * indexBitCount), latestIndex: state >> indexBitCount & indexMask, readIndex: state & indexMask}
}

// WriteValue publishes what appendValue appends to an empty slice, and returns its size.
func (b *TripleBuffer) WriteValue(appendValue func([]byte) ([]byte, error)) (size int, err error) {
	state, index := b.loadState(), uint64(0)
	for index == state.latestIndex || index == state.readIndex {
		index++
	}
	value, err := appendValue(b.buffers[index][:0])
	if err != nil {
		return 0, err
	}
	if len(value) > MaxValueSize {
		return 0, fmt.Errorf("the value has %d bytes, limit is %d", len(value), MaxValueSize)
	}
	b.sizes[index] = copy(b.buffers[index][:], value) // appendValue may have reallocated its argument.
	// The reader changes the state at most once per version, so this repeats at most once.
	for !b.state.CompareAndSwap(state.encode(), tripleState{state.version + 1, index, state.readIndex}.encode()) {
		state = b.loadState()
	}
	return len(value), nil
}

// GetVersion returns the number of values that have been published.
func (b *TripleBuffer) GetVersion() uint64 { return b.loadState().version }

// ReadValue returns the latest value, which is valid until the next call, and its version.
func (b *TripleBuffer) ReadValue() (value []byte, version uint64) {
	for {
		state := b.loadState()
		if b.state.CompareAndSwap(state.encode(), tripleState{state.version, state.latestIndex, state.latestIndex}.encode()) {
			return b.buffers[state.latestIndex][:b.sizes[state.latestIndex]], state.version
		}
	}
}

// Log is an append-only list of items with one writer.
type Log struct {
	size atomic.Int64
	data [MaxLogSize]byte
}

// AddItem publishes what appendValue appends to its argument.
func (l *Log) AddItem(appendValue func([]byte) ([]byte, error)) error {
	item, err := AppendItem(nil, appendValue)
	if err != nil {
		return err
	}
	if copy(l.data[l.size.Load():], item) < len(item) {
		return fmt.Errorf("the log would have %d bytes, limit is %d", l.size.Load()+int64(len(item)), MaxLogSize)
	}
	l.size.Add(int64(len(item)))
	return nil
}

// ListItems returns the published items, which the caller must not modify.
func (l *Log) ListItems() [][]byte { return SplitItems(l.data[:l.size.Load()]) }

// AppendItem appends a length, and then calls appendValue.
func AppendItem(buffer []byte, appendValue func([]byte) ([]byte, error)) ([]byte, error) {
	start := len(buffer)
	buffer, err := appendValue(binary.BigEndian.AppendUint32(buffer, 0))
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthSize))
	return buffer, nil
}

// SplitItems returns the values in data, which must be the result of calls of AppendItem.
func SplitItems(data []byte) (items [][]byte) {
	for len(data) > 0 {
		end := lengthSize + binary.BigEndian.Uint32(data)
		items, data = append(items, data[lengthSize:end]), data[end:]
	}
	return items
}

// DoubleBuffer passes a value from a process to its successor. Only one process uses it at a time.
// A writer that is killed leaves the previous value or the new one.
type DoubleBuffer struct {
	latestIndex atomic.Uint32
	sizes       [2]int
	buffers     [2][1 << 20]byte
}

// WriteValue replaces the value.
func (b *DoubleBuffer) WriteValue(value []byte) error {
	index := 1 - b.latestIndex.Load()
	if b.sizes[index] = copy(b.buffers[index][:], value); b.sizes[index] < len(value) {
		return fmt.Errorf("the value has %d bytes, limit is %d", len(value), b.sizes[index])
	}
	b.latestIndex.Store(index)
	return nil
}

// ReadValue returns the value, which is valid until the next WriteValue.
func (b *DoubleBuffer) ReadValue() []byte {
	index := b.latestIndex.Load()
	return b.buffers[index][:b.sizes[index]]
}
