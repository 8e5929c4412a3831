package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

// duplicateRounds is the number of used rounds for which a process counts as running after its latest share.
const duplicateRounds = 4

// memberProcess is a process that has submitted shares with a member's key.
type memberProcess struct {
	// incarnation orders the processes of a member. The lowest has precedence.
	incarnation protocol.Incarnation
	// shareTime is the latest monotonic time at which its shares show that it ran.
	shareTime time.Duration
}

// claimMember reports whether a frame with header counts for the session's member. It does unless
// a process with precedence has run since the session opened, and still runs.
//
// A restart thus costs no round, although the connections of the old process may stay open.
func (s *Session) claimMember(kind node.Kind, header protocol.SubmissionHeader) bool {
	w := s.worker
	holder, now := w.submitters[s.member], w.options.Host.Now()
	shareTime, isPunctual := w.computeShareTime(header.Round, now)
	sender := memberProcess{header.Incarnation, shareTime}
	hasOtherHolder := holder != nil && holder != s
	s.isDuplicate = hasOtherHolder && s.isExcludedBy(holder.process, sender, now)
	if s.isDuplicate || kind != protocol.KindLatePart || header.ConfigurationSequence == protocol.ProbeSequence {
		return !s.isDuplicate
	}
	excludesHolder := hasOtherHolder && holder.isExcludedBy(sender, holder.process, now)
	if excludesHolder {
		holder.isDuplicate = true
	}
	if excludesHolder || isPunctual || holder != nil && shareTime > holder.process.shareTime {
		w.submitters[s.member], s.process = s, sender
	}
	return true
}

func (w *Worker) isRunning(process memberProcess, now time.Duration) bool {
	configuration := w.identity.Configuration
	current := configuration.RoundAt(w.options.Clock.Now())
	roundCount := max(duplicateRounds, current-w.schedule.FindEarlierRound(current, duplicateRounds))
	return now-process.shareTime <= time.Duration(roundCount)*configuration.Parameters.RoundDuration
}

// isExcludedBy reports whether own, the process behind s, is a duplicate of other.
func (s *Session) isExcludedBy(other, own memberProcess, now time.Duration) bool {
	return other.incarnation < own.incarnation && other.shareTime > s.openTime && s.worker.isRunning(other, now)
}

// computeShareTime returns a monotonic time at which the sender of a late part for round ran. An
// overdue part may have been delayed since before a restart, but none is sent a whole round ahead.
func (w *Worker) computeShareTime(round uint64, now time.Duration) (shareTime time.Duration, isPunctual bool) {
	configuration, ledgerTime := w.identity.Configuration, w.options.Clock.Now()
	if round > w.closedRound && round >= configuration.RoundAt(ledgerTime) {
		return now, true
	}
	return now - max(0, ledgerTime.Sub(configuration.RoundStart(round))) - configuration.Parameters.RoundDuration, false
}
