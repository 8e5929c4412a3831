package outbox

import (
	"testing"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestQueuedChunksAreNotCopiedForEveryFewSubmissions(t *testing.T) {
	t.Parallel()
	const chunkCount = 4 * minFinishedCount / chunkWeight
	o := openOutbox(t, memfs.New(1))
	for index := range chunkCount {
		id := ledger.Hash{1, byte(index)}
		testutil.RequireSuccess(t, o.Append(0, &Request{RecordID: id, Submission: Submission{
			Kind: KindSealed, ID: id, IsBatch: true, Transfer: Transfer{ID: 1, Size: 1}, Fields: seal.Fields{Kind: document.KindChunk}, Body: []byte("chunk"),
		}}))
	}
	for _, test := range []struct {
		start, end  int
		isCompacted bool
	}{{0, minFinishedCount, false}, {minFinishedCount + 1, 3 * minFinishedCount, true}} {
		appendRange(t, o, test.start, test.end)
		completeRange(o, test.start, test.end)
		appendRange(t, o, test.end, test.end+1)
		testutil.RequireEqual(t, "is compacted", o.history.size.Load() > 0, test.isCompacted)
		testutil.RequireEqual(t, "listed submissions", must.Get(o.CountRequests(Filter{})), test.end+1)
	}
}
