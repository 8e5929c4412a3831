package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

// duplicateRounds is how long a process counts as running after its latest share.
const duplicateRounds = 4

// memberProcess is a process that has submitted shares with a member's key.
type memberProcess struct {
	incarnation uint64
	// shareTime is the latest monotonic time at which its shares show that it ran.
	shareTime time.Duration
}

// claimMember reports whether a frame with header speaks for the session's member. Of two
// processes with one key, the one that submitted here first keeps that right while it runs.
//
// A restart must cost no round, so a new process gets the right at once if the holder has been
// silent since it connected. A holder that was only slow takes it back with its next share.
func (s *Session) claimMember(kind node.Kind, header protocol.SubmissionHeader) bool {
	w := s.worker
	holder, now := w.submitters[s.member], w.options.Host.Now()
	isRunning := func(process *memberProcess) bool {
		return process != nil && now-process.shareTime <= duplicateRounds*w.identity.Configuration.Parameters.RoundDuration
	}
	isShare := kind == protocol.KindLatePart && header.ConfigurationSequence != protocol.ProbeSequence
	shareTime, isPunctual := w.computeShareTime(header.Round, now)
	var predecessor *memberProcess
	isClaimed := isPunctual
	s.isDuplicate = false
	switch {
	case holder == nil:
	case holder.process.incarnation == header.Incarnation:
		predecessor, isClaimed = holder.predecessor, isPunctual || shareTime > holder.process.shareTime
	case isRunning(holder.predecessor) && holder.predecessor.incarnation == header.Incarnation:
		isClaimed = shareTime > holder.openTime
	default:
		s.isDuplicate = isRunning(&holder.process) && holder.process.shareTime > s.openTime
		predecessor = new(holder.process)
	}
	if isShare && isClaimed && !s.isDuplicate {
		w.submitters[s.member], s.process, s.predecessor = s, memberProcess{header.Incarnation, shareTime}, predecessor
	}
	return !s.isDuplicate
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
