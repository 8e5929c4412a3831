// Package writer is the sending side of a member's private half. It seals submissions
// (submit.go), turns the durable requests into attempts (attempt.go), follows the chain
// to learn their outcome (chain.go), and retries them.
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
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options configures a Writer.
type Options struct {
	// FS is the outbox directory. The caller closes it.
	FS vfs.FS
	// Store is the member's copy of the ledger, opened with IndexEntries.
	Store   *store.Store
	Mailbox *mailbox.Mailbox
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// GetCurrentTip returns the ledger's latest tip, or an error that matches mailbox.ErrBehind.
	GetCurrentTip func() (ledger.Tip, error)
	// GetArchive returns the archive of sent records. It is nil, or returns nil, without one.
	GetArchive func() *archive.Archive
	// Now returns the wall time.
	Now func() time.Time
	// Random is the source of randomness; nil selects crypto/rand.
	Random io.Reader
	// MaxQueuedEntries limits the outbox; 0 selects outbox.DefaultMaxQueuedEntries.
	MaxQueuedEntries int
}

// Writer is safe for concurrent use, except that calls of Advance and ReleaseBlocks must
// not overlap. It starts no goroutine. Locks are taken in the order of the fields.
type Writer struct {
	options   Options
	store     *store.Store
	outbox    *outbox.Outbox
	keys      *keySource
	startTime time.Time
	// loadedNumber is that of the last pending request that Open found.
	loadedNumber uint64
	counters     counters

	// horizonMutex is read-locked from a submission's check of the coverage until its
	// entries are looked up.
	horizonMutex sync.RWMutex
	// changeMutex serializes the cancellation and the replacement of requests.
	changeMutex sync.Mutex

	// mutex guards the fields up to pruned. It is never held during an fsync.
	mutex     sync.Mutex
	isClosed  bool
	view      mailbox.View
	generator *mathrand.Rand
	rule      *hold.Rule
	decoys    *hold.DecoySource // nil only in tests
	coverage  outbox.Coverage
	// barrierHeight is 0 until the start-up barrier is passed. No later block can hold an
	// entry that an earlier process has sent.
	barrierHeight uint64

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

	plan     roundPlan
	inFlight []attempt
	failed   []attempt // absent from their round's block; acceptance not yet reported

	pruned prunedIndex
	trace  atomic.Pointer[rosterTrace]
	// recentRecipients holds the seal keys that last opened a migrated record.
	recentRecipients atomic.Pointer[[]ledger.PublicKey]

	// hasOnlyLaterGaps caches that hasVersion1Gap is false.
	hasOnlyLaterGaps atomic.Bool
}

// Open loads the outbox.
func Open(o Options) (*Writer, error) {
	if o.Random == nil {
		o.Random = rand.Reader
	}
	keys := newKeySource(o.Genesis.LedgerID(), o.Keyring, o.Random)
	var seed [32]byte
	if _, err := io.ReadFull(keys, seed[:]); err != nil {
		return nil, fmt.Errorf("read random seed: %w", err)
	}
	generator := mathrand.New(mathrand.NewChaCha8(seed))
	w := &Writer{
		options: o, store: o.Store, keys: keys, startTime: o.Now(), view: mailbox.View{Tip: o.Store.Tip()},
		generator: generator, decoys: hold.NewDecoySource(generator), pruned: prunedIndex{parent: o.FS},
	}
	timeline := w.getTimeline()
	outboxOptions := outbox.Options{
		FS: o.FS, LedgerID: keys.ledgerID, MaxQueuedEntries: o.MaxQueuedEntries,
		GetRoundTime: func(round uint64) int64 { return timeline.GetTime(round).UnixMilli() },
	}
	if o.GetArchive != nil {
		outboxOptions.IsArchived = w.isArchived
	}
	box, err := outbox.Open(outboxOptions)
	if err != nil {
		return nil, err
	}
	cursor := box.GetCursor()
	w.outbox, w.rule, w.coverage = box, hold.NewRule(generator, cursor.Hold), cursor.Coverage
	w.queue = newQueue(w.rule)
	w.openGap(cursor.Height + 1)
	w.takePendingRequests()
	if len(w.unqueued) > 0 {
		w.loadedNumber = w.unqueued[len(w.unqueued)-1].number
	}
	w.skipPrunedBlocks()
	w.publishQueuedCount()
	if len(w.unqueued) == 0 { // a submission may precede the first Advance
		box.SetCursor(outbox.Cursor{Height: o.Store.Tip().Height, Hold: cursor.Hold, Coverage: w.coverage})
	}
	return w, nil
}

// Advance applies a new view and refills the mailbox. Call it after every change
// of the view or the store, and after every Take. It waits for an fsync only when
// it replaces a request or compacts the outbox.
// The call may be repeated after an error. The caller must keep sending: whether
// Advance fails depends on the outbox.
func (w *Writer) Advance(view mailbox.View) error {
	if view.Tip.Configuration == nil {
		return nil // the public half has not published a view yet
	}
	w.mutex.Lock()
	previous := w.view
	w.view = view
	if view.Tip.Configuration.Sequence != previous.Tip.Configuration.Sequence || view.Membership != previous.Membership {
		w.unverified = w.queue.listRequests()
	}
	err := w.updateState()
	w.mutex.Unlock()
	if err == nil {
		err = w.verifyRequests()
	}
	w.outbox.FlushProgress()
	if errors.Is(err, store.ErrCorrupt) {
		return nil // attempts resume once the member has repaired the block
	}
	return err
}

// updateState brings the queue and the mailbox up to date with the view.
func (w *Writer) updateState() error {
	if w.isClosed {
		return ErrClosed
	}
	w.collectTakenOffer()
	w.passBarrier()
	err := w.followChain()
	w.publishQueuedCount()
	w.observeHeaders()
	if err != nil {
		w.withdrawOffer()
		return err
	}
	w.outbox.SetCursor(outbox.Cursor{Height: min(w.scannedHeight, w.store.Tip().Height), Hold: w.rule.GetState(), Coverage: w.coverage})
	return w.fillMailbox()
}

// refreshState follows a durable change of the outbox. The next Advance repeats the
// update and reports its error.
func (w *Writer) refreshState() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.updateState()
}

func (w *Writer) getTimeline() ledger.Timeline {
	return ledger.NewTimeline(w.options.Genesis, w.listTransitions())
}

// Close empties the mailbox and closes the outbox.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.withdrawOffer()
	w.mutex.Unlock()
	return w.outbox.Close()
}
