package writer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// sender turns the pending requests into attempts (attempt.go), and follows the chain to
// learn their outcome (chain.go).
type sender struct {
	outbox   *outbox.Outbox
	store    *store.Store
	mailbox  *mailbox.Mailbox
	keys     *keySource
	roster   *roster
	coverage *coverageMap
	getTime  func() time.Time
	counters counters

	// mutex guards the remaining fields. It is never held during an fsync.
	mutex     sync.Mutex
	isClosed  bool
	view      mailbox.View
	generator *rand.Rand
	rule      *hold.Rule
	decoys    *hold.DecoySource // nil only in tests

	// unqueued holds durable requests that are not yet looked up in the store.
	unqueued []*request
	// No entry of queue is in a block at or below scannedHeight.
	queue         *queue
	scannedHeight uint64
	// recentHeight is the latest height that was scanned, possibly beyond a gap of the view.
	recentHeight uint64
	// unverified lists the requests that verifyRequests has yet to examine.
	unverified []*request
	// unstoredHeights has one height per certified entry that the store lacks.
	unstoredHeights []uint64
	// tombstoneIDs holds the tombstones that this process has queued, which the store may lack.
	tombstoneIDs map[shortID]bool
	// pausedHeight is outbox.Cursor.PausedHeight.
	pausedHeight uint64
	presence

	plan     roundPlan
	inFlight []attempt
	failed   []attempt // absent from their round's block; acceptance not yet reported
}

// loadRequests completes a sender whose dependencies are set.
func (s *sender) loadRequests(seed [32]byte) {
	cursor := s.outbox.GetCursor()
	s.view, s.generator = mailbox.View{Tip: s.store.Tip()}, rand.New(rand.NewChaCha8(seed))
	s.decoys, s.rule = hold.NewDecoySource(s.generator), hold.NewRule(s.generator, cursor.Hold)
	s.queue, s.tombstoneIDs, s.pausedHeight = newQueue(s.rule), map[shortID]bool{}, cursor.PausedHeight
	for _, id := range s.outbox.ListLoadedTombstoneIDs() {
		s.tombstoneIDs[shortID(id[:])] = true
	}
	s.takePendingRequests()
	s.skipPrunedBlocks()
	s.publishQueuedCount()
	if len(s.unqueued) == 0 { // a submission may precede the first Advance
		s.outbox.SetCursor(outbox.Cursor{Height: s.store.Tip().Height, Hold: cursor.Hold, Coverage: s.coverage.getStored(), PausedHeight: s.pausedHeight})
	}
}

// applyView adopts view and refills the mailbox.
func (s *sender) applyView(view mailbox.View) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if view.Tip.Configuration.Sequence != s.view.Tip.Configuration.Sequence || view.Membership != s.view.Membership {
		s.unverified = s.queue.listRequests()
	}
	if view.Epoch != s.view.Epoch {
		s.attendedRound = min(s.attendedRound, view.Tip.Round)
	}
	if view.IsDuplicate || view.HasDuplicateReport {
		s.coverage.duplicateHeight.Store(view.Tip.Height + 1)
	}
	s.view = view
	s.trackPresence()
	return s.updateState()
}

func (s *sender) getView() mailbox.View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view
}

// updateState brings the queue and the mailbox up to date with the view.
func (s *sender) updateState() error {
	if s.isClosed {
		return ErrClosed
	}
	s.collectTakenOffer()
	s.coverage.passBarrier(&s.view)
	err := s.followChain()
	s.publishQueuedCount()
	s.observeHeaders()
	if err != nil {
		s.withdrawOffer()
		return err
	}
	if v := &s.view; v.NextRound > 0 && !v.IsInAttemptWindow(v.NextRound) {
		s.recordPause()
	} else if v.AllowsAttempts() {
		s.pausedHeight = 0
	}
	s.storeCursor()
	return s.fillMailbox()
}

// storeCursor keeps the height below the blocks that may yet become a gap.
func (s *sender) storeCursor() {
	height := min(s.scannedHeight, s.store.Tip().Height)
	if barrierHeight := s.coverage.barrierHeight.Load(); barrierHeight > 0 {
		height = min(height, max(barrierHeight, s.exclusiveHeight))
	}
	s.outbox.SetCursor(outbox.Cursor{Height: height, Hold: s.rule.GetState(), Coverage: s.coverage.getStored(), PausedHeight: s.pausedHeight})
}

// recordPause notes that this process makes no further attempt before the next block. A later
// process makes none either, since its barrier needs that block.
func (s *sender) recordPause() {
	s.withdrawOffer()
	if s.coverage.barrierHeight.Load() > 0 && !s.mayHaveOtherWriter(s.view.Tip.Round) && len(s.missedRounds) == 0 {
		s.pausedHeight = s.view.Tip.Height
	}
}

// lockAndUpdateState is updateState for a caller that does not hold the mutex.
func (s *sender) lockAndUpdateState() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updateState()
}

// refreshState follows a durable change of the outbox. The next Advance repeats the
// update and reports its error.
func (s *sender) refreshState() { _ = s.lockAndUpdateState() }

// locateLoadedRequests precedes every answer about states: the previous process may have
// reported a submission saved without logging that. The next Advance reports a failure.
func (s *sender) locateLoadedRequests() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unqueued) > 0 {
		_ = s.updateState()
	}
}

func (s *sender) getWaitingReason(number uint64) Reason {
	now := s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v, r := &s.view, s.queue.requests[number]
	switch {
	case v.Membership != mailbox.MembershipActive && v.Membership != "":
		return ReasonNotActive
	case !v.IsInAttemptWindow(max(v.NextRound, v.Tip.Configuration.RoundAt(now))):
		return ReasonPaused
	case s.coverage.barrierHeight.Load() == 0:
		return ReasonStarting
	case r != nil && r.isSecretMissing:
		return ReasonMissingKey
	case r == nil || !s.isScanned(r) || !s.isVerified(r) || s.queue.isMarkerMissing:
		return ReasonScanning
	case r.blockedCount > 0:
		return ReasonOrderingKey
	case r.inFlightCount > 0:
		return ReasonInFlight
	case slices.ContainsFunc(s.plan.prepared, func(p preparedAttempt) bool { return p.entry.request == r }):
		return ReasonNextRound
	case s.queue.countReleased(r) <= 0:
		return ReasonHeld
	}
	return ReasonBacklog
}

// stopSending empties the mailbox for good.
func (s *sender) stopSending() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.recordPause()
	cursor := s.outbox.GetCursor()
	cursor.PausedHeight = s.pausedHeight
	s.outbox.SetCursor(cursor)
}

func (s *sender) hasQueuedTombstone(id ledger.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tombstoneIDs[shortID(id[:])]
}

// needsGaps reports whether a pending request has outbox.Checks.NeedsGaps.
func (s *sender) needsGaps() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.queue.requests {
		if r.checks.NeedsGaps {
			return true
		}
	}
	return len(s.unqueued) > 0
}
