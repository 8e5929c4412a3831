package archive

// An author sends its packs without waiting, so they can be saved out of order. The archive holds a
// pack until those at lower positions are delivered. Only blocks change that state, and the log stores
// it at the end of each block, so a rebuild and a rollback give the same order and cursors.

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

const (
	// MaxHoldBlockCount is the number of blocks after which a held pack is released.
	MaxHoldBlockCount = 100_000
	// maxHoldCount limits the authors with held packs. The oldest hold ends first.
	maxHoldCount = 1024
)

// completePack is a pack whose entries are all in the log.
type completePack struct {
	_             struct{} `cbor:",toarray"`
	Position      uint32
	EntryCount    int
	MessageOffset int64
	// Completion, Round and UnixNanoseconds are those of the entry that completed it.
	Completion      Cursor
	Round           uint64
	UnixNanoseconds int64
}

// storedRun is the latest run of one author, after the block at Height.
type storedRun struct {
	_          struct{} `cbor:",toarray"`
	Height     uint64
	Author     uint32
	AuthorName string
	ID         uint32
	// NextPosition is the lowest position that may still be delivered in order.
	NextPosition uint32
	// Held is sorted by position, and then by arrival. Every position exceeds NextPosition.
	Held []completePack
}

// Hold describes the packs of one author that are saved, and wait for an earlier one.
type Hold struct {
	_ struct{} `cbor:",toarray"`
	// Author is a roster index.
	Author uint32
	// The other fields bound the blocks that completed the packs.
	FirstHeight, LastHeight                   uint64
	FirstUnixNanoseconds, LastUnixNanoseconds int64
}

// storedHolds lists all holds from the block at Height on.
type storedHolds struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	// PreviousOffset is that of the item that this one replaces, or 0.
	PreviousOffset int64
	// MaxDelay is 0 if no record was ever held or shared. Otherwise it exceeds the time from any record's own block
	// to the block of its cursor.
	MaxDelay time.Duration
	// Holds is sorted by FirstHeight.
	Holds []Hold
}

// delivery is the destination of the records that one entry or block releases.
type delivery struct {
	author string
	// cursor is that of the next record, and time that of its block.
	cursor Cursor
	time   time.Time
	// followsGap means that a position was skipped since the last archived record.
	followsGap bool
}

// loadRun returns the author's run, which StoreRuns will write.
func (t *Transaction) loadRun(author uint32) (*storedRun, error) {
	if t.changedRuns[author] == nil {
		value, _, err := t.findItem(computeRunKey(author))
		if isLogDamage(err) { // The scan goes on, since the blocks for a rebuild may be gone.
			value, _ = new(item), t.base.archive.reportDamage(err)
		} else if err != nil {
			return nil, err
		}
		t.changedRuns[author] = cmp.Or(value.Run, &storedRun{Author: author})
	}
	return t.changedRuns[author], nil
}

func isLogDamage(err error) bool { return errors.Is(err, ErrDamaged) && !errors.Is(err, errRebuilding) }

func (t *Transaction) addOrderedPack(author uint32, order seal.Order, pack completePack, to *delivery) error {
	run, err := t.loadRun(author)
	if err != nil {
		return err
	}
	if run.ID != order.Run { // The author has given up on the missing packs of the earlier run.
		if err := t.releasePacks(run, 0, to); err != nil {
			return err
		}
		run.ID, run.NextPosition = order.Run, 0
	}
	run.AuthorName, run.NextPosition, pack.Position = to.author, max(run.NextPosition, order.FirstUnsaved), order.Position
	run.Held = slices.Insert(run.Held, sort.Search(len(run.Held), func(index int) bool { return run.Held[index].Position > pack.Position }), pack)
	t.unusedOffsets = append(t.unusedOffsets, pack.MessageOffset)
	return t.releasePacks(run, seal.MaxWindowEntryCount, to)
}

// releasePacks delivers the packs that no longer wait for a position, and skips positions until at most
// maxEntryCount entries are held.
func (t *Transaction) releasePacks(run *storedRun, maxEntryCount int, to *delivery) error {
	entryCount := 0
	for _, pack := range run.Held {
		entryCount += pack.EntryCount
	}
	for len(run.Held) > 0 && (run.Held[0].Position <= run.NextPosition || entryCount > maxEntryCount) {
		pack := run.Held[0]
		to.followsGap = to.followsGap || pack.Position > run.NextPosition
		run.Held, run.NextPosition, entryCount = run.Held[1:], max(run.NextPosition, pack.Position+1), entryCount-pack.EntryCount
		t.markPackReleased(pack)
		if !pack.Completion.hasEntryOf(to.cursor) {
			t.holds.MaxDelay = max(t.holds.MaxDelay, to.time.Sub(time.Unix(0, pack.UnixNanoseconds))+1)
		}
		if err := t.deliverPack(pack, to); err != nil {
			return err
		}
	}
	return nil
}

// StoreRuns follows the entries of block, whose time is blockTime. It ends the holds that have expired,
// and those of the authors that are blocked, or that block revokes or gives a new key file. Their records' cursors follow
// the block's last entry, and depend on no other author, which may be blocked.
func (t *Transaction) StoreRuns(block *ledger.Block, blockTime time.Time, isBlocked func(author uint32) bool) error {
	var ended []*storedRun
	var endedAuthors []string
	if block.Change != nil {
		endedAuthors = slices.Concat(block.Change.Revoke, block.Change.Replace)
	}
	holds := t.listHolds()
	for index, hold := range holds {
		isExpired := hold.FirstHeight+MaxHoldBlockCount <= block.Header.Height || len(holds)-index > maxHoldCount || isBlocked(hold.Author)
		if !isExpired && len(endedAuthors) == 0 {
			continue
		}
		run, err := t.loadRun(hold.Author)
		if err != nil {
			return err
		}
		if isExpired || slices.Contains(endedAuthors, run.AuthorName) {
			ended = append(ended, run)
		}
	}
	slices.SortFunc(ended, func(a, b *storedRun) int { return cmp.Compare(a.Author, b.Author) })
	for _, run := range ended {
		if err := t.appendHeader(block); err != nil {
			return err
		}
		to := &delivery{author: run.AuthorName, cursor: Cursor{Height: block.Header.Height, Index: uint32(len(block.Entries)) + run.Author}, time: blockTime}
		if err := t.releasePacks(run, 0, to); err != nil {
			return err
		}
	}
	return t.appendRuns(block)
}

// listHolds returns the holds with the changes of the current block.
func (t *Transaction) listHolds() []Hold {
	if len(t.changedRuns) == 0 {
		return t.holds.Holds
	}
	holds := slices.DeleteFunc(slices.Clone(t.holds.Holds), func(hold Hold) bool { return t.changedRuns[hold.Author] != nil })
	for author, run := range t.changedRuns {
		hold := Hold{Author: author, FirstHeight: math.MaxUint64, FirstUnixNanoseconds: math.MaxInt64}
		for _, pack := range run.Held {
			hold.FirstHeight, hold.FirstUnixNanoseconds = min(hold.FirstHeight, pack.Completion.Height), min(hold.FirstUnixNanoseconds, pack.UnixNanoseconds)
			hold.LastHeight, hold.LastUnixNanoseconds = max(hold.LastHeight, pack.Completion.Height), max(hold.LastUnixNanoseconds, pack.UnixNanoseconds)
		}
		if len(run.Held) > 0 {
			holds = append(holds, hold)
		}
	}
	slices.SortFunc(holds, func(a, b Hold) int {
		return cmp.Or(cmp.Compare(a.FirstHeight, b.FirstHeight), cmp.Compare(a.Author, b.Author))
	})
	return holds
}

// appendRuns writes the runs that block has changed, and the holds if they have changed.
func (t *Transaction) appendRuns(block *ledger.Block) (err error) {
	if len(t.changedRuns) == 0 && t.holds.MaxDelay == t.storedMaxDelay {
		return nil
	}
	if err := t.appendHeader(block); err != nil { // A rollback attributes items to the preceding header.
		return err
	}
	for _, author := range slices.Sorted(maps.Keys(t.changedRuns)) {
		t.changedRuns[author].Height = block.Header.Height
		if _, err := t.appendItem(item{Run: t.changedRuns[author]}); err != nil {
			return err
		}
	}
	if holds := t.listHolds(); !slices.Equal(holds, t.holds.Holds) || t.holds.MaxDelay != t.storedMaxDelay {
		t.holds = storedHolds{Height: block.Header.Height, PreviousOffset: t.holdsOffset, MaxDelay: t.holds.MaxDelay, Holds: holds}
		t.holdsOffset, err = t.appendItem(item{Holds: &t.holds})
	}
	t.storedMaxDelay = t.holds.MaxDelay
	clear(t.changedRuns)
	return err
}

// loadHolds sets s.holds from the log.
func (s *snapshot) loadHolds() error {
	holds, err := s.log.readHolds(s.state.HoldsOffset)
	if isLogDamage(err) { // The other items stay readable. Any record may have been held.
		holds, _ = &storedHolds{MaxDelay: math.MaxInt64}, s.archive.reportDamage(err)
	} else if err != nil {
		return err
	}
	s.holds = *holds
	return nil
}

// ListHolds returns the holds after the block at height, or after the last scanned one if that is lower.
// The caller must not modify them.
func (a *Archive) ListHolds(height uint64) (_ []Hold, err error) {
	source := a.current.Load()
	holds := &source.holds
	for holds.Height > height {
		if holds.PreviousOffset == 0 {
			return nil, nil
		}
		if holds, err = source.log.readHolds(holds.PreviousOffset); err != nil {
			return nil, source.checkResult(err)
		}
	}
	return holds.Holds, nil
}
