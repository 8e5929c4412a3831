package outbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

// Append must fail unless its request is durable. An older copy is written over the open log, as cp does.
func TestKnownIssueLogOverwrittenInPlaceGoesUnnoticed(t *testing.T) {
	errRequestLost := errors.New("a request that was acknowledged after the overwrite is unreadable")
	directoryPath := t.TempDir()
	directory, logPath := must.Get(vfs.OpenDirectory(directoryPath)), filepath.Join(directoryPath, logFileName)
	defer directory.Close()
	o := openOutbox(t, directory)
	appendRange(t, o, 0, 1)
	olderLog := must.Get(os.ReadFile(logPath))
	appendRange(t, o, 1, 100)
	testutil.RequireSuccess(t, os.WriteFile(logPath, olderLog, 0o600))
	isAcknowledged := o.Append(newRequests(100, 101)) == nil
	t.Log("Close returned", o.Close())
	var result error
	if isAcknowledged {
		if _, result = CheckLog(directory, testLedgerID); errors.Is(result, ErrDamaged) {
			result = fmt.Errorf("%w: %w", errRequestLost, result)
		}
	}
	testutil.ExpectFailure(t, errRequestLost, result)
}
