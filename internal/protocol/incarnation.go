package protocol

import "time"

// Incarnation identifies a process of a member, and orders the processes that share a key: the lowest
// value has precedence. Workers compare only these values, so they all find the same order.
//
// The high 36 bits are the ledger time since which the process has sent shares, in tenths of a second
// from the Unix epoch, or all ones while it sends none. The other bits are random.
type Incarnation uint64

const (
	incarnationNonceBits = 28
	incarnationTimeMask  = 1<<(64-incarnationNonceBits) - 1
)

// NewIncarnation returns the incarnation of a process that has sent shares since startTime,
// which is the zero time if it sends none.
func NewIncarnation(startTime time.Time, nonce uint64) Incarnation {
	deciseconds := uint64(incarnationTimeMask)
	if !startTime.IsZero() {
		deciseconds &= uint64(startTime.UnixMilli() / 100)
	}
	return Incarnation(deciseconds<<incarnationNonceBits | nonce&(1<<incarnationNonceBits-1))
}

// NewPreemptingIncarnation returns the incarnation of a machine that has succeeded another of its member at startTime.
// Its high bits count the seconds down from 2^33, so it precedes every other kind, and every earlier one of its own.
func NewPreemptingIncarnation(startTime time.Time, nonce uint64) Incarnation {
	return Incarnation(uint64(1<<33-startTime.Unix())<<incarnationNonceBits | nonce&(1<<incarnationNonceBits-1))
}
