package writer

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// A single record gets a pack of its own while the round has a write for it. Once one must wait, the offer
// is planned again without the packs that have had no attempt, so that the round carries more records.

// isRepackable reports whether p holds single records, and can be dissolved without leaving a hole.
func (s *sender) isRepackable(p *pack) bool {
	for index, name := range p.recipients {
		if !s.queue.runs[name].isLast(p.orders[index]) {
			return false
		}
	}
	return !p.isTaken && p.priority == prioritySingle && len(p.recipients) > 0
}

// shouldRepack reports whether the newest record would wait, and could join a pack that has had no attempt.
func (s *sender) shouldRepack() bool {
	r := s.plan.newestRecord
	if r == nil || len(r.packs) > 0 || s.plan.isFull || !s.isRequestReleased(r) {
		return false
	}
	singleCount, _ := s.rule.DivideWrites(s.countUsableWrites(), ledger.MaxWriteCount, len(s.queue.eligible[priorityBatch]))
	for _, offered := range s.plan.prepared {
		if p := offered.entry.pack; p != nil && p.priority == prioritySingle {
			singleCount--
		}
	}
	return (!r.isEligible || singleCount < r.estimateEntryCount()) && slices.ContainsFunc(s.queue.packs, func(p *pack) bool {
		return !p.isTaken && p.priority == prioritySingle && slices.Equal(p.recipients, r.recipients)
	})
}

// repackOffer never leaves the mailbox empty, so it must undo its changes if Take comes first.
func (s *sender) repackOffer() error {
	q, runs := s.queue, s.queue.runs.clone()
	var dissolved []*pack
	for _, p := range slices.Backward(slices.Clone(q.packs)) {
		if s.isRepackable(p) {
			q.removePack(p)
			dissolved = append(dissolved, p)
		}
	}
	prepared, formed, err := s.planOffer()
	s.plan.isFull = len(s.plan.newestRecord.packs) == 0
	if s.replaceOffer(prepared) {
		return err
	}
	for _, p := range formed {
		q.removePack(p)
	}
	for _, p := range slices.Backward(dissolved) {
		q.addPack(p)
	}
	q.runs = runs
	s.collectTakenOffer()
	return err
}
