package hashindex

import (
	"bytes"
	"cmp"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// mergeFanIn runs of one level are merged into one of the next.
	mergeFanIn = 4
	// One Add call merges at most minMergePageCount pages, or mergeWorkFactor
	// entries per added entry if that is more. The factor exceeds the number of
	// levels, 11 at 1.5 billion entries, so merging keeps up.
	minMergePageCount = 64
	mergeWorkFactor   = 32
)

// merge is the state of an unfinished merge between Add calls.
type merge struct {
	inputs [mergeFanIn]run
	// positions counts the consumed entries of each input.
	positions [mergeFanIn]int64
	output    run
}

// runReader iterates over the entries of a run. After an error it has no key.
type runReader struct {
	run      run
	file     vfs.File
	buffer   [pageSize]byte
	page     page
	position int64
	// key is that of the entry at position, or nil at the end.
	key []byte
	err error
}

// seekEntry moves to position, which is the next one except in the first call.
func (r *runReader) seekEntry(position int64) {
	pageIndex, index := position/entriesPerPage, int(position%entriesPerPage)
	needsPage := r.key == nil || index == 0
	r.position, r.key = position, nil
	if pageIndex >= r.run.pageCount {
		return
	}
	if needsPage {
		r.page, r.err = r.run.readPage(r.file, pageIndex, r.buffer[:])
	}
	if index < r.page.getEntryCount() {
		r.key = r.page.getKey(index)
	}
}

// startMerges starts a merge at every level that has enough adjacent runs and none yet.
func (x *Index) startMerges() error {
	for index := 0; index+mergeFanIn <= len(x.runs); index++ {
		inputs := [mergeFanIn]run(x.runs[index:])
		output := run{start: inputs[0].start, end: inputs[mergeFanIn-1].end, level: inputs[0].level + 1}
		if slices.ContainsFunc(inputs[:], func(r run) bool { return r.level != inputs[0].level }) ||
			slices.ContainsFunc(x.merges, func(m *merge) bool { return m.output.level == output.level }) ||
			x.options.MaxMergeSpan != 0 && output.end-output.start > x.options.MaxMergeSpan {
			continue
		}
		if err := x.removeRunFile(output); err != nil {
			return err
		}
		x.merges = append(x.merges, &merge{inputs: inputs, output: output})
	}
	return nil
}

// advanceMerges spends the page budget of one Add call, lowest level first.
func (x *Index) advanceMerges(addedCount int) error {
	for pageBudget := max(minMergePageCount, addedCount*mergeWorkFactor/entriesPerPage); pageBudget > 0; {
		if err := x.startMerges(); err != nil || len(x.merges) == 0 {
			return err
		}
		current := slices.MinFunc(x.merges, func(a, b *merge) int { return cmp.Compare(a.output.level, b.output.level) })
		previousPageCount := current.output.pageCount
		if err := x.mergePages(current, pageBudget); err != nil {
			return err
		}
		pageBudget -= max(1, int(current.output.pageCount-previousPageCount))
	}
	return nil
}

// mergePages appends at most pageCount pages to the output of m.
func (x *Index) mergePages(m *merge, pageCount int) error {
	readers := make([]runReader, mergeFanIn)
	for index := range readers {
		reader := &readers[index]
		reader.run = m.inputs[index]
		if reader.file, reader.err = x.directory.Open(reader.run.getName()); reader.err == nil {
			defer reader.file.Close()
			reader.seekEntry(m.positions[index])
		}
	}
	writer := newRunWriter(m.output)
	defer writer.release()
	next := findSmallestKey(readers)
	for ; next != nil && writer.entryCount < pageCount*entriesPerPage; next = findSmallestKey(readers) {
		entry := next.page.getEntry(int(next.position % entriesPerPage))
		writer.addEntry(entry)
		for index := range readers {
			if reader := &readers[index]; bytes.Equal(reader.key, entry.Key[:]) {
				reader.seekEntry(reader.position + 1)
			}
		}
	}
	var positions [mergeFanIn]int64
	for index := range readers {
		if err := readers[index].err; x.isDamage(err) {
			return x.discardRun(m.inputs[index])
		} else if err != nil {
			return err
		}
		positions[index] = readers[index].position
	}
	output, err := writer.writePages(x.directory, next == nil)
	if err != nil {
		return err
	}
	m.output, m.positions = output, positions
	if next == nil {
		return x.finishMerge(m)
	}
	return nil
}

// findSmallestKey returns the newest reader with the smallest key, or nil.
func findSmallestKey(readers []runReader) (smallest *runReader) {
	for index := range readers {
		if reader := &readers[index]; reader.key != nil && (smallest == nil || bytes.Compare(reader.key, smallest.key) <= 0) {
			smallest = reader
		}
	}
	return smallest
}

// finishMerge replaces the inputs of m with its complete output.
func (x *Index) finishMerge(m *merge) error {
	x.merges = slices.DeleteFunc(x.merges, func(other *merge) bool { return other == m })
	index := slices.IndexFunc(x.runs, m.inputs[0].hasSameRange)
	// What Sync made durable must stay durable.
	if x.runs[index].isSynced || x.options.IsIrreplaceable {
		if err := x.syncOutput(&m.output); err != nil {
			return err
		}
	}
	x.runs = slices.Replace(x.runs, index, index+mergeFanIn, m.output)
	delay := 0
	if m.output.pageCount > minMergePageCount && !m.output.isSynced {
		delay = removalDelay
	}
	for _, input := range m.inputs {
		x.scheduleRemoval(input, delay)
	}
	return nil
}
