package worker

import (
	"encoding"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/telemetry"
	"meridian.example/meridian/ledger"
)

// maxQueuedBlockCount bounds the blocks that one release sends. Members fetch
// older ones by catch-up.
const maxQueuedBlockCount = 3

// fanout is the state of the frames that go down to members.
type fanout struct {
	queue []delivery
	pacer pacer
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

type lateAudit struct {
	round    uint64
	outcomes map[uint32]protocol.Outcome
}

// delivery is one pair of frame bodies that all members share.
type delivery struct {
	round, height    uint64
	releaseTime      time.Time
	summary, payload []byte
}

func (w *Worker) newDelivery(round uint64, summary, block []byte) delivery {
	capacity := w.identity.Configuration.Parameters.RoundCapacity
	return delivery{
		round:   round,
		height:  w.height,
		summary: protocol.PadBody(summary, protocol.GetSummaryBodySize(capacity)),
		payload: protocol.PadBody(block, protocol.GetPayloadBodySize(capacity)),
	}
}

func encodeVerified(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic("a verified block has no encoding: " + err.Error())
	}
	return encoded
}

// computeReleaseTime returns the first release instant of round at or after now.
// Releasing on this grid hides how long the round's entries took to process.
func computeReleaseTime(configuration *ledger.Configuration, round uint64, now time.Time) time.Time {
	interval := configuration.Parameters.ReleaseInterval
	first := configuration.RoundStart(round).Add(configuration.Parameters.ReleaseOffset)
	return first.Add((max(now.Sub(first), 0) + interval - 1).Truncate(interval))
}

func (w *Worker) queueBlock(block *ledger.Block) {
	next := w.newDelivery(block.Header.Round, encodeVerified(block.Summarize()), encodeVerified(block))
	next.releaseTime = computeReleaseTime(w.identity.Configuration, next.round, w.options.Clock.Now())
	w.fanout.queue = append(w.fanout.queue, next)
	w.fanout.queue = w.fanout.queue[max(0, len(w.fanout.queue)-maxQueuedBlockCount):]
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
}

// sendDelivery starts to send d to every member that submitted here for its round, or has
// a submission without an answer.
func (w *Worker) sendDelivery(d delivery) {
	isReport := d.round > w.fanout.reportedRound
	w.fanout.reportedRound, w.fanout.hasSentLateBlock = max(w.fanout.reportedRound, d.round), !isReport
	var summaries, payloads []memberFrames
	w.mutex.Lock()
	for offset := range uint64(len(w.sessions)) {
		// A prime stride moves the starting point, so that no member is always last.
		session := w.sessions[(offset+d.round*7919)%uint64(len(w.sessions))]
		if session.arrivalRound < d.round && !session.isUnanswered {
			continue
		}
		report := protocol.Report{
			Height:          d.height,
			ArrivalTime:     session.arrivalTime.UnixNano(),
			SubmissionRound: session.header.Round,
		}
		summaries = append(summaries, session.takeResends(w.fanout.retained, report)...)
		if isReport {
			report.Round, report.Outcome = w.selectOutcome(d.round, session.member)
			session.isUnanswered = false
		}
		if session.header.NeedsPayload && d.payload != nil {
			payloads = append(payloads, memberFrames{session.connection, report, d.summary, d.payload})
		} else {
			summaries = append(summaries, memberFrames{session.connection, report, d.summary, nil})
		}
	}
	w.mutex.Unlock()
	if isReport {
		w.fanout.lateAudits = nil
	}
	// The short frames go first, because a member needs a summary before its next submission.
	w.fanout.pacer.start(w.options.Clock, append(summaries, payloads...), w.identity.Configuration.Parameters.RoundDuration/2)
}

// selectOutcome returns the round and outcome for the report that is due in round
// number. A miss in a late audit takes precedence: otherwise a server that delays
// every audit could exclude a member without any honest worker reporting it.
func (w *Worker) selectOutcome(number uint64, member uint32) (uint64, protocol.Outcome) {
	outcome := w.getOutcome(number, member)
	for _, audit := range w.fanout.lateAudits {
		late := audit.outcomes[member]
		if late&protocol.OutcomeMismatch != 0 || late == protocol.OutcomeAccepted && outcome == protocol.OutcomeUnknown {
			number, outcome = audit.round, late
		}
	}
	return number, outcome
}

func (w *Worker) getOutcome(number uint64, member uint32) protocol.Outcome {
	if r := w.rounds[number]; r != nil {
		if outcome, ok := r.outcomes[member]; ok {
			return outcome
		}
	}
	return protocol.BlameGroup(w.identity.Self.Group)
}
