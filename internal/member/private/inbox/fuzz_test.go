package inbox_test

import (
	"errors"
	"io"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// These fuzzers write valid checksums, so that their input reaches the decoders.

// checkArchive requires that the scan of disk terminates, and that each read succeeds or reports damage.
func checkArchive(t *testing.T, l testLedger, disk vfs.FS) {
	const maxScanCount = 100
	b, err := inbox.OpenReceived(l.GetOptions(ownIndex, disk))
	if err != nil {
		return
	}
	for scanCount, hasMore := 0, true; hasMore; scanCount++ {
		if scanCount == maxScanCount {
			t.Fatalf("the scan has more work after %d calls", scanCount)
		}
		hasMore, _ = b.ScanBlocks()
	}
	page, err := b.ReadPage(t.Context(), archive.Query{}, 100, 1<<20)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		t.Fatalf("ReadPage has error %v, expected none or ErrDamaged", err)
	}
	for _, record := range page.Records {
		// A proof may fail for any cause, but must not panic.
		_, _ = b.GetReceipt(record.ID)
		_, _ = b.ListEntryReceipts(record.ID)
		_ = b.DiscloseRecord(io.Discard, record.ID)
	}
}

// fuzzFrames replaces one frame of the file name in sample.
func fuzzFrames(f *testing.F, l testLedger, sample *memfs.FS, name string, format framing.Format) {
	format.MaxPayloadSize = 1 << 20
	var offsets []int64
	file := must.Get(sample.Open(name))
	for offset := int64(0); offset < must.Get(file.Size()); {
		frame := must.Get(format.ReadAt(file, offset, nil))
		f.Add(uint8(len(offsets)), frame.Payload)
		offsets, offset = append(offsets, offset), frame.End()
	}
	f.Fuzz(func(t *testing.T, frameIndex uint8, payload []byte) {
		disk, offset := sample.Clone(), offsets[int(frameIndex)%len(offsets)]
		frame := format.Append(nil, uint64(offset), payload[:min(len(payload), format.MaxPayloadSize)])
		must.Get(must.Get(disk.Open(name)).WriteAt(frame, offset))
		checkArchive(t, l, disk)
	})
}

func fuzzStateFile(f *testing.F, l testLedger, sample *memfs.FS, name string) {
	f.Add(must.Get(store.ReadStateFile(sample, name)))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := sample.Clone()
		file, _, err := store.OpenStateFile(disk, name)
		testutil.RequireSuccess(t, err)
		if errors.Join(file.Save(data), file.Close()) == nil {
			checkArchive(t, l, disk)
		}
	})
}

// createSampleArchive returns a log and a commit file, without an index. The blocks are pruned, so no scan replaces them.
func createSampleArchive(f *testing.F) (testLedger, *memfs.FS) {
	l, disk, sample := newTestLedger(f), memfs.New(1), memfs.New(1)
	l.saveRecords(0, 1500)
	l.saveRecords(0, 20, 30)
	testutil.RequireSuccess(f, l.openInbox(disk).Close())
	for _, name := range []string{archive.CommitFileName, "log"} {
		testutil.RequireSuccess(f, vfs.ReplaceFile(sample, name, must.Get(vfs.ReadFile(disk, name))))
	}
	l.PrunedHeight = 1
	return l, sample
}

func FuzzArchiveLog(f *testing.F) {
	l, sample := createSampleArchive(f)
	fuzzFrames(f, l, sample, "log", framing.Format{Kind: 'A', Version: archive.FormatVersion})
}

func FuzzArchiveCommit(f *testing.F) {
	l, sample := createSampleArchive(f)
	fuzzStateFile(f, l, sample, archive.CommitFileName)
}

func FuzzVersion1Trie(f *testing.F) {
	l, sample, _ := loadVersion1Inbox(f)
	l.PrunedHeight = 2
	fuzzFrames(f, l, sample, "trie", framing.Format{Kind: 'N', Version: 1})
}

func FuzzVersion1Sequence(f *testing.F) {
	l, sample, _ := loadVersion1Inbox(f)
	fuzzFrames(f, l, sample, "sequence", framing.Format{Kind: 'D', Version: 1})
}

func FuzzVersion1State(f *testing.F) {
	l, sample, _ := loadVersion1Inbox(f)
	fuzzStateFile(f, l, sample, "state")
}
