// Package hashindex is a rebuildable on-disk map from 32-byte hashes to uint64
// values, derived from an append-only source such as a log.
//
// The cursor is the position in the source up to which everything is indexed.
// After Open, and after any call that discards damaged data, it may be lower than
// before. The owner then replays its source:
//
//	for index.GetCursor() < source.End() {
//		entries, next := source.Read(index.GetCursor())
//		err := index.Add(entries, next)
//	}
//
// The index is a size-tiered log-structured merge tree without a manifest or a
// write-ahead log. It starts no goroutine, holds no descriptor between calls and
// needs no fsync. Every page has a checksum, so a power loss or a
// flipped bit costs a replay but never causes a wrong answer.
package hashindex

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

// flushThreshold bounds both the entries in memory and the Add calls that a
// restart must replay.
const flushThreshold = 1024

// ErrCorrupt reports that Find met damage and discarded it. Replay the source
// from GetCursor and retry.
var ErrCorrupt = errors.New("index is damaged")

// Entry is one key and its value.
type Entry struct {
	Key   [32]byte
	Value uint64
}

// Options configures an index. The zero value suits a source that is never pruned.
type Options struct {
	// FirstCursor is the cursor of an empty index.
	FirstCursor uint64
	// MaxMergeSpan, unless 0, limits the cursor range of a merged file, and thereby
	// how long Prune has to keep obsolete entries.
	MaxMergeSpan uint64
	// IsIrreplaceable means that the owner deletes its source after Sync. A read error then
	// discards nothing, and no file is removed before its replacement is durable.
	IsIrreplaceable bool
}

// Index is an open index. It is not safe for concurrent use and needs no Close.
type Index struct {
	directory vfs.FS
	options   Options
	// runs cover the cursors from FirstCursor to flushedCursor, oldest first.
	runs []run
	// memtable covers the cursors from flushedCursor to cursor. Of equal keys the
	// last is the newest.
	memtable              []Entry
	flushedCursor, cursor uint64
	// unflushedAdds divides memtable by Add call.
	unflushedAdds []addition
	// addCount is the number of Add calls, the clock of delayed removals.
	addCount      int
	merges        []*merge
	obsoleteFiles []obsoleteFile
}

// addition is the size and the cursor of one Add call.
type addition struct {
	entryCount int
	cursor     uint64
}

// Open opens or creates the index in directory, which no other index may share.
func Open(directory vfs.FS, options Options) (*Index, error) {
	x := &Index{directory: directory, options: options}
	if err := x.loadRuns(func(run) bool { return false }); err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	return x, nil
}

// GetCursor returns the position in the source up to which Find is complete.
func (x *Index) GetCursor() uint64 { return x.cursor }

// Add indexes entries, which are all those of the source between GetCursor and
// cursor, and does a bounded amount of merging. The newest value of a key wins.
// If merging meets damage, GetCursor may be lower than cursor afterwards. The
// index remains consistent after an error, and takes no entries while it cannot write the earlier ones.
func (x *Index) Add(entries []Entry, cursor uint64) error {
	if cursor <= x.cursor {
		return fmt.Errorf("cursor is %d, expected more than %d", cursor, x.cursor)
	}
	if err := x.flushIfFull(); err != nil {
		return err
	}
	x.memtable, x.cursor = append(x.memtable, entries...), cursor
	x.addCount++
	x.unflushedAdds = append(x.unflushedAdds, addition{len(entries), cursor})
	if err := x.flushIfFull(); err != nil {
		return err
	}
	if err := x.advanceMerges(len(entries)); err != nil {
		return err
	}
	return x.removeObsoleteFiles()
}

// Find returns the newest value of key up to GetCursor.
func (x *Index) Find(key [32]byte) (value uint64, isFound bool, err error) {
	for index := len(x.memtable) - 1; index >= 0; index-- {
		if x.memtable[index].Key == key {
			return x.memtable[index].Value, true, nil
		}
	}
	buffer := make([]byte, pageSize)
	for _, current := range slices.Backward(x.runs) {
		value, isFound, err := current.findValue(x.directory, key, buffer)
		if x.isDamage(err) {
			if err := x.discardRun(current); err != nil {
				return 0, false, err
			}
			return 0, false, fmt.Errorf("%w: %s: %w", ErrCorrupt, current.getName(), err)
		}
		if isFound || err != nil {
			return value, isFound, err
		}
	}
	return 0, false, nil
}

// Sync makes the index and its cursor durable. Merges preserve that durability
// until the index is reopened, and again from the next Sync.
func (x *Index) Sync() error {
	if err := x.flushMemtable(); err != nil {
		return err
	}
	return x.syncRuns()
}

func (x *Index) syncRuns() error {
	for index := range x.runs {
		if err := x.runs[index].syncFile(x.directory); err != nil {
			return err
		}
	}
	return x.directory.Sync()
}

// syncOutput makes a new run durable, or removes it. After a failed fsync its pages stay readable,
// and a later fsync succeeds without writing them.
func (x *Index) syncOutput(output *run) error {
	if err := cmp.Or(output.syncFile(x.directory), x.directory.Sync()); err != nil {
		return errors.Join(err, x.removeRunFile(*output))
	}
	return nil
}

// Truncate durably discards everything after cursor, and possibly more. Call it
// after Open with the end of the source, which may have lost its tail.
func (x *Index) Truncate(cursor uint64) error {
	if x.cursor <= cursor {
		return nil
	}
	x.resetMemtable(x.flushedCursor)
	if err := x.loadRuns(func(r run) bool { return r.end > cursor }); err != nil {
		return err
	}
	return x.directory.Sync()
}

// Prune raises FirstCursor to cursor. Entries up to it disappear eventually.
func (x *Index) Prune(cursor uint64) {
	x.options.FirstCursor = max(x.options.FirstCursor, cursor)
	for len(x.runs) > 0 && x.runs[0].end <= cursor {
		x.scheduleRemoval(x.runs[0], 0)
		x.runs = x.runs[1:]
	}
	x.merges = slices.DeleteFunc(x.merges, func(m *merge) bool {
		isCancelled := m.inputs[0].end <= cursor
		if isCancelled {
			x.scheduleRemoval(m.output, 0)
		}
		return isCancelled
	})
	for len(x.unflushedAdds) > 0 && x.unflushedAdds[0].cursor <= cursor {
		x.memtable, x.flushedCursor = slices.Delete(x.memtable, 0, x.unflushedAdds[0].entryCount), x.unflushedAdds[0].cursor
		x.unflushedAdds = slices.Delete(x.unflushedAdds, 0, 1)
	}
	if x.cursor < cursor {
		x.resetMemtable(cursor)
	}
}

func (x *Index) resetMemtable(cursor uint64) {
	x.memtable, x.unflushedAdds = x.memtable[:0], x.unflushedAdds[:0]
	x.flushedCursor, x.cursor = cursor, cursor
}

func (x *Index) flushIfFull() error {
	if max(len(x.memtable), len(x.unflushedAdds)) < flushThreshold {
		return nil
	}
	return x.flushMemtable()
}

func (x *Index) flushMemtable() error {
	if x.cursor == x.flushedCursor {
		return nil
	}
	// Sorting indexes is faster than a stable sort of the entries.
	order := make([]int, len(x.memtable))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		if comparison := bytes.Compare(x.memtable[a].Key[:], x.memtable[b].Key[:]); comparison != 0 {
			return comparison
		}
		return b - a
	})
	output := run{start: x.flushedCursor, end: x.cursor}
	if err := x.removeRunFile(output); err != nil {
		return err
	}
	writer := newRunWriter(output)
	defer writer.release()
	for _, index := range slices.CompactFunc(order, func(a, b int) bool { return x.memtable[a].Key == x.memtable[b].Key }) {
		writer.addEntry(x.memtable[index])
	}
	output, err := writer.writePages(x.directory, true)
	if err == nil && x.options.IsIrreplaceable {
		err = x.syncOutput(&output)
	}
	if err != nil {
		return err
	}
	x.runs = append(x.runs, output)
	x.resetMemtable(x.cursor)
	return nil
}
