package writer

import (
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

// A succession can replace a round that servers have decrypted. Members accept it one by one, so an entry of that
// round would name its author by recurring, or by not having recurred yet. Records are sealed again with new
// keys. A public entry or a tombstone cannot change, and is therefore never sent again.

const roundReplacedDetail = "servers may have read it in a round that a succession has replaced, and a second copy would show them its author; " +
	"if it is still needed, submit it with a new idempotency key"

// markReplacedAttempts follows the recovery of the blocks before header, which is that of a succession.
func (s *sender) markReplacedAttempts(header *ledger.Header) {
	// The progress has every attempt if the previous process saw the pause begin. The last kept block can have lacked its certificate then.
	hasAllAttempts, lastRound := s.pausedHeight > 0 && s.pausedHeight+2 >= header.Height, header.Round
	if kept := s.findHeader(header.Height - 1); kept != nil {
		lastRound = s.newLease(kept).endRound
	}
	for _, r := range s.queue.listRequests(stageRecovering, stageUnchecked, stageMissingKey) {
		mayHaveAttempt := r.hasAttempts || !hasAllAttempts && r.isEligible && r.position <= release.NewPosition(lastRound, 0)
		if mayHaveAttempt && (r.kind == outbox.KindPublic || r.kind == outbox.KindTombstone) {
			s.queue.setStage(r, stageUnchecked)
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.MayBeExposed = true })
		}
	}
}
