package ledger

import (
	"math"
	"time"
)

// RoundAt returns the round in progress at instant, or 0 before round 1. Rounds
// before StartRound are extrapolated with the current round duration.
func (c *Configuration) RoundAt(instant time.Time) uint64 {
	elapsed := instant.Sub(c.StartTime)
	if elapsed >= 0 {
		return c.StartRound + uint64(elapsed/c.Parameters.RoundDuration)
	}
	return c.StartRound - min(c.StartRound, uint64(-(elapsed+1)/c.Parameters.RoundDuration)+1)
}

// RoundStart returns the instant at which round begins. It saturates 292 years
// from StartTime.
func (c *Configuration) RoundStart(round uint64) time.Time { return c.getSchedule().getStart(round) }

// roundSchedule is a sequence of rounds of equal duration, of which startRound
// begins at startTime.
type roundSchedule struct {
	startRound uint64
	startTime  time.Time
	duration   time.Duration
}

func (c *Configuration) getSchedule() roundSchedule {
	return roundSchedule{c.StartRound, c.StartTime, c.Parameters.RoundDuration}
}

func (s roundSchedule) getStart(round uint64) time.Time {
	maxDistance := uint64(math.MaxInt64 / s.duration)
	if round < s.startRound {
		return s.startTime.Add(-time.Duration(min(s.startRound-round, maxDistance)) * s.duration)
	}
	return s.startTime.Add(time.Duration(min(round-s.startRound, maxDistance)) * s.duration)
}
