package store

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// createSnapshotDisk returns a store with one change more than its snapshot.
func createSnapshotDisk(t testing.TB) (disk *memfs.FS, snapshotName string, chain *ledgertest.Chain) {
	disk, chain = memfs.New(1), getChain().NewChain()
	s := openStore(t, disk, Options{})
	for index := range snapshotInterval + 1 {
		member, _ := chain.NewMember("member-0", index+1)
		block := chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{member}})
		testutil.RequireSuccess(t, s.Append(block, chain.Tip))
	}
	return disk, s.getSnapshotName(), chain
}

func TestSnapshotVersion1(t *testing.T) {
	const goldenPath = "testdata/v1.snapshot"
	disk, name, chain := createSnapshotDisk(t)
	testutil.CheckGoldenFile(t, goldenPath, readFile(t, disk, name))
	s, err := OpenReadOnly(disk, chain.Genesis)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "sequence of the loaded snapshot", s.snapshotSequence, snapshotInterval)
}

func TestSnapshotAfterTheTipIsIgnored(t *testing.T) {
	disk, _, chain := createSnapshotDisk(t)
	testutil.RequireSuccess(t, vfs.WriteFile(disk, listPaths(disk, blocksSuffix)[0], encodeFrame(t, chain.Blocks[0])))
	testutil.RequireEqual(t, "configuration hash", openStore(t, disk, Options{}).Tip().Configuration.Hash(), chain.Tips[0].Configuration.Hash())
}

// FuzzSnapshot requires that the recovered state does not depend on the snapshot.
func FuzzSnapshot(f *testing.F) {
	original, name, chain := createSnapshotDisk(f)
	payload := readFile(f, original, name)[framing.HeaderSize:]
	for _, seed := range [][]byte{payload, payload[:100], bytes.Replace(payload, []byte("member-1"), []byte("member-9"), 1), []byte("{}")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		disk := original.Clone()
		testutil.RequireSuccess(t, vfs.WriteFile(disk, name, snapshotFormat.Append(nil, snapshotInterval, payload)))
		s := openStore(t, disk, Options{})
		testutil.RequireEqual(t, "configuration hash", s.Tip().Configuration.Hash(), chain.Tip.Configuration.Hash())
		testutil.RequireEqual(t, "transition count", len(s.GetTransitions(chain.Tip.Height)), len(chain.Blocks))
	})
}
