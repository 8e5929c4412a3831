package hashindex

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// flushThreshold must bound the entries in memory, also for an owner that retries after each error.
func TestUnwritableDirectoryDoesNotGrowMemory(t *testing.T) {
	const addCount, batchSize = 200, 100
	disk := memfs.New(1)
	index := must.Get(Open(disk, Options{}))
	addBatch := func() error {
		cursor, entries := index.GetCursor()+1, make([]Entry, batchSize)
		for position := range entries {
			entries[position] = Entry{[32]byte{byte(cursor), byte(position)}, cursor}
		}
		return index.Add(entries, cursor)
	}
	disk.SetInjector(func(memfs.Call) memfs.Fault { return memfs.FaultLost })
	for range addCount {
		_ = addBatch() // Every flush fails.
	}
	if count := len(index.memtable); count > flushThreshold+batchSize {
		t.Fatalf("%d entries are in memory, expected at most %d", count, flushThreshold+batchSize)
	}

	disk.SetInjector(nil)
	for index.GetCursor() < addCount {
		testutil.RequireSuccess(t, addBatch())
	}
	for cursor := uint64(1); cursor <= addCount; cursor++ {
		value, _, err := index.Find([32]byte{byte(cursor), batchSize - 1})
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "value", value, cursor)
	}
}
