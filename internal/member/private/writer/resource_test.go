package writer

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/vfs"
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
