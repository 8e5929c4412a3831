package writer

import (
	"bytes"
	"compress/flate"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// A port sends each event to customs, the carrier and one of many shippers. Consecutive events thus have
// different recipients, and each would need an entry of its own. Splitting gives customs and the carrier one
// stream of all events, and each shipper a stream of its own events. journal/runs.md has the numbers.

const (
	// maxSplitWindow limits the records that shouldSplit examines.
	maxSplitWindow = 512
	// maxSampleSize limits the bytes of a batch that estimateCompression compresses.
	maxSampleSize = 64 << 10
	// contextSize is how much more a record takes if no similar one precedes it in its pack.
	contextSize = 250
	// recordOverhead is the size of a record's tag and lengths in a pack.
	recordOverhead = 20
)

// estimateCompression sets the CompressedSize of the records of a batch, by the ratio of a sample. Without
// it, a split would double the entries of records that do not compress.
func estimateCompression(submissions []outbox.Submission) {
	var compressed bytes.Buffer
	compressor, sampleSize := must.Get(flate.NewWriter(&compressed, flate.DefaultCompression)), 0
	for index := range gate.All(submissions) {
		if next := &submissions[index]; next.Kind == outbox.KindSealed && sampleSize < maxSampleSize {
			sampleSize += must.Get(compressor.Write(next.Body))
		}
	}
	must.Succeed(compressor.Close())
	for index := range submissions {
		if next := &submissions[index]; next.Kind == outbox.KindSealed {
			next.CompressedSize = min(len(next.Body), 1+len(next.Body)*compressed.Len()/sampleSize)
		}
	}
}

// streamSize estimates the bytes of a list of records in one pack.
type streamSize int

func (s streamSize) addRecord(r *request) streamSize {
	size := r.compressedSize
	if s == 0 {
		size = min(size+contextSize, r.bodySize)
	}
	return s + streamSize(recordOverhead+size)
}

func (s streamSize) countEntries() int { return (int(s) + seal.EntryDataSize - 1) / seal.EntryDataSize }

// shouldSplit reports whether the records of a lane need more than a round if each is in one pack, and
// fewer entries if the recipients that get the same records share a stream.
func (q *queue) shouldSplit(lane requestList) bool {
	if len(lane) <= ledger.DefaultWriteCount {
		return false
	}
	type stream struct {
		// digest identifies the list of records.
		digest uint64
		size   streamSize
		// The recipient's lane has laneLength records, of which the window has recordCount.
		recordCount, laneLength int
	}
	streams := map[string]stream{}
	var unsplitCount int
	var packSize streamSize
	var previous []string
	for _, r := range lane[:min(len(lane), maxSplitWindow)] {
		recipients := r.selectRecipients(r.getUnpackedMask())
		if !slices.Equal(recipients, previous) {
			unsplitCount, packSize, previous = unsplitCount+packSize.countEntries(), 0, recipients
		}
		packSize = packSize.addRecord(r)
		for _, name := range recipients {
			const multiplier = 0x9e3779b97f4a7c15
			s := streams[name]
			streams[name] = stream{(s.digest + r.number) * multiplier, s.size.addRecord(r), s.recordCount + 1, len(q.getLane(name))}
		}
	}
	unsplitCount += packSize.countEntries()
	// The stream of a recipient also takes its records outside the window, which share the cost.
	const scale = 1024
	scaledSplitCount, isCounted := 0, map[stream]bool{}
	for _, s := range streams {
		if !isCounted[s] {
			recordSize := max(int(s.size)-contextSize, int(s.size)/4) / s.recordCount
			size := s.size + streamSize(recordSize*(s.laneLength-s.recordCount))
			scaledSplitCount, isCounted[s] = scaledSplitCount+scale*size.countEntries()*s.recordCount/max(s.laneLength, 1), true
		}
	}
	return unsplitCount > ledger.DefaultWriteCount && scaledSplitCount < scale*unsplitCount
}
