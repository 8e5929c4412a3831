package witness

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// queryLifetimeRounds is how long a query counts. A server repeats it within that time.
const queryLifetimeRounds = 8

// Uploader answers the queries that a member receives. It is safe for concurrent use.
//
// An upload reads the member's disk, whose speed depends on the outbox. The member therefore
// uploads only while all three groups report missing blocks, which no dishonest group can cause,
// and sends each upload exactly one round after it has selected it.
type Uploader struct {
	// selected is the query that the next call of AdvanceRound answers, or nil.
	selected atomic.Pointer[pendingQuery]

	mutex sync.Mutex
	// round counts the calls of AdvanceRound. Group g's latest query counts before expiryRounds[g].
	round        uint64
	expiryRounds [ledger.GroupCount]uint64
	// queue has at most one query per connection, oldest first.
	queue []*pendingQuery
}

type pendingQuery struct {
	connection              node.Connection
	fromHeight, expiryRound uint64
	// upload is nil until the blocks have been read.
	upload atomic.Pointer[node.Frame]
}

// HandleQuery takes the body of a frame of KindQuery from a worker of group.
func (u *Uploader) HandleQuery(connection node.Connection, group uint8, body []byte) error {
	var query Query
	if err := codec.Unmarshal(body, &query); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.expiryRounds[group] = u.round + queryLifetimeRounds
	pending := &pendingQuery{connection: connection, fromHeight: query.FromHeight, expiryRound: u.expiryRounds[group]}
	if index := slices.IndexFunc(u.queue, func(q *pendingQuery) bool { return q.connection == connection }); index >= 0 {
		u.queue[index] = pending
	} else {
		u.queue = append(u.queue, pending)
	}
	return nil
}

// AdvanceRound runs once per round, at a public instant. It sends the upload that the previous
// call selected, and reports whether it has selected another one, which ReadBlocks must then read.
// Unless it is 0, retainedCount is how many blocks up to tipHeight the member's settings keep. The
// member's disk may hold more, but that depends on its outbox and inbox.
func (u *Uploader) AdvanceRound(tipHeight, retainedCount uint64) (needsRead bool) {
	if previous := u.selected.Swap(nil); previous != nil && previous.upload.Load() != nil {
		previous.connection.Send(*previous.upload.Load())
	}
	window := uint64(Window)
	if retainedCount > 0 {
		window = min(window, retainedCount)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.round++
	u.queue = slices.DeleteFunc(u.queue, func(q *pendingQuery) bool {
		return q.expiryRound <= u.round || q.fromHeight == 0 || q.fromHeight > tipHeight || tipHeight-q.fromHeight >= window
	})
	if len(u.queue) == 0 || slices.Min(u.expiryRounds[:]) <= u.round {
		return false
	}
	u.selected.Store(u.queue[0])
	u.queue = slices.Delete(u.queue, 0, 1)
	return true
}

// ReadBlocks prepares the selected upload, if there is one. readEncoded is the store's method. If
// it fails, the server asks another member.
func (u *Uploader) ReadBlocks(readEncoded func(from uint64, maxBytes int) ([][]byte, error)) {
	selected := u.selected.Load()
	if selected == nil || selected.upload.Load() != nil {
		return
	}
	if blocks, err := readEncoded(selected.fromHeight, UploadSize); err == nil {
		selected.upload.Store(new(NewFrame(KindUpload, &protocol.BlockResponse{Blocks: blocks})))
	}
}
