package worker

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// An early part may be maxEarlyRounds ahead, or for the next used round.
const maxEarlyRounds = 4

// GetFrameLimit returns the largest valid size of an early or late frame.
func (s *Session) GetFrameLimit() int {
	s.worker.mutex.Lock()
	defer s.worker.mutex.Unlock()
	return protocol.SubmissionHeaderSize + s.worker.maxPartSize
}

// HandleFrame takes ownership of an early or late frame, and audits and accumulates its
// part if the round is open. An error means that the connection must be closed.
func (s *Session) HandleFrame(kind node.Kind, frame []byte) error {
	header, part, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame)
	var target *submission.Collection
	var allowance int
	if err == nil {
		target, allowance, err = s.admitPart(kind, header)
	}
	// A part that the collection refuses has no audit item, which the member's report says.
	switch {
	case target == nil:
		node.ReleaseBuffer(frame)
	case kind == protocol.KindEarlyPart:
		_ = target.AddEarly(s.member, allowance, part, frame)
	default:
		_ = target.AddLate(s.member, part, frame)
		s.worker.recordArrival(header.Round, s.member)
	}
	s.isLatePartDue = target != nil && kind == protocol.KindEarlyPart
	if err == nil && kind == protocol.KindLatePart && s.resendBlocks(header) {
		s.worker.startStripes()
	}
	return err
}

// IsLatePartDue reports whether the latest frame was an early part of an open round, or the session lacks
// the parts of one that has started. A backlog is thus read in the order of the rounds. Only the
// caller of HandleFrame may call it.
func (s *Session) IsLatePartDue() bool {
	return s.isLatePartDue || s.countedRound != 0 && s.countedRound < s.worker.pace.openRound.Load()
}

// admitPart records the header of a frame. It returns no collection if the part is
// premature, overdue, repeated, or made for another configuration.
func (s *Session) admitPart(kind node.Kind, header protocol.SubmissionHeader) (target *submission.Collection, allowance int, err error) {
	w := s.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.identity == nil {
		return nil, 0, fmt.Errorf("member %d submitted before the welcome frame", s.member)
	}
	configuration, now := w.identity.Configuration, w.options.Clock.Now()
	s.frameTime = now
	member := &configuration.Members[s.member]
	if member.Revoked || member.PublicKey != s.key {
		return nil, 0, fmt.Errorf("key %s of member %d is no longer in the roster", s.key, s.member)
	}
	if !header.Stripe.IsValid() {
		return nil, 0, fmt.Errorf("member %d asks for stripe %d of %d, expected at most %d stripes", s.member, header.Stripe.Index, header.Stripe.Count, delivery.MaxStripeCount)
	}
	// A member sends over half a round ahead if any group reports a long delay, truly or not.
	lastRound := protocol.GetOpenRound(configuration, now.Add(configuration.Parameters.RoundDuration/4))
	if kind == protocol.KindLatePart {
		s.recordLag(header)
		s.header, s.arrivalTime, s.isUnanswered = header, now, true
		s.arrivalRound = min(lastRound, max(header.Round, configuration.RoundAt(now)))
		s.arrivalOffset = now.Sub(configuration.RoundStart(s.arrivalRound))
	} else if lastRound += maxEarlyRounds; header.Round > lastRound {
		lastRound = w.schedule.FindNextRound(lastRound - maxEarlyRounds)
	}
	if !s.claimMember(kind, header) || !member.IsActive() || header.ConfigurationSequence != configuration.Sequence || header.Round > lastRound {
		return nil, 0, nil
	}
	w.recordActivity(header.Round, now)
	w.countPartSize(kind, now)
	if header.Round <= w.closedRound {
		if kind == protocol.KindLatePart && header.Round > s.countedRound {
			s.countedRound = header.Round
			w.countLatePart(header, now)
		}
		w.recordStraggler(s.member, kind, header.Round, now)
		return nil, 0, nil
	}
	r := w.getRound(header.Round)
	if !r.admitPart(kind, s.member, header.Height, now) {
		return nil, 0, nil
	}
	if kind == protocol.KindLatePart {
		s.countedRound = header.Round
		w.countLatePart(header, now)
	}
	return r.collection, int(ledger.NewAdmission(w.schedule.GetEnforcedRate(header.Round)).Allowance), nil
}

// admitPart reports whether member may add a part of kind to r. It may add each once.
func (r *round) admitPart(kind node.Kind, member uint32, height uint64, now time.Time) bool {
	state, isKnown := r.members[member]
	switch {
	case kind == protocol.KindEarlyPart && !isKnown:
		r.earlyPartTime = now
	case kind == protocol.KindLatePart && isKnown && !state.hasLatePart:
		state.hasLatePart, state.height = true, height
	default:
		return false
	}
	r.members[member], r.arrivalTime = state, now
	return true
}

// recordArrival counts a late part once the collection has it, so that an early close includes it.
func (w *Worker) recordArrival(number uint64, member uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if r := w.rounds[number]; r != nil && number > w.closedRound && r.members[member].hasLatePart {
		state := r.members[member]
		state.hasArrived = true
		r.members[member] = state
		r.arrivedCount++
	}
}
