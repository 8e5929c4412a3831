package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

// maxHeaderCount bounds the headers that one call of observeHeaders reads. The rule counts earlier rounds as lost.
const maxHeaderCount = 8

// loadRule follows the loading of the requests.
func (s *sender) loadRule(stored release.State) {
	var positions []release.Position
	for _, r := range s.queue.requests {
		positions = append(positions, r.position)
	}
	s.rule, s.decoys = release.NewRule(stored, positions, s.view.Tip), release.NewDecoySource(s.generator)
	s.loadTime, s.extraPhase = s.getTime(), s.generator.Float64()
}

// getReleaseState returns what the next process needs for the requests that this one has accepted.
func (s *sender) getReleaseState() release.State {
	if s.watermark != nil {
		return s.watermark.Release
	}
	s.skipDowntime()
	return s.rule.GetState()
}

// skipDowntime uses the view's numbering of the rounds, which that of an old store can precede.
func (s *sender) skipDowntime() {
	if s.plan.round == 0 {
		s.rule.SkipTo(s.view.Tip.Configuration.RoundAt(s.loadTime))
	}
}

// observeHeaders shows the release rule the new blocks.
func (s *sender) observeHeaders() {
	tipHeight := s.view.Tip.Height
	for height := max(s.rule.GetHeight(), tipHeight-min(tipHeight, maxHeaderCount)) + 1; height <= tipHeight; height++ {
		header := s.findHeader(height)
		if header == nil {
			continue
		}
		s.transferLimit.observeHeader(header)
		// The report of an accepted share can follow the block, but not the next one. A retry does not wait for it.
		participation := release.ParticipationMissed
		if slices.Contains(s.view.AcceptedRounds, header.Round) || s.GetSavedEntryCount(header.Round) > 0 {
			participation = release.ParticipationAccepted
		} else if height == tipHeight && !slices.ContainsFunc(s.failed, func(failed attempt) bool { return failed.round == header.Round }) {
			participation = release.ParticipationUnknown
		}
		s.rule.ObserveBlock(header, s.view.Tip.Configuration, participation)
	}
}

// findHeader returns nil if the block at height is unreadable. For the tip it then returns
// its position, so that the rule counts the rounds before it.
func (s *sender) findHeader(height uint64) *ledger.Header {
	if summary := s.view.FindSummary(height); summary != nil {
		return &summary.Header
	}
	if block, err := s.store.ReadBlock(height); err == nil {
		return &block.Header
	}
	if height == s.view.Tip.Height {
		return &ledger.Header{Height: height, Round: s.view.Tip.Round, Rate: ledger.MaxRate}
	}
	return nil
}

// cancelUntakenRound returns the time of the planned round to the rule, if no attempt has left in it.
func (s *sender) cancelUntakenRound() {
	if s.plan.round != 0 && (s.plan.offer != nil && s.mailbox.HasOffer(s.plan.offer) || !s.mailbox.IsClosed(s.plan.round)) {
		s.rule.CancelRounds(s.plan.round)
	}
}

// startRound makes s.plan and the release rule those of round. Its work is proportional to the
// single requests once a round, and again in each call while the rule has a backlog.
func (s *sender) startRound(round uint64) {
	isNew := s.plan.round != round || s.plan.epoch != s.view.Epoch
	if isNew {
		s.skipDowntime()
		s.cancelUntakenRound()
		s.withdrawOffer()
	}
	if s.rule.StartRound(round); isNew {
		s.plan = roundPlan{round: round, epoch: s.view.Epoch, startTime: s.getTime(), writeDraws: s.plan.writeDraws[:0]}
		if s.decoys != nil {
			s.plan.decoyCount = s.decoys.DrawCount(s.view.Tip.Configuration.CountActiveMembers(), s.rule.GetDecoyRounds())
		}
	}
	if s.plan.extraRequest = nil; isNew || s.rule.HasBacklog() {
		s.exchangePositions()
	}
}

// exchangePositions passes each release to the oldest request that the released one would wait for, and
// selects the extra release. The records in runs count as one order, since their lanes overlap.
func (s *sender) exchangePositions() {
	for id, lane := range s.queue.lanes {
		if id.orderingKey != 0 {
			release.ExchangePositions(s.rule, lane, getUnsentPosition)
		}
	}
	release.ExchangePositions(s.rule, s.queue.singles, func(r **request) *release.Position {
		if !(*r).isInRuns {
			return nil
		}
		return getUnsentPosition(r)
	})
	if s.rule.HasBacklog() && s.rule.HasExtraRelease(s.extraPhase) {
		if index := slices.IndexFunc(s.queue.singles, func(r *request) bool { return getUnsentPosition(&r) != nil && !s.rule.IsReleased(r.position) }); index >= 0 {
			s.plan.extraRequest = s.queue.singles[index]
		}
	}
}

// maxListHeadSize is the part of a round's lists that is released like single entries, so that a short list does not wait for long ones.
const maxListHeadSize = ledger.DefaultWriteCount * ledger.MaxPayloadSize

// markListHead takes the requests of lists in the order of submission.
func (q *queue) markListHead(r *request, round uint64) {
	if q.listRound != round {
		q.listRound, q.listSize = round, 0
	}
	if r.kind == outbox.KindSealed && r.compressedSize > 0 {
		q.listSize += recordOverhead + int(r.compressedSize)
	} else {
		q.listSize += r.estimateEntryCount() * ledger.MaxPayloadSize
	}
	r.isListHead = q.listSize <= maxListHeadSize
}

// getUnsentPosition returns nil unless the request is single, and only the release rule or its order can hold it.
func getUnsentPosition(element **request) *release.Position {
	if r := *element; r.priority == prioritySingle && r.stage == stageReady && !r.hasAttemptInFlight() {
		return &r.position
	}
	return nil
}

// isRequestReleased reports whether r may be sent in the planned round. A marker is never held: it depends on no
// submission, and all of them wait for it.
func (s *sender) isRequestReleased(r *request) bool {
	switch {
	case r.stage != stageReady:
		return false
	case r.kind == outbox.KindMarker:
		return true
	case s.isMarkerMissing:
		return false
	case r.priority >= priorityBatch:
		return s.rule.IsListReleased(r.position) || r.isListHead && s.rule.IsReleased(r.position)
	}
	return s.rule.IsReleased(r.position) || r == s.plan.extraRequest
}

// isPackReleased reports whether the unsent entries of p may be sent in the planned round.
func (s *sender) isPackReleased(p *pack) bool {
	return !p.isObsolete && (len(p.requests) > 0 || !s.isMarkerMissing) && !slices.ContainsFunc(p.requests, func(r *request) bool { return !s.isRequestReleased(r) })
}
