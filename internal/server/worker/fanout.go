package worker

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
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
	// queue awaits release, and retained has been released. Both are oldest first.
	queue, retained []*certifiedBlock
	stripes         stripeQueue
	// reportedRound is the highest round whose outcome members have been sent.
	reportedRound uint64
	// lateAudits finished after their round's report and before the next one.
	lateAudits []lateAudit
}

// certifiedBlock holds the frames of one block that all members share.
type certifiedBlock struct {
	round, height uint64
	releaseTime   time.Time
	content       *delivery.Content
	// announcement has the keys, and shortAnnouncement does not.
	announcement, shortAnnouncement []byte
}

// getReleaseTime returns the instant before which no frame of round's block leaves.
func (w *Worker) getReleaseTime(round uint64) time.Time {
	return w.identity.Configuration.RoundStart(round).Add(w.identity.Configuration.Parameters.ReleaseOffset)
}

// AddBlock queues the next certified block for the members. It precedes the call
// of Configure that the block's change causes.
func (w *Worker) AddBlock(block *ledger.Block) {
	if w.identity == nil {
		return
	}
	header, parameters := &block.Header, w.identity.Configuration.Parameters
	w.mutex.Lock()
	w.height, w.schedule = header.Height, w.schedule.Append(header)
	w.mutex.Unlock()

	next := &certifiedBlock{round: header.Round, height: header.Height, releaseTime: w.getReleaseTime(header.Round)}
	announcement := delivery.Announcement{Block: ledger.Summary{Header: *header, Certificate: block.Certificate}}
	next.shortAnnouncement = announcement.Encode(0)
	if early := w.fanout.takeContent(block); early != nil {
		next.content, announcement.IsEncrypted, announcement.Keys = early.content, true, early.keys.Keys
	} else {
		next.content = delivery.NewContent(parameters, header.Round, must.Get(block.MarshalBinary()))
	}
	announcement.ContentID = next.content.ID
	next.announcement = announcement.Encode(parameters.GetAttemptCount())
	w.fanout.queue = appendBounded(w.fanout.queue, next)
	w.releaseNow()
}

// releaseNow is releaseFrames between two calls of Tick.
func (w *Worker) releaseNow() {
	w.releaseFrames(w.options.Clock.Now())
	if w.fanout.stripes.isActive() && w.options.RequestTick != nil {
		w.options.RequestTick()
	}
}

// ReserveLink delays stripes by the link time of byteCount bytes for other servers.
func (w *Worker) ReserveLink(byteCount int) {
	q := &w.fanout.stripes
	q.nextTime = min(max(q.nextTime, w.options.Host.Now())+q.link.getDuration(byteCount), w.options.Host.Now()+maxReservation)
}

// HasQueuedBlocks reports whether a block has yet to be released.
func (w *Worker) HasQueuedBlocks() bool { return w.identity != nil && len(w.fanout.queue) > 0 }

// releaseFrames sends the blocks and stripes that are due, and reports alone for a round
// that has no block at its report deadline.
func (w *Worker) releaseFrames(now time.Time) {
	f := &w.fanout
	for len(f.queue) > 0 && !now.Before(f.queue[0].releaseTime) {
		block := f.queue[0]
		w.sendSummaries(block)
		w.options.Recorder.RecordStage(telemetry.StageRelease, w.identity.Configuration, block.round)
		f.queue, f.retained = slices.Delete(f.queue, 0, 1), appendBounded(f.retained, block)
	}
	if round := protocol.GetOverdueRound(w.identity.Configuration, now); round > f.reportedRound {
		w.sendSummaries(&certifiedBlock{round: round, height: w.height})
	}
	w.sendEarlyContents(now)
	f.stripes.sendDueStripes(w.options.Host.Now())
}

// sendSummaries sends the summary frames of block, and queues the stripes that have not
// been queued before. A block without content stands for a round that has none.
func (w *Worker) sendSummaries(block *certifiedBlock) {
	isReport := block.round > w.fanout.reportedRound
	w.fanout.reportedRound = max(w.fanout.reportedRound, block.round)
	w.visitRecipients(block.round, func(session *Session) {
		session.resendBlocks()
		report := session.newReport(block.height)
		if isReport {
			report.Round, report.Outcome = w.selectOutcome(block.round, session.member)
			session.isUnanswered = false
		}
		session.sendSummary(report, block)
	})
	if isReport && w.IsRoundUsed(block.round) {
		w.fanout.lateAudits = nil
	}
}

// visitRecipients calls visit, with the mutex held, for every member that submitted here
// for round or has a submission without an answer. Those that submitted first have waited longest, and go first.
func (w *Worker) visitRecipients(round uint64, visit func(*Session)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	recipients := slices.DeleteFunc(slices.Clone(w.sessions), func(session *Session) bool { return session.arrivalRound < round && !session.isUnanswered })
	slices.SortFunc(recipients, func(a, b *Session) int { return cmp.Compare(a.arrivalOffset, b.arrivalOffset) })
	for _, session := range recipients {
		visit(session)
	}
}

// getLatePartsDuration returns how long the link takes for one round's late parts, if its
// rate is the same in both directions.
func (w *Worker) getLatePartsDuration(submitterCount int) time.Duration {
	link, byteCount := &w.fanout.stripes.link, submitterCount*submission.GetLateSize(w.identity.Configuration.Parameters)
	return max(link.getDuration(byteCount), link.getUsualDuration(byteCount))
}

func (s *Session) newReport(height uint64) protocol.Report {
	w := s.worker
	return protocol.Report{
		SendTime: w.options.Clock.Now().UnixNano(), Height: height, ArrivalTime: s.arrivalTime.UnixNano(), SubmissionRound: s.header.Round,
		PausedGroups: w.pausedGroups, IsNextBlockSigned: w.isNextBlockSigned, IsDuplicate: s.isDuplicate,
		StrideShift: w.load.requestedShift, LatePartsDuration: w.latePartsDuration,
	}
}

func (s *Session) sendSummary(report protocol.Report, block *certifiedBlock) {
	body := block.shortAnnouncement
	if s.header.Stripe.Count > 0 && block.content != nil {
		body = block.announcement
		s.queueStripe(block.content, block.round)
	}
	s.connection.Send(node.Frame{Kind: protocol.KindSummary, Prefix: protocol.EncodeHeader(report), Body: body})
}

// resendBlocks answers the ResendHeight of the session's latest submission, so that
// the members of a failed worker need no catch-up connection. A session gets each
// block this way at most once, and none if it lacks a block that is no longer retained.
func (s *Session) resendBlocks() {
	fromHeight, retained := s.header.ResendHeight, s.worker.fanout.retained
	s.header.ResendHeight = 0
	if fromHeight == 0 || len(retained) == 0 || fromHeight < retained[0].height {
		return
	}
	for _, block := range retained {
		if block.height >= fromHeight && block.height > s.resentHeight {
			s.resentHeight = block.height
			s.sendSummary(s.newReport(block.height), block)
		}
	}
}

// queueStripe queues the session's stripe of content, unless it has done so before.
func (s *Session) queueStripe(content *delivery.Content, round uint64) {
	queued := queuedStripe{content.ID, s.header.Stripe}
	if queued.stripe.Count > 0 && !slices.Contains(s.queuedStripes, queued) {
		s.queuedStripes = appendBounded(s.queuedStripes, queued)
		s.worker.fanout.stripes.addStripe(pendingStripe{connection: s.connection, path: &s.path, content: content, round: round, body: content.EncodeStripe(queued.stripe)})
	}
}

type queuedStripe struct {
	contentID delivery.ContentID
	stripe    delivery.Stripe
}
