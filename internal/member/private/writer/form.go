package writer

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

const (
	// maxStreamEntryCount limits a pack of a batch in a run. A larger one would compress a little better, but delay its first
	// record, and a restart seals an incomplete pack again.
	maxStreamEntryCount = 32
	// maxHoleCount limits the holes that one plan fills.
	maxHoleCount = ledger.DefaultWriteCount
	// maxExaminedCount limits the eligible requests that are examined for one pack.
	maxExaminedCount = 1 << 14
)

// draft is a pack before sealing.
type draft struct {
	// candidates is in the order of submission. Any prefix of it may be the pack.
	candidates []*request
	recipients []string
	// holeOrder is zero unless the pack fills a hole.
	holeOrder     seal.Order
	keepsHole     bool
	maxEntryCount int
}

// formNextPack packs the most urgent request of a priority that can be sent, or returns nil. A pack of
// single records has at most writeCount entries, unless its first record needs more.
func (p *planner) formNextPack(level priority, writeCount int) (*pack, error) {
	for index, first := range p.queue.eligible[level] {
		if first.isAwaitingTransfer() || !p.isRequestReleased(first) || !p.knowsRecipients(first) {
			continue
		}
		d := draft{candidates: []*request{first}, maxEntryCount: writeCount}
		if level == priorityBatch && first.isInRuns {
			d.maxEntryCount = maxStreamEntryCount
		} else if level == priorityBatch { // An ordering key waits for a block after each pack.
			d.maxEntryCount = seal.MaxPackEntryCount
		}
		switch {
		case first.transfer != nil: // Each chunk has its own pack, and so does the record.
			d.recipients = first.selectRecipients(first.getUnpackedMask())
		case first.isInRuns:
			d.recipients, d.candidates = p.collectFromLanes(first)
		case first.kind == outbox.KindSealed:
			d.recipients = first.selectRecipients(first.getUnpackedMask())
			d.candidates = p.collectWithRecipients(d.recipients, p.queue.eligible[level][index:])
		}
		if len(d.candidates) > 0 {
			return p.addPack(d)
		}
	}
	return nil, nil
}

// knowsRecipients is false while the view is older than the roster with which r was accepted.
func (p *planner) knowsRecipients(r *request) bool {
	return !slices.ContainsFunc(r.selectRecipients(r.getUnpackedMask()), func(name string) bool {
		_, isMember := p.view.Tip.Configuration.FindMemberByName(name)
		return !isMember && !p.queue.revokedNames[name]
	})
}

func (p *planner) addPack(d draft) (*pack, error) {
	formed, err := p.sealDraft(d)
	if err != nil {
		return nil, err
	}
	p.queue.addPack(formed)
	p.formed = append(p.formed, formed)
	return formed, nil
}

// canCopy reports whether r can have a further copy for count of its unpacked recipients. The last copy
// waits until the others are saved, so that the ledger shows by one pack that every recipient has r.
func (r *request) canCopy(count int) bool {
	return r.packedMask == r.savedMask || count < len(r.selectRecipients(r.getUnpackedMask()))
}

// collectWithRecipients returns the released records among and behind eligible that are in no run and have
// exactly these recipients. The records of one ordering key may share a pack, since they are saved at once.
func (p *planner) collectWithRecipients(recipients []string, eligible requestList) []*request {
	isMatch := func(r *request) bool {
		return r.kind == outbox.KindSealed && p.isRequestReleased(r) && !r.isInRuns && len(r.packs) == 0 && slices.Equal(r.selectRecipients(r.getUnpackedMask()), recipients)
	}
	var matches []*request
	for _, first := range eligible[:min(len(eligible), maxExaminedCount)] {
		lane := requestList{first}
		if first.orderingKey != 0 {
			lane = p.queue.lanes[laneID{orderingKey: first.orderingKey}]
		}
		for _, r := range lane[:min(len(lane), ledger.MaxPackRecordCount, max(1, maxExaminedCount-len(matches)))] {
			if !isMatch(r) || r.priority != first.priority {
				break
			}
			matches = append(matches, r)
		}
	}
	slices.SortFunc(matches, compareSequences)
	return matches[:min(len(matches), ledger.MaxPackRecordCount)]
}

// collectFromLanes returns recipients of first, and the records that all their lanes begin with.
func (p *planner) collectFromLanes(first *request) (recipients []string, candidates []*request) {
	q, unpacked := p.queue, first.selectRecipients(first.getUnpackedMask())
	recipients = slices.DeleteFunc(slices.Clone(unpacked), func(name string) bool { return q.getLane(name)[0] != first || !q.runs[name].canExtend() })
	if len(recipients) == 0 {
		return nil, nil
	}
	lane := q.getLane(q.findLongestLane(recipients))
	isSplit := q.shouldSplit(lane)
	lane = lane[:min(len(lane), ledger.MaxPackRecordCount)]
	if isSplit {
		recipients = slices.DeleteFunc(recipients, func(name string) bool {
			other := q.getLane(name)
			return len(other) < len(lane) || !slices.Equal(other[:len(lane)], lane)
		})
	}
	for index, r := range lane {
		isNext := !slices.ContainsFunc(recipients, func(name string) bool { return index >= len(q.getLane(name)) || q.getLane(name)[index] != r })
		isWhole := len(r.selectRecipients(r.getUnpackedMask())) == len(recipients)
		if !isNext || !isWhole && !isSplit || !r.canCopy(len(recipients)) || !p.isRequestReleased(r) {
			break
		}
		candidates = append(candidates, r)
	}
	return recipients, candidates
}

// fillHoles gives the holes of each run a pack, from the first on.
func (p *planner) fillHoles() error {
	q := p.queue
	for _, name := range slices.Sorted(maps.Keys(q.runs)) {
		if q.revokedNames[name] || q.isAuthorRevoked {
			delete(q.runs, name)
		} else if _, isMember := p.view.Tip.Configuration.FindMemberByName(name); !isMember {
			continue
		}
		for q.runs[name] != nil && len(p.formed) < maxHoleCount {
			d, isPossible := p.draftHolePack(name)
			if !isPossible {
				break
			}
			if _, err := p.addPack(d); err != nil {
				return err
			}
		}
	}
	return nil
}

// draftHolePack returns the pack for the first hole of a run, once all records that belong there can be packed.
//
// If the hole may be that of a lost record, the recipient must learn of the gap, so the hole stays. The records
// that precede it are sent outside the run, and then an empty pack opens a new one.
func (p *planner) draftHolePack(name string) (_ draft, isPossible bool) {
	current, lane := p.queue.runs[name], p.queue.getLane(name)
	order, successor, hasHole := current.findHole()
	if !hasHole || successor.isForeign && current.hasUnsavedPack() {
		return draft{}, false
	}
	if successor.unknownID != nil { // A client that has repeated its requests since shows which precede that record.
		if repeated, err := p.outbox.FindRequest(*successor.unknownID); err == nil {
			successor.sequence = repeated.Sequence
		}
	}
	count, _ := slices.BinarySearchFunc(lane, successor.sequence, func(r *request, sequence uint64) int { return cmp.Compare(r.sequence, sequence) })
	d := draft{candidates: slices.Clone(lane[:min(count, ledger.MaxPackRecordCount)]), recipients: []string{name}, holeOrder: order, maxEntryCount: seal.MaxPackEntryCount}
	d.keepsHole = successor.isForeign
	return d, !slices.ContainsFunc(d.candidates, func(r *request) bool { return r.stage != stageReady || !r.canCopy(1) })
}

// newOrder returns the position of the next pack to a recipient.
func (p *planner) newOrder(name string) seal.Order {
	if r := p.queue.runs[name]; r != nil {
		return r.getOrder(len(r.positions))
	}
	return seal.Order{Run: p.drawRunID()}
}

func (p *planner) drawRunID() uint32 { return 1 + p.generator.Uint32N(math.MaxUint32) }
