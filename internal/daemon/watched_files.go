package daemon

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// watchedFiles holds the latest valid value of files that may be replaced while the node runs.
// It is safe for concurrent use.
type watchedFiles[T any] struct {
	paths  []string
	load   func() (T, error)
	result atomic.Pointer[loadResult[T]]
	// running is the check in progress, or nil. It owns infos, which describe the files before the latest load.
	running atomic.Pointer[fileCheck]
	infos   []os.FileInfo
}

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

// watchFiles calls load, which reads paths. It ignores empty paths.
func watchFiles[T any](load func() (T, error), paths ...string) (*watchedFiles[T], error) {
	w := &watchedFiles[T]{paths: paths, load: load}
	w.result.Store(new(loadResult[T]))
	_, err := w.getValue()
	return w, err
}

// getValue loads the files again if they have changed. If that fails, it returns the previous
// value with the error. So it does if a concurrent check hangs. Otherwise the result is that of a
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
