package daemon

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watchedFiles holds the latest valid value of files that may be replaced while the node runs.
// It is safe for concurrent use.
type watchedFiles[T any] struct {
	paths  []string
	load   loadFunc[T]
	result atomic.Pointer[loadResult[T]]
	// running is the check in progress, or nil. It owns versions, which describe the files before the load of the value in effect.
	running  atomic.Pointer[fileCheck]
	versions []fileVersion
	// saveValue, if not nil, must succeed before a loaded value takes effect.
	saveValue func(loadResult[T], []fileVersion) error
}

// loadFunc reads the files. It must not open a path for which isConsumed is true: that is a stream, whose
// content is part of previous, the latest valid value.
type loadFunc[T any] func(previous T, isConsumed func(path string) bool) (T, error)

// partialLoadError accompanies a valid value, in which the unusable files have their previous content.
type partialLoadError struct{ error }

// maxCheckDuration is the time after which the disk of a check is taken to hang.
const maxCheckDuration = 2 * time.Second

type fileCheck struct {
	startTime time.Time
	done      chan struct{}
}

type loadResult[T any] struct {
	value T
	err   error
}

// watchFiles returns files whose getValue calls load, which reads paths. It ignores empty paths.
func watchFiles[T any](load loadFunc[T], paths ...string) *watchedFiles[T] {
	w := &watchedFiles[T]{paths: paths, load: load}
	w.result.Store(new(loadResult[T]))
	return w
}

// getValue loads the files again if they have changed. If that fails, it returns the previous
// value, or that of a partialLoadError, with the error. So it does if a concurrent check hangs. Otherwise the result is that of a
// check which began after the call: one in progress may have missed a replacement.
func (w *watchedFiles[T]) getValue() (T, error) {
	for earlier := w.running.Load(); ; {
		own := &fileCheck{time.Now(), make(chan struct{})}
		if w.running.CompareAndSwap(nil, own) {
			w.reloadFiles()
			w.running.Store(nil)
			close(own.done)
			break
		}
		running := w.running.Load()
		if running == nil {
			continue
		}
		select {
		case <-running.done:
		case <-time.After(maxCheckDuration - time.Since(running.startTime)):
			return w.result.Load().value, fmt.Errorf("reading %q takes longer than %v", w.paths, maxCheckDuration)
		}
		if running != earlier {
			break
		}
	}
	result := w.result.Load()
	return result.value, result.err
}

func (w *watchedFiles[T]) reloadFiles() {
	previous := w.result.Load()
	versions, streamPaths, streamErr := w.readVersions()
	if previous.err == nil && streamErr == nil && slices.Equal(versions, w.versions) {
		return
	}
	value, err := w.load(previous.value, func(path string) bool { return slices.Contains(streamPaths, path) })
	_, isPartial := errors.AsType[partialLoadError](err)
	result, isValid := loadResult[T]{value, errors.Join(streamErr, err)}, err == nil || isPartial
	if isValid && w.saveValue != nil {
		err = w.saveValue(result, versions)
		result.err, isValid = errors.Join(result.err, err), err == nil
	}
	if isValid {
		w.versions = versions
	} else {
		result.value = previous.value
	}
	w.result.Store(&result)
}

// readVersions also lists the streams, which only the first load may open, because that can block. A new
// stream is an error, and keeps the previous version. So does a stream after its removal, without an error.
func (w *watchedFiles[T]) readVersions() (versions []fileVersion, streamPaths []string, err error) {
	for _, path := range w.paths {
		versions = append(versions, readFileVersion(path))
	}
	for index, previous := range w.versions {
		current := versions[index]
		if current.isStream() || previous.isStream() && current == (fileVersion{}) {
			versions[index], streamPaths = previous, append(streamPaths, w.paths[index])
		}
		if current.isStream() && current != previous {
			err = fmt.Errorf("%s is a new pipe or device, which is read only when the node starts", w.paths[index])
		}
	}
	return versions, streamPaths, err
}

// fileVersion changes when a file is replaced or modified.
type fileVersion struct {
	Device, Inode          uint64
	Mode                   os.FileMode
	Size, ModificationTime int64
	// ChangeTime also shows a copy that preserves ModificationTime.
	ChangeTime int64
}

// readFileVersion returns zero if path is inaccessible. A write to a stream does not change its version.
func readFileVersion(path string) (version fileVersion) {
	info, err := os.Stat(path)
	if err != nil {
		return version
	}
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		version.Device, version.Inode = uint64(status.Dev), status.Ino //nolint:unconvert // The type of Dev depends on the system.
	}
	if version.Mode = info.Mode().Type(); !version.isStream() {
		version.Mode, version.Size, version.ModificationTime = info.Mode(), info.Size(), info.ModTime().UnixNano()
		if status := new(unix.Stat_t); unix.Stat(path, status) == nil { // The name of this field in syscall.Stat_t depends on the system.
			version.ChangeTime = status.Ctim.Nano()
		}
	}
	return version
}

// isStream reports whether the file is a pipe or a terminal, whose content can be read only once.
func (v fileVersion) isStream() bool { return v.Mode&(os.ModeNamedPipe|os.ModeCharDevice) != 0 }
