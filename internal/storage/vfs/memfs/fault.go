package memfs

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// Unlimited is the capacity of a disk that never fills.
const Unlimited = -1

// ErrInjected is the error of an injected fault. It matches syscall.EIO too.
var ErrInjected = fmt.Errorf("injected fault: %w", syscall.EIO)

// Operation is the kind of a call.
type Operation string

// The operations that can fail.
const (
	OperationOpen          Operation = "open"
	OperationCreate        Operation = "create"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSize          Operation = "size"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
)

// Call describes a file system call that is about to run.
type Call struct {
	// Index counts the disk's calls from 0.
	Index     int
	Operation Operation
	Path      string
}

// Fault is the outcome that an injector selects for a call.
type Fault int

const (
	// FaultNone runs the call normally.
	FaultNone Fault = iota
	// FaultLost returns ErrInjected without running the call.
	FaultLost
	// FaultApplied runs the call and then returns ErrInjected.
	FaultApplied
	// FaultWriteback is FaultLost, but a File.Sync also marks the dirty sectors
	// clean, as Linux does: they stay readable, and no later Sync persists them.
	FaultWriteback
	// FaultNoDescriptors returns syscall.EMFILE without running the call.
	FaultNoDescriptors
)

func (d *disk) runCall(operation Operation, path string, action func() error) error {
	d.mutex.Lock()
	call, injectFault := Call{d.callCount, operation, path}, d.injectFault
	d.callCount++
	d.mutex.Unlock()
	fault := FaultNone
	if injectFault != nil {
		fault = injectFault(call)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := ErrInjected
	switch fault {
	case FaultNone:
		if err = action(); err == nil {
			return nil
		}
	case FaultApplied:
		_ = action() // ErrInjected replaces the result.
	case FaultWriteback:
		if node := d.names[path]; node != nil && operation == OperationSync {
			node.failWriteback()
		}
	case FaultNoDescriptors:
		err = syscall.EMFILE
	}
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}

// SetInjector makes injectFault select the outcome of every later call; nil ends
// injection. It runs without the disk's lock, so it may block or call Clone.
func (f *FS) SetInjector(injectFault func(Call) Fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.injectFault = injectFault
}

// FailCall sets an injector that skips skipCount calls and fails the next one.
func (f *FS) FailCall(skipCount int, fault Fault) {
	failingIndex := f.GetUsage().CallCount + skipCount
	f.SetInjector(func(call Call) Fault {
		if call.Index == failingIndex {
			return fault
		}
		return FaultNone
	})
}

// SetCapacity limits the total size of all files to byteCount, or to Unlimited.
// A write past the limit is short and fails with syscall.ENOSPC.
func (f *FS) SetCapacity(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacity = byteCount
}

// SetSyncSkipped selects whether Sync calls succeed without any effect.
func (f *FS) SetSyncSkipped(isSkipped bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isSyncSkipped = isSkipped
}

// CloseFiles invalidates all open handles, as the death of a process does.
// Unsynced changes stay visible and unsynced.
func (f *FS) CloseFiles() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.generation, f.openFileCount = f.generation+1, 0
}

// LosePower invalidates all open handles and keeps a random subset of the
// unsynced directory changes and sectors, regardless of their order.
func (f *FS) LosePower() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.generation, f.openFileCount = f.generation+1, 0
	random := rand.New(&f.source)
	keptShare := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, change := range f.pendingLinks {
		// A rename cannot persist before the creation of its source.
		isRename := change.removedPath != "" && change.addedPath != ""
		if random.Float64() < keptShare && (!isRename || f.durableNames[change.removedPath] == change.inode) {
			change.applyTo(f.durableNames)
		}
	}
	f.names, f.pendingLinks = maps.Clone(f.durableNames), nil
	for _, path := range slices.Sorted(maps.Keys(f.names)) {
		f.names[path].losePower(random)
	}
}

// FlipBit durably inverts bit bitIndex%8 of byte bitIndex/8 of the file at path.
func (f *FS) FlipBit(path string, bitIndex int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.names[path]
	if node == nil || bitIndex < 0 || bitIndex/8 >= int64(len(node.data)) {
		return fmt.Errorf("file %q has no bit %d: %w", path, bitIndex, fs.ErrNotExist)
	}
	node.flipBit(bitIndex)
	return nil
}

// FlipRandomBit inverts one bit, chosen uniformly over all files, and returns the
// path of its file, or "" if the disk holds no data.
func (f *FS) FlipRandomBit() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	bitIndex := rand.New(&f.source).Int64N(max(1, 8*f.countBytes()))
	for _, path := range slices.Sorted(maps.Keys(f.names)) {
		bitCount := 8 * int64(len(f.names[path].data))
		if bitIndex < bitCount {
			f.names[path].flipBit(bitIndex)
			return path
		}
		bitIndex -= bitCount
	}
	return ""
}

func (n *inode) flipBit(bitIndex int64) {
	for _, data := range [][]byte{n.data, n.durableData} {
		if bitIndex/8 < int64(len(data)) {
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
}

// SetSeed restarts the random source, so that clones can fail differently.
func (f *FS) SetSeed(seed uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.source.Seed(seed, 0)
}
