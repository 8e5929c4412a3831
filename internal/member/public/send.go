package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// After a failover, the new worker's reports may be graceDelayRounds later, for graceRounds. When
	// all servers are slow, a member thus repeats its early part once, and not in every round.
	graceRounds, graceDelayRounds = 16, 2
	// maxReturnDelay is the longest one-way delay of a report.
	maxReturnDelay = 400 * time.Millisecond
)

func (r *roundShares) newFrame(kind node.Kind, header protocol.SubmissionHeader, part []byte) node.Frame {
	frame := node.Frame{Kind: kind, Prefix: protocol.EncodeHeader(header), Body: node.AcquireBuffer(len(part)), IsPooled: true}
	copy(frame.Body, part)
	r.uploadBytes += frame.Size()
	return frame
}

// sendEarlyPart sends c its early part, unless it has that. After a failover the new worker
// gets the same bytes as the old one.
func (r *roundShares) sendEarlyPart(c *connection) {
	if r.earlyConnections[c.group] != c {
		r.earlyConnections[c.group] = c
		if c.sentRound == 0 {
			// A worker that has lost a change may close the connection at this part, so the proof goes first.
			c.Send(c.links.chain.witness.GetEvidence(c.workerHeight)...)
		}
		c.Send(r.newFrame(protocol.KindEarlyPart, r.header, r.earlyParts[c.group]))
	}
}

// reviewWorkers precedes the choice of the workers for a part.
func (l *links) reviewWorkers() {
	l.judgeMisses(l.chain.getState())
	l.judgeIsolation()
	for _, w := range slices.Concat(l.pool.workers[:]...) {
		if w.isReady() {
			w.connection.checkReachability(l.host.Now(), l.pool.getRoundDuration())
		}
	}
}

func (l *links) sendEarlyParts(r *roundShares) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reviewWorkers()
	for _, w := range l.pool.selectActiveWorkers(l.host.Now()) {
		if w != nil {
			r.sendEarlyPart(w.connection)
		}
	}
}

// canCompleteSubmission reports whether c, which has the early part, gets the late part even
// if active is another worker. A worker waits for a missing late part until its deadline, which
// delays every member. On a long path, active would not get the early part in time. So the
// member changes between the parts only if the worker has failed, is isolated, or has excluded few members.
func (c *connection) canCompleteSubmission(active *workerRecord, path pathEstimate, now time.Duration) bool {
	if c.worker.isolation.standbyUntil > now && active.isolation.standbyUntil <= now {
		return false
	}
	return c.isResponsive(now) && (path.isLong || c.worker.isOverloaded || c.worker.avoidUntil <= max(now, active.avoidUntil))
}

// getAnswerTimeout returns the time from a late part until its report is overdue. A worker that
// was slow in the previous round is more likely busy than frozen.
func (c *connection) getAnswerTimeout(parameters ledger.Parameters, lead, now time.Duration) time.Duration {
	timeout := lead + min(lead, maxReturnDelay) + protocol.GetReportDeadline(parameters)
	if c.links.stall.isOverloadShared {
		return timeout + overloadDelayRounds*parameters.RoundDuration
	}
	if now < c.graceEnd {
		return timeout + graceDelayRounds*parameters.RoundDuration
	}
	wasUsed := c.links.history.isActive(c) || c.links.stripes.requested.getStripe(c).Count > 0
	if wasUsed && c.holdDuration > lead+parameters.RoundDuration/3 {
		timeout += parameters.RoundDuration / 2
	}
	return timeout
}

// selectLateWorkers returns the worker of each group that gets the late part of r, or nil.
func (l *links) selectLateWorkers(r *roundShares, path pathEstimate, now time.Duration) [ledger.GroupCount]*workerRecord {
	l.reviewWorkers()
	workers, roundDuration := l.pool.selectActiveWorkers(now), l.pool.getRoundDuration()
	for group, c := range r.earlyConnections {
		switch {
		case c == nil || workers[group] == nil || workers[group] == c.worker:
		case c.canCompleteSubmission(workers[group], path, now):
			workers[group] = c.worker
		case c.isOpen() && !c.isResponsive(now):
			c.worker.avoid(now, roundDuration)
			workers[group].connection.graceEnd = now + graceRounds*roundDuration
		}
	}
	return workers
}

// sendLateParts completes the submission r, whose send window opened lead before its round.
func (l *links) sendLateParts(r *roundShares, lead time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, header, configuration := l.host.Now(), r.header, l.pool.identity.configuration
	path := l.history.estimatePath(configuration.Parameters)
	sent := submittedRound{
		RoundTraffic: RoundTraffic{Round: header.Round}, sendTime: readInstant(l.host), windowTime: configuration.RoundStart(header.Round).Add(-lead),
		workers: l.selectLateWorkers(r, path, now), sequence: header.ConfigurationSequence,
	}
	request, needsResend := l.stripes.selectStripes(&l.pool, sent.workers, path, now), l.stripes.hasLostStripes(now)
	sendPart := func(c *connection, part []byte) {
		header.Stripe, header.ResendHeight = request.getStripe(c), 0
		if header.Stripe.Count > 0 && (r.followsSkippedRound || needsResend && header.Stripe != l.stripes.requested.getStripe(c)) {
			header.ResendHeight = l.chain.getState().tip.Height + 1
		}
		c.recordBacklog(path)
		c.sendSubmission(r.newFrame(protocol.KindLatePart, header, part), header.Round, now)
		c.answerDeadline = max(c.waitTime+c.getAnswerTimeout(configuration.Parameters, lead, now), c.backlogDeadline)
	}
	for group, w := range sent.workers {
		if early := r.earlyConnections[group]; early != nil && (w == nil || w.connection != early) {
			sent.AbandonedPartCount++
		}
		if w != nil {
			r.sendEarlyPart(w.connection)
			sendPart(w.connection, r.lateParts[group])
		}
	}
	// A standby gets its request as a probe without a part.
	header.ConfigurationSequence = protocol.ProbeSequence
	for _, c := range request.sources {
		if c != nil && c.worker != sent.workers[c.group] {
			sendPart(c, nil)
			sent.StripeRequestCount++
		}
	}
	for _, c := range l.duplicate.listProbeTargets(&l.pool, header.Round) {
		sendPart(c, nil)
	}
	l.stripes.requested, l.stripes.hasMissed = request, false
	if !slices.Contains(sent.workers[:], nil) {
		l.stall.submissionCount++
	}
	sent.UploadBytes = r.uploadBytes
	l.history.addSubmission(sent)
	l.publishState()
}
