package writer

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// A port sends each event to customs, the carrier and one of many shippers. Consecutive events thus have
// different recipients, and each would need an entry of its own. Splitting gives customs and the carrier one
// stream of all events, and each shipper a stream of its own events. journal/runs.md has the numbers.

const (
	// maxSplitWindow limits the records that shouldSplit examines.
	maxSplitWindow = 4096
	// The sizes to which DCSA events compress, in percent: alone, and among others of a batch.
	isolatedSizePercent = 40
	groupedSizePercent  = 8
	// recordOverhead is the size of a record's tag and lengths in a pack.
	recordOverhead = 20
)

// streamSize estimates the bytes of a list of records in one pack.
type streamSize int

func (s streamSize) addRecord(r *request) streamSize {
	percent := isolatedSizePercent
	if s > 0 && r.priority == priorityBatch {
		percent = groupedSizePercent
	}
	return s + streamSize(recordOverhead+int(r.bodySize)*percent/100)
}

func (s streamSize) countEntries() int { return (int(s) + seal.EntryDataSize - 1) / seal.EntryDataSize }

// shouldSplit reports whether the records of a lane need more than a round if each is in one pack, and
// fewer entries if the recipients that get the same records share a stream.
func shouldSplit(lane requestList) bool {
	if len(lane) <= ledger.MaxWriteCount {
		return false
	}
	type stream struct {
		// digest identifies the list of records.
		digest uint64
		size   streamSize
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
			streams[name] = stream{(streams[name].digest + r.number) * multiplier, streams[name].size.addRecord(r)}
		}
	}
	unsplitCount += packSize.countEntries()
	splitCount, isCounted := 0, map[stream]bool{}
	for _, s := range streams {
		if !isCounted[s] {
			splitCount, isCounted[s] = splitCount+s.size.countEntries(), true
		}
	}
	return unsplitCount > ledger.MaxWriteCount && splitCount < unsplitCount
}
