package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// FindItem returns the submission that has key as its ID, record ID, alternate ID or idempotency key,
// or the first submission of the request that has key as an entry ID, or ErrNotFound.
func (o *Outbox) FindItem(key ledger.Hash) (Item, error) {
	found, err := o.findByStoredKey(key)
	if !errors.Is(err, ErrNotFound) {
		return found, err
	}
	alternateIDs, err := o.loadAlternateIDs()
	if id, isAlternate := alternateIDs[key]; isAlternate {
		return o.findByStoredKey(id)
	}
	return Item{}, cmp.Or(err, ErrNotFound)
}

func (o *Outbox) findByStoredKey(key ledger.Hash) (Item, error) {
	// A request enters the history before it leaves the log, so this order cannot miss it.
	found, err := o.readLiveItem(func() (reference, bool) { return o.live.findSubmission(key) })
	if errors.Is(err, ErrNotFound) {
		return o.history.findItem(key)
	}
	return found, err
}

// FindUnaddressedItems returns, by the index of their entries in block, the submissions
// without stored recipients: the public and the migrated ones.
func (o *Outbox) FindUnaddressedItems(block *ledger.Block) (map[int]Item, error) {
	o.mutex.Lock()
	isInLog := slices.ContainsFunc(o.live.requests, func(r *liveRequest) bool { return len(r.recipients) == 0 })
	o.mutex.Unlock()
	historySize := o.history.size.Load()
	mayBeInHistory, err := o.mayHistoryHaveEntries(block.Header.Height)
	if err != nil || !isInLog && !mayBeInHistory {
		return nil, err
	}
	alternateIDs, err := o.loadAlternateIDs()
	if err != nil {
		return nil, err
	}
	items := map[int]Item{}
	for index, entry := range block.Entries {
		id := entry.ID()
		id = cmp.Or(alternateIDs[id], id)
		item, err := o.readLiveItem(func() (reference, bool) { return o.live.findSubmission(id) })
		if errors.Is(err, ErrNotFound) && (mayBeInHistory || historySize != o.history.size.Load()) {
			item, err = o.history.findItem(id)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if err == nil && len(item.Request.Recipients) == 0 {
			items[index] = item
		}
	}
	return items, nil
}

// mayHistoryHaveEntries reports whether the block at height can hold an entry of the history. The index
// has no height for a submission that another node saved.
func (o *Outbox) mayHistoryHaveEntries(height uint64) (bool, error) {
	for _, outcome := range revisableOutcomes {
		if count, err := o.countHistoryItems(Filter{Outcome: outcome}); err != nil || count > 0 {
			return count > 0, err
		}
	}
	heightValue, err := o.history.findValue(computeHeightKey(height))
	return heightValue > 0, err
}

// readLiveItem reads the submission that find returns while the mutex is held.
func (o *Outbox) readLiveItem(find func() (reference, bool)) (Item, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		return Item{}, ErrClosed
	}
	found, isFound := find()
	if !isFound {
		return Item{}, ErrNotFound
	}
	request, err := o.readRequestFrame(found.request)
	if err != nil {
		return Item{}, err
	}
	read, err := o.readLogFrame(found.request.submissions[found.index].offset, isSubmission)
	if err != nil {
		return Item{}, err
	}
	return Item{StoredSubmission: *read.Submission, Request: request}, nil
}

func (o *Outbox) readLogFrame(offset int64, isExpected func(*content) bool) (frame, error) {
	read, err := o.reader.readDurableFrame(offset, isExpected)
	o.needsRewrite = o.needsRewrite || read.isDegraded
	return read, err
}

// readRequestFrame returns a request with its current state, and without submissions.
func (o *Outbox) readRequestFrame(r *liveRequest) (*Request, error) {
	if o.cached == nil || o.cached.Number != r.number {
		read, err := o.readLogFrame(r.offset, func(c *content) bool { return isRequest(c) && c.Request.Number == r.number })
		if err != nil {
			return nil, err
		}
		o.cached = read.Request
	}
	request := *o.cached
	request.Cancelled, request.Progress = r.termination.cancelled, r.progress.clone()
	return &request, nil
}

func (o *Outbox) findOpenRequest(number uint64) (*liveRequest, error) {
	if o.isClosed {
		return nil, ErrClosed
	}
	if r := o.live.findRequest(number); r != nil {
		return r, nil
	}
	return nil, ErrNotFound
}

// ReadEntry returns an entry of a request that is in the log.
func (o *Outbox) ReadEntry(number uint64, index int) (Entry, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	r, err := o.findOpenRequest(number)
	if err != nil {
		return Entry{}, err
	}
	request, err := o.readRequestFrame(r)
	if err != nil {
		return Entry{}, err
	}
	return request.Entries[index], nil
}

// ReadRequest returns a request that is in the log, with its submissions.
func (o *Outbox) ReadRequest(number uint64) (*Request, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	r, err := o.findOpenRequest(number)
	if err != nil {
		return nil, err
	}
	request, _, err := o.reader.readRequest(r.offset)
	if err != nil {
		return nil, err
	}
	if o.reader.format == version1Format {
		request.Number, request.Order, request.Submissions[0].Sequence = r.number, r.number, r.submissions[0].sequence
	}
	if request.Number != r.number {
		return nil, fmt.Errorf("file %q has request %d at offset %d, expected %d: %w", logFileName, request.Number, r.offset, r.number, ErrDamaged)
	}
	request.Cancelled, request.Progress = r.termination.cancelled, r.progress.clone()
	return request, nil
}
