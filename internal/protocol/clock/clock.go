// Package clock keeps a node's estimate of ledger time, from which round numbers
// are derived.
//
// Ledger time is the monotonic clock plus an offset. It starts at the wall clock
// and then follows other nodes, so a wall clock that is wrong or jumps does not
// move it.
package clock

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
)

// maxTime bounds remote readings, so that arithmetic on them cannot overflow.
const maxTime = math.MaxInt64 / 2

// Clock is a source of ledger time. It is safe for concurrent use.
type Clock struct {
	source node.Clock
	// offset is ledger time in Unix nanoseconds minus monotonic time.
	offset atomic.Int64
}

// New returns a clock that starts at the wall time of source.
func New(source node.Clock) *Clock {
	c := &Clock{source: source}
	c.offset.Store(source.WallTime().UnixNano() - int64(source.Now()))
	return c
}

// Now returns the ledger time.
func (c *Clock) Now() time.Time { return time.Unix(0, int64(c.source.Now())+c.offset.Load()) }

// Adjust adds correction to the ledger time.
func (c *Clock) Adjust(correction time.Duration) { c.offset.Add(int64(correction)) }

// GetOffset returns ledger time, since the Unix epoch, minus monotonic time.
func (c *Clock) GetOffset() time.Duration { return time.Duration(c.offset.Load()) }

// GetWallOffset returns ledger time minus wall time.
func (c *Clock) GetWallOffset() time.Duration { return c.Now().Sub(c.source.WallTime()) }

// Bounds is the range of clock offsets that agree with a remote node's readings.
// Network and queueing delay widen the range and never shift it.
type Bounds struct{ min, max int64 }

// NewBounds returns the bounds that follow from a remote reading, in Unix
// nanoseconds, that was taken before the local monotonic time receiveTime.
func NewBounds(remoteTime int64, receiveTime time.Duration) Bounds {
	return Bounds{min: clampTime(remoteTime) - int64(receiveTime), max: math.MaxInt64}
}

// Narrow adds a remote reading that was taken after the local monotonic time sendTime.
func (b Bounds) Narrow(remoteTime int64, sendTime time.Duration) Bounds {
	b.max = clampTime(remoteTime) - int64(sendTime)
	return b
}

func clampTime(remoteTime int64) int64 { return min(max(remoteTime, 0), maxTime) }

// GetCorrection returns the smallest correction that brings the clock within bounds.
func (c *Clock) GetCorrection(bounds Bounds) time.Duration {
	offset := c.offset.Load()
	return time.Duration(max(min(offset, bounds.max), bounds.min) - offset)
}

// ComputeMedian returns the median of corrections, the lower one for an even
// count, or 0 if there is none. It sorts corrections.
func ComputeMedian(corrections []time.Duration) time.Duration {
	if len(corrections) == 0 {
		return 0
	}
	slices.Sort(corrections)
	return corrections[(len(corrections)-1)/2]
}

// LimitCorrection returns correction, reduced to a magnitude of at most limit.
func LimitCorrection(correction, limit time.Duration) time.Duration {
	return min(max(correction, -limit), limit)
}
