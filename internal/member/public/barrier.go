package public

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// barrier bounds the rounds in which an earlier process of this member can have sent
// an attempt. That process sent attempts only within the attempt window of a certified
// block, and an honest group's confirmed height bounds those blocks. The bound depends
// on no clock and on nothing that the member has stored.
type barrier struct {
	// heights[g] is the lowest height that a worker of group g has confirmed, so that
	// one worker cannot postpone the barrier. It is valid if isConfirmed[g] is true.
	heights     [ledger.GroupCount]uint64
	isConfirmed [ledger.GroupCount]bool
	// round is the bound, or 0 while it is unknown.
	round uint64
}

func (b *barrier) recordHeight(group uint8, height uint64) {
	if !b.isConfirmed[group] || height < b.heights[group] {
		b.heights[group], b.isConfirmed[group] = height, true
	}
}

// updateRound sets or lowers round once tip has reached the confirmed height of every group.
func (b *barrier) updateRound(tip ledger.Tip) {
	height := slices.Max(b.heights[:])
	if slices.Contains(b.isConfirmed[:], false) || tip.Height < height {
		return
	}
	if round := computeBarrierRound(tip, height); b.round == 0 || round < b.round {
		b.round = round
	}
}

// computeBarrierRound returns a positive upper bound of the attempt windows of the
// blocks up to height, which is at most tip.Height.
func computeBarrierRound(tip ledger.Tip, height uint64) uint64 {
	if height == 0 {
		// No process passes its barrier before the first block.
		return 1
	}
	// Block rounds increase, so this is at least the round of the block at height.
	blockRound := tip.Round - (tip.Height - height)
	round := protocol.GetAttemptWindowEnd(tip.Configuration.Parameters.RoundDuration, blockRound)
	if changeRound := tip.Configuration.StartRound - 1; changeRound > 0 {
		// Before changeRound, a shorter round duration may have given a longer window.
		round = max(round, min(blockRound, changeRound)+protocol.GetAttemptWindow(ledger.MinRoundDuration))
	}
	return round
}
