package writer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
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
	// loadedSequence is the last submission of earlier processes.
	loadedSequence uint64
	// replica is Options.Replica, and knownHeight the result of GetKnownHeight.
	replica     *Replica
	knownHeight atomic.Uint64

	// mutex guards the remaining fields. It is never held during an fsync.
	mutex     sync.Mutex
	isClosed  bool
	view      mailbox.View
	generator *rand.Rand
	rule      *release.Rule
	decoys    *release.DecoySource // nil only in tests
	// loadTime is when this process began to accept submissions. extraPhase is for Rule.HasExtraRelease.
	loadTime   time.Time
	extraPhase float64

	// No entry of queue is in a block at or below scannedHeight, except those of unlocated.
	queue         *queue
	unlocated     []*request
	scannedHeight uint64
	recovery      recovery
	// isMarkerMissing means that only rotation markers are sent.
	isMarkerMissing bool
	// recentHeight is the latest height that was scanned, possibly beyond a gap of the view.
	recentHeight uint64
	recentPacks  recentPacks
	// unstoredHeights has one height per certified request that the store lacks.
	unstoredHeights []uint64
	// tombstoneIDs holds the tombstones that this process has queued, which the store may lack.
	tombstoneIDs map[shortID]bool
	// pausedHeight is outbox.Cursor.PausedHeight.
	pausedHeight uint64
	presence
	transferLimit transferLimit
	// watermark is the latest that a follower has applied.
	watermark *Watermark

	plan     roundPlan
	inFlight []attempt
	failed   []attempt // absent from their round's block; acceptance not yet reported
}

// loadRequests completes a sender whose dependencies are set.
func (s *sender) loadRequests(seed [32]byte, orderSetting *bool) {
	cursor := s.outbox.GetCursor()
	s.view, s.generator = mailbox.View{Tip: s.store.Tip()}, rand.New(rand.NewChaCha8(seed))
	s.queue, s.tombstoneIDs, s.pausedHeight = newQueue(s.outbox, s.generator.Uint64(), orderSetting), map[shortID]bool{}, cursor.PausedHeight
	for _, id := range s.outbox.ListLoadedTombstoneIDs() {
		s.tombstoneIDs[shortID(id[:])] = true
	}
	s.loadedSequence, s.scannedHeight = s.outbox.GetLastSequence(), s.store.Tip().Height
	s.queue.applyRoster(s.view.Tip.Configuration, false)
	s.startRecovery(cursor.RecoveryHeight, cursor.RunHeight)
	s.takePendingRequests()
	s.loadRule(cursor.Release)
	s.recovery.isIdle = len(s.queue.requests)+len(s.queue.runs) == 0
	s.skipPrunedBlocks()
	s.publishQueuedCount()
	if len(s.queue.requests) == 0 { // a submission may precede the first Advance
		cursor.Height, cursor.Coverage, cursor.Release = s.store.Tip().Height, s.coverage.getStored(), s.getReleaseState()
		s.outbox.SetCursor(cursor)
	}
}

// applyView adopts view and refills the mailbox.
func (s *sender) applyView(view mailbox.View) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasNewRoster := view.Tip.Configuration.Hash() != s.view.Tip.Configuration.Hash() || view.Membership != s.view.Membership
	if s.view = view; hasNewRoster {
		s.queue.applyRoster(view.Tip.Configuration, view.Membership == mailbox.MembershipRevoked)
		s.markRotatedPacks()
	}
	s.trackRole()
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
	if !s.isFollower() {
		s.coverage.passBarrier(&s.view)
	}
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
	if err = s.fillMailbox(); s.dissolveStalePacks() && err == nil {
		err = s.fillMailbox()
	}
	s.storeCursor() // It follows the offer, whose packs have opened runs.
	return err
}

// storeCursor keeps the height below the blocks that may yet become a gap.
func (s *sender) storeCursor() {
	height := min(s.scannedHeight, s.store.Tip().Height, s.GetKnownHeight())
	if barrierHeight := s.coverage.barrierHeight.Load(); barrierHeight > 0 {
		height = min(height, max(barrierHeight, s.exclusiveHeight))
	}
	cursor := outbox.Cursor{Height: height, Release: s.getReleaseState(), Coverage: s.coverage.getStored(), PausedHeight: s.pausedHeight, Runs: s.queue.runs.listStored()}
	cursor.RecoveryHeight, cursor.RunHeight = s.getRecoveryHeights(max(height, s.outbox.GetCursor().Height))
	s.outbox.SetCursor(cursor)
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
	if len(s.unlocated) > 0 || s.queue.stageCounts[stageRecovering] > 0 && s.hasUnrecoveredBlocks() {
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
	case s.isFollower():
		return ReasonFollower
	case !v.IsInAttemptWindow(max(v.NextRound, v.Tip.Configuration.RoundAt(now))):
		return ReasonPaused
	case s.coverage.barrierHeight.Load() == 0:
		return ReasonStarting
	case r == nil:
		return ReasonScanning
	case r.stage == stageMissingKey:
		return ReasonMissingKey
	case r.hasAttemptInFlight():
		return ReasonInFlight
	case r.stage != stageReady || s.isMarkerMissing:
		return ReasonScanning
	case slices.ContainsFunc(s.plan.prepared, func(p preparedAttempt) bool { return slices.Contains(r.packs, p.entry.pack) }):
		return ReasonNextRound
	case len(r.packs) == 0 && slices.ContainsFunc(r.listLanes(), func(id laneID) bool { return !s.queue.isFirstInLane(r, id) }):
		return ReasonOrderingKey
	case !s.isRequestReleased(r):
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

// needsGaps reports whether a lookup of a pending request may have to search the gaps.
func (s *sender) needsGaps() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takePendingRequests()
	gaps := s.coverage.getStored().Gaps
	for _, r := range s.queue.requests {
		if len(gaps) > 0 && r.uncheckedTime <= getLastTime(gaps[len(gaps)-1]) {
			return true
		}
	}
	return false
}

// hasAttemptInFlight reports whether a block that the sender has yet to see can hold an entry of a request.
func (s *sender) hasAttemptInFlight(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.queue.requests[number]
	return r != nil && r.hasAttemptInFlight()
}

// isStageResolved reports whether the outbox knows all that the stored blocks show about the requests in a stage.
func (s *sender) isStageResolved(current stage) bool {
	return current == stageReady || current == stageStopping || current == stageRecovering && len(s.unlocated) == 0 && !s.hasUnrecoveredBlocks()
}

// isRequestUnresolved reports whether another process may have saved or cancelled the pending request
// without the outbox knowing it.
func (s *sender) isRequestUnresolved(number uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.queue.requests[number]
	return r == nil || !s.isStageResolved(r.stage)
}

// hasUnresolvedRequests reports whether the tracker may contradict an outcome in the outbox.
func (s *sender) hasUnresolvedRequests() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for current := range stageFinished {
		if s.queue.stageCounts[current] > 0 && !s.isStageResolved(current) {
			return true
		}
	}
	return false
}

func (s *sender) hasPendingRecovery() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasUnrecoveredBlocks()
}
