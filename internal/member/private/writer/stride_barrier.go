package writer

import "meridian.example/meridian/internal/protocol"

func (s *sender) getLongWindowEnd(round uint64) uint64 {
	return protocol.GetLongAttemptWindowEnd(s.view.Tip.Configuration.Parameters.RoundDuration, round)
}

// mayHaveLongWindowOpen reports whether another process can have made an attempt after the tip's round,
// although barrierRound, which the tip has reached, bounds its short attempt windows.
func (s *sender) mayHaveLongWindowOpen(barrierRound uint64) bool {
	tip := s.view.Tip
	roundDuration := tip.Configuration.Parameters.RoundDuration
	// The other process knows no block after lastRound.
	lastRound := barrierRound - min(barrierRound, protocol.GetAttemptWindow(roundDuration))
	if lastRound == 0 || s.getLongWindowEnd(lastRound) <= tip.Round {
		return false
	}
	for height := tip.Height; height > 0; height-- {
		switch header := s.findHeader(height); {
		case header == nil:
			return true
		case s.getLongWindowEnd(header.Round) <= tip.Round:
			return false
		case header.StrideShift > 0:
			if header.Round <= lastRound {
				return true
			}
		case header.Round%2 == 1 && header.ParticipantCount > 0:
			// Aggregators audit an odd round only after the long windows of an earlier stride have
			// ended. A process that has skipped blocks therefore needs no earlier header.
			return false
		}
	}
	return false
}
