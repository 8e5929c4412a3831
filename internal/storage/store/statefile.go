package store

import (
	"errors"
	"fmt"
	"sync"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// MaxStateSize is the size limit of a StateFile's value in bytes.
	MaxStateSize = 64<<20 - framing.HeaderSize
	minSlotSize  = 4096
)

// StateFile holds one value that is replaced atomically and durably. It is safe
// for concurrent use.
//
// The file is a sequence of pairs of slots, each pair twice as large as the one
// before. A value goes into the smallest pair that fits it, into a slot that does
// not hold the current value, and the intact slot with the highest sequence
// number is current. Slots are written with zeros when the file grows, so that
// later saves change no file system metadata.
type StateFile struct {
	mutex    sync.Mutex
	file     vfs.File
	size     int64
	sequence uint64
	// currentSlot is -1 if there is no value.
	currentSlot int
	frame       []byte
	writeErr    error
	// intactSlotCount is that at the time of opening.
	intactSlotCount int
}

func getSlotSize(slot int) int64 { return minSlotSize << (slot / 2) }

func getSlotOffset(slot int) int64 { return int64(2+slot%2)*getSlotSize(slot) - 2*minSlotSize }

// OpenStateFile opens or creates the named file, and returns its newest intact
// value, which is durable, or nil if there is none. A damaged slot looks like an
// interrupted Save, so after damage data may be an earlier value.
func OpenStateFile(directory vfs.FS, name string) (f *StateFile, data []byte, err error) {
	file, err := directory.OpenOrCreate(name)
	if err != nil {
		return nil, nil, err
	}
	f = &StateFile{file: file}
	if err = file.DiscardCache(); err == nil {
		data, err = f.loadValue()
	}
	if data != nil {
		// After a crash the value may exist only in the page cache.
		err = writeDurably(file, stateFormat.Append(nil, f.sequence, data), getSlotOffset(f.currentSlot))
	}
	if err == nil {
		err = directory.Sync()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open state file %s: %w", name, err), file.Close())
	}
	return f, data, nil
}

// ReadStateFile returns the newest intact value of the named file, or nil, without
// modifying the file.
func ReadStateFile(directory vfs.FS, name string) ([]byte, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return (&StateFile{file: file}).loadValue()
}

func (f *StateFile) loadValue() (data []byte, err error) {
	if f.size, err = f.file.Size(); err != nil {
		return nil, err
	}
	f.currentSlot = -1
	for slot := 0; getSlotOffset(slot) < f.size; slot++ {
		stored, err := stateFormat.ReadAt(f.file, getSlotOffset(slot), []byte{})
		if err != nil && !errors.Is(err, framing.ErrCorrupt) {
			return nil, err
		}
		if err != nil {
			continue
		}
		f.intactSlotCount++
		if stored.Sequence > f.sequence {
			data, f.sequence, f.currentSlot = stored.Payload, stored.Sequence, slot
		}
	}
	return data, nil
}

// GetIntactSlotCount returns the number of values that OpenStateFile found. After two calls of
// Save, fewer than 2 mean damage or an interrupted call.
func (f *StateFile) GetIntactSlotCount() int { return f.intactSlotCount }

// Save replaces the value with one write and one fdatasync. After a crash or
// ErrFailed, the file holds either data or the previous value.
func (f *StateFile) Save(data []byte) error {
	if len(data) > MaxStateSize {
		return fmt.Errorf("state has %d bytes, expected at most %d", len(data), MaxStateSize)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.writeErr == nil {
		if err := f.writeValue(data); err != nil {
			f.writeErr = fmt.Errorf("%w: %w", ErrFailed, err)
		}
	}
	return f.writeErr
}

func (f *StateFile) writeValue(data []byte) error {
	f.sequence++
	f.frame = stateFormat.Append(f.frame[:0], f.sequence, data)
	slot := 0
	for getSlotSize(slot) < int64(len(f.frame)) {
		slot += 2
	}
	if requiredSize := getSlotOffset(slot + 2); f.size < requiredSize {
		if _, err := f.file.WriteAt(make([]byte, requiredSize-f.size), f.size); err != nil {
			return err
		}
		f.size = requiredSize
	}
	if slot == f.currentSlot {
		slot++
	}
	f.currentSlot = slot
	return writeDurably(f.file, f.frame, getSlotOffset(slot))
}

// Close closes the file.
func (f *StateFile) Close() error { return f.file.Close() }
