package outbox

import (
	"cmp"
	"encoding/binary"
	"math"

	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/ledger"
)

// The index of the history maps
//   - each key and the sequence of a submission to the offset of its frame,
//   - the height of each entry to 1, and
//   - each group of submissions to their count, their range of times and the set of
//     its nonempty subgroups.
//
// Groups form a tree over the sequences, so a filter visits only groups that can match.
const (
	groupBits = 6
	topLevel  = 3
	// indexStepSize is the number of bytes of history that one extendIndex reads.
	indexStepSize = 256 << 10
	// offsetBias stands for the offset 0, since no stored value is 0.
	offsetBias = 1 << 62
)

// group is the set of submissions with the given tag whose sequences, shifted right by
// level*groupBits, equal number.
type group struct {
	tag
	level  uint8
	number uint64
}

// tag selects submissions. A zero field selects all.
type tag struct {
	outcome   Outcome
	recipient string
	hasBody   bool
}

func computeNumberKey(label string, number uint64) ledger.Hash {
	return ledger.ComputeHash(label, binary.BigEndian.AppendUint64(nil, number))
}

func computeSequenceKey(sequence uint64) ledger.Hash {
	return computeNumberKey("outbox/sequence", sequence)
}

func computeHeightKey(height uint64) ledger.Hash { return computeNumberKey("outbox/height", height) }

func (g group) computeKeys() (countKey, timesKey, childrenKey ledger.Hash) {
	fields := binary.BigEndian.AppendUint64([]byte{byte(g.outcome), g.level, 0}, g.number)
	if g.hasBody {
		fields[2] = 1
	}
	countKey = ledger.ComputeHash("outbox/group", fields, []byte(g.recipient))
	timesKey, childrenKey = countKey, countKey
	timesKey[len(timesKey)-1]++
	childrenKey[len(childrenKey)-1]--
	return countKey, timesKey, childrenKey
}

// timeRange holds the first Unix second of a range in its high 32 bits, and the second
// after its end in the low ones. The zero value is empty.
type timeRange uint64

func newTimeRange(unixMilliseconds int64) timeRange {
	second := timeRange(min(max(unixMilliseconds/1000, 0), math.MaxUint32-1))
	return second<<32 | (second + 1)
}

func (r timeRange) merge(other timeRange) timeRange {
	if r == 0 || other == 0 {
		return r | other
	}
	return min(r>>32, other>>32)<<32 | max(r&math.MaxUint32, other&math.MaxUint32)
}

// getBounds returns the first and the last Unix millisecond of r.
func (r timeRange) getBounds() (first, last int64) {
	return int64(r>>32) * 1000, int64(r&math.MaxUint32)*1000 - 1
}

type groupSummary struct {
	count uint64
	times timeRange
	// children has one bit per nonempty group of the next lower level.
	children uint64
}

// indexUpdate collects the index entries of consecutive requests. groups keeps the
// order of insertion, so that a simulated run does the same I/O every time.
type indexUpdate struct {
	entries   []hashindex.Entry
	groups    []group
	summaries map[group]groupSummary
}

// extendIndex indexes some of the requests between the index's cursor and size.
func (h *history) extendIndex(size int64) error {
	file, err := h.directory.Open(historyFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, offset := newFrameReader(file, historyFileName), int64(h.index.GetCursor())
	update := indexUpdate{summaries: map[group]groupSummary{}}
	for end := min(size, offset+indexStepSize); offset < end; {
		var requests []locatedRequest
		if requests, offset, err = reader.readRequests(offset); err != nil {
			return err
		}
		for _, request := range requests {
			update.addRequest(request)
		}
	}
	if err := update.addTotals(h.index); err != nil {
		return err
	}
	return h.index.Add(update.entries, uint64(offset))
}

func (u *indexUpdate) addEntry(key ledger.Hash, value uint64) {
	u.entries = append(u.entries, hashindex.Entry{Key: key, Value: value})
}

func (u *indexUpdate) addRequest(r locatedRequest) {
	u.addEntry(computeHeightKey(r.Progress.Location.Height), 1)
	for _, entry := range r.Entries {
		u.addEntry(computeHeightKey(entry.Location.Height), 1)
	}
	for _, key := range append(r.listKeys(), computeSequenceKey(r.Sequence)) {
		u.addEntry(key, cmp.Or(uint64(r.offset), offsetBias))
	}
	if r.IsChunk() {
		return
	}
	times := newTimeRange(r.GetTime())
	for _, recipient := range append([]string{""}, r.Recipients...) {
		u.addToGroups(tag{recipient: recipient}, r.Sequence, times)
		u.addToGroups(tag{outcome: r.Progress.Outcome, recipient: recipient}, r.Sequence, times)
	}
	if r.HasBody() {
		u.addToGroups(tag{hasBody: true}, r.Sequence, times)
	}
}

func (u *indexUpdate) addToGroups(selected tag, sequence uint64, times timeRange) {
	for level := uint8(1); level <= topLevel; level++ {
		g := group{selected, level, sequence >> (level * groupBits)}
		summary, isListed := u.summaries[g]
		if !isListed {
			u.groups = append(u.groups, g)
		}
		childIndex := (sequence >> ((level - 1) * groupBits)) % (1 << groupBits)
		u.summaries[g] = groupSummary{summary.count + 1, summary.times.merge(times), summary.children | 1<<childIndex}
	}
}

// addTotals adds the entries of the groups, merged with their values in index.
func (u *indexUpdate) addTotals(index *hashindex.Index) (err error) {
	findValue := func(key ledger.Hash) (value uint64) {
		if err == nil {
			value, _, err = index.Find(key)
		}
		return value
	}
	for _, g := range u.groups {
		countKey, timesKey, childrenKey := g.computeKeys()
		summary := u.summaries[g]
		if count := findValue(countKey); count > 0 {
			summary = groupSummary{summary.count + count, summary.times.merge(timeRange(findValue(timesKey))), summary.children | findValue(childrenKey)}
		}
		u.addEntry(countKey, summary.count)
		u.addEntry(timesKey, uint64(summary.times))
		u.addEntry(childrenKey, summary.children)
	}
	return err
}
