package store

import (
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestStoreWithRetriesOpensOnAFullDisk(t *testing.T) {
	const height = 90
	options := Options{AllowsRetries: true, IndexEntries: true}
	disk := createDisk(t, options, height)
	testutil.RequireSuccess(t, disk.Remove(listPaths(disk, ".transitions")[0]))
	disk.SetCapacity(disk.GetUsage().ByteCount)
	s := openStore(t, disk, options)
	requireError(t, appendNextBlock(s), ErrFailed)
	disk.SetCapacity(memfs.Unlimited)
	appendBlocks(t, s, height+1)
	testutil.RequireEqual(t, "damaged blocks", checkAnswers(t, s), 0)
}
