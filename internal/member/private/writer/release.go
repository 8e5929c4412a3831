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
	if isNew || s.rule.HasBacklog() {
		s.rule.ReleaseOldestFirst(s.queue.yieldUnsentPositions, isNew && s.rule.HasExtraRelease(s.extraPhase))
	}
}

// yieldUnsentPositions yields those of the single requests that only the release rule or their order can hold.
func (q *queue) yieldUnsentPositions(yield func(*release.Position) bool) {
	for _, r := range q.singles {
		if r.stage == stageReady && !r.hasAttemptInFlight() && !yield(&r.position) {
			return
		}
	}
}

// isRequestReleased reports whether r may be sent in the planned round. A marker is never held: it depends on no
// submission, and all of them wait for it.
func (s *sender) isRequestReleased(r *request) bool {
	return r.stage == stageReady && (r.kind == outbox.KindMarker || !s.isMarkerMissing && s.rule.IsReleased(r.position))
}

// isPackReleased reports whether the unsent entries of p may be sent in the planned round.
func (s *sender) isPackReleased(p *pack) bool {
	return !p.isObsolete && (len(p.requests) > 0 || !s.isMarkerMissing) && !slices.ContainsFunc(p.requests, func(r *request) bool { return !s.isRequestReleased(r) })
}
