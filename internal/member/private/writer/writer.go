// Package writer is the private half of a member: it turns durable requests into
// attempts, follows the chain to learn their outcome, and retries them.
//
// The public half never learns what the Writer holds. It reports public state
// through [Writer.Advance], and at its send instant calls [Mailbox.Take], which
// does the same work whether or not anything is written.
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
	"slices"
	"sync"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options configures a Writer.
type Options struct {
	// FS is the outbox directory. The caller closes it.
	FS vfs.FS
	// Store is the member's copy of the ledger, opened with IndexEntries.
	Store    *store.Store
	Mailbox  *Mailbox
	LedgerID ledger.Hash
	// Secret is the member's key for deriving one-time keys.
	Secret [32]byte
	// Random is the source of randomness; nil selects crypto/rand.
	Random io.Reader
	// MaxQueuedEntries limits the outbox; 0 selects outbox.DefaultMaxQueuedEntries.
	MaxQueuedEntries int
	// Pause is as in outbox.Options.
	Pause func()
}

// Writer is safe for concurrent use. It starts no goroutine.
type Writer struct {
	store    *store.Store
	outbox   *outbox.Outbox
	mailbox  *Mailbox
	ledgerID ledger.Hash
	secret   [32]byte
	random   io.Reader

	// mutex guards the fields below. It is never held during an fsync.
	mutex     sync.Mutex
	isClosed  bool
	view      View
	generator *mathrand.Rand
	pacer     *pacing.Pacer
	drain     admission.Drain
	backlog   admission.Backlog
	decoys    *decoyQueue // nil only in tests
	// releases has the certified entries that pacer has yet to count.
	releases []release

	// unchecked holds durable requests that are not yet looked up in the chain.
	unchecked []outbox.Pending
	// No entry of queue is in a block at or below scannedHeight.
	queue         *queue
	scannedHeight uint64
	// unstoredHeights has one height per certified entry that the store lacks.
	unstoredHeights []uint64

	plan     roundPlan
	inFlight []attempt // in order of rounds
	failed   []attempt // absent from their round's block; acceptance not yet reported
}

// Open loads the outbox. It returns ErrLedgerPruned if the store cannot tell which
// of its pending entries are saved.
func Open(o Options) (*Writer, error) {
	if o.Random == nil {
		o.Random = rand.Reader
	}
	var seed [32]byte
	if _, err := io.ReadFull(o.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read random seed: %w", err)
	}
	box, err := outbox.Open(outbox.Options{FS: o.FS, LedgerID: o.LedgerID, MaxQueuedEntries: o.MaxQueuedEntries, Pause: o.Pause})
	if err != nil {
		return nil, err
	}
	generator, cursor := mathrand.New(mathrand.NewChaCha8(seed)), box.GetCursor()
	w := &Writer{
		store: o.Store, outbox: box, mailbox: o.Mailbox, ledgerID: o.LedgerID, secret: o.Secret,
		random:    &lockedReader{reader: o.Random},
		generator: generator,
		pacer:     pacing.NewPacer(generator, cursor.Pacing),
		drain:     cursor.Drain,
		backlog:   cursor.Backlog,
		decoys:    &decoyQueue{source: pacing.NewDecoySource(generator)},
		queue:     newQueue(),
		unchecked: box.TakePending(),
	}
	if len(w.unchecked) > 0 {
		if err := w.checkRetention(cursor.Height); err != nil {
			return nil, errors.Join(err, box.Close())
		}
	} else {
		w.setCursor(o.Store.Tip().Height)
	}
	return w, nil
}

// Advance applies a new view and refills the mailbox. Call it after every change
// of the view or the store, and after every Take. It waits for an fsync only when
// it compacts the outbox.
// After an error the mailbox is empty, and the call may be repeated. The caller
// must keep sending: whether Advance fails depends on the outbox.
func (w *Writer) Advance(v View) error {
	v.Summaries = slices.Clone(v.Summaries)
	v.AcceptedRounds = slices.Clone(v.AcceptedRounds)

	w.mutex.Lock()
	w.view = v
	err := w.updateState()
	w.mutex.Unlock()

	w.outbox.FlushProgress()
	return err
}

// updateState brings the queue and the mailbox up to date with the view.
func (w *Writer) updateState() error {
	if w.isClosed {
		return ErrClosed
	}
	w.collectTakenOffer()
	err := w.followChain()
	w.updatePacing()
	if err != nil {
		w.withdrawOffer()
		if errors.Is(err, store.ErrCorrupt) {
			return nil // attempts resume once the member has repaired the block
		}
		return err
	}
	err = w.fillMailbox()
	w.setCursor(w.scannedHeight)
	return err
}

// Submit makes all requests durable, or none, and returns their statuses. A
// repeated request returns the status of the original. Concurrent calls share
// one fsync. The errors are ErrInvalidRequest, ErrConflict, ErrFull, ErrClosed
// and those of the disk.
func (w *Writer) Submit(requests []Request) ([]Status, error) {
	records, err := w.outbox.Append(requests)
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	// The requests are durable whatever happens here. The next Advance repeats
	// this step and reports its error.
	_ = w.updateState()
	w.mutex.Unlock()

	statuses := make([]Status, len(records))
	for index, record := range records {
		statuses[index] = w.buildStatus(record)
	}
	return statuses, nil
}

// Sync makes the progress of requests durable and compacts the outbox if that is
// due. It does no I/O if nothing has changed. Submit and Close do the same, so
// calling it, from another goroutine than Advance, is optional.
func (w *Writer) Sync() error {
	return w.outbox.Sync()
}

// Close empties the mailbox and closes the outbox.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.withdrawOffer()
	w.mutex.Unlock()
	return w.outbox.Close()
}

// lockedReader makes a seeded reader safe for concurrent use.
type lockedReader struct {
	mutex  sync.Mutex
	reader io.Reader
}

func (r *lockedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reader.Read(buffer)
}
