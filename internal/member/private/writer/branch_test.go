package writer

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// saveOnDiscardedBranch saves submissions, and then replaces their blocks by a longer branch. All
// but the last are in the outbox's history.
func (h *harness) saveOnDiscardedBranch(submissions ...SubmissionInput) (ids []ledger.Hash) {
	common := *h.chain
	for _, submission := range submissions {
		h.restartMember(h.disk)
		ids = append(ids, h.submitAll(submission)...)
		h.drainQueue()
	}
	h.runRounds(2)
	h.requireSuccess(h.writer.Close())
	height := h.chain.Tip.Height
	common.Blocks, common.Tips = slices.Clip(common.Blocks), slices.Clip(common.Tips)
	for *h.chain = common; h.chain.Tip.Height <= height+1; h.view.NextRound++ {
		h.appendBlock(h.view.NextRound)
	}
	return ids
}

func TestOutboxLeavesADiscardedBranch(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	common, first, last := newRecord("common", "member-1"), newRecord("first", "member-1"), newRecord("last", "member-1")
	commonID := h.submitAll(common)[0]
	h.drainQueue()
	ids := h.saveOnDiscardedBranch(first, SubmissionInput{IsPublic: true, Body: []byte("no key")}, last)

	h.replaceStore(nil)
	h.requireSuccess(h.openWriter())
	pending := newRecord("pending", "member-1")
	h.submitAll(pending)
	var err error
	for index := 0; err == nil && index < len(h.chain.Blocks); index++ {
		h.requireSuccess(h.store.Append(h.chain.Blocks[index], h.chain.Tips[index]))
		h.view.Tip = h.chain.Tip
		err = h.writer.Advance(h.view)
		for _, id := range ids {
			testutil.RequireEqual(t, "state during the fetch", must.Get(h.writer.GetStatus(id)).State, StateSubmitted)
		}
	}
	testutil.RequireErrorContains(t, err, "another branch")

	h.restartMember(h.disk)
	h.expectState(commonID, StateSaved, "")
	h.expectState(ids[1], StateFailed, "branch_discarded")
	for _, submission := range []SubmissionInput{common, first, last} {
		id := h.submitAll(submission)[0]
		h.drainQueue()
		h.expectState(id, StateSaved, "")
	}
	h.expectInbox(h.chain.Members[1], common, pending, first, last)
	h.restartMember(h.disk)
	for state, expected := range map[State]int{StateFailed: 3, StateSaved: 4} {
		testutil.RequireEqual(t, "submissions that are "+string(state), must.Get(h.writer.CountItems(t.Context(), Filter{State: state})), expected)
	}
}

func TestRollbackOfTheOutboxSurvivesTheFailureOfEveryCall(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	commonID := h.submitEntry("common", "")
	h.drainQueue()
	ids := h.saveOnDiscardedBranch(SubmissionInput{IsPublic: true, Body: []byte("a")}, SubmissionInput{IsPublic: true, Body: []byte("b")})
	h.replaceStore(nil)
	for index, block := range h.chain.Blocks {
		h.requireSuccess(h.store.Append(block, h.chain.Tips[index]))
	}
	original := h.backUpOutbox()
	for callIndex, hasFailed := 0, true; hasFailed; callIndex++ {
		disk := original.Clone()
		startCount := disk.GetUsage().CallCount
		disk.FailCall(callIndex, memfs.FaultApplied)
		h.disk = disk
		_ = h.openWriter()
		hasFailed = disk.GetUsage().CallCount > startCount+callIndex
		disk.SetInjector(nil)
		disk.LosePower()
		h.requireSuccess(h.openWriter())
		h.expectState(commonID, StateSaved, "")
		for _, id := range ids {
			h.expectState(id, StateFailed, "branch_discarded")
		}
	}
}

func TestOutboxStaysClosedIfTheForkPointIsPruned(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.saveOnDiscardedBranch(newPublic("discarded", ""))
	h.replaceStore(h.chain.GetCheckpoint(h.store.Tip().Height))
	testutil.RequireErrorContains(t, h.openWriter(), "discarded branch")
}

func TestOutboxStaysClosedIfACheckpointFollowsTheResolutionOfAFork(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.saveOnDiscardedBranch(SubmissionInput{IsPublic: true, Body: []byte("no key")})[0]
	group := h.chain.Tip.Configuration.Groups[0].Clone()
	for index := range group.MajoritySize() {
		group.Replicas[index].PublicKey = ledger.GetPublicKey(h.chain.DeriveSigningKey(group.Replicas[index].Name + "-rotated"))
	}
	h.chain.AppendChange(&ledger.Change{Groups: [ledger.GroupCount]*ledger.Group{group}})
	h.replaceStore(h.chain.GetCheckpoint(h.chain.Tip.Height))
	for range 2 {
		testutil.RequireErrorContains(t, h.openWriter(), "fetch it again without a checkpoint")
	}

	h.replaceStore(nil)
	for index, block := range h.chain.Blocks {
		h.requireSuccess(h.store.Append(block, h.chain.Tips[index]))
	}
	h.requireSuccess(h.openWriter())
	h.expectState(id, StateFailed, "branch_discarded")
}

// No rotation shows that a fork was resolved, so the node sees what it sees after a long downtime.
func TestOutboxBelowACheckpointStaysClosedUntilItsBranchIsConfirmed(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.saveOnDiscardedBranch(newPublic("discarded", ""))
	height := h.chain.Tip.Height
	openAbove := func(forkFreeHeight uint64) error {
		options := store.Options{Genesis: h.chain.Genesis, Checkpoint: h.chain.GetCheckpoint(height), IndexEntries: true, MinComparedHeight: forkFreeHeight + 1}
		h.store = must.Get(store.Open(memfs.New(1), options))
		return h.openWriter()
	}
	for _, forkFreeHeight := range []uint64{0, 1} {
		testutil.RequireErrorContains(t, openAbove(forkFreeHeight), fmt.Sprint("fork_free_height = ", height))
	}
	h.requireSuccess(openAbove(height))
}

// openStoreAt replaces the store by an empty one that refuses every unknown hash. checkpoint may be nil.
func (h *harness) openStoreAt(checkpoint *ledger.Checkpoint) {
	h.store = must.Get(store.Open(memfs.New(1), store.Options{Genesis: h.chain.Genesis, Checkpoint: checkpoint, IndexEntries: true, MinComparedHeight: 1}))
}

func TestOutboxThatNeverConnectedOpensBelowACheckpoint(t *testing.T) {
	t.Parallel()
	for _, skipsAfterOpen := range []bool{false, true} {
		h := newHarness(t)
		h.disk = memfs.New(1)
		h.openStoreAt(h.chain.GetCheckpoint(h.chain.Tip.Height))
		h.requireSuccess(h.openWriter())
		h.requireSuccess(h.writer.Advance(mailbox.View{Tip: h.chain.Tip}))
		h.submitAll(SubmissionInput{IsPublic: true, Body: []byte("before the first connection")})
		h.requireSuccess(h.writer.Close())
		for range 3 {
			h.appendBlock(h.view.NextRound)
			h.view.NextRound++
		}

		checkpoint := h.chain.GetCheckpoint(h.chain.Tip.Height)
		if skipsAfterOpen {
			h.openStoreAt(nil)
			h.requireSuccess(h.openWriter())
			h.requireSuccess(h.store.SkipTo(checkpoint))
		} else {
			h.openStoreAt(checkpoint)
			h.requireSuccess(h.openWriter())
		}
		h.view.Tip = h.chain.Tip
		h.advanceWriter()
		id := h.submitAll(SubmissionInput{IsPublic: true, Body: []byte("after the restart")})[0]
		h.runRounds(10)
		h.expectState(id, StateSaved, "")
	}
}

func TestOutboxWithALocationNeedsItsBranchEvenBeforeItsFirstBarrier(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.disk = memfs.New(1)
	h.requireSuccess(h.openWriter())
	id := h.submitAll(SubmissionInput{IsPublic: true, Body: []byte("saved by another process")})[0]
	backup := h.backUpOutbox()
	h.runRounds(10)
	h.disk, h.view.BarrierRound = backup, 1000
	h.requireSuccess(h.openWriter())
	h.runRounds(2)
	h.expectState(id, StateSaved, "")
	h.requireSuccess(h.writer.Close())
	testutil.RequireEqual(t, "loaded height", getLoadedHeight(h.writer.outbox.GetCursor()), 0)
	h.appendBlock(h.view.NextRound)
	h.openStoreAt(h.chain.GetCheckpoint(h.chain.Tip.Height))
	testutil.RequireErrorContains(t, h.openWriter(), "fork_free_height")
}

func TestWriterIsClosedIfTheStoreSkipsItsPositionAfterOpen(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.saveOnDiscardedBranch(newPublic("discarded", ""))
	h.openStoreAt(nil)
	h.requireSuccess(h.openWriter())
	h.requireSuccess(h.store.SkipTo(h.chain.GetCheckpoint(h.chain.Tip.Height)))
	h.view.Tip = h.chain.Tip
	testutil.RequireEqual(t, "Advance returns ErrDiscardedBranch", errors.Is(h.writer.Advance(h.view), ErrDiscardedBranch), true)
	h.requireSuccess(h.writer.Close())
	testutil.RequireErrorContains(t, h.openWriter(), "retain_blocks = 0")
}
