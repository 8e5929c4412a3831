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

// updateRound sets or lowers round once the tip has reached the confirmed height of every group.
func (b *barrier) updateRound(state *chainState) {
	height := slices.Max(b.heights[:])
	if slices.Contains(b.isConfirmed[:], false) || state.tip.Height < height {
		return
	}
	if round := computeBarrierRound(state, height); round != 0 && (b.round == 0 || round < b.round) {
		b.round = round
	}
}

// computeBarrierRound returns an upper bound of the attempt windows of the blocks up to height, which
// is at most that of the tip. It returns 0 if the member has no header from that height on.
func computeBarrierRound(state *chainState, height uint64) uint64 {
	if height == 0 {
		// No process passes its barrier before the first block.
		return 1
	}
	// The last named round never decreases along the chain.
	round, namedRounds := state.headers.findNamedRounds(height)
	if round == 0 {
		return 0
	}
	return protocol.GetAttemptWindowEnd(state.tip.Configuration.Parameters.RoundDuration, round, namedRounds)
}
