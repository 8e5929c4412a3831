package hashindex

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// flushThreshold must bound the entries in memory, also for an owner that retries after each error.
func TestKnownIssueUnwritableDirectoryGrowsMemory(t *testing.T) {
	const addCount, batchSize = 200, 100
	errUnboundedMemory := errors.New("the index keeps every entry in memory")
	disk := memfs.New(1)
	index := must.Get(Open(disk, Options{}))
	disk.SetInjector(func(memfs.Call) memfs.Fault { return memfs.FaultLost })
	for range addCount {
		cursor, entries := index.GetCursor()+1, make([]Entry, batchSize)
		for position := range entries {
			entries[position].Key = [32]byte{byte(cursor), byte(position)}
		}
		_ = index.Add(entries, cursor) // Every flush fails.
	}
	var result error
	if count := len(index.memtable); count > flushThreshold+batchSize {
		result = fmt.Errorf("%w: %d, expected at most %d", errUnboundedMemory, count, flushThreshold+batchSize)
	}
	testutil.ExpectFailure(t, errUnboundedMemory, result)
}
