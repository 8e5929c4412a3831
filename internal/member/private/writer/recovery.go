package writer

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// No pack is stored, and progress is logged without an fsync. After a start or an absence, the recovery
// therefore reads this member's entries in the blocks since the cursor, and applies them to the requests
// and the runs. A request that was checked before needs no other lookup, unless those blocks hold an entry
// that the outbox does not know.

const (
	// maxRecoveredBlockCount bounds the blocks that one call of recoverBlocks reads.
	maxRecoveredBlockCount = 64
	// maxIdleRecoveryBlockCount bounds the recovery of an outbox without pending requests and open runs, whose
	// cursor can be of any age. It only looks for runs that a lost outbox has left open. The next record to a
	// recipient ends an older one.
	maxIdleRecoveryBlockCount = 2048
)

// recovery is the state of that scan.
type recovery struct {
	// height is the last block that was read. The runs already include the blocks up to runHeight.
	height, runHeight uint64
	reader            ownPackReader
	// isIdle means that the recovery began without a request and without a run.
	isIdle bool
	// followsAttempts means that this Writer has had a term, and knows what became of its own packs.
	followsAttempts bool
	// isDone means that no later block has an entry of an earlier term.
	isDone bool
}

// startRecovery reads the blocks above height. It trusts the checks of the requests that have any.
func (s *sender) startRecovery(height, runHeight uint64) {
	previous := &s.recovery
	s.recovery = recovery{
		height: height, runHeight: runHeight, reader: newOwnPackReader(s.keys, s.roster), isIdle: previous.isIdle, followsAttempts: previous.isDone || previous.followsAttempts,
	}
	s.queue.runs.setRecovering(true)
	for _, p := range s.queue.packs {
		p.isObsolete = true
	}
	for _, r := range s.queue.listRequests(stageReady, stageStopping) {
		s.queue.setStage(r, s.selectRecoveryStage(r))
	}
}

// selectRecoveryStage returns the stage of a request that was checked with the current entry secret. The
// recovery cannot recognize a public entry under another secret.
func (s *sender) selectRecoveryStage(r *request) stage {
	if r.kind == outbox.KindPublic && len(s.keys.secrets) > 1 {
		return stageUnchecked
	}
	return stageRecovering
}

// distrustChecks makes the decider look up every request that the recovery would have resumed.
func (s *sender) distrustChecks() {
	for _, r := range s.queue.listRequests(stageRecovering) {
		s.queue.setStage(r, stageUnchecked)
	}
}

// getRecoveryEnd returns the last block that the recovery can read now.
func (s *sender) getRecoveryEnd() uint64 {
	height := min(s.store.Tip().Height, s.GetKnownHeight())
	if barrierHeight := s.coverage.barrierHeight.Load(); barrierHeight > 0 {
		return min(height, barrierHeight)
	}
	return height
}

func (s *sender) hasUnrecoveredBlocks() bool {
	return !s.recovery.isDone && s.recovery.height < s.getRecoveryEnd()
}

func (s *sender) recoverBlocks() error {
	state := &s.recovery
	if state.isDone {
		return nil
	}
	firstHeight, tipHeight := s.store.FirstHeight(), max(s.view.Tip.Height, s.store.Tip().Height)
	if state.isIdle {
		firstHeight = max(firstHeight, min(tipHeight-min(tipHeight, maxIdleRecoveryBlockCount), s.getRecoveryEnd()+1))
	}
	if state.height+1 < firstHeight {
		state.height = firstHeight - 1
		s.distrustChecks()
		for name, r := range s.queue.runs {
			if r.isRecovering {
				delete(s.queue.runs, name)
			}
		}
	}
	for count := 0; count < maxRecoveredBlockCount && s.hasUnrecoveredBlocks(); count++ {
		if err := s.recoverBlock(state.height + 1); err != nil {
			return fmt.Errorf("read block %d for this member's entries: %w", state.height+1, err)
		}
		state.height++
	}
	if barrierHeight := s.coverage.barrierHeight.Load(); barrierHeight > 0 && state.height >= barrierHeight {
		s.finishRecovery()
	}
	return nil
}

// recoverBlock may be repeated after an error.
func (s *sender) recoverBlock(height uint64) error {
	block, err := s.store.ReadBlock(height)
	if err != nil {
		return err
	}
	if block.Change != nil && block.Change.LastHash != (ledger.Hash{}) {
		s.markReplacedAttempts(&block.Header)
	}
	for _, candidate := range block.Entries {
		if s.keys.isOwnTombstone(candidate) {
			if id := candidate.ID(); !s.tombstoneIDs[shortID(id[:])] {
				s.distrustChecks()
			}
		}
	}
	if s.recovery.reader.evictPacks(height) {
		s.distrustChecks()
	}
	return s.recovery.reader.readBlock(block, s.recoverPack)
}

func (s *sender) recoverPack(saved *ownPack) error {
	// A pack that a restored outbox lacks precedes the requests that were submitted since.
	value := position{sequence: min(saved.note.Sequence, s.loadedSequence+1), entryCount: uint8(len(saved.parts)), state: positionSaved, isForeign: true}
	s.recentPacks.addPack(saved.lastEntryID, len(saved.entries), func(index int) ledger.Hash { return saved.entries[index].ID() })
	for index, record := range saved.records {
		stored, err := s.outbox.FindRequest(record.ID)
		if errors.Is(err, ErrNotFound) {
			s.distrustChecks() // The outbox may have the request under another ID.
			if index == 0 {
				value.unknownID = new(record.ID)
			}
			continue
		} else if err != nil {
			return err
		}
		if index == 0 {
			value.sequence, value.isForeign = stored.Sequence, stored.Sequence != saved.note.Sequence || stored.Sequence > s.loadedSequence && s.term == 0
		}
		r := s.queue.requests[stored.Number]
		if r == nil || r.sequence != stored.Sequence { // The history has numbers from before a conversion.
			continue
		}
		if !saved.note.IsPartial(index) {
			s.finishRequest(r, saved.lastEntryID, saved.lastLocation)
			continue
		}
		s.queue.markPartlySaved(r)
		s.queue.updateMasks(r, r.computeMask(func(name string) bool { return slices.Contains(saved.recipients, name) }))
	}
	if saved.lastLocation.Height > s.recovery.runHeight {
		for index, order := range s.recovery.reader.readOrders(saved) {
			s.queue.runs.recoverPosition(saved.recipients[index], order, value, saved.lastLocation.Height)
		}
	}
	return nil
}

func (s *sender) finishRecovery() {
	// An incomplete pack does not tell its records. The previous process may have sent any that has an attempt.
	if !s.recovery.followsAttempts && s.recovery.reader.hasIncompletePackAbove(s.recovery.runHeight) {
		for _, r := range s.queue.listRequests(stageRecovering, stageUnchecked) {
			if r.kind == outbox.KindSealed && r.hasAttempts {
				s.queue.markPartlySaved(r)
			}
		}
	}
	s.recovery = recovery{isDone: true}
	s.queue.runs.setRecovering(false)
	for _, r := range s.queue.listRequests(stageRecovering) {
		s.queue.resumeRequest(r)
	}
}

// getRecoveryHeights returns the fields of outbox.Cursor with these names. The next recovery must read all
// entries of each incomplete pack.
func (s *sender) getRecoveryHeights(cursorHeight uint64) (recoveryHeight, runHeight uint64) {
	recoveryHeight, runHeight = cursorHeight, s.scannedHeight
	if state := &s.recovery; !state.isDone {
		recoveryHeight, runHeight = min(recoveryHeight, state.height, state.reader.getFirstHeight()-1), max(state.height, state.runHeight)
	}
	for _, p := range s.queue.packs {
		if p.firstHeight > 0 {
			recoveryHeight = min(recoveryHeight, p.firstHeight-1)
		}
	}
	return recoveryHeight, runHeight
}

// hasRecovered reports whether the recovery has read the blocks up to height.
func (s *sender) hasRecovered(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.recovery.isDone || s.recovery.height >= height
}
