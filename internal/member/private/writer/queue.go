package writer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unique"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// priority orders requests that have different ordering keys; the lowest goes first.
type priority uint8

const (
	prioritySingle priority = iota
	priorityBatch
	priorityTombstone
	priorityCount
)

const (
	// tombstoneOrderingKey is the first of the keys that make the tombstones of one cancellation, which
	// have consecutive numbers, leave at a time.
	tombstoneOrderingKey = 1
	// markerOrderingKey lets a rotation marker precede them.
	markerOrderingKey = tombstoneOrderingKey + outbox.TombstonesPerCancellation
)

type entryState uint8

const (
	entryUnsent entryState = iota // possibly offered in the mailbox
	entryInFlight
	entryCertified
)

// request is the memory of an outbox.Request that has uncertified entries.
type request struct {
	number, order uint64
	firstSequence uint64
	// round is that of its hold.Arrival.
	round        uint64
	checks       outbox.Checks
	orderingKeys []uint64
	entryIDs     []ledger.Hash
	states       []entryState
	// packGroup is zero unless the request may be merged with others.
	packGroup unique.Handle[packGroup]
	// blockedCount counts the ordering keys that have an earlier request.
	blockedCount                  int16
	remainingCount, inFlightCount uint8
	kind                          outbox.Kind
	priority                      priority
	isRemoved                     bool
	// isFull means that the next request of its packGroup did not fit.
	isFull bool
	// isSecretMissing means that its verification ended with errSecretMissing.
	isSecretMissing bool
}

func (r *request) countCertified() int { return len(r.states) - int(r.remainingCount) }

// entry names one entry of a request. The zero value is a decoy.
type entry struct {
	request *request
	index   int
}

// compareOrder is the order of submission. number only separates a request from its replacement:
// it changes whenever a part of a pack is sealed again.
func compareOrder(a, b *request) int {
	return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.firstSequence, b.firstSequence), cmp.Compare(a.number, b.number))
}

func comparePriority(a, b *request) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), compareOrder(a, b))
}

// requestList is sorted by compareOrder. Changes at either end take amortized constant time.
type requestList []*request

func (l requestList) insertRequest(r *request) requestList {
	index, _ := slices.BinarySearchFunc(l, r, compareOrder)
	return slices.Insert(l, index, r)
}

func (l requestList) deleteRequest(r *request) requestList {
	switch index, isFound := slices.BinarySearchFunc(l, r, compareOrder); {
	case !isFound:
		return l
	case len(l) == 1:
		return nil
	case index < len(l)/2:
		copy(l[1:], l[:index])
		l[0] = nil
		return l[1:]
	default:
		return slices.Delete(l, index, index+1)
	}
}

// shortID is the prefix of an entry ID.
type shortID [16]byte

// queue holds the uncertified requests, and keeps the hold rule's counts equal to theirs.
// A request is eligible if it is the first of each of its ordering keys.
type queue struct {
	rule     *hold.Rule
	requests map[uint64]*request // by number
	entries  map[shortID]*request
	lists    map[uint64]requestList // by ordering key
	eligible [priorityCount]requestList
	// isMarkerMissing means that only rotation markers are released.
	isMarkerMissing bool
}

func newQueue(rule *hold.Rule) *queue {
	return &queue{rule: rule, requests: map[uint64]*request{}, entries: map[shortID]*request{}, lists: map[uint64]requestList{}}
}

// newRequest registers the entries of pending with the hold rule, which must know them
// before it sees another block. addRequest follows once they are looked up in the store.
func (q *queue) newRequest(pending outbox.Pending) *request {
	r := &request{
		number: pending.Number, order: pending.Order, firstSequence: pending.FirstSequence, round: pending.Round, checks: pending.Checks, kind: pending.Kind,
		orderingKeys: pending.OrderingKeys, entryIDs: pending.EntryIDs, states: make([]entryState, len(pending.EntryIDs)),
	}
	if pending.Kind == outbox.KindTombstone {
		r.priority, r.orderingKeys = priorityTombstone, []uint64{tombstoneOrderingKey + r.number%outbox.TombstonesPerCancellation}
		if len(r.entryIDs) > 1 {
			r.orderingKeys[0] = markerOrderingKey
		}
	} else if pending.IsBatch {
		r.priority = priorityBatch
	}
	if pending.Kind == outbox.KindPack && !pending.IsBatch {
		r.packGroup = unique.Make(packGroup{fmt.Sprintf("%q", pending.Recipients), pending.IsUnordered})
	}
	for index, id := range r.entryIDs {
		if id == (ledger.Hash{}) {
			r.states[index] = entryCertified
		} else {
			r.remainingCount++
		}
	}
	if !pending.Checks.IsMerged {
		q.rule.AddEntries(hold.Arrival{Queue: r.getHoldQueue(), Round: pending.Round, Count: int(r.remainingCount), IsBatch: r.priority != prioritySingle})
	}
	return r
}

func (r *request) getHoldQueue() hold.QueueID { return hold.QueueID(r.orderingKeys[0]) }

func (q *queue) addRequest(r *request) {
	q.requests[r.number] = r
	for index, id := range r.entryIDs {
		if r.states[index] != entryCertified {
			q.entries[shortID(id[:])] = r
		}
	}
	r.blockedCount = int16(len(r.orderingKeys))
	for _, key := range r.orderingKeys {
		list := q.lists[key].insertRequest(r)
		q.lists[key] = list
		if list[0] != r {
			continue
		}
		q.addBlockedCount(r, -1)
		if len(list) > 1 { // r replaces an earlier request
			q.addBlockedCount(list[1], 1)
		}
	}
}

func (q *queue) addBlockedCount(r *request, count int16) {
	r.blockedCount += count
	if list := &q.eligible[r.priority]; r.blockedCount == 0 {
		*list = list.insertRequest(r)
	} else {
		*list = list.deleteRequest(r)
	}
}

// setState moves an entry that is not certified to state.
func (q *queue) setState(e entry, state entryState) {
	r := e.request
	switch r.states[e.index] {
	case entryCertified:
		return
	case entryInFlight:
		r.inFlightCount--
	}
	r.states[e.index] = state
	switch state {
	case entryInFlight:
		r.inFlightCount++
	case entryCertified:
		r.remainingCount--
		delete(q.entries, shortID(r.entryIDs[e.index][:]))
		q.rule.RemoveEntries(r.getHoldQueue(), 1)
		if r.remainingCount == 0 {
			q.removeRequest(r)
		}
	}
}

// removeRequest drops a request that was added, and releases its ordering keys.
func (q *queue) removeRequest(r *request) {
	if r.isRemoved {
		return
	}
	r.isRemoved = true
	delete(q.requests, r.number)
	for _, id := range r.entryIDs {
		delete(q.entries, shortID(id[:]))
	}
	q.rule.WithdrawEntries(r.getHoldQueue(), r.round, int(r.remainingCount))
	q.addBlockedCount(r, 1)
	for _, key := range r.orderingKeys {
		wasFirst := q.lists[key][0] == r
		list := q.lists[key].deleteRequest(r)
		q.lists[key] = list
		if len(list) == 0 {
			delete(q.lists, key)
		} else if wasFirst {
			q.addBlockedCount(list[0], -1)
		}
	}
}

// removeMergedRequests drops requests that a pack of entryCount entries replaces. The pack takes
// over their debts, of which the hold rule loses those of the entries that packing has saved.
func (q *queue) removeMergedRequests(requests []*request, entryCount int) {
	holdQueue, surplusCount := requests[0].getHoldQueue(), -entryCount
	for _, r := range requests {
		holdQueue, surplusCount = min(holdQueue, r.getHoldQueue()), surplusCount+int(r.remainingCount)
	}
	for _, r := range requests {
		q.rule.MoveEntries(r.getHoldQueue(), holdQueue)
		r.remainingCount = 0
		q.removeRequest(r)
	}
	q.rule.RemoveEntries(holdQueue, surplusCount)
}

// hasIndexInAllLists reports whether exactly index requests precede r under each of its keys.
func (q *queue) hasIndexInAllLists(r *request, index int) bool {
	return !slices.ContainsFunc(r.orderingKeys, func(key uint64) bool { return index >= len(q.lists[key]) || q.lists[key][index] != r })
}

// countReleased returns how many more entries of an eligible request the hold rule allows.
func (q *queue) countReleased(r *request) int {
	// A marker's entries are saved in order, since its retirement entry alone shows a lost secret.
	// It is never held: it depends on no submission, and all of them wait for it.
	if r.orderingKeys[0] == markerOrderingKey {
		return 1 - int(r.inFlightCount)
	} else if q.isMarkerMissing {
		return 0
	}
	return q.rule.CountReady(r.getHoldQueue()) - int(r.inFlightCount)
}

func (q *queue) listRequests() []*request {
	return slices.SortedFunc(maps.Values(q.requests), comparePriority)
}
