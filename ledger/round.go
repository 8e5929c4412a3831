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
func (c *Configuration) RoundStart(round uint64) time.Time {
	duration := c.Parameters.RoundDuration
	maxDistance := uint64(math.MaxInt64 / duration)
	if round < c.StartRound {
		return c.StartTime.Add(-time.Duration(min(c.StartRound-round, maxDistance)) * duration)
	}
	return c.StartTime.Add(time.Duration(min(round-c.StartRound, maxDistance)) * duration)
}
