package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/ledger"
)

const (
	// maxHeaderCount bounds the headers that one call of observeHeaders reads. The rule
	// counts earlier blocks as missed, since the writer has offered nothing for them.
	maxHeaderCount = 8
	// maxCreditedBlockCount bounds the blocks that lower the debts within one round. Attempts
	// continue while only headers arrive, and the delayed blocks must not release a burst.
	maxCreditedBlockCount = 3
	// maxDecoyBacklogRounds bounds the void rounds of one pause for which decoys are drawn.
	maxDecoyBacklogRounds = 3600
)

// observeHeaders shows the hold rule the new blocks.
func (s *sender) observeHeaders() {
	tipHeight := s.view.Tip.Height
	for height := max(s.rule.GetState().Height, tipHeight-min(tipHeight, maxHeaderCount)) + 1; height <= tipHeight; height++ {
		header := s.findHeader(height)
		if header == nil {
			continue
		}
		s.transferLimit.observeHeader(header)
		// The report of an accepted share can follow the block, but not the next one.
		participation := hold.ParticipationMissed
		if slices.Contains(s.view.AcceptedRounds, header.Round) || s.GetSavedEntryCount(header.Round) > 0 {
			participation = hold.ParticipationAccepted
		} else if height == tipHeight {
			participation = hold.ParticipationUnknown
		}
		// The barrier after an absence extends the outage. Otherwise it would end in a burst.
		isUnusable := header.Round <= s.takeoverRound || s.plan.round != 0 && s.plan.epoch == s.view.Epoch && header.Round > s.plan.round
		if participation == hold.ParticipationAccepted && isUnusable {
			participation = hold.ParticipationStale
		}
		if participation == hold.ParticipationAccepted && s.plan.round != 0 && height > s.plan.startHeight+maxCreditedBlockCount {
			participation = hold.ParticipationDelayed
		}
		s.queueDecoysOfVoidRounds(header)
		s.rule.ObserveBlock(header, participation, &s.view.Tip.Configuration.Parameters)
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
		return &ledger.Header{Height: height, Round: s.view.Tip.Round}
	}
	return nil
}

// queueDecoysOfVoidRounds makes decoys queue during a pause, as entries do. Otherwise two
// groups would see from the size of the whole backlog whether one member's part is missing.
func (s *sender) queueDecoysOfVoidRounds(header *ledger.Header) {
	state := s.rule.GetState()
	if state.Height == 0 || header.Height != state.Height+1 {
		return
	}
	lastRound := s.rule.FindLastVoidRound(header.Round)
	for round := max(state.Round, lastRound-min(lastRound, maxDecoyBacklogRounds)) + 1; round <= lastRound; round++ {
		s.queueDecoys(round)
	}
}

func (s *sender) queueDecoys(round uint64) {
	if s.decoys != nil {
		s.rule.AddEntries(hold.Arrival{Queue: hold.DecoyQueue, Round: round, Count: s.decoys.DrawCount(s.view.Tip.Configuration.CountActiveMembers())})
	}
}

// takeDecoys returns the number of decoys for round. It runs once a round, and a decoy
// that finds no spare write is dropped.
func (s *sender) takeDecoys(round uint64) int {
	s.queueDecoys(round)
	count := s.rule.CountReady(hold.DecoyQueue)
	s.rule.RemoveEntries(hold.DecoyQueue, count)
	return count
}
