package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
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
			c.sendFrames(c.links.chain.witness.GetEvidence(c.workerHeight)...)
		}
		c.sendFrames(r.newFrame(protocol.KindEarlyPart, r.header, r.earlyParts[c.group]))
	}
}

// reviewWorkers precedes the choice of the workers for a part.
func (l *links) reviewWorkers(wasStalled bool) {
	l.judgeMisses(l.chain.getState())
	l.pool.checkTimeouts(wasStalled, l.host.Now())
}

func (l *links) sendEarlyParts(r *roundShares, wasStalled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.setIncarnation(r.header.Incarnation)
	l.reviewWorkers(wasStalled)
	for group, w := range l.pool.selectActiveWorkers(l.host.Now()) {
		// Deferred shares may have left already. Only sendLateParts, which counts that, abandons an early part.
		if w != nil && r.earlyConnections[group] == nil {
			w.exchangeConnections()
			r.sendEarlyPart(w.connection)
		}
	}
}

// canCompleteSubmission reports whether c, which has the early part, gets the late part even
// if active is another worker. A worker waits for a missing late part until its deadline, which
// delays every member. On a long path, active would not get the early part in time. So the
// member changes between the parts only if the worker has failed, or has become suspect on a short path or by
// its ejection. The others then stay open longer, and no round waits for it.
func (c *connection) canCompleteSubmission(active *workerRecord, path pathEstimate, now time.Duration) bool {
	return c.isResponsive() && (path.isLong && c.worker.ejectionEnd <= now || c.worker.getSuspicionEnd(now) <= active.getSuspicionEnd(now))
}

// selectLateWorkers returns the worker of each group that gets the late part of r, or nil.
func (l *links) selectLateWorkers(r *roundShares, path pathEstimate, now time.Duration) [ledger.GroupCount]*workerRecord {
	workers := l.pool.selectActiveWorkers(now)
	for group, c := range r.earlyConnections {
		if c != nil && workers[group] != nil && c.canCompleteSubmission(workers[group], path, now) {
			workers[group] = c.worker
		}
	}
	return workers
}

// sendLateParts completes the submission r, whose send window opened lead before its round.
func (l *links) sendLateParts(r *roundShares, lead time.Duration, wasStalled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, header, configuration := l.host.Now(), r.header, l.pool.identity.configuration
	path := l.history.estimatePath(configuration.Parameters)
	l.pool.setIncarnation(r.header.Incarnation)
	l.reviewWorkers(wasStalled)
	sent := submittedRound{
		RoundTraffic: RoundTraffic{Round: header.Round}, sendTime: readInstant(l.host), windowTime: configuration.RoundStart(header.Round).Add(-lead),
		workers: l.selectLateWorkers(r, path, now), sequence: header.ConfigurationSequence, wasStalled: wasStalled,
	}
	// One worker can make the path look lossy by its reports, but cannot lengthen the round trips to two groups.
	longPaths := slices.DeleteFunc(slices.Clone(sent.workers[:]), func(w *workerRecord) bool { return w == nil || !w.connection.isLong() })
	sent.hasLossyPath = path.hasLoss && len(longPaths) > ledger.GroupCount/2
	sent.hasParity = hasParity(sent.workers)
	request, needsResend := l.stripes.selectStripes(&l.pool, sent.workers, path, now), l.stripes.hasLostStripes(now)
	sendPart := func(c *connection, part []byte) {
		header.Stripe, header.ResendHeight = request.getStripe(c), 0
		if header.Stripe.Count > 0 && needsResend && header.Stripe != l.stripes.requested.getStripe(c) {
			header.ResendHeight = l.chain.getState().tip.Height + 1
		}
		c.sendSubmission(r.newFrame(protocol.KindLatePart, header, part), header.Round, lead, now)
	}
	for group, w := range sent.workers {
		if early := r.earlyConnections[group]; early != nil && (w == nil || w.connection != early) {
			sent.AbandonedPartCount++
		}
		if w != nil {
			if path.hasLoss {
				w.recordBacklog()
			}
			r.sendEarlyPart(w.connection)
			sendPart(w.connection, r.lateParts[group])
		}
	}
	// A standby gets its request as a probe without a part.
	header.ConfigurationSequence = protocol.ProbeSequence
	for _, c := range request.sources {
		if c != nil && c.sentRound != header.Round {
			sendPart(c, nil)
			sent.StripeRequestCount++
		}
	}
	for _, c := range l.duplicate.listProbeTargets(&l.pool, header.Round) {
		sendPart(c, nil)
	}
	l.stripes.requested, l.stripes.hasMissed = request, false
	sent.UploadBytes = r.uploadBytes
	l.history.addSubmission(sent)
	l.publishState()
}
