package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

// LockFileName is the file that OpenDirectory locks. List omits it.
const LockFileName = "LOCK"

type osDirectory struct {
	path       string
	isReadOnly bool
	lock       *flock.Flock
	parent     *osDirectory
	// anchor is the lock file, whose open descriptor prevents the reuse of its inode
	// number, or else the directory itself. It is zero if isReadOnly.
	anchor anchor
	// isLinked is set once the directory's own name is durable.
	isLinked atomic.Bool
}

// OpenDirectory creates the directory at path with mode 0700 if necessary and
// locks it until Close, which costs one descriptor. The error matches ErrLocked
// if the directory is in use.
func OpenDirectory(path string) (FS, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	parent := findMissingParent(path)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, LockFileName))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	anchor, err := newAnchor(lock.Path())
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &osDirectory{path: path, lock: lock, parent: parent, anchor: anchor}, nil
}

// findMissingParent returns the chain of the ancestors of path that do not exist yet.
// Sync must make their names durable too.
func findMissingParent(path string) *osDirectory {
	parentPath := filepath.Dir(path)
	if _, err := os.Stat(parentPath); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return &osDirectory{path: parentPath, parent: findMissingParent(parentPath)}
}

// OpenReadOnly opens an existing directory without locking it. Its files may
// change concurrently, and every modification through the result fails.
func OpenReadOnly(path string) (FS, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory", path)
	}
	return &osDirectory{path: path, isReadOnly: true}, nil
}

// WriteFileAtomically durably replaces the file at path. After a crash the file
// has either its previous contents or data.
func WriteFileAtomically(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return syncDirectory(directory)
}

func (d *osDirectory) resolvePath(name string, isModification bool) (string, error) {
	if !filepath.IsLocal(name) || filepath.Base(name) != name {
		return "", fmt.Errorf("file name %q is not a single path element: %w", name, fs.ErrInvalid)
	}
	if isModification && d.isReadOnly {
		return "", fmt.Errorf("%s is open read-only: %w", d.path, fs.ErrPermission)
	}
	return filepath.Join(d.path, name), d.checkAncestors()
}

func (d *osDirectory) Open(name string) (File, error) {
	if d.isReadOnly {
		return d.openFile(name, os.O_RDONLY)
	}
	return d.openFile(name, os.O_RDWR)
}

func (d *osDirectory) OpenOrCreate(name string) (File, error) {
	return d.openFile(name, os.O_RDWR|os.O_CREATE)
}

func (d *osDirectory) openFile(name string, flags int) (File, error) {
	path, err := d.resolvePath(name, flags != os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file, d}, nil
}

func (d *osDirectory) Remove(name string) error {
	path, err := d.resolvePath(name, true)
	if err != nil {
		return err
	}
	return os.Remove(path)
}

func (d *osDirectory) Rename(oldName, newName string) error {
	oldPath, oldErr := d.resolvePath(oldName, true)
	newPath, newErr := d.resolvePath(newName, true)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	return os.Rename(oldPath, newPath)
}

func (d *osDirectory) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	if err := cmp.Or(d.checkAncestors(), err); err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !d.isSubdirectory(entry) && entry.Name() != LockFileName {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// isSubdirectory follows a symbolic link, as Sub does.
func (d *osDirectory) isSubdirectory(entry fs.DirEntry) bool {
	if entry.Type() != fs.ModeSymlink {
		return entry.IsDir()
	}
	target, err := os.Stat(filepath.Join(d.path, entry.Name()))
	return err == nil && target.IsDir()
}

func (d *osDirectory) Sync() error {
	err := d.syncNames()
	return cmp.Or(d.checkAncestors(), err)
}

func (d *osDirectory) syncNames() error {
	for current := d; current != nil; current = current.parent {
		if current.isLinked.Load() {
			continue
		}
		// The directory above the node's own may deny reading to its user, or be on a file system
		// without fsync for directories, such as squashfs or autofs.
		err := syncDirectory(filepath.Dir(current.path))
		isUnsyncable := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
		if err != nil && (current.parent != nil || !isUnsyncable) {
			return err
		}
		current.isLinked.Store(true)
	}
	return syncDirectory(d.path)
}

func (d *osDirectory) Sub(name string) (FS, error) {
	path, err := d.resolvePath(name, false)
	if err != nil {
		return nil, err
	}
	if d.isReadOnly {
		return OpenReadOnly(path)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	anchor, err := newAnchor(path)
	if err != nil {
		return nil, err
	}
	return &osDirectory{path: path, parent: d, anchor: anchor}, nil
}

func (d *osDirectory) Close() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type osFile struct {
	*os.File
	directory *osDirectory
}

func (f osFile) Sync() error {
	if err := f.syncData(); err != nil {
		return err
	}
	return cmp.Or(f.directory.checkAncestors(), f.checkAttached())
}

func (f osFile) CountLinks() (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return int(info.Sys().(*syscall.Stat_t).Nlink), nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
