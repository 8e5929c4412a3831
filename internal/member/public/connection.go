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

const (
	// maxDelayedBytes is the size of a last segment whose acknowledgment the peer may delay.
	maxDelayedBytes = 1500
	// minSilentDuration exceeds two retransmission timeouts of a short path.
	minSilentDuration = 700 * time.Millisecond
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
	// pendingTime is waitTime, or the preceding earlyTime if that early part was still unacknowledged.
	pendingTime, earlyTime time.Duration
	// answerTime is when the first welcome or the latest report arrived.
	answerTime time.Duration
	// sentRound is the latest submitted round, and sendTime is when it left.
	sentRound uint64
	sendTime  time.Duration
	// answerDeadline is when the report for the oldest unanswered submission is overdue.
	answerDeadline time.Duration
	// holdDuration is the time that the worker took for its latest report, by its own clock.
	holdDuration time.Duration
	// graceEnd is the end of the time after a failover to this worker, in which its reports may be later.
	graceEnd time.Duration
	// backlogDeadline is 0 unless the latest report shows a backlog. Then it is when the next one is overdue.
	backlogDeadline time.Duration
	// isAccepted is true once any group has reported the acceptance of sentRound.
	isAccepted bool
	// backlogCount is the number of consecutive late parts on a lossy path that have left behind unacknowledged bytes.
	backlogCount int

	// Only the calls of node.Handler use the fields below, without the mutex.
	// isAwaitingKeys is true from a stripe that precedes its announcement until the next summary frame.
	isAwaitingKeys bool
	// announcedHeight is the latest block of which the worker sends a stripe.
	announcedHeight uint64
	// isBlockOverdue is true if the latest summary frame was the filler of a round that passed its audit.
	isBlockOverdue bool
}

func (c *connection) isOpen() bool { return c.worker.connection == c }

// countOverdueAnswers is like unansweredCount, but excuses recent submissions, and one that is known
// to be accepted. The worker was alive at that audit, and its frames are probably queued.
func (c *connection) countOverdueAnswers(now time.Duration) int {
	if c.unansweredCount == 1 && c.isAccepted || now < c.answerDeadline {
		return 0
	}
	return c.unansweredCount
}

// checkReachability makes the answer overdue at once if the worker's kernel has acknowledged
// nothing for most of a round, and for longer than the retransmission of a lost segment takes.
func (c *connection) checkReachability(now, roundDuration time.Duration) {
	if c.unansweredCount == 0 || now < c.graceEnd {
		return
	}
	state := c.getSendState()
	if state.PendingBytes > 0 && min(state.SilentDuration, now-c.pendingTime) > max(roundDuration*3/4, 3*state.MinRoundTrip, minSilentDuration) {
		c.answerDeadline, c.isAccepted = 0, false
	}
}

func (c *connection) isResponsive(now time.Duration) bool {
	return c.isOpen() && c.countOverdueAnswers(now) == 0
}

// recordBacklog precedes a late part. The next submission avoids a connection whose congestion
// window has become too small for one per round.
func (c *connection) recordBacklog(path pathEstimate) {
	c.backlogCount++
	if !path.hasLoss || c.getSendState().PendingBytes <= maxDelayedBytes {
		c.backlogCount = 0
	}
}

// getSendState returns the zero value if the environment does not provide the state.
func (c *connection) getSendState() node.SendState {
	if queue, isMeasurable := c.Connection.(node.SendQueue); isMeasurable {
		return queue.GetSendState()
	}
	return node.SendState{}
}

// Send implements node.Connection.
func (c *connection) Send(frames ...node.Frame) {
	if len(frames) > 0 && frames[0].Kind == protocol.KindEarlyPart {
		c.earlyTime = c.links.host.Now()
	}
	c.Connection.Send(frames...)
}

func (c *connection) sendSubmission(frame node.Frame, round uint64, now time.Duration) {
	c.unansweredCount++
	if c.unansweredCount == 1 {
		c.pendingTime = now
		if c.earlyTime > c.sendTime && c.getSendState().PendingBytes > maxDelayedBytes {
			c.pendingTime = c.earlyTime
		}
		c.waitTime = now
	}
	c.sentRound, c.sendTime, c.isAccepted = round, now, false
	if c.isDivergent {
		c.Send(c.links.chain.witness.GetTransitionProof(c.proofCount)...)
		c.proofCount++
	}
	c.Send(append(c.links.chain.witness.GetEvidence(c.workerHeight), frame)...)
}

// GetFrameLimit implements node.Handler. The limits hold for every configuration,
// since a member can be one change behind or ahead of the worker.
func (c *connection) GetFrameLimit(kind node.Kind) int {
	switch kind {
	case protocol.KindWelcome:
		return protocol.WelcomeSize
	case protocol.KindSummary:
		return protocol.ReportSize + delivery.GetAnnouncementSize(ledger.MaxRoundCapacity)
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
		l.barrier.updateRound(l.chain.getState().tip)
		// This passes no read barrier, because rolled-back servers send it before they have heard any witness.
		c.addBound(heightBound{height: c.confirmedHeight, time: c.dialTime})
		return nil
	}
	if !l.pool.isReachable(c.group) {
		l.fetcher.ResetBackoff()
	}
	c.workerHeight = welcome.Height
	l.stall.recordHeight(c.group, welcome.Height)
	if c.worker.failureCount > 0 && l.pool.isReachable(c.group) {
		// A server that returns has blocks to fetch and handshakes to finish.
		c.worker.avoid(l.host.Now(), l.pool.getRoundDuration())
	}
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
	l.stall.recordHeight(c.group, report.Height)
	l.history.recordArrival(c, report)
	c.recordUnreadParts(report)
	if report.Round != 0 || report.SubmissionRound == c.sentRound {
		c.unansweredCount, c.answerTime = 0, l.host.Now()
		c.holdDuration = time.Duration(report.SendTime - report.ArrivalTime)
	}
	if l.history.isActive(c) {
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
		l.duplicate.recordReport(c.group, state)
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
	quorum := &l.history.submissions[index].quorums[c.group]
	quorum.isReported, quorum.pausedGroups = true, state.pausedGroups
	c.recordQuorums(&l.history.submissions[index].quorums)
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
