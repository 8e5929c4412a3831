package memfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorSize is the unit that a power loss keeps or drops.
const sectorSize = 512

type inode struct {
	data, durableData []byte
	dirtySectors      map[int]struct{}
	// unwrittenSectors failed their first writeback. As on ext4, later writes to them
	// do not become durable until they are truncated or leave the cache.
	unwrittenSectors map[int]bool
}

func resizeSlice(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func getSector(data []byte, index int) []byte {
	return data[min(index*sectorSize, len(data)):min((index+1)*sectorSize, len(data))]
}

func (n *inode) markDirty(start, end int) {
	if n.dirtySectors == nil {
		n.dirtySectors = map[int]struct{}{}
	}
	for index := start / sectorSize; start < end && index*sectorSize < end; index++ {
		if !n.unwrittenSectors[index] {
			n.dirtySectors[index] = struct{}{}
		}
	}
}

func (n *inode) setSize(size int) {
	n.markDirty(len(n.data), size)
	n.data = resizeSlice(n.data, size)
	maps.DeleteFunc(n.unwrittenSectors, func(index int, _ bool) bool { return index*sectorSize >= size })
}

// failWriteback marks the dirty sectors clean without making them durable.
func (n *inode) failWriteback() {
	if n.unwrittenSectors == nil {
		n.unwrittenSectors = map[int]bool{}
	}
	for index := range n.dirtySectors {
		n.unwrittenSectors[index] = index*sectorSize >= len(n.durableData)
	}
	n.dirtySectors = nil
}

// losePower keeps all unsynced changes, none, or a random subset of the dirty
// sectors with a size between the durable and the current one.
func (n *inode) losePower(random *rand.Rand) {
	size, keptShare := len(n.data), 1.0
	switch random.IntN(5) {
	case 0:
		size, keptShare = len(n.durableData), 0
	case 1:
		keptShare = random.Float64()
	case 2:
		keptShare = 0.95
		fallthrough
	case 3:
		low, high := min(size, len(n.durableData)), max(size, len(n.durableData))
		size = low + random.IntN(high-low+1)
	}
	n.durableData = resizeSlice(n.durableData, size)
	for index := 0; index*sectorSize < size; index++ {
		if _, isDirty := n.dirtySectors[index]; isDirty && random.Float64() < keptShare {
			copy(getSector(n.durableData, index), getSector(n.data, index))
		}
	}
	n.data, n.dirtySectors = slices.Clone(n.durableData), nil
}

type file struct {
	disk  *disk
	inode *inode
	path  string
	// generation differs from the disk's once the handle is closed.
	generation int
}

func (f *file) runCall(operation Operation, action func() error) error {
	return f.disk.runCall(operation, f.path, func() error {
		if f.generation != f.disk.generation {
			return fs.ErrClosed
		}
		return action()
	})
}

func (f *file) ReadAt(data []byte, offset int64) (count int, err error) {
	err = f.runCall(OperationRead, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		count = copy(data, f.inode.data[min(int(offset), len(f.inode.data)):])
		return nil
	})
	if err != nil {
		return 0, err
	}
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runCall(OperationWrite, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		start, end := int(offset), int(offset)+len(data)
		if f.disk.capacity != Unlimited {
			end = min(end, len(f.inode.data)+int(max(0, f.disk.capacity-f.disk.countBytes())))
		}
		if start < end {
			f.inode.setSize(max(end, len(f.inode.data)))
			f.inode.markDirty(start, end)
			count = copy(f.inode.data[start:end], data)
		}
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func (f *file) Size() (size int64, err error) {
	err = f.runCall(OperationSize, func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.runCall(OperationTruncate, func() error {
		if size < 0 {
			return fs.ErrInvalid
		}
		f.inode.setSize(int(size))
		return nil
	})
}

func (f *file) Sync() error {
	return f.runCall(OperationSync, func() error {
		if node := f.inode; !f.disk.isSyncSkipped {
			node.durableData = resizeSlice(node.durableData, len(node.data))
			for index := range node.dirtySectors {
				copy(getSector(node.durableData, index), getSector(node.data, index))
			}
			node.dirtySectors = nil
		}
		return nil
	})
}

func (f *file) DiscardCache() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	node := f.inode
	for index := 0; index*sectorSize < len(node.data); index++ {
		if _, isDirty := node.dirtySectors[index]; !isDirty {
			sector := getSector(node.data, index)
			clear(sector[copy(sector, getSector(node.durableData, index)):])
		}
	}
	node.unwrittenSectors = nil
	return nil
}

func (f *file) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.generation != f.disk.generation {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.generation = -1
	f.disk.openFileCount--
	return nil
}

// CountLinks implements vfs.File.
func (f *file) CountLinks() (int, error) { return 1, nil }
