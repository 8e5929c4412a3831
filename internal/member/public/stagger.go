package public

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// goldenRatio is the fraction of that number in units of 2^-32. Its multiples are evenly spaced, also every n-th of them.
const goldenRatio = 0x9e3779b9

// sendOffsets are the times by which the parts of a submission precede their round's start.
type sendOffsets struct{ earlyLead, lateLead time.Duration }

// computeSendOffsets staggers the members, each at the fixed position that its public seed gives.
// Parts that arrive faster than a worker's link carries them are lost, and TCP repeats them only
// after 200 ms. All early parts precede all late parts, and on a fast link they also follow the
// previous round's block. distance is the distance from the previous used round, which had previousLead.
func computeSendOffsets(parameters ledger.Parameters, distance uint64, path pathEstimate, previousLead, latePartsDuration time.Duration, index uint32) sendOffsets {
	const positionCount, earlyToLateRatio = 1000, 4
	duration, position := parameters.RoundDuration, time.Duration(uint64(index*goldenRatio)*positionCount>>32)
	interval := time.Duration(distance) * duration
	if distance > 1 && !path.isLong {
		maxLead := protocol.GetMaxSendLead(parameters)
		lateSpread := min(interval/3, maxLead)
		lateLead := max(path.lead, min(path.lead+lateSpread*position/positionCount, maxLead))
		earlySpread := interval - lateSpread - time.Duration(tune("QUIET", 0.1)*float64(duration))
		return sendOffsets{earlyLead: max(lateLead+duration/25, path.lead + lateSpread + earlySpread*position/positionCount), lateLead: lateLead}
	}
	lateSpread := min(max(latePartsDuration, 0), interval/5, duration/3) * 9 / 8
	if path.isLong {
		// An early part takes several round trips, and would delay its late part. Directly behind the
		// previous late part it has the most time, and reveals the loss of that one's last segment to TCP.
		return sendOffsets{
			earlyLead: previousLead + interval - parameters.SendWindow - duration/14 - (interval-duration)*position/positionCount,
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
