package worker

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
)

// pacingInterval separates two bursts of a delivery.
const pacingInterval = 4 * time.Millisecond

// memberFrames is one member's part of a delivery: a summary frame and then shared, or
// only a batch frame.
type memberFrames struct {
	session *Session
	report  protocol.Report
	summary []byte
	shared  []node.Frame
	// batch is not nil if shared is its frame.
	batch *earlyBatch
}

func (f *memberFrames) countBytes() float64 {
	count := len(f.summary)
	for _, frame := range f.shared {
		count += len(frame.Body)
	}
	return float64(count)
}

// pacer spreads the frames of one delivery over time. Each member's frames fit in its
// congestion window, so TCP would send those of all members at once, and the slowest
// link would drop them. The schedule depends on frame sizes, and so not on the block.
type pacer struct {
	// rate is in bytes per second, or 0 for no limit.
	rate    float64
	pending []memberFrames
	// nextTime is the ledger time at which pending[0] is due.
	nextTime       time.Time
	secondsPerByte float64
	maxDuration    time.Duration
}

// start sends the remainder of the previous delivery unless that is a batch, and
// schedules frames at p.rate, or faster if they would take more than maxDuration.
func (p *pacer) start(ledgerClock *clock.Clock, frames []memberFrames, maxDuration time.Duration) {
	for len(p.pending) > 0 && p.pending[0].batch == nil {
		p.sendNext(ledgerClock.Now())
	}
	byteCount := 1.0
	for index := range frames {
		byteCount += frames[index].countBytes()
	}
	p.pending, p.nextTime, p.maxDuration = frames, ledgerClock.Now(), maxDuration
	if p.rate > 0 {
		p.secondsPerByte = min(1/p.rate, maxDuration.Seconds()/byteCount)
	}
}

// sendDueFrames sends the frames that are due within pacingInterval, and all of them
// after a backward step of the clock.
func (p *pacer) sendDueFrames(ledgerClock *clock.Clock) {
	for len(p.pending) > 0 {
		now := ledgerClock.Now()
		if delay := p.nextTime.Sub(now); delay > pacingInterval && delay <= pacingInterval+p.maxDuration {
			return
		}
		p.sendNext(now)
	}
}

func (p *pacer) sendNext(now time.Time) {
	next := &p.pending[0]
	p.pending, p.nextTime = p.pending[1:], p.nextTime.Add(time.Duration(next.countBytes()*p.secondsPerByte*float64(time.Second)))
	if next.batch != nil {
		next.session.batch = next.batch
		next.session.connection.Send(next.shared...)
		return
	}
	next.report.SendTime = now.UnixNano()
	summary := node.Frame{Kind: protocol.KindSummary, Prefix: protocol.EncodeHeader(next.report), Body: next.summary}
	next.session.connection.Send(append([]node.Frame{summary}, next.shared...)...)
}
