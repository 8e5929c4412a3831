package writer

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
)

// newDiskHarness queues entryCount full-size entries on the real file system.
func newDiskHarness(t testing.TB, entryCount int) *harness {
	directory, err := vfs.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	h := newHarnessOn(t, directory, nil)
	t.Cleanup(func() { h.requireSuccess(errors.Join(h.writer.Close(), directory.Close())) })
	var submissions []SubmissionInput
	for index := range entryCount {
		submissions = append(submissions, newPublic(fmt.Sprintf("%1024d", index), fmt.Sprint(index)))
		if len(submissions) == 500 || index == entryCount-1 {
			h.submitAll(submissions...)
			submissions = nil
		}
	}
	return h
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestFullOutboxHasBoundedMemory(t *testing.T) {
	const maxByteCount = 8 << 20
	before := measureLiveHeap()
	h := newDiskHarness(t, outbox.DefaultMaxQueuedEntries)
	byteCount := measureLiveHeap() - before
	t.Logf("a full outbox holds %d bytes of heap", byteCount)
	if byteCount > maxByteCount {
		t.Errorf("expected at most %d bytes", maxByteCount)
	}
	if _, err := h.writer.Submit([]SubmissionInput{newPublic("a", ""), newPublic("b", "")}); !errors.Is(err, ErrFull) {
		t.Errorf("Submit of a batch to a full outbox: %v", err)
	}
	h.submitUnorderedEntries("reserve", outbox.DefaultMaxQueuedEntries/100)
	if _, err := h.writer.Submit([]SubmissionInput{newPublic("excess", "")}); !errors.Is(err, ErrFull) {
		t.Errorf("Submit to a full outbox: %v", err)
	}
}

// BenchmarkAdvance includes the encryption of eight attempts, unless idle.
func BenchmarkAdvance(b *testing.B) {
	for _, entryCount := range []int{0, 8, outbox.DefaultMaxQueuedEntries} {
		b.Run(fmt.Sprint("queued=", entryCount), func(b *testing.B) {
			h := newDiskHarness(b, entryCount)
			for b.Loop() {
				h.view.NextRound ^= 1
				h.advanceWriter()
			}
		})
	}
}

func BenchmarkOpenFullOutbox(b *testing.B) {
	h := newDiskHarness(b, outbox.DefaultMaxQueuedEntries)
	for b.Loop() {
		h.requireSuccess(h.writer.Close())
		h.requireSuccess(h.openWriter())
	}
}

func BenchmarkSubmitList(b *testing.B) {
	events := newPortList(1000, 100)
	for b.Loop() {
		b.StopTimer()
		h := newPortHarness(b, 100)
		h.restartMember(memfs.New(2)) // The new outbox has a gap, as after most first starts.
		b.StartTimer()
		h.submitAll(events...)
	}
}

// BenchmarkSubmitSmallRecords fills one round, which is packed again for most of them.
func BenchmarkSubmitSmallRecords(b *testing.B) {
	h, index := newPortHarness(b, 0), 0
	for b.Loop() {
		for range 100 {
			index++
			h.submitAll(newRecord(fmt.Sprintf(`{"container": "TSTU%07d", "event": "gate in"}`, index), "member-1"))
		}
		b.StopTimer()
		h.drainQueue()
		b.StartTimer()
	}
}

// BenchmarkRoundOfAList includes the scan of the archive.
func BenchmarkRoundOfAList(b *testing.B) {
	h := newPortHarness(b, 300)
	for batch := range slices.Chunk(newPortList(outbox.DefaultMaxQueuedEntries, 300), 1000) {
		h.submitAll(batch...)
	}
	for b.Loop() {
		h.runRounds(1)
	}
}

func BenchmarkRestart(b *testing.B) {
	const recordCount = 100_000
	h := newPortHarness(b, 0)
	h.maxQueuedEntries = recordCount
	h.restartMember(h.disk)
	for first := 0; first < recordCount; first += 1000 {
		batch := make([]SubmissionInput, 1000)
		for index := range batch {
			batch[index] = SubmissionInput{Recipients: []string{"member-1"}, Body: fmt.Appendf(nil, "%200d", first+index)}
		}
		h.submitAll(batch...)
	}
	for b.Loop() {
		h.restartMember(h.disk)
		must.Get(h.writer.CountItems(b.Context(), Filter{State: StateQueued}))
	}
}
