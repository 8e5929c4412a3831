package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// maxPooledSegmentCount covers members that lag by 32 blocks: a segment starts at every height.
const maxPooledSegmentCount = 32

// segmentPool makes the equal segments of a swarm's members hard links to one file, to which
// each block is written once. 6,000 separate copies would write 0.8 GB a second to one disk
// (journal/padded-storage.md). Every member still receives, verifies and encodes each block.
type segmentPool struct {
	path  string
	mutex sync.Mutex
	// segments holds the files in path, oldest first.
	segments []*pooledSegment
}

type pooledSegment struct {
	name  string
	mutex sync.Mutex
	// blockHashes holds the written blocks by offset.
	blockHashes map[int64]ledger.Hash
}

func createSegmentPool(path string) (*segmentPool, error) {
	return &segmentPool{path: path}, errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700))
}

// linkSegment links the pool's segment with name into the directory at path.
func (p *segmentPool) linkSegment(name, path string) (*pooledSegment, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.segments, func(segment *pooledSegment) bool { return segment.name == name })
	if index < 0 {
		if len(p.segments) == maxPooledSegmentCount {
			if err := os.Remove(filepath.Join(p.path, p.segments[0].name)); err != nil {
				return nil, err
			}
			p.segments = p.segments[1:]
		}
		if err := os.WriteFile(filepath.Join(p.path, name), nil, 0o600); err != nil {
			return nil, err
		}
		index, p.segments = len(p.segments), append(p.segments, &pooledSegment{name: name, blockHashes: map[int64]ledger.Hash{}})
	}
	return p.segments[index], os.Link(filepath.Join(p.path, name), filepath.Join(path, name))
}

// pooledDirectory is a member's data directory, or its ledger copy, at path.
type pooledDirectory struct {
	vfs.FS
	pool *segmentPool
	path string
}

func (d pooledDirectory) Sub(name string) (vfs.FS, error) {
	directory, err := d.FS.Sub(name)
	if err != nil || name != datadir.LedgerName {
		return directory, err
	}
	return pooledDirectory{directory, d.pool, filepath.Join(d.path, name)}, nil
}

func (d pooledDirectory) OpenOrCreate(name string) (vfs.File, error) {
	if !store.IsSegmentName(name) {
		return d.FS.OpenOrCreate(name)
	}
	// Recovery and repair open an existing segment, and must not modify other members' copies.
	if data, err := vfs.ReadFile(d.FS, name); !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			err = vfs.ReplaceFile(d.FS, name, data)
		}
		if err != nil {
			return nil, err
		}
		return d.FS.OpenOrCreate(name)
	}
	segment, linkErr := d.pool.linkSegment(name, d.path)
	file, err := d.FS.OpenOrCreate(name)
	if linkErr != nil || err != nil {
		return file, err // Without a link, the member has a file of its own.
	}
	return pooledFile{file, segment}, nil
}

type pooledFile struct {
	vfs.File
	segment *pooledSegment
}

func (f pooledFile) WriteAt(frame []byte, offset int64) (int, error) {
	header, err := store.DecodeBlockHeader(frame)
	if err != nil {
		return 0, err
	}
	hash := header.Hash()
	f.segment.mutex.Lock()
	defer f.segment.mutex.Unlock()
	switch storedHash, isStored := f.segment.blockHashes[offset]; {
	case storedHash == hash:
		return len(frame), nil
	case isStored:
		return 0, fmt.Errorf("block %d has hash %s, but another member of the swarm stored hash %s", header.Height, hash, storedHash)
	}
	size, err := f.File.WriteAt(frame, offset)
	if err == nil {
		f.segment.blockHashes[offset] = hash
	}
	return size, err
}
