// Package memfs is an in-memory vfs.FS with seeded fault injection, for tests and
// simulation. The same seed and calls give the same results.
//
// Methods that are not part of vfs.FS act on the whole disk, whichever directory
// they are called on, and take slash-separated paths from its root.
package memfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"

	"meridian.example/meridian/internal/storage/vfs"
)

// FS is one directory of a simulated disk. It stays usable after Close and LosePower.
type FS struct {
	*disk
	// prefix is empty or ends with a slash.
	prefix string
}

type disk struct {
	mutex  sync.Mutex
	source rand.PCG
	// names is what calls observe: durableNames with pendingLinks applied in order.
	names, durableNames map[string]*inode
	pendingLinks        []link
	// generation increases at every crash and invalidates older handles.
	generation    int
	openFileCount int
	callCount     int
	capacity      int64
	isSyncSkipped bool
	injectFault   func(Call) Fault
}

// link is an atomic change of a directory. Either path may be empty.
type link struct {
	prefix, removedPath, addedPath string
	inode                          *inode
}

func (l link) applyTo(names map[string]*inode) {
	delete(names, l.removedPath)
	if l.addedPath != "" {
		names[l.addedPath] = l.inode
	}
}

// New returns the root directory of an empty disk.
func New(seed uint64) *FS {
	return &FS{disk: &disk{
		source: *rand.NewPCG(seed, 0), capacity: Unlimited,
		names: map[string]*inode{}, durableNames: map[string]*inode{},
	}}
}

func (f *FS) addLink(removedPath, addedPath string, node *inode) {
	change := link{f.prefix, removedPath, addedPath, node}
	change.applyTo(f.names)
	f.pendingLinks = append(f.pendingLinks, change)
}

func isValidName(name string) bool { return fs.ValidPath(name) && path.Base(name) == name }

// Open implements vfs.FS.
func (f *FS) Open(name string) (vfs.File, error) { return f.openFile(name, OperationOpen) }

// OpenOrCreate implements vfs.FS.
func (f *FS) OpenOrCreate(name string) (vfs.File, error) { return f.openFile(name, OperationCreate) }

func (f *FS) openFile(name string, operation Operation) (vfs.File, error) {
	handle := &file{disk: f.disk, path: f.prefix + name}
	err := f.runCall(operation, handle.path, func() error {
		if !isValidName(name) {
			return fs.ErrInvalid
		}
		if f.names[handle.path] == nil {
			if operation == OperationOpen {
				return fs.ErrNotExist
			}
			f.addLink("", handle.path, &inode{})
		}
		handle.inode = f.names[handle.path]
		return nil
	})
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openFileCount++
	handle.generation = f.generation
	return handle, nil
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error { return f.moveName(OperationRemove, f.prefix+name, "") }

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	if !isValidName(newName) {
		return &fs.PathError{Op: string(OperationRename), Path: newName, Err: fs.ErrInvalid}
	}
	return f.moveName(OperationRename, f.prefix+oldName, f.prefix+newName)
}

func (f *FS) moveName(operation Operation, oldPath, newPath string) error {
	return f.runCall(operation, oldPath, func() error {
		node := f.names[oldPath]
		if node == nil {
			return fs.ErrNotExist
		}
		f.addLink(oldPath, newPath, node)
		return nil
	})
}

// List implements vfs.FS.
func (f *FS) List() (names []string, err error) {
	err = f.runCall(OperationList, f.prefix, func() error {
		for filePath := range f.names {
			if name, isInside := strings.CutPrefix(filePath, f.prefix); isInside && isValidName(name) {
				names = append(names, name)
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// Sync implements vfs.FS.
func (f *FS) Sync() error {
	return f.runCall(OperationSyncDirectory, f.prefix, func() error {
		f.pendingLinks = slices.DeleteFunc(f.pendingLinks, func(change link) bool {
			isSynced := change.prefix == f.prefix && !f.isSyncSkipped
			if isSynced {
				change.applyTo(f.durableNames)
			}
			return isSynced
		})
		return nil
	})
}

// Sub implements vfs.FS. The result is a *FS.
func (f *FS) Sub(name string) (vfs.FS, error) {
	if !isValidName(name) {
		return nil, &fs.PathError{Op: "mkdir", Path: name, Err: fs.ErrInvalid}
	}
	return &FS{f.disk, f.prefix + name + "/"}, nil
}

// Close implements vfs.FS. It has no effect.
func (f *FS) Close() error { return nil }

// ListPaths returns the sorted paths of all files.
func (f *FS) ListPaths() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.names))
}

// Usage describes the resources in use.
type Usage struct {
	// ByteCount is the total size of all files.
	ByteCount int64
	// OpenFileCount is the number of open handles.
	OpenFileCount int
	// CallCount is the number of calls so far, and the Index of the next Call.
	CallCount int
}

// GetUsage returns the resources in use.
func (f *FS) GetUsage() Usage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Usage{f.countBytes(), f.openFileCount, f.callCount}
}

func (d *disk) countBytes() (byteCount int64) {
	for _, node := range d.names {
		byteCount += int64(len(node.data))
	}
	return byteCount
}

// Clone returns the same directory of an independent copy of the disk, with its
// unsynced state and random source, but without open handles or injected faults.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyInode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = &inode{slices.Clone(node.data), slices.Clone(node.durableData), maps.Clone(node.dirtySectors), maps.Clone(node.unwrittenSectors)}
		}
		return copies[node]
	}
	clone := New(0)
	clone.prefix, clone.source = f.prefix, f.source
	for filePath, node := range f.names {
		clone.names[filePath] = copyInode(node)
	}
	for filePath, node := range f.durableNames {
		clone.durableNames[filePath] = copyInode(node)
	}
	for _, change := range f.pendingLinks {
		change.inode = copyInode(change.inode)
		clone.pendingLinks = append(clone.pendingLinks, change)
	}
	return clone
}
