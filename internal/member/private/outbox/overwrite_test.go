package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

// An older copy is written over the open log, as cp does.
func TestLogOverwrittenInPlaceAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, keepsSize := range []bool{false, true} {
		directoryPath := t.TempDir()
		directory, logPath := must.Get(vfs.OpenDirectory(directoryPath)), filepath.Join(directoryPath, logFileName)
		t.Cleanup(func() { _ = directory.Close() })
		o := openOutbox(t, directory)
		appendRange(t, o, 0, 1)
		olderLog := must.Get(os.ReadFile(logPath))
		appendRange(t, o, 1, 100)
		size := must.Get(os.Stat(logPath)).Size()
		testutil.RequireSuccess(t, os.WriteFile(logPath, olderLog, 0o600))
		if keepsSize {
			testutil.RequireSuccess(t, os.Truncate(logPath, size))
		}
		for range 3 {
			testutil.RequireEqual(t, "match of ErrDamaged", errors.Is(o.Append(0, newRequests(100, 101)...), ErrDamaged), true)
		}
		testutil.RequireEqual(t, "match of ErrDamaged at Close", errors.Is(o.Close(), ErrDamaged), true)
	}
}
