package memfs

import "slices"

// CloneSyncedFile returns a disk for reading that has only the synced content of the
// file at path. The disk is empty if the file's directory entry is not synced.
func (f *FS) CloneSyncedFile(path string) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New(0)
	if node := f.durableNames[path]; node != nil {
		clone.names[path] = &inode{data: slices.Clone(node.durableData)}
	}
	return clone
}
