package writer

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/member/private/release"
)

// maxTombstoneCount limits the tombstones of one round.
const maxTombstoneCount = 2

// planner selects the entries of one offer. It takes those of the existing packs first, and forms new
// packs (form.go) for the writes that remain.
type planner struct {
	*sender
	// unselected holds the entries of each examined pack that are released and not selected.
	unselected map[*pack][]entry
	selected   [priorityCount][]entry
	// formed lists the new packs.
	formed []*pack
}

func (s *sender) newPlanner() *planner { return &planner{sender: s, unselected: map[*pack][]entry{}} }

// selectFromPack adds entries of candidate until its priority has maxCount.
func (p *planner) selectFromPack(candidate *pack, maxCount int) {
	selected := &p.selected[candidate.priority]
	if len(*selected) >= maxCount {
		return
	}
	released, isExamined := p.unselected[candidate]
	if !isExamined && p.isPackReleased(candidate) {
		for index, state := range candidate.states {
			if state == entryUnsent {
				released = append(released, entry{candidate, index})
			}
		}
	}
	count := min(len(released), maxCount-len(*selected))
	*selected, p.unselected[candidate] = append(*selected, released[:count]...), released[count:]
}

// selectPriority raises the number of selected entries of one priority towards maxCount.
func (p *planner) selectPriority(level priority, maxCount int) error {
	for _, existing := range p.queue.packs {
		if existing.priority == level {
			p.selectFromPack(existing, maxCount)
		}
	}
	for len(p.selected[level]) < maxCount {
		formed, err := p.formNextPack(level, maxCount-len(p.selected[level]))
		if formed == nil {
			return err
		}
		p.selectFromPack(formed, maxCount)
	}
	return nil
}

// countVisibleEntries returns the most of entries that one member can read.
func countVisibleEntries(entries []entry) int {
	publicCount, maxCount, counts := 0, 0, map[string]int{}
	for _, e := range entries {
		if len(e.pack.recipients) == 0 {
			publicCount++
		}
		for _, name := range e.pack.recipients {
			counts[name]++
			maxCount = max(maxCount, counts[name])
		}
	}
	return publicCount + maxCount
}

// selectEntries returns the entries for writeCount writes. A tombstone precedes the batches, since a
// cancellation survives a lost disk only once it is saved.
func (p *planner) selectEntries(writeCount int) ([]entry, error) {
	if writeCount == 0 {
		return nil, nil
	}
	err := p.fillHoles()
	selectPriority := func(level priority, maxCount int) int {
		if err == nil {
			err = p.selectPriority(level, maxCount)
		}
		return len(p.selected[level])
	}
	tombstoneCount := selectPriority(priorityTombstone, maxTombstoneCount)
	singleCount, _ := p.rule.DivideWrites(writeCount, writeCount, tombstoneCount+selectPriority(priorityBatch, 1))
	singleCount, sharedCount := p.rule.DivideWrites(writeCount, selectPriority(prioritySingle, singleCount), tombstoneCount+len(p.selected[priorityBatch]))
	if sharedCount > 0 {
		_, sharedCount = p.rule.DivideWrites(writeCount, singleCount, writeCount)
	}
	streamCount := release.LimitStreamWrites(writeCount)
	selectPriority(priorityBatch, min(sharedCount-tombstoneCount, streamCount))
	// A recipient counts only its own entries, so the short streams of a split list may use all writes.
	if countVisibleEntries(p.selected[priorityBatch])+writeCount-streamCount <= streamCount {
		selectPriority(priorityBatch, sharedCount-tombstoneCount)
	}
	shared := slices.Concat(p.selected[priorityTombstone], p.selected[priorityBatch])
	_, listCount := p.rule.DivideWrites(writeCount, singleCount, writeCount)
	transferred, transferErr := p.selectTransfers(min(min(listCount, writeCount-singleCount)-len(shared), streamCount-len(p.selected[priorityBatch])))
	return slices.Concat(p.selected[prioritySingle], shared[:min(len(shared), sharedCount)], transferred), cmp.Or(err, transferErr)
}
