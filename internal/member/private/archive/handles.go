package archive

import "meridian.example/meridian/internal/storage/vfs"

// handleCache keeps the results of Open until closeHandles. The key index opens each of its files
// for each lookup, and a pack needs one lookup per record. It is not safe for concurrent use.
type handleCache struct {
	vfs.FS

	handles map[string]vfs.File
}

type cachedHandle struct{ vfs.File }

// Close leaves the file open.
func (cachedHandle) Close() error { return nil }

// Open implements vfs.FS.
func (c handleCache) Open(name string) (vfs.File, error) {
	if c.handles[name] == nil {
		file, err := c.FS.Open(name)
		if err != nil {
			return nil, err
		}
		c.handles[name] = file
	}
	return cachedHandle{c.handles[name]}, nil
}

// Remove implements vfs.FS.
func (c handleCache) Remove(name string) error {
	c.closeHandles()
	return c.FS.Remove(name)
}

// Rename implements vfs.FS.
func (c handleCache) Rename(oldName, newName string) error {
	c.closeHandles()
	return c.FS.Rename(oldName, newName)
}

func (c handleCache) closeHandles() {
	for _, file := range c.handles {
		_ = file.Close() // Durability is established by Sync, not by Close.
	}
	clear(c.handles)
}
