package worker

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// maxHeldCount bounds the candidates, the unreleased blocks and the released blocks that a
// worker holds, each. Members fetch older blocks by catch-up.
const maxHeldCount = 4

func appendBounded[T any](held []T, added T) []T {
	return append(slices.Delete(held, 0, max(0, len(held)+1-maxHeldCount)), added)
}

// fanout is the state of the frames that go down to members.
type fanout struct {
	// contents are oldest first. contentRound is the highest round with a content or a block.
	contents     []*earlyContent
	contentRound uint64
	// queue awaits release, oldest first.
	queue   []*certifiedBlock
	stripes stripeQueue
	// reportedRound is the highest round whose outcome members have been sent.
	reportedRound uint64
	// notifiedRound is the argument of the latest notifyMissingMembers.
	notifiedRound uint64
	// overdueAudits finished after their round's report and before the next one.
	overdueAudits []overdueAudit
}

// certifiedBlock holds the frames of one block that all members share.
type certifiedBlock struct {
	round, height uint64
	releaseTime   time.Time
	content       *sharedContent
	// announcement has the keys, and shortAnnouncement does not.
	announcement, shortAnnouncement []byte
}

// getReleaseTime returns the instant before which no frame of round's block leaves.
func (w *Worker) getReleaseTime(round uint64) time.Time {
	return w.identity.Configuration.RoundStart(round).Add(w.identity.Configuration.Parameters.ReleaseOffset)
}

// AddBlock queues the next certified block for the members. It precedes the call
// of Configure that the block's change causes. It reports whether the worker had the block's entries and keys.
func (w *Worker) AddBlock(block *ledger.Block) (hadEntries bool) {
	if w.identity == nil {
		return false
	}
	header, parameters := &block.Header, w.identity.Configuration.Parameters
	w.mutex.Lock()
	w.advanceChain(header)
	w.recordBlockTiming(header)
	w.mutex.Unlock()

	next := &certifiedBlock{round: header.Round, height: header.Height, releaseTime: w.getReleaseTime(header.Round)}
	announcement := delivery.Announcement{Block: ledger.Summary{Header: *header, Certificate: block.Certificate}}
	next.shortAnnouncement = announcement.Encode(0)
	if early := w.fanout.takeContent(block); early != nil {
		next.content, announcement.IsEncrypted, announcement.Keys, announcement.PaddingDigest = early.content, true, early.keys.Keys, early.paddingDigest
	} else {
		next.content = newSharedContent(parameters, header.Round, announcement.EncodeContent(block))
	}
	announcement.ContentID = next.content.ID
	next.announcement = announcement.Encode(parameters.GetAttemptCount())
	w.fanout.queue = appendBounded(w.fanout.queue, next)
	w.releaseFrames(w.options.Clock.Now())
	return next.content.IsEncrypted
}

// SkipTo is AddBlock for a server that jumps to the header of a checkpoint. It drops the older
// blocks, whose reports would state an outdated height.
func (w *Worker) SkipTo(header *ledger.Header) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advanceChain(header)
	w.fanout.queue, w.retained = nil, nil
}

// advanceChain makes header the latest certified one. The caller holds the mutex.
func (w *Worker) advanceChain(header *ledger.Header) {
	w.height, w.schedule = header.Height, w.schedule.Append(header)
}

// HasQueuedBlocks reports whether a block has yet to be released.
func (w *Worker) HasQueuedBlocks() bool { return w.identity != nil && len(w.fanout.queue) > 0 }

// releaseFrames sends the blocks and stripes that are due, and reports alone for a round
// that has no block at its report deadline.
func (w *Worker) releaseFrames(now time.Time) {
	f := &w.fanout
	for len(f.queue) > 0 && !now.Before(f.queue[0].releaseTime) {
		block := f.queue[0]
		w.mutex.Lock()
		w.retained = appendBounded(w.retained, block)
		w.mutex.Unlock()
		w.sendSummaries(block)
		w.options.Recorder.RecordStage(telemetry.StageRelease, w.identity.Configuration, block.round)
		f.queue = slices.Delete(f.queue, 0, 1)
	}
	round := protocol.GetOverdueRound(w.identity.Configuration, now)
	if round != f.notifiedRound {
		f.notifiedRound = round
		w.notifyMissingMembers(round)
	}
	if round > f.reportedRound {
		w.sendSummaries(&certifiedBlock{round: round, height: w.height})
	}
	w.sendEarlyContents(now)
}

// notifyMissingMembers sends a report without an outcome to each recent member whose late part
// is overdue at the report deadline of round. If that part waits at an overloaded link or
// processor, the member would otherwise take the worker for dead and load another one too.
func (w *Worker) notifyMissingMembers(round uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.notifyMembers(w.schedule.FindEarlierRound(round, protocol.MaxBacklogRounds), w.schedule.FindPreviousRound(round+1), false)
}

// notifyMembers sends a report without an outcome to each member whose latest late part was for a
// round from firstRound until before endRound. includesProbes adds those that have sent no share yet,
// as after their start. The caller holds the mutex.
func (w *Worker) notifyMembers(firstRound, endRound uint64, includesProbes bool) {
	for _, s := range w.sessions {
		submitter := w.submitters[s.member]
		if (submitter == s || includesProbes && submitter == nil && s.arrivalRound > 0) && s.arrivalRound < endRound && s.arrivalRound >= firstRound {
			s.sendSummary(s.newReport(w.height), new(certifiedBlock), classRegular)
		}
	}
}

// sendSummaries sends the summary frames of block, and queues the stripes that have not
// been queued before. A block without content stands for a round that has none.
func (w *Worker) sendSummaries(block *certifiedBlock) {
	isReport := block.round > w.fanout.reportedRound
	w.fanout.reportedRound = max(w.fanout.reportedRound, block.round)
	firstRound := block.round
	if block.content != nil {
		firstRound = w.findFirstRecipientRound(block.round)
	}
	w.visitRecipients(firstRound, func(session *Session) {
		report := session.newReport(block.height)
		switch {
		case isReport && (session.arrivalRound >= block.round || session.isUnanswered):
			report.Round, report.Outcome = w.selectOutcome(block.round, session.member)
			session.isUnanswered = false
		case w.rounds[block.round] != nil && session.arrivalRound >= block.round:
			report.Round, report.Outcome = block.round, w.getOutcome(block.round, session.member)
		}
		session.sendSummary(report, block, classRegular)
	})
	if isReport && w.IsRoundUsed(block.round) {
		w.fanout.overdueAudits = nil
	}
}

// findFirstRecipientRound returns the round from which a submission entitles a member to the block of
// round. While rounds are left out, one that has missed a round needs the header to find the next.
func (w *Worker) findFirstRecipientRound(round uint64) uint64 {
	if w.isPaced() {
		return max(1, w.schedule.FindEarlierRound(round, 2))
	}
	return round
}

// visitRecipients calls visit, with the mutex held, for every member that submitted here
// for round or has a submission without an answer. Those whose entries would otherwise take longest go first.
func (w *Worker) visitRecipients(round uint64, visit func(*Session)) {
	defer w.startStripes()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	recipients := slices.DeleteFunc(slices.Clone(w.sessions), func(session *Session) bool { return session.arrivalRound < round && !session.isUnanswered })
	for _, session := range recipients {
		if session.roundTrip == 0 {
			session.roundTrip = session.getSendState().MinRoundTrip
		}
	}
	slices.SortFunc(recipients, func(a, b *Session) int { return cmp.Compare(a.arrivalOffset-a.roundTrip, b.arrivalOffset-b.roundTrip) })
	for _, session := range recipients {
		visit(session)
	}
}

func (s *Session) newReport(height uint64) protocol.Report {
	w := s.worker
	s.reportedShift = w.pace.fallbackShift
	return protocol.Report{
		SendTime: w.options.Clock.Now().UnixNano(), Height: height, ArrivalTime: s.arrivalTime.UnixNano(), SubmissionRound: s.header.Round,
		PausedGroups: w.pausedGroups, IsNextBlockSigned: w.isNextBlockSigned, IsDuplicate: s.isDuplicate,
		LatePartsDuration: w.latePartsDuration, FallbackShift: w.pace.fallbackShift, Ejected: w.getReportedEjections(),
	}
}

func (s *Session) sendSummary(report protocol.Report, block *certifiedBlock, class stripeClass) {
	frame, hasKeys := node.Frame{Kind: protocol.KindSummary, Prefix: protocol.EncodeHeader(report), Body: block.shortAnnouncement}, s.header.Stripe.Count > 0 && block.content != nil
	if hasKeys {
		frame.Body = block.announcement
		s.queueStripe(block.content, class)
	}
	if block.shortAnnouncement != nil {
		s.announcedHeight = max(s.announcedHeight, block.height)
	}
	// A member can ask for any number of surplus summaries, which must not delay the others.
	s.worker.fanout.stripes.addSummary(s.connection, frame, hasKeys && class == classRegular, s.worker.options.Host.Now())
}

// resendBlocks follows a late part with header, and reports whether it has sent retained blocks. It sends
// those from header.ResendHeight, or else those that were released while the member was overdue, so that neither
// a failed worker nor a stall costs a catch-up connection. A session gets each block this way at most
// once, and none if it lacks a block that is no longer retained.
func (s *Session) resendBlocks(header protocol.SubmissionHeader) (hasSent bool) {
	s.worker.mutex.Lock()
	defer s.worker.mutex.Unlock()
	retained, fromHeight := s.worker.retained, header.ResendHeight
	if fromHeight == 0 && header.Stripe.Count > 0 && s.announcedHeight > 0 {
		fromHeight = max(s.announcedHeight, header.Height) + 1
	}
	if s.worker.identity == nil || len(retained) == 0 || fromHeight < retained[0].height {
		return false
	}
	for _, block := range retained {
		if block.height >= fromHeight && block.height > s.resentHeight {
			s.resentHeight, hasSent = block.height, true
			s.sendSummary(s.newReport(block.height), block, classSurplus)
		}
	}
	return hasSent
}
