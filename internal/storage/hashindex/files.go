package hashindex

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

// removalDelay is the number of Add calls for which the inputs of a large merge
// are kept. By then the kernel has normally written the output back. If a power
// loss tears it earlier, the inputs replace it and no replay is needed.
const removalDelay = 256

type obsoleteFile struct {
	run         run
	dueAddCount int
}

// loadRuns selects the longest complete runs that cover the cursors from
// FirstCursor without a gap. It removes incomplete runs, those after a gap, and
// those for which shouldDiscard is true.
func (x *Index) loadRuns(shouldDiscard func(run) bool) error {
	names, err := x.directory.List()
	if err != nil {
		return err
	}
	x.merges = nil
	var candidates, selected, covered []run
	for _, name := range names {
		if candidate, isValid := parseRunName(name); isValid {
			candidates = append(candidates, candidate)
		}
	}
	slices.SortFunc(candidates, func(a, b run) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	cursor, hasDiscarded := x.options.FirstCursor, false
	for _, candidate := range candidates {
		if candidate.end <= cursor {
			covered = append(covered, candidate)
			continue
		}
		if candidate.start <= cursor && !shouldDiscard(candidate) {
			if err := candidate.loadMetadata(x.directory); err == nil {
				selected, cursor = append(selected, candidate), candidate.end
				continue
			} else if !x.isDamage(err) {
				return err
			}
		}
		hasDiscarded = hasDiscarded || candidate.start > cursor
		if err := x.removeRunFile(candidate); err != nil {
			return err
		}
	}
	x.runs, x.obsoleteFiles = selected, nil
	for _, obsolete := range covered {
		x.scheduleRemoval(obsolete, removalDelay)
	}
	if cursor != x.flushedCursor {
		x.resetMemtable(cursor)
	}
	if hasDiscarded {
		// A run after a gap may describe a lost tail of the source, so it must not
		// reappear after another power loss.
		return x.directory.Sync()
	}
	return nil
}

func (x *Index) discardRun(damaged run) error { return x.loadRuns(damaged.hasSameRange) }

// removeRunFile removes the file of r, if any, so that its name can be reused.
func (x *Index) removeRunFile(r run) error {
	x.obsoleteFiles = slices.DeleteFunc(x.obsoleteFiles, func(f obsoleteFile) bool { return f.run.hasSameRange(r) })
	return vfs.IgnoreNotExist(x.directory.Remove(r.getName()))
}

func (x *Index) scheduleRemoval(r run, delay int) {
	x.obsoleteFiles = append(x.obsoleteFiles, obsoleteFile{r, x.addCount + delay})
}

// removeObsoleteFiles does at most mergeFanIn removal steps.
func (x *Index) removeObsoleteFiles() error {
	for range mergeFanIn {
		index := slices.IndexFunc(x.obsoleteFiles, func(f obsoleteFile) bool { return f.dueAddCount <= x.addCount })
		if index < 0 {
			break
		}
		if x.options.IsIrreplaceable { // An earlier process may have ended between a merge and its sync.
			if err := x.syncRuns(); err != nil {
				return err
			}
		}
		if isRemoved, err := vfs.RemoveIncrementally(x.directory, x.obsoleteFiles[index].run.getName()); !isRemoved {
			return err
		}
		x.obsoleteFiles = slices.Delete(x.obsoleteFiles, index, index+1)
	}
	return nil
}
