package public

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/ledger"
)

// connection is the handler of one connection to a worker. The mutex of links
// guards its fields.
type connection struct {
	node.Connection
	links  *links
	worker *workerRecord
	group  uint8
	// isWelcomed and isConfirmed are true after the first and the second welcome.
	isWelcomed, isConfirmed bool
	// unansweredCount is the number of submissions since the latest report.
	unansweredCount int
	dialTime        instant
	// confirmedHeight is the height in the second welcome, which the worker itself may lack. It is
	// at least the member's height at the dial, because servers that were rolled back confirm less.
	confirmedHeight uint64
	// workerHeight is the height in the first welcome or the latest report.
	workerHeight uint64
	// firstHeight is the height in the first report, from which the worker sends every block.
	firstHeight uint64
	// isDivergent is true once the worker has announced a block of another branch. It has since been sent proofCount proofs.
	isDivergent bool
	proofCount  int
	// waitTime is when the dial or the oldest unanswered submission left.
	waitTime time.Duration
	// pendingTime is when the connection last had no unacknowledged bytes at a call of sendFrames.
	pendingTime time.Duration
	// answerTime is when the first welcome or the latest report arrived.
	answerTime time.Duration
	// sentRound is the latest submitted round, and sendTime is when it left.
	sentRound uint64
	sendTime  time.Duration
	// The report for the oldest unanswered submission is due at dueTime, and overdue at answerDeadline.
	// Those are at least extraTimeout apart, which follows from the worker's smoothed delay.
	dueTime, answerDeadline, extraTimeout time.Duration
	// isOverdue is true from the timeout until the next answer.
	isOverdue bool
	// isExcused defers the timeout of a single submission: another group's worker has reported on it
	// without blaming this one.
	isExcused bool

	// Only the calls of node.Handler use the fields below, without the mutex.
	// isAwaitingKeys is true from a stripe that precedes its announcement until the next summary frame.
	isAwaitingKeys bool
	// announcedHeight is the latest block of which the worker sends a stripe.
	announcedHeight uint64
	// isBlockOverdue is true if the latest summary frame was the filler of a round that passed its audit.
	isBlockOverdue bool
}

func (c *connection) isOpen() bool { return c.worker.connection == c || c.worker.spare == c }

// getSendState returns the zero value if the environment does not provide the state.
func (c *connection) getSendState() node.SendState {
	if queue, isMeasurable := c.Connection.(node.SendQueue); isMeasurable {
		return queue.GetSendState()
	}
	return node.SendState{}
}

// sendFrames is Send for a caller that holds the mutex.
func (c *connection) sendFrames(frames ...node.Frame) {
	if c.getSendState().PendingBytes == 0 {
		c.pendingTime = c.links.host.Now()
	}
	c.Send(frames...)
}

func (c *connection) sendSubmission(frame node.Frame, round uint64, lead, now time.Duration) {
	c.unansweredCount++
	if c.unansweredCount == 1 {
		c.waitTime = now
		c.startTimeout(round, lead)
	}
	c.sentRound, c.sendTime, c.isExcused = round, now, false
	if c.isDivergent {
		c.sendFrames(c.links.chain.witness.GetTransitionProof(c.proofCount)...)
		c.proofCount++
	}
	c.sendFrames(append(c.links.chain.witness.GetEvidence(c.workerHeight), frame)...)
}

// GetFrameLimit implements node.Handler. The limits hold for every configuration,
// since a member can be one change behind or ahead of the worker.
func (c *connection) GetFrameLimit(kind node.Kind) int {
	switch kind {
	case protocol.KindWelcome:
		return protocol.WelcomeSize
	case protocol.KindSummary:
		return protocol.ReportSize + delivery.GetAnnouncementSize(ledger.MaxRoundCapacity)
	case protocol.KindSessionKeys:
		return protocol.MemberKeysSize
	case protocol.KindStripe:
		return delivery.GetMaxStripeSize()
	case witness.KindFork:
		return witness.MaxEvidenceSize
	case witness.KindQuery:
		return witness.MaxQuerySize
	}
	return -1
}

// HandleFrame implements node.Handler.
func (c *connection) HandleFrame(kind node.Kind, body []byte) error {
	l := c.links
	frameSize := node.FrameHeaderSize + len(body)
	var err error
	switch kind {
	case protocol.KindWelcome:
		err = c.handleWelcome(body)
	case protocol.KindSummary:
		err = c.handleSummary(body)
	case protocol.KindSessionKeys:
		err = c.handleSessionKeys(body)
	case witness.KindFork:
		_, err = l.chain.witness.HandleEvidence(kind, body)
	case witness.KindQuery:
		err = l.chain.uploader.HandleQuery(c, c.group, body)
	default:
		err, body = c.handleStripe(body), nil
	}
	node.ReleaseBuffer(body)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.countDownload(frameSize)
	if err != nil {
		c.recordInvalidFrame(err)
	}
	l.publishState()
	return err
}

func (c *connection) handleWelcome(body []byte) error {
	welcome, _, err := protocol.DecodeHeader[protocol.Welcome](body)
	if err != nil {
		return err
	}
	l := c.links
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isConfirmed || welcome.IsConfirmed != c.isWelcomed {
		return fmt.Errorf("unexpected welcome frame with IsConfirmed = %t: expected one with false and then one with true", welcome.IsConfirmed)
	}
	l.claim.recordHeight(welcome.Height, l.chain.getState(), l.host.Now())
	if welcome.IsConfirmed {
		c.isConfirmed, c.confirmedHeight = true, max(c.confirmedHeight, welcome.Height)
		l.barrier.recordHeight(c.group, c.confirmedHeight)
		l.barrier.updateRound(l.chain.getState())
		// This passes no read barrier, because rolled-back servers send it before they have heard any witness.
		c.addBound(heightBound{height: c.confirmedHeight, time: c.dialTime})
		return nil
	}
	if !l.pool.isReachable(c.group) {
		l.fetcher.ResetBackoff()
	}
	c.workerHeight = welcome.Height
	c.isWelcomed, c.answerTime, c.worker.failureCount = true, l.host.Now(), 0
	l.timing.recordWelcome(l.clock, c.group, clock.NewBounds(welcome.SendTime, l.host.Now()).Narrow(welcome.SendTime, c.waitTime))
	return nil
}

func (c *connection) handleSummary(body []byte) error {
	report, announcement, err := protocol.DecodeHeader[protocol.Report](body)
	if err != nil {
		return err
	}
	if err := c.applyReport(report); err != nil {
		return err
	}
	c.isAwaitingKeys = false
	c.isBlockOverdue = len(announcement) == 0 && report.Outcome == protocol.OutcomeAccepted
	if len(announcement) == 0 {
		return nil
	}
	return c.handleAnnouncement(announcement)
}

func (c *connection) applyReport(report protocol.Report) error {
	l := c.links
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.sentRound == 0 {
		return errors.New("a summary frame preceded the first submission")
	}
	if report.Outcome > protocol.OutcomeAccepted {
		return fmt.Errorf("the outcome of round %d is %d, expected at most %d", report.Round, report.Outcome, protocol.OutcomeAccepted)
	}
	l.latePartsDurations[c.group] = report.LatePartsDuration
	l.history.recordArrival(c, report)
	isAnswer := report.Round != 0 || report.SubmissionRound == c.sentRound
	if c.recordReport(isAnswer, l.host.Now()); isAnswer {
		c.answerTime = l.host.Now()
	}
	if l.history.isActive(c) || report.PausedGroups == 0 {
		l.pool.recordEjections(c.worker, &report, l.host.Now())
	}
	if l.history.isActive(c) {
		l.headers.recordFallback(c.group, report.FallbackShift)
		bounds := clock.NewBounds(report.SendTime, l.host.Now())
		if report.SubmissionRound == c.sentRound {
			bounds = bounds.Narrow(report.ArrivalTime, c.sendTime)
		}
		l.timing.bounds[c.group] = bounds
	}
	c.workerHeight, c.firstHeight = report.Height, cmp.Or(c.firstHeight, report.Height)
	c.recordOutcome(report)
	c.recordLedgerState(report)
	l.claim.recordHeight(report.Height, l.chain.getState(), l.host.Now())
	return nil
}

// recordOutcome applies what report says about the member's submission.
func (c *connection) recordOutcome(report protocol.Report) {
	l, state := c.links, c.links.chain.getState()
	if report.IsDuplicate {
		// The outcome is that of the other process.
		if !l.duplicate.isOutdated(report.SubmissionRound) {
			l.duplicate.recordReport(c.group, state)
		}
		return
	}
	for _, w := range l.history.recordOutcome(c, report.Round, report.Outcome, state.tip.Configuration.Sequence) {
		l.recordBlame(w, report.Round)
	}
}

// recordLedgerState applies what report says about the ledger's height and quorums.
func (c *connection) recordLedgerState(report protocol.Report) {
	l := c.links
	index, isFound := l.history.findSubmission(c, report.SubmissionRound)
	if !isFound || report.Round == 0 {
		return
	}
	sendTime, state := l.history.submissions[index].sendTime, &l.reports[c.group]
	holdDuration := min(max(time.Duration(report.SendTime-report.ArrivalTime), 0), l.host.Now()-sendTime.monotonic, l.pool.getRoundDuration())
	state.pausedGroups, state.time = report.PausedGroups&allGroups, sendTime.add(holdDuration)
	// This needs no second welcome, which does not come during a pause.
	signedHeight := report.Height
	if report.IsNextBlockSigned {
		signedHeight++
	}
	// A group that denies a block of the member's chain is on another branch.
	if report.PausedGroups&(1<<c.group) == 0 && signedHeight >= c.confirmedHeight && !c.isDivergent {
		c.addBound(heightBound{
			height: max(report.Height, signedHeight), time: state.time,
			sendTime: sendTime.monotonic, statusTime: state.time.monotonic - protocol.MaxStatusAge, arrivalTime: time.Unix(0, report.ArrivalTime),
		})
	}
}

// addBound completes bound with its knownHeight, and records it.
func (c *connection) addBound(bound heightBound) {
	// A replica signs a block only after its predecessor is certified.
	bound.knownHeight = max(max(bound.height, 1)-1, min(c.workerHeight, bound.height))
	c.links.reports[c.group].addBound(bound, c.links.chain.getStoreHeight())
}

// IsInputDue implements node.InputPredictor.
func (c *connection) IsInputDue() bool {
	return c.announcedHeight > c.links.chain.getState().tip.Height || c.isAwaitingKeys || c.isBlockOverdue
}

// HandleClose implements node.Handler.
func (c *connection) HandleClose(cause error) {
	l := c.links
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.recordClose(c, l.host.Now(), cause)
	l.publishState()
}
