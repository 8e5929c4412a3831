package replication

// A follower passes a client's request to the leader as a call. A large one travels in chunks, between which
// the proposals and their answers pass.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const callChunkSize = 4 << 10

// ErrCallLost means that the leader may have served a call, and its answer will not arrive.
var ErrCallLost = errors.New("the member's leader failed during the request")

type callChunk struct {
	_    struct{} `cbor:",toarray"`
	ID   uint64
	Data []byte
	// IsAbandoned, in a request, means that nobody waits for the reply.
	IsReply, IsLast, IsAbandoned bool
}

// callKey names a call of one of the two machines of a session.
type callKey struct {
	peerIndex   int
	session, id uint64
	isOwn       bool
}

// call collects the chunks of a request or of its reply. Only the Node's loop changes data.
type call struct {
	data []byte
	// ctx ends with the session, when an own call has its reply, and when a peer abandons its call.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// errReplied is the cause with which an own call ends well.
var errReplied = errors.New("the call has its reply")

type callTable struct {
	mutex  sync.Mutex
	calls  map[callKey]*call
	lastID uint64
	// handlers are the goroutines that serve the peers' calls.
	handlers sync.WaitGroup
}

// openCall gives an own call its ID, and returns a peer's call if that is already open.
func (t *callTable) openCall(ctx context.Context, key *callKey) *call {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if key.isOwn {
		t.lastID++
		key.id = t.lastID
	}
	if t.calls[*key] == nil {
		opened := new(call)
		opened.ctx, opened.cancel = context.WithCancelCause(ctx)
		t.calls[*key] = opened
	}
	return t.calls[*key]
}

func (t *callTable) findCall(key callKey) *call {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.calls[key]
}

func (t *callTable) closeCall(key callKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed := t.calls[key]; closed != nil {
		closed.cancel(ErrCallLost)
		delete(t.calls, key)
	}
}

func (t *callTable) closeCalls(isLost func(callKey) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, open := range t.calls {
		if isLost(key) {
			open.cancel(ErrCallLost)
			delete(t.calls, key)
		}
	}
}

// CallLeader passes request to NodeOptions.HandleCall of the leader, which is another machine, and returns its
// result. After ErrNotLeader nothing has been sent.
func (n *Node) CallLeader(ctx context.Context, request []byte) (reply []byte, _ error) {
	status := n.GetStatus()
	if status.LeaderIndex == NoMachine || status.LeaderIndex == n.options.Index {
		return nil, ErrNotLeader
	}
	key := callKey{peerIndex: status.LeaderIndex, session: status.sessions[status.LeaderIndex], isOwn: true}
	own := n.calls.openCall(ctx, &key)
	defer n.calls.closeCall(key)
	if latest := n.GetStatus(); latest.LeaderIndex != status.LeaderIndex || latest.sessions != status.sessions { // The loop has closed the others.
		return nil, ErrNotLeader
	}
	n.writeChunks(own.ctx, key, request)
	<-own.ctx.Done()
	if err := context.Cause(own.ctx); !errors.Is(err, errReplied) {
		n.network.writeEnvelope(key.peerIndex, key.session, envelope{Chunk: &callChunk{ID: key.id, IsAbandoned: true}})
		return nil, err
	}
	return decompressData(own.data)
}

// writeChunks keeps the backlog of the stream at what the link carries in about 60 ms.
func (n *Node) writeChunks(ctx context.Context, key callKey, data []byte) {
	data = compressData(data)
	remainingSize, maxBacklogSize := len(data), 2*callChunkSize*n.network.queueLength
	for chunk := range slices.Chunk(data, callChunkSize) {
		for len(data) > callChunkSize {
			if _, size := n.network.getStreamState(key.peerIndex); size < maxBacklogSize || ctx.Err() != nil {
				break
			}
			time.Sleep(2 * pollInterval)
		}
		if remainingSize -= len(chunk); ctx.Err() != nil {
			return
		}
		n.network.writeEnvelope(key.peerIndex, key.session, envelope{Chunk: &callChunk{ID: key.id, Data: chunk, IsReply: !key.isOwn, IsLast: remainingSize == 0}})
	}
}

func (n *Node) handleChunk(ctx context.Context, peerIndex int, chunk *callChunk) {
	key := callKey{peerIndex, n.sessions[peerIndex], chunk.ID, chunk.IsReply}
	switch open := n.calls.findCall(key); {
	case chunk.IsAbandoned:
		n.calls.closeCall(key)
	case chunk.IsReply && open != nil:
		if open.data = append(open.data, chunk.Data...); chunk.IsLast {
			open.cancel(errReplied)
		}
	case !chunk.IsReply:
		open = n.calls.openCall(ctx, &key)
		if open.data = append(open.data, chunk.Data...); chunk.IsLast {
			n.calls.handlers.Go(func() {
				defer n.calls.closeCall(key)
				request, _ := decompressData(open.data) // HandleCall refuses a malformed one.
				n.writeChunks(open.ctx, key, n.options.HandleCall(open.ctx, request))
			})
		}
	}
}
