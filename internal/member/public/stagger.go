package public

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// sendOffsets are the times by which the parts of a submission precede their round's start.
type sendOffsets struct{ earlyLead, lateLead time.Duration }

// computeSendOffsets staggers the members, each at the fixed position that its public seed gives.
// Parts that arrive faster than a worker's link carries them are lost, and TCP repeats them only
// after 200 ms. All early parts precede all late parts, and on a fast link they also follow the
// previous round's block. distance is the distance from the previous used round, which had previousLead.
func computeSendOffsets(parameters ledger.Parameters, distance uint64, path pathEstimate, previousLead, latePartsDuration time.Duration, seed uint64) sendOffsets {
	const positionCount, earlyToLateRatio = 1000, 4
	duration, position := parameters.RoundDuration, time.Duration(seed>>32%positionCount)
	interval := time.Duration(distance) * duration
	if distance > 1 && !path.isLong {
		// The workers may have half of the capacity that they need, whatever they have declared.
		latePartsDuration = interval
	}
	lateSpread := min(max(latePartsDuration, 0), interval/5, duration/3) * 9 / 8
	if path.isLong {
		// An early part takes several round trips, and would delay its late part. Directly behind the
		// previous late part it has the most time, and reveals the loss of that one's last segment to TCP.
		return sendOffsets{
			earlyLead: previousLead + interval - parameters.SendWindow - duration/14,
			lateLead:  min(path.lead+lateSpread, protocol.GetMaxSendLead(parameters)) - lateSpread*position/positionCount,
		}
	}
	earlySpread := min(max(interval*35/100, earlyToLateRatio*lateSpread), interval-lateSpread-duration/8)
	var margin time.Duration
	if path.hasQueue {
		// A slow link needs longer for the early parts. The remaining spread suffices for all members.
		margin = max(0, min(earlySpread*4/5, earlySpread-earlyToLateRatio*lateSpread))
	}
	return sendOffsets{
		earlyLead: max(path.lead+lateSpread, previousLead) + duration/25 + margin + (earlySpread-margin)*position/positionCount,
		lateLead:  path.lead + min(lateSpread*position/positionCount, max(0, duration*2/5-path.lead)),
	}
}
