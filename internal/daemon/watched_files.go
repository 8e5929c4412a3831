package daemon

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// watchedFiles holds the latest valid value of files that may be replaced while the node runs.
// It is safe for concurrent use.
type watchedFiles[T any] struct {
	paths  []string
	load   func() (T, error)
	result atomic.Pointer[loadResult[T]]
	// mutex guards infos, which describe the files before the latest load.
	mutex sync.Mutex
	infos []os.FileInfo
}

type loadResult[T any] struct {
	value T
	err   error
}

// watchFiles calls load, which reads paths. It ignores empty paths.
func watchFiles[T any](load func() (T, error), paths ...string) (*watchedFiles[T], error) {
	w := &watchedFiles[T]{paths: paths, load: load}
	w.result.Store(new(loadResult[T]))
	_, err := w.getValue()
	return w, err
}

// getValue loads the files again if they have changed. If that fails, it returns the previous
// value with the error. It does not wait for a concurrent call, whose disk may hang.
func (w *watchedFiles[T]) getValue() (T, error) {
	if w.mutex.TryLock() {
		defer w.mutex.Unlock()
		w.reloadFiles()
	}
	result := w.result.Load()
	return result.value, result.err
}

func (w *watchedFiles[T]) reloadFiles() {
	infos, previous := make([]os.FileInfo, len(w.paths)), w.result.Load()
	for index, path := range w.paths {
		infos[index], _ = os.Stat(path) // load reports the error.
	}
	if previous.err == nil && slices.EqualFunc(infos, w.infos, isUnchanged) {
		return
	}
	value, err := w.load()
	if err != nil {
		value = previous.value
	}
	w.infos = infos
	w.result.Store(&loadResult[T]{value, err})
}

func isUnchanged(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.Mode() == b.Mode() && a.ModTime().Equal(b.ModTime())
}
