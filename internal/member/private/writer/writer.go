// Package writer is the sending side of a member's private half. Each of its parts has one job:
//
//   - intake (submit.go) stores submissions as plaintext.
//   - sender (sender.go) keeps each pending request in one stage (request.go, queue.go). Its planner (select.go,
//     form.go) seals packs (pack.go) for the next round, and gives them positions in their recipients' runs
//     (runs.go). It follows the chain (chain.go), and reads what earlier processes have saved (recovery.go).
//   - decider (decide.go, cancel.go) cancels, fails or resumes the requests that must not be sent yet.
//   - tracker (tracker.go) answers what became of a submission, also in other processes (past.go).
//   - lister (list.go) lists and searches submissions.
//   - coverageMap (coverage.go, horizon.go, retention.go) knows the blocks that the outbox has missed.
//
// The public half never learns what the Writer holds. It reports public state through
// [Writer.Advance], and at its send instant takes the offer from the mailbox, with the
// same work whether or not anything is written.
//
// An entry is never sent while an earlier attempt may still be certified, nor
// after it was certified: a second copy would identify the author as the member
// that has just restarted or reconnected.
package writer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options configures a Writer.
type Options struct {
	// FS is the outbox directory. The caller closes it.
	FS vfs.FS
	// ReadFileIdentity is as in outbox.Options.
	ReadFileIdentity func(name string) (string, error)
	// Store is the member's copy of the ledger, opened with IndexEntries.
	Store   *store.Store
	Mailbox *mailbox.Mailbox
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// GetCurrentTip returns the ledger's latest tip, or an error that matches mailbox.ErrBehind.
	GetCurrentTip func() (ledger.Tip, error)
	// IsRosterCurrent, if not nil, reports whether the configuration of a tip that is behind is the latest all the same.
	IsRosterCurrent func(ledger.Tip) bool
	// IsPaused, if not nil, reports whether rounds are paused because a group has no quorum.
	IsPaused func() bool
	// GetArchive returns the archive of sent records. It is nil, or returns nil, without one.
	GetArchive func() *archive.Archive
	// ReplacesWriter means that another Writer has used Mailbox, after the views' barrier.
	ReplacesWriter bool
	// Replica is nil for a member on one machine.
	Replica *Replica
	// SignalWork, if not nil, asks for another call of Advance. It must not block.
	SignalWork func()
	// Now returns the wall time.
	Now func() time.Time
	// Random is the source of randomness; nil selects crypto/rand.
	Random io.Reader
	// MaxQueuedEntries limits the outbox; 0 selects outbox.DefaultMaxQueuedEntries.
	MaxQueuedEntries int
	// OrderRecordsWithoutKey concerns sealed records without an ordering key. With true they share the empty
	// key of public entries, and with false those outside batches are unordered. nil orders them per
	// recipient, and is true for an outbox that IsUpgraded.
	OrderRecordsWithoutKey *bool
}

// Writer assembles the parts, and exposes their exported methods. It is safe for concurrent
// use, except that calls of Advance and ReleaseBlocks must not overlap. It starts no goroutine.
// The order of locks is coverageMap.horizonMutex, decider.mutex, sender.mutex, coverageMap.mutex.
type Writer struct {
	*intake
	*sender
	*decider
	*tracker
	*lister
	outbox     *outbox.Outbox
	store      *store.Store
	coverage   *coverageMap
	gaps       gapScanner
	getTime    func() time.Time
	signalWork func()
	// loadedHeight is the height of the outbox's cursor at Open, or 0 if it has never passed a barrier.
	loadedHeight uint64
	// wasBehindStore means that at Open the store lacked blocks which this outbox had not released.
	wasBehindStore bool
}

// Open loads the outbox.
func Open(o Options) (*Writer, error) {
	if o.Random == nil {
		o.Random = rand.Reader
	}
	if o.IsPaused == nil {
		o.IsPaused = func() bool { return false }
	}
	keys := newKeySource(o.Genesis.LedgerID(), o.Keyring, o.Random)
	seed, err := keys.drawNonce()
	if err != nil {
		return nil, err
	}
	members, sent := &roster{genesis: o.Genesis, ledgerID: keys.ledgerID, store: o.Store, keyring: o.Keyring}, &sentArchive{getOpened: o.GetArchive}
	guard := &branchGuard{store: o.Store, needsBarrier: o.ReplacesWriter}
	box, err := guard.openOutbox(newOutboxOptions(&o, members.getTimeline(), sent, keys))
	if err != nil {
		return nil, err
	}
	indexDirectory := newIndexDirectory(o.FS, o.Now)
	coverage := &coverageMap{store: o.Store, sent: sent, keys: keys, roster: members, permanent: newPermanentIndex(indexDirectory), stored: box.GetCursor().Coverage}
	coverage.openGap(box.GetCursor().Height + 1)
	coverage.setMarkers(keys.deriveMarkerIDs())
	coverage.isOutboxIncomplete = box.IsIncomplete
	coverage.markVersion1Cursor(box.GetCursor().Height)
	coverage.pruned = newPrunedIndex(indexDirectory, coverage.stored.Gaps[0].FirstHeight-1)
	migrated := &migratedReader{opener: seal.Opener{LedgerID: keys.ledgerID, Yield: gate.Wait}, roster: members, keys: keys}
	w := &Writer{outbox: box, store: o.Store, coverage: coverage, gaps: gapScanner{outbox: box, coverage: coverage, reader: newOwnPackReader(keys, members)}, getTime: o.Now, signalWork: o.SignalWork}
	w.loadedHeight, w.wasBehindStore = getLoadedHeight(box.GetCursor()), o.Store.FirstHeight() > coverage.stored.ReleasedHeight+1
	w.sender = &sender{outbox: box, store: o.Store, mailbox: o.Mailbox, keys: keys, roster: members, coverage: coverage, getTime: o.Now, replica: o.Replica}
	w.applyRole()
	w.tracker = &tracker{branch: guard, outbox: box, store: o.Store, sent: sent, keys: keys, roster: members, coverage: coverage, migrated: migrated, sender: w.sender, getCurrentTip: o.GetCurrentTip}
	w.lister = newLister(w.tracker)
	coverage.findUpgradeTime = w.findUpgradeTime
	w.decider = &decider{outbox: box, keys: keys, roster: members, coverage: coverage, migrated: migrated, tracker: w.tracker, sender: w.sender}
	w.intake = &intake{
		outbox: box, keys: keys, roster: members, coverage: coverage, tracker: w.tracker, sender: w.sender,
		getCurrentTip: o.GetCurrentTip, getTime: o.Now, startTime: o.Now(), isPaused: o.IsPaused, isRosterCurrent: o.IsRosterCurrent,
	}
	if o.OrderRecordsWithoutKey == nil && box.IsUpgraded() {
		o.OrderRecordsWithoutKey = new(true)
	}
	w.loadRequests(seed, o.OrderRecordsWithoutKey)
	return w, nil
}

func newOutboxOptions(o *Options, timeline ledger.Timeline, sent *sentArchive, keys *keySource) outbox.Options {
	options := outbox.Options{
		FS: o.FS, ReadFileIdentity: o.ReadFileIdentity, LedgerID: o.Genesis.LedgerID(), MaxQueuedEntries: o.MaxQueuedEntries,
		GetRoundTime: func(round uint64) int64 { return timeline.GetTime(round).UnixMilli() },
	}
	if o.GetArchive != nil {
		options.IsArchived = sent.hasRecord
	}
	if o.Replica != nil {
		options.Replicate = o.Replica.Replicate
	}
	if len(keys.secrets) > 1 {
		options.ListAlternateIDs = keys.listAlternateIDs
	}
	return options
}

// Advance applies a new view and refills the mailbox. Call it after every change
// of the view or the store, and after every Take. It waits for an fsync only when
// it decides requests or compacts the outbox, and once at the start of a pause.
// The call may be repeated after an error. The caller must keep sending: whether
// Advance fails depends on the outbox.
func (w *Writer) Advance(view mailbox.View) error {
	if view.Tip.Configuration == nil {
		return nil // the public half has not published a view yet
	}
	pausedHeight := w.outbox.GetCursor().PausedHeight
	hasMore, err := false, w.branch.restrictView(&view)
	missingMarkers, markerErr := w.listMissingMarkers(&view)
	w.setMarkerMissing(len(missingMarkers) > 0)
	if err == nil {
		err = cmp.Or(w.applyView(view), markerErr)
	}
	if err == nil && len(missingMarkers) > 0 {
		err = w.queueMarker(&view, missingMarkers[0])
	}
	if err == nil {
		gapErr := w.gaps.scanGaps()
		hasMore, err = w.decideRequests()
		err = errors.Join(gapErr, err)
	}
	if err == nil && w.signalWork != nil && (hasMore || w.hasPendingRecovery()) {
		w.signalWork()
	}
	w.outbox.FlushProgress()
	w.syncPause(pausedHeight)
	if errors.Is(err, store.ErrCorrupt) {
		return nil // attempts resume once the member has repaired the block
	}
	return err
}

// syncPause stores a pause above previousHeight, which FlushProgress and Close skip for an idle or
// unused outbox. A member without an archive has no client that cancels.
func (w *Writer) syncPause(previousHeight uint64) {
	if w.outbox.GetCursor().PausedHeight > previousHeight && w.coverage.sent.getOpened != nil {
		_ = w.outbox.Sync() // without it, a cancellation after a restart is only confirmed later
	}
}

// ReleaseBlocks prepares for the pruning of the blocks up to height. It returns a height,
// possibly a lower one, up to which the outbox never needs a block again.
func (w *Writer) ReleaseBlocks(height uint64) (uint64, error) {
	height = min(w.branch.limitRelease(height), w.outbox.GetCursor().RecoveryHeight, w.store.Tip().Height)
	if _, err := w.coverage.preserveMarkers(); err != nil {
		return 0, err
	}
	expiryTime := w.getTime().Add(-defaultRequestAge).UnixMilli()
	if w.needsGaps() {
		expiryTime = 0
	}
	releasedHeight, expiredHeight, err := w.coverage.releaseBlocks(height, expiryTime, w.lockAndUpdateState)
	if err != nil {
		return 0, err
	}
	err = w.outbox.Sync()
	if err == nil && expiredHeight > 0 {
		w.coverage.pruned.removeUpTo(expiredHeight)
	}
	return releasedHeight, err
}

// Close empties the mailbox and closes the outbox.
func (w *Writer) Close() error {
	w.stopSending()
	if w.outbox.GetPendingCount() == 0 { // Otherwise Outbox.Close stores the pause, without a rewrite of the log.
		w.syncPause(0)
		if w.replica != nil {
			_ = w.outbox.Sync() // Without the cursor, the next Writer only reads more blocks.
		}
	}
	return w.outbox.Close()
}
