package writer

import (
	"cmp"
	"container/heap"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// entry is an entry that has not been seen in the chain. It is in one of four
// states: blocked by an earlier request of its ordering key, ready, offered in
// the mailbox, or in flight.
type entry struct {
	id          ledger.Hash
	sequence    uint64 // submission order
	request     *request
	heapIndex   int32 // -1 unless the entry is ready
	isAttempted bool  // by this process
	isCertified bool
}

// request is a node in the list of one ordering key's requests.
type request struct {
	orderingKey    ledger.Hash
	entries        []entry
	remainingCount int // entries that are not certified
	next           *request
}

// requestList holds one ordering key's requests. head.remainingCount > 0.
type requestList struct{ head, tail *request }

// queue decides which entry is sent next: the oldest one whose request is the
// first of its ordering key. Operations take amortized logarithmic time.
type queue struct {
	entries      map[ledger.Hash]*entry
	lists        map[ledger.Hash]requestList
	ready        entryHeap
	nextSequence uint64
}

func newQueue() *queue {
	return &queue{entries: map[ledger.Hash]*entry{}, lists: map[ledger.Hash]requestList{}}
}

func (q *queue) addRequest(pending outbox.Pending) {
	count := len(pending.EntryIDs)
	added := &request{orderingKey: pending.OrderingKey, entries: make([]entry, count), remainingCount: count}
	for index, id := range pending.EntryIDs {
		added.entries[index] = entry{id: id, sequence: q.nextSequence, request: added, heapIndex: -1}
		q.entries[id] = &added.entries[index]
		q.nextSequence++
	}
	list, exists := q.lists[added.orderingKey]
	if exists {
		list.tail.next = added
	} else {
		list.head = added
		q.releaseRequest(added)
	}
	list.tail = added
	q.lists[added.orderingKey] = list
}

// removeEntry drops a certified entry in any state, and releases the next
// request of its ordering key if that is now the first.
func (q *queue) removeEntry(certified *entry) {
	certified.isCertified = true
	delete(q.entries, certified.id)
	q.removeReady(certified)
	certified.request.remainingCount--

	key := certified.request.orderingKey
	list := q.lists[key]
	if list.head.remainingCount > 0 {
		return
	}
	for list.head != nil && list.head.remainingCount == 0 {
		list.head = list.head.next
	}
	if list.head == nil {
		delete(q.lists, key)
		return
	}
	q.lists[key] = list
	q.releaseRequest(list.head)
}

func (q *queue) releaseRequest(first *request) {
	for index := range first.entries {
		q.pushReady(&first.entries[index])
	}
}

// pushReady makes an entry eligible for an attempt, unless it is certified.
func (q *queue) pushReady(eligible *entry) {
	if !eligible.isCertified {
		heap.Push(&q.ready, eligible)
	}
}

func (q *queue) removeReady(target *entry) {
	if target.heapIndex >= 0 {
		heap.Remove(&q.ready, int(target.heapIndex))
	}
}

// listOldestReady returns at most maxCount ready entries, which stay ready.
func (q *queue) listOldestReady(maxCount int) []*entry {
	oldest := make([]*entry, min(maxCount, len(q.ready)))
	for index := range oldest {
		oldest[index] = heap.Pop(&q.ready).(*entry)
	}
	for _, popped := range oldest {
		heap.Push(&q.ready, popped)
	}
	return oldest
}

func compareAge(a, b *entry) int {
	return cmp.Compare(a.sequence, b.sequence)
}

// entryHeap implements heap.Interface, ordered by sequence.
type entryHeap []*entry

func (h entryHeap) Len() int           { return len(h) }
func (h entryHeap) Less(i, j int) bool { return h[i].sequence < h[j].sequence }

func (h entryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = int32(i), int32(j)
}

func (h *entryHeap) Push(value any) {
	added := value.(*entry)
	added.heapIndex = int32(len(*h))
	*h = append(*h, added)
}

func (h *entryHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	removed.heapIndex = -1
	return removed
}
