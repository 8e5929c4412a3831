package outbox

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/ledger"
)

// FindRequest returns the submission that has key as its ID, record ID, alias, alternate ID or idempotency
// key, or as the ID of one of its Entries; or ErrNotFound.
func (o *Outbox) FindRequest(key ledger.Hash) (*Request, error) {
	found, err := o.findByStoredKey(key)
	if !errors.Is(err, ErrNotFound) {
		return found, err
	}
	alternateIDs, err := o.loadAlternateIDs()
	if id, isAlternate := alternateIDs[key]; isAlternate {
		return o.findByStoredKey(id)
	}
	return nil, cmp.Or(err, ErrNotFound)
}

func (o *Outbox) findByStoredKey(key ledger.Hash) (*Request, error) {
	// A request enters the history before it leaves the log, so this order cannot miss it.
	found, err := o.findInLog(key)
	if errors.Is(err, ErrNotFound) {
		return o.history.findRequest(key)
	}
	return found, err
}

// FindUnaddressedRequests returns, by the index of their entries in block, the submissions
// without stored recipients: the public and the migrated ones.
func (o *Outbox) FindUnaddressedRequests(block *ledger.Block) (map[int]*Request, error) {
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
	requests := map[int]*Request{}
	for index, entry := range block.Entries {
		id := entry.ID()
		id = cmp.Or(alternateIDs[id], id)
		request, err := o.findInLog(id)
		if errors.Is(err, ErrNotFound) && (mayBeInHistory || historySize != o.history.size.Load()) {
			request, err = o.history.findRequest(id)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if err == nil && len(request.Recipients) == 0 {
			requests[index] = request
		}
	}
	return requests, nil
}

// mayHistoryHaveEntries reports whether the block at height can hold an entry of the history. The index
// has no height for a submission that another node saved.
func (o *Outbox) mayHistoryHaveEntries(height uint64) (bool, error) {
	for _, outcome := range revisableOutcomes {
		if count, err := o.countHistoryRequests(Filter{Outcome: outcome}); err != nil || count > 0 {
			return count > 0, err
		}
	}
	heightValue, err := o.history.findValue(computeHeightKey(height))
	return heightValue > 0, err
}

func (o *Outbox) findInLog(key ledger.Hash) (*Request, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.readLiveRequest(o.live.byKey[shortKey(key[:])])
}

// ReadRequest returns a request that is in the log, or ErrNotFound.
func (o *Outbox) ReadRequest(number uint64) (*Request, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.readLiveRequest(o.live.findRequest(number))
}

// readLiveRequest returns the current state of r, which may be nil. The caller holds the mutex.
func (o *Outbox) readLiveRequest(r *liveRequest) (*Request, error) {
	if o.isClosed {
		return nil, ErrClosed
	} else if r == nil || r.isRemoved {
		return nil, ErrNotFound
	}
	read, err := o.reader.readDurableFrame(r.offset, func(c *content) bool { return c.Request != nil && c.Request.Number == r.number })
	if err != nil {
		return nil, err
	}
	o.needsRewrite = o.needsRewrite || read.isDegraded
	read.Request.Progress, read.Request.IsCancelRequested, read.Request.HasTombstone = r.progress, r.isCancelRequested, r.hasTombstone
	return read.Request, nil
}
