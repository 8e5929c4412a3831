package public

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	shares "meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// roundShares is the submission for one round, from its early part to its late part.
type roundShares struct {
	header protocol.SubmissionHeader
	// prepared is nil in a probe, whose parts are zeros.
	prepared *shares.Prepared
	// wallLead was the wall time minus the monotonic time when the early parts were made.
	wallLead time.Duration
	// lateParts are nil until the round's attempts are taken.
	earlyParts, lateParts [ledger.GroupCount][]byte
	// earlyConnections[g] has been sent earlyParts[g].
	earlyConnections [ledger.GroupCount]*connection
	uploadBytes      int
}

func (r *roundShares) erase() {
	if r != nil && r.prepared != nil {
		r.prepared.Erase()
	}
}

// prepareShares makes n.sender.shares hold the early parts for round. It keeps those that
// it has made before, unless the machine may have been restored from a snapshot since: two
// late parts for one early part would reveal the writes.
func (n *Node) prepareShares(state *chainState, round uint64, isProbe bool) error {
	configuration, now := state.tip.Configuration, readInstant(n.options.Host)
	header := protocol.SubmissionHeader{Round: round, ConfigurationSequence: configuration.Sequence, Incarnation: n.sender.incarnation}
	if isProbe {
		header.ConfigurationSequence = protocol.ProbeSequence
	}
	previous, wallLead := n.sender.shares, now.wall-now.monotonic
	if previous != nil && previous.header == header && (wallLead-previous.wallLead).Abs() < configuration.Parameters.RoundDuration/4 {
		return nil
	}
	previous.erase()
	next, member := &roundShares{header: header, wallLead: wallLead}, state.identity.index
	n.sender.shares = next
	context := shares.Round{LedgerID: state.tip.LedgerID, Configuration: configuration, Number: round}
	if isProbe {
		// Workers answer a probe, so the member still gets time reports and notices a dead connection.
		next.earlyParts = newZeroParts(shares.GetEarlySize(configuration.Parameters, shares.CountDecoys(context, member)))
		return nil
	}
	entropy := ledger.ComputeHash("share-entropy", state.identity.key.Seed(), binary.BigEndian.AppendUint64(nil, uint64(now.wall)), state.tip.Hash[:])
	var err error
	next.prepared, err = shares.Prepare(context, member, int(state.getAdmission(round).Allowance), entropy[:], n.options.Random)
	if err != nil {
		return fmt.Errorf("generate the early parts of round %d: %w", round, err)
	}
	next.earlyParts = next.prepared.GetEarlyParts()
	return nil
}

func newZeroParts(size int) [ledger.GroupCount][]byte {
	zeros := make([]byte, size)
	return [ledger.GroupCount][]byte{zeros, zeros, zeros}
}

var ciphertextPool = sync.Pool{New: func() any { return new(mailbox.Ciphertexts) }}

// finishShares takes the round's ciphertexts from the mailbox and makes the late parts. It
// is the only code of the public half that sees them, and its work does not depend on them.
func (n *Node) finishShares(state *chainState) (err error) {
	r, configuration := n.sender.shares, state.tip.Configuration
	r.header.Height = state.tip.Height
	if r.prepared == nil {
		r.lateParts = newZeroParts(shares.GetLateSize(configuration.Parameters))
		return nil
	}
	ciphertexts, count := ciphertextPool.Get().(*mailbox.Ciphertexts), 0
	defer ciphertextPool.Put(ciphertexts)
	defer clear(ciphertexts[:])
	// A round beyond the attempt window has no attempts. Take would close all earlier
	// rounds, to which ledger time can return.
	if (&mailbox.View{Tip: state.tip}).IsInAttemptWindow(r.header.Round) {
		count = n.options.Mailbox.Take(r.header.Round, configuration.Hash(), r.prepared.GetAllowance(), ciphertexts)
		n.sender.takenRound = r.header.Round
	}
	r.lateParts, err = r.prepared.Finish(ciphertexts, count)
	if err != nil {
		return fmt.Errorf("generate the late parts of round %d: %w", r.header.Round, err)
	}
	return nil
}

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

func (l *links) sendEarlyParts(r *roundShares) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range l.pool.selectActiveWorkers(l.host.Now()) {
		if w != nil {
			r.sendEarlyPart(w.connection)
		}
	}
}

// canCompleteSubmission reports whether c, which has the early part, gets the late part even
// if active is another worker. A worker waits for a missing late part until its deadline, which
// delays every member. On a long path, active would also get the early part too late.
func (c *connection) canCompleteSubmission(active *workerRecord, path pathEstimate, now time.Duration) bool {
	return active != nil && c.isOpen() && c.countOverdueAnswers(now) == 0 && (path.isLong || c.worker.avoidUntil <= max(now, active.avoidUntil))
}

// sendLateParts completes the submission r, whose send window opened lead before its round.
func (l *links) sendLateParts(r *roundShares, lead time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, header, configuration := l.host.Now(), r.header, l.pool.identity.configuration
	sent := submission{
		RoundTraffic: RoundTraffic{Round: header.Round}, sendTime: readInstant(l.host), windowTime: configuration.RoundStart(header.Round).Add(-lead),
		workers: l.pool.selectActiveWorkers(now), sequence: header.ConfigurationSequence,
	}
	path := l.history.estimatePath(configuration.Parameters)
	for group, c := range r.earlyConnections {
		if c != nil && c.canCompleteSubmission(sent.workers[group], path, now) {
			sent.workers[group] = c.worker
		}
	}
	request := l.stripes.selectStripes(&l.pool, sent.workers, path, now)
	sendPart := func(c *connection, part []byte) {
		header.Stripe, header.ResendHeight = request.getStripe(c), 0
		if header.Stripe.Count > 0 && header.Stripe != l.stripes.requested.getStripe(c) {
			header.ResendHeight = l.chain.getState().tip.Height + 1
		}
		c.recordBacklog(path)
		c.sendSubmission(r.newFrame(protocol.KindLatePart, header, part), header.Round, now)
		c.answerDeadline = c.waitTime + 2*lead + protocol.GetReportDeadline(configuration.Parameters)
	}
	for group, w := range sent.workers {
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
		}
	}
	l.stripes.requested = request
	sent.UploadBytes = r.uploadBytes
	l.history.addSubmission(sent)
	l.publishState()
}
