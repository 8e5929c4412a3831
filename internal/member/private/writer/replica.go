package writer

// On a member with several machines, a Writer has one role for its whole life, so a takeover is a restart on an
// outbox that is up to date. A follower merges the leader's changes, and never ends its recovery: it reads the
// member's entries in each block once the leader has told it that it has their requests.

import (
	"maps"
	"math"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
)

// idleRunBlockCount is the number of blocks after which a follower forgets a run that the leader has closed. It
// exceeds the lease of an earlier leader, whose last pack would make the run's saved positions look like holes.
const idleRunBlockCount = 32

// Replica makes a Writer one of several machines.
type Replica struct {
	IsLeader bool
	// Replicate is as in outbox.Options.
	Replicate func(delta *outbox.Delta, commit func() error) error
	// MinBarrierRound bounds the attempts that an earlier Writer has offered in the mailbox.
	MinBarrierRound uint64
	// GetConfirmedHeight returns a height after whose block no other machine had become the leader. Only a leader calls it.
	// It ends no recovery above that height, and so sends nothing that another machine has cancelled during its absence.
	GetConfirmedHeight func() uint64
	// GetWatermark returns the leader's latest, or nil. Only a follower calls it.
	GetWatermark func() *Watermark
}

// Watermark is what a follower needs besides the leader's outbox.
type Watermark struct {
	_ struct{} `cbor:",toarray"`
	// The outbox has the request of every entry that any machine has saved up to Height. The packs that began
	// up to RecoveryHeight are complete or dissolved by Height.
	Height, RecoveryHeight uint64
	// Only the leader has written from above BarrierHeight up to ExclusiveHeight. Both are 0 before its barrier.
	BarrierHeight, ExclusiveHeight uint64
	// GapTime is the last Unix millisecond at which another process can have written.
	GapTime int64
	Release release.State
	// An incomplete pack does not tell its records. PackedSequences has the submissions in packs of several entries,
	// and whether an entry of them is saved.
	PackedSequences map[uint64]bool
	OpenRuns        map[uint32]bool
}

func (s *sender) isFollower() bool { return s.replica != nil && !s.replica.IsLeader }

// applyRole precedes loadRequests.
func (s *sender) applyRole() {
	if s.replica == nil {
		s.knownHeight.Store(math.MaxUint64)
	} else { // Only a block with this process's share gives it a lease.
		s.leaseEnd, s.takeoverRound = 1, s.replica.MinBarrierRound
	}
}

// GetKnownHeight returns the last block for which the outbox has every request that the member's machines have sent.
func (s *sender) GetKnownHeight() uint64 { return s.knownHeight.Load() }

// trackRole applies s.view to the leases of a leader or a single machine, and disarms that of a follower.
func (s *sender) trackRole() {
	switch {
	case s.isFollower():
		s.followLeader(&s.view)
		return
	case s.replica != nil:
		s.knownHeight.Store(max(s.knownHeight.Load(), s.replica.GetConfirmedHeight()))
	}
	if s.view.IsDuplicate || s.view.HasDuplicateReport {
		s.coverage.duplicateHeight.Store(s.view.Tip.Height + 1)
	}
	s.trackPresence()
}

// GetWatermark describes a leader.
func (s *sender) GetWatermark() Watermark {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coverage, cursor := s.coverage.getStored(), s.outbox.GetCursor()
	mark := Watermark{Height: max(s.view.Tip.Height, s.scannedHeight), RecoveryHeight: cursor.RecoveryHeight, Release: cursor.Release, GapTime: coverage.PrunedHorizon, PackedSequences: map[uint64]bool{}}
	if mark.BarrierHeight = s.coverage.barrierHeight.Load(); mark.BarrierHeight > 0 {
		mark.ExclusiveHeight = s.exclusiveHeight
	}
	mark.OpenRuns = map[uint32]bool{}
	for _, r := range s.queue.runs {
		mark.OpenRuns[r.id] = true
	}
	for _, gap := range coverage.Gaps {
		mark.GapTime = max(mark.GapTime, getLastTime(gap))
	}
	for _, p := range s.queue.packs {
		for _, r := range p.requests {
			if len(p.entries) > 1 {
				mark.PackedSequences[r.sequence] = r.isPartlySaved
			}
		}
	}
	return mark
}

// followLeader leaves a view that allows no attempt.
func (s *sender) followLeader(view *mailbox.View) {
	view.BarrierRound = 0
	mark := s.replica.GetWatermark()
	if mark == nil || mark == s.watermark {
		return
	}
	state := &s.recovery
	if previous := s.watermark; previous != nil && state.height >= previous.Height {
		state.isIdle = false
		maps.DeleteFunc(state.reader.incomplete, func(_ seal.PackID, p *ownPack) bool { return p.firstHeight <= previous.RecoveryHeight })
		maps.DeleteFunc(s.queue.runs, func(_ string, r *run) bool {
			return len(r.positions) == 0 && !previous.OpenRuns[r.id] && max(r.height, state.runHeight)+idleRunBlockCount < previous.Height
		})
	}
	s.watermark = mark
	s.knownHeight.Store(max(s.knownHeight.Load(), mark.Height))
	s.takePendingRequests()
	s.markOfferedRequests(mark)
	s.coverage.adoptTerm(mark)
}

func (s *sender) markOfferedRequests(mark *Watermark) {
	if len(mark.PackedSequences) == 0 {
		return
	}
	for _, r := range s.queue.requests {
		isPartlySaved, isPacked := mark.PackedSequences[r.sequence]
		if isPacked {
			s.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.Attempts = max(p.Attempts, 1) })
		}
		if isPartlySaved {
			s.queue.markPartlySaved(r)
		}
	}
}

// adoptTerm removes the blocks in which only the leader has written from the open gap.
func (c *coverageMap) adoptTerm(mark *Watermark) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Blocks that this machine has skipped hide nothing that the leader's outbox has.
	c.stored.PrunedHorizon, c.stored.Version1Time = min(c.stored.PrunedHorizon, mark.GapTime), min(c.stored.Version1Time, mark.GapTime)
	gaps := slices.Clone(c.stored.Gaps)
	open := &gaps[len(gaps)-1]
	switch {
	case mark.ExclusiveHeight <= mark.BarrierHeight || mark.ExclusiveHeight < open.FirstHeight:
		return
	case open.FirstHeight <= mark.BarrierHeight && mark.GapTime > 0:
		open.LastHeight, open.LastTime = mark.BarrierHeight, mark.GapTime
	default:
		gaps = gaps[:len(gaps)-1]
	}
	c.stored.Gaps = gaps
	c.openGap(mark.ExclusiveHeight + 1)
}

// Summarize is as in outbox.Outbox.
func (w *Writer) Summarize() (outbox.Summary, error) { return w.outbox.Summarize() }

// CheckIncludes is as in outbox.Outbox.
func (w *Writer) CheckIncludes(summary *outbox.Summary, pending *outbox.Delta) error {
	return w.outbox.CheckIncludes(summary, pending)
}

// Export is as in outbox.Outbox.
func (w *Writer) Export(summary *outbox.Summary) (_ *outbox.Delta, isComplete bool, _ error) {
	return w.outbox.Export(summary)
}

// Merge durably applies another machine's changes to a Writer that has made no attempt.
func (w *Writer) Merge(delta *outbox.Delta) error {
	finishedNumbers, err := w.outbox.Merge(delta)
	if err != nil {
		return err
	}
	s := w.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadedSequence = w.outbox.GetLastSequence()
	s.takePendingRequests()
	for _, number := range finishedNumbers {
		if r := s.queue.requests[number]; r != nil {
			s.queue.setStage(r, stageFinished)
		}
	}
	s.publishQueuedCount()
	return nil
}

// HasSubmissions reports whether the outbox has ever had one.
func (w *Writer) HasSubmissions() bool { return w.outbox.GetLastSequence() > 0 }
