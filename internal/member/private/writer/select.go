package writer

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/member/private/outbox"
)

// maxTombstoneCount limits the tombstones of one round.
const maxTombstoneCount = 2

// planner selects the entries of one offer. It takes those of the existing packs first, and forms new
// packs (form.go) for the writes that remain. Only the methods in this file ask the hold rule.
type planner struct {
	*sender
	// budgets holds how many more entries of each queue the hold rule releases.
	budgets map[hold.QueueID]int
	// released holds the entries of each examined pack that are released and not selected.
	released map[*pack][]entry
	selected [priorityCount][]entry
	// formed lists the new packs.
	formed []*pack
}

func (s *sender) newPlanner() *planner {
	p := &planner{sender: s, budgets: map[hold.QueueID]int{}, released: map[*pack][]entry{}}
	for _, sent := range s.queue.packs {
		if sent.inFlightCount > 0 {
			p.takeTokens(sent.arrival.Queue, sent.inFlightCount)
		}
	}
	return p
}

func (p *planner) getBudget(id hold.QueueID) int {
	budget, isKnown := p.budgets[id]
	if !isKnown {
		budget = p.rule.CountReady(id)
	}
	return budget
}

// takeTokens lowers the budget of a queue by at most count, and returns by how much.
func (p *planner) takeTokens(id hold.QueueID, count int) int {
	budget := p.getBudget(id)
	count = min(count, budget)
	p.budgets[id] = budget - count
	return count
}

// isReleased reports whether r may join a pack whose earlier requests need reservedCounts, and adds its own need.
// A marker is never held: it depends on no submission, and all of them wait for it.
func (p *planner) isReleased(r *request, reservedCounts map[hold.QueueID]int) bool {
	if r.stage != stageReady || r.kind != outbox.KindMarker && (p.isMarkerMissing || p.getBudget(r.holdQueue) <= reservedCounts[r.holdQueue]) {
		return false
	}
	if reservedCounts != nil {
		reservedCounts[r.holdQueue] += r.getTokenCount()
	}
	return true
}

// countReleased returns how many unsent entries of candidate the hold rule allows. Before its first attempt,
// the rule counts its requests.
func (p *planner) countReleased(candidate *pack) int {
	unsentCount := candidate.remainingCount - candidate.inFlightCount
	switch {
	case unsentCount == 0 || !candidate.isSendable():
		return 0
	case len(candidate.requests) > 0 && candidate.requests[0].kind == outbox.KindMarker:
		return unsentCount
	case p.isMarkerMissing:
		return 0
	case candidate.isTaken:
		return p.takeTokens(candidate.arrival.Queue, unsentCount)
	}
	neededCount, grantedCount := 0, 0
	for _, r := range candidate.requests {
		neededCount, grantedCount = neededCount+r.getTokenCount(), grantedCount+p.takeTokens(r.holdQueue, r.getTokenCount())
	}
	if grantedCount == neededCount {
		return unsentCount
	}
	return min(grantedCount, unsentCount)
}

// selectFromPack adds entries of candidate until its priority has maxCount.
func (p *planner) selectFromPack(candidate *pack, maxCount int) {
	selected := &p.selected[candidate.priority]
	if len(*selected) >= maxCount {
		return
	}
	released, isExamined := p.released[candidate]
	if !isExamined {
		releasedCount := p.countReleased(candidate)
		for index, state := range candidate.states {
			if state == entryUnsent && len(released) < releasedCount {
				released = append(released, entry{candidate, index})
			}
		}
	}
	count := min(len(released), maxCount-len(*selected))
	*selected, p.released[candidate] = append(*selected, released[:count]...), released[count:]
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
	selectPriority(priorityBatch, sharedCount-tombstoneCount)
	shared := slices.Concat(p.selected[priorityTombstone], p.selected[priorityBatch])
	_, listCount := p.rule.DivideWrites(writeCount, singleCount, writeCount)
	transferred, transferErr := p.selectTransfers(listCount - len(shared))
	return slices.Concat(p.selected[prioritySingle], shared[:min(len(shared), sharedCount)], transferred), cmp.Or(err, transferErr)
}

// isHeld reports whether the hold rule releases no further entry of r.
func (p *planner) isHeld(r *request) bool {
	if len(r.packs) > 0 {
		return p.countReleased(r.packs[0]) == 0
	}
	return !p.isReleased(r, nil)
}
