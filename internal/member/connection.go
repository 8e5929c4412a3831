package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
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
	// waitTime is when the dial or the oldest unanswered submission left.
	waitTime time.Duration
	// answerTime is when the first welcome or the latest report arrived.
	answerTime time.Duration
	// sentRound is the latest submitted round, and sendTime is when it left.
	sentRound uint64
	sendTime  time.Duration
	// isAccepted is true once any group has reported the acceptance of sentRound.
	isAccepted bool

	// Only the calls of node.Handler use the fields below, without the mutex.
	// batch is the content of the latest batch frame until its keys arrive, or else nil.
	batch []byte
	// lastKind is the kind of the latest frame, and summaryHeight is the height in the
	// latest summary frame.
	lastKind      node.Kind
	summaryHeight uint64
	// isBlockLate is true if that frame was the filler of a round that passed its audit.
	isBlockLate bool
	// changeHeight is the height of the latest verified summary of a block with a change.
	changeHeight uint64
}

// countOverdueAnswers is like unansweredCount, but excuses one submission that is known
// to be accepted. The worker was alive at that audit, and its frames are probably queued.
func (c *connection) countOverdueAnswers() int {
	if c.unansweredCount == 1 && c.isAccepted {
		return 0
	}
	return c.unansweredCount
}

// isIdleAt reports whether c is ready and has had no answer in the two rounds before instant.
func (c *connection) isIdleAt(instant time.Duration) bool {
	return c.isWelcomed && instant-c.answerTime > 2*c.links.getRoundDuration()
}

func (c *connection) sendSubmission(frame node.Frame, round uint64, now time.Duration) {
	if c.unansweredCount++; c.unansweredCount == 1 {
		c.waitTime = now
	}
	c.sentRound, c.sendTime, c.isAccepted = round, now, false
	c.Send(frame)
}

// GetFrameLimit implements node.Handler. The limits hold for every configuration,
// since a member can be one change behind or ahead of the worker.
func (c *connection) GetFrameLimit(kind node.Kind) int {
	switch kind {
	case protocol.KindWelcome:
		return protocol.WelcomeSize
	case protocol.KindSummary:
		return protocol.ReportSize + protocol.GetSummaryBodySize(ledger.MaxRoundCapacity)
	case protocol.KindPayload, protocol.KindBatch:
		return protocol.GetPayloadBodySize(ledger.MaxRoundCapacity)
	case protocol.KindKeys:
		return protocol.GetKeysBodySize(ledger.MaxRoundCapacity)
	}
	return -1
}

// HandleFrame implements node.Handler.
func (c *connection) HandleFrame(kind node.Kind, body []byte) error {
	l := c.links
	l.countDownload(node.FrameHeaderSize + len(body))
	var err error
	switch kind {
	case protocol.KindWelcome:
		err = c.handleWelcome(body)
	case protocol.KindSummary:
		err = c.handleSummary(body)
	case protocol.KindBatch:
		err = c.handleBatch(body)
	case protocol.KindKeys:
		err = c.handleKeys(body)
	default:
		err, body = l.chain.addPayload(body), nil
		l.expireClaim(c.changeHeight)
	}
	node.ReleaseBuffer(body)
	if c.lastKind = kind; err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		c.worker.recordMiss(l.host.Now(), l.getRoundDuration())
		l.raiseAlarm(AlarmInvalidFrame, c.worker.server.Name+" sent an invalid frame: "+err.Error())
	}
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
	if l.health.reportedHeights[c.group] = welcome.Height; welcome.IsConfirmed {
		c.isConfirmed = true
		l.barrier.recordHeight(c.group, welcome.Height)
		l.updateBarrier()
		l.recordClaim(welcome.Height)
		return nil
	}
	if !slices.ContainsFunc(l.workers[c.group], (*workerRecord).isReady) {
		l.fetcher.ResetBackoff()
	}
	c.isWelcomed, c.answerTime, c.worker.failureCount = true, l.host.Now(), 0
	l.recordWelcome(c.group, clock.NewBounds(welcome.SendTime, l.host.Now()).Narrow(welcome.SendTime, c.waitTime))
	l.recordClaim(welcome.Height)
	return nil
}

func (c *connection) handleSummary(body []byte) error {
	report, padded, err := protocol.DecodeHeader[protocol.Report](body)
	if err != nil {
		return err
	}
	if err := c.applyReport(report); err != nil {
		return err
	}
	encoded, err := protocol.UnpadBody(padded)
	c.summaryHeight, c.isBlockLate = report.Height, len(encoded) == 0 && report.Outcome == protocol.OutcomeAccepted
	if len(encoded) == 0 {
		return err
	}
	if err = c.links.chain.addSummary(report.Height, encoded); errors.Is(err, ledger.ErrChangeRequired) {
		c.changeHeight, err = report.Height, nil
	}
	return err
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
	if report.Round != 0 || report.SubmissionRound == c.sentRound {
		c.unansweredCount, c.answerTime = 0, l.host.Now()
	}
	if l.history[len(l.history)-1].workers[c.group] == c.worker {
		bounds := clock.NewBounds(report.SendTime, l.host.Now())
		if report.SubmissionRound == c.sentRound {
			bounds = bounds.Narrow(report.ArrivalTime, c.sendTime)
		}
		l.timing.bounds[c.group] = bounds
	}
	l.recordOutcome(c, report.Round, report.Outcome)
	l.recordClaim(report.Height)
	l.health.reportedHeights[c.group], l.health.reportTimes[c.group] = report.Height, report.SendTime
	return nil
}

// IsInputDue implements node.InputPredictor.
func (c *connection) IsInputDue() bool {
	return c.lastKind == protocol.KindBatch || c.lastKind == protocol.KindSummary && c.isBlockLate
}

// HandleClose implements node.Handler.
func (c *connection) HandleClose(cause error) {
	c.links.logger.Debug("worker connection closed", "worker", c.worker.server.Name, "cause", cause)
	c.links.mutex.Lock()
	defer c.links.mutex.Unlock()
	if c.worker.connection == c {
		c.links.hasLostIdleConnection = c.links.hasLostIdleConnection || c.unansweredCount > 0 && c.isIdleAt(c.waitTime)
		c.links.recordFailure(c.worker)
	}
}
