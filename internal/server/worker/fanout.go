package worker

import (
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// maxQueuedBlockCount bounds the blocks that one release sends. Members fetch
// older ones by catch-up.
const maxQueuedBlockCount = 3

// fanout is the state of the frames that go down to members.
type fanout struct {
	queue []delivery
	pacer pacer
	// batches are oldest first. batchRound is the highest round with a batch or a released block.
	batches    []*earlyBatch
	batchRound uint64
	// retained are the latest released blocks, oldest first.
	retained []delivery
	// reportedRound is the highest round whose outcome members have been sent.
	reportedRound uint64
	// hasSentLateBlock is true if a block has been sent since that report.
	hasSentLateBlock bool
	// summedRound is the latest round whose audit succeeded.
	summedRound uint64
	// lateAudits finished after their round's report and before the next one.
	lateAudits []lateAudit
}

// delivery is the frames of one block or filler that all members share.
type delivery struct {
	round, height uint64
	releaseTime   time.Time
	// block is nil in a filler.
	block   *ledger.Block
	summary []byte
	// payload is a payload frame and an empty keys frame.
	payload []node.Frame
}

func (w *Worker) newDelivery(round uint64, summary, block []byte) delivery {
	capacity := w.identity.Configuration.Parameters.RoundCapacity
	return delivery{
		round:   round,
		height:  w.height,
		summary: protocol.PadBody(summary, protocol.GetSummaryBodySize(capacity)),
		payload: []node.Frame{{Kind: protocol.KindPayload, Body: protocol.PadBody(block, protocol.GetPayloadBodySize(capacity))}, w.newKeysFrame(nil)},
	}
}

func (w *Worker) newKeysFrame(keys []byte) node.Frame {
	return node.Frame{Kind: protocol.KindKeys, Body: protocol.PadBody(keys, protocol.GetKeysBodySize(w.identity.Configuration.Parameters.RoundCapacity))}
}

// computeReleaseTime returns the first release instant of round at or after now.
// Releasing on this grid hides how long the round's entries took to process.
func computeReleaseTime(configuration *ledger.Configuration, round uint64, now time.Time) time.Time {
	interval := configuration.Parameters.ReleaseInterval
	first := configuration.RoundStart(round).Add(configuration.Parameters.ReleaseOffset)
	return first.Add((max(now.Sub(first), 0) + interval - 1).Truncate(interval))
}

// AddBlock queues the next certified block for the members. It precedes the call
// of Configure that the block's change causes.
func (w *Worker) AddBlock(block *ledger.Block) {
	if w.identity == nil {
		return
	}
	w.mutex.Lock()
	w.height, w.schedule = block.Header.Height, w.schedule.Append(&block.Header)
	w.mutex.Unlock()
	w.queueBlock(block)
}

func (w *Worker) queueBlock(block *ledger.Block) {
	next := w.newDelivery(block.Header.Round, must.Get(block.Summarize().MarshalBinary()), must.Get(block.MarshalBinary()))
	next.block, next.releaseTime = block, computeReleaseTime(w.identity.Configuration, next.round, w.options.Clock.Now())
	w.fanout.queue = append(w.fanout.queue, next)
	w.fanout.queue = w.fanout.queue[max(0, len(w.fanout.queue)-maxQueuedBlockCount):]
	w.fanout.matchBatches()
}

// HasQueuedBlocks reports whether a block has yet to be sent to some member.
func (w *Worker) HasQueuedBlocks() bool {
	return w.identity != nil && len(w.fanout.queue)+len(w.fanout.pacer.pending) > 0
}

// releaseFrames sends the blocks that are due, and filler frames for a round that
// has no block at its report deadline.
func (w *Worker) releaseFrames(now time.Time) {
	for len(w.fanout.queue) > 0 && !now.Before(w.fanout.queue[0].releaseTime) {
		w.sendDelivery(w.fanout.queue[0])
		w.options.Recorder.RecordStage(telemetry.StageRelease, w.identity.Configuration, w.fanout.queue[0].round)
		w.fanout.retainDelivery(w.fanout.queue[0])
		w.fanout.queue = w.fanout.queue[1:]
	}
	if round := protocol.GetOverdueRound(w.identity.Configuration, now); round > w.fanout.reportedRound {
		filler := w.newDelivery(round, nil, nil)
		if w.fanout.hasSentLateBlock || w.fanout.summedRound == round {
			// A late block was or will be this round's payload frame. A second one
			// would double the traffic of a ledger that is already late.
			filler.payload = nil
		}
		w.sendDelivery(filler)
	}
	w.fanout.pacer.sendDueFrames(w.options.Clock)
	w.scheduleBatch(now)
}

// sendDelivery starts to send d. A member that has the block's batch gets its keys
// instead of the payload.
func (w *Worker) sendDelivery(d delivery) {
	isReport := d.round > w.fanout.reportedRound
	w.fanout.reportedRound, w.fanout.hasSentLateBlock = max(w.fanout.reportedRound, d.round), !isReport
	var batch *earlyBatch
	var keys []node.Frame
	if d.block != nil {
		batch = w.fanout.takeBatch(d.block)
	}
	if batch != nil {
		keys = []node.Frame{w.newKeysFrame(batch.keys.Keys)}
	}
	var summaries, payloads []memberFrames
	w.visitRecipients(d.round, func(session *Session) {
		next := memberFrames{session: session, summary: d.summary}
		next.report = protocol.Report{
			Height: d.height, ArrivalTime: session.arrivalTime.UnixNano(), SubmissionRound: session.header.Round,
			PausedGroups: w.pausedGroups, IsDuplicate: session.isDuplicate,
		}
		summaries = append(summaries, session.takeResends(w.fanout.retained, next.report)...)
		if isReport {
			next.report.Round, next.report.Outcome = w.selectOutcome(d.round, session.member)
			session.isUnanswered = false
		}
		switch {
		case batch != nil && session.batch == batch:
			next.shared, session.batch = keys, nil
		case session.header.NeedsPayload && d.payload != nil:
			next.shared = d.payload
			payloads = append(payloads, next)
			return
		}
		summaries = append(summaries, next)
	})
	if isReport {
		w.fanout.lateAudits = nil
	}
	// The short frames go first, because a member needs a summary before its next submission.
	w.startPacer(append(summaries, payloads...))
}

// visitRecipients calls visit, with the mutex held, for every member that submitted here
// for round or has a submission without an answer.
func (w *Worker) visitRecipients(round uint64, visit func(*Session)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for offset := range uint64(len(w.sessions)) {
		// A prime stride moves the starting point, so that no member is always last.
		if session := w.sessions[(offset+round*7919)%uint64(len(w.sessions))]; session.arrivalRound >= round || session.isUnanswered {
			visit(session)
		}
	}
}

// startPacer interrupts any batch, and sends the first of frames.
func (w *Worker) startPacer(frames []memberFrames) {
	for _, batch := range w.fanout.batches {
		batch.isScheduled = false
	}
	w.fanout.pacer.start(w.options.Clock, frames, w.identity.Configuration.Parameters.RoundDuration/2)
	w.fanout.pacer.sendDueFrames(w.options.Clock)
}
