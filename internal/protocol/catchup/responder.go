package catchup

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

const (
	// MaxRequestSize bounds a request frame.
	MaxRequestSize = 32
	// maxBatchSize and maxBatchLength bound the blocks of one response, and so
	// the time that the receiver needs to verify it.
	maxBatchSize   = 1536 << 10
	maxBatchLength = 512
	// The rate limits are in bytes per second. A member that is far behind uses several
	// replicas, so each leaves most of a 1 Gbit/s link to the live rounds.
	urgentRate     = 48 << 20
	historicalRate = 32 << 20
	retiredRate    = 2 << 20
	// requestsPerSecond is the rate limit of one connection.
	requestsPerSecond = 50
	// recentBlockCount is the distance from the tip within which a request is for
	// recent blocks.
	recentBlockCount = 8
)

// Responder serves a replica's blocks. Servers, members that are a few blocks
// behind, and members that are far behind have separate rate limits, so none of
// them can starve another or the live rounds. It is safe for concurrent use.
type Responder struct {
	// Archive, unless nil, has the blocks below the store. It is set before the first request.
	Archive BlockReader

	clock                                                           node.Clock
	store                                                           *store.Store
	retired                                                         retiredKeys
	serverLimiter, recentLimiter, historicalLimiter, retiredLimiter *rate.Limiter
}

// BlockReader is a source of blocks like store.Store.
type BlockReader interface {
	ReadEncoded(from uint64, maxBytes int) ([][]byte, error)
}

// NewResponder returns a responder that reads from blocks.
func NewResponder(clock node.Clock, blocks *store.Store) *Responder {
	newLimiter := func(bytesPerSecond int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond/2, 2*maxBatchSize))
	}
	return &Responder{
		clock: clock, store: blocks, serverLimiter: newLimiter(urgentRate), recentLimiter: newLimiter(urgentRate),
		historicalLimiter: newLimiter(historicalRate), retiredLimiter: newLimiter(retiredRate),
	}
}

// Requester is the state of one connection to a Responder.
type Requester struct {
	// IsServer is true if the connection belongs to a server.
	IsServer bool
	// RetirementHeight, unless 0, is the result of FindRetirement. No later block is served.
	RetirementHeight uint64
	limiter          *rate.Limiter
	queue            requestQueue
}

// HandleRequest passes the answer to an encoded BlockRequest to send. Answers keep the order of their requests.
// One that needs the archive is sent from another goroutine, so that a slow archive delays no other work.
func (r *Responder) HandleRequest(requester *Requester, encodedRequest []byte, send func(node.Frame)) error {
	var request protocol.BlockRequest
	if err := codec.Unmarshal(encodedRequest, &request); err != nil {
		return err
	}
	isSlow := r.Archive != nil && request.FromHeight > 0 && request.FromHeight < r.store.FirstHeight()
	if requester.limiter == nil {
		requester.limiter = rate.NewLimiter(requestsPerSecond, maxPendingCount)
	}
	// The caller may change its fields of requester meanwhile.
	snapshot := &Requester{IsServer: requester.IsServer, RetirementHeight: requester.RetirementHeight, limiter: requester.limiter}
	return requester.queue.runInOrder(isSlow, func() { send(r.buildResponse(snapshot, request, isSlow)) })
}

func (r *Responder) buildResponse(requester *Requester, request protocol.BlockRequest, readsArchive bool) node.Frame {
	response := protocol.BlockResponse{Height: cmp.Or(requester.RetirementHeight, r.store.Tip().Height)}
	isRecent := request.FromHeight+recentBlockCount > response.Height
	needsCheckpoint := request.RequiresCheckpoint || request.AllowsCheckpoint && !isRecent
	if needsCheckpoint && requester.IsServer && request.MaxCount > 0 {
		needsCheckpoint = response.Height >= request.FromHeight+2*request.MaxCount
	}
	limiter, now := r.selectLimiter(requester, isRecent || needsCheckpoint), time.Unix(0, 0).Add(r.clock.Now())
	if requester.limiter.AllowN(now, 1) && limiter.TokensAt(now) > 0 && request.FromHeight <= response.Height {
		// A read error gives an empty response, and the requester asks another replica.
		switch source := BlockReader(r.store); {
		case needsCheckpoint && requester.IsServer && request.MaxCount > 0:
			response.Checkpoint = r.getEarlierCheckpoint(response.Height - request.MaxCount)
		case needsCheckpoint:
			response.Checkpoint = r.getCheckpoint(requester, request.FromHeight)
		case readsArchive:
			source = r.Archive
			fallthrough
		default:
			response.Blocks = r.readBlocks(source, request.FromHeight, limiter.Burst()/2, min(cmp.Or(request.MaxCount, maxBatchLength), maxBatchLength, response.Height+1-request.FromHeight))
		}
	}
	// A pooled body counts toward the listener's bound on memory.
	encoded := codec.Marshal(&response)
	frame := node.Frame{Kind: protocol.KindBlockResponse, Body: append(node.AcquireBuffer(len(encoded))[:0], encoded...), IsPooled: true}
	limiter.ReserveN(now, min(frame.Size(), limiter.Burst()))
	return frame
}

func (r *Responder) selectLimiter(requester *Requester, isUrgent bool) *rate.Limiter {
	switch {
	case requester.IsServer:
		return r.serverLimiter
	case requester.RetirementHeight != 0:
		return r.retiredLimiter
	case isUrgent:
		return r.recentLimiter
	}
	return r.historicalLimiter
}

// getCheckpoint omits the transitions below fromHeight for a member, which has them.
func (r *Responder) getCheckpoint(requester *Requester, fromHeight uint64) *ledger.Checkpoint {
	checkpoint, err := r.store.GetCheckpoint()
	if err != nil || requester.IsServer {
		return checkpoint
	}
	if requester.RetirementHeight != 0 {
		transitions := r.store.GetTransitions(requester.RetirementHeight)
		last := transitions[len(transitions)-1]
		checkpoint = &ledger.Checkpoint{Transitions: transitions, Header: last.Header, Certificate: last.Certificate}
	}
	checkpoint.Transitions = slices.DeleteFunc(checkpoint.Transitions, func(block *ledger.Block) bool { return block.Header.Height < fromHeight })
	return checkpoint
}

// getEarlierCheckpoint returns nil if the window lacks the block of height.
func (r *Responder) getEarlierCheckpoint(height uint64) *ledger.Checkpoint {
	block, err := r.store.ReadBlock(height)
	if err != nil {
		return nil
	}
	return &ledger.Checkpoint{Transitions: r.store.GetTransitions(height), Header: block.Header, Certificate: block.Certificate}
}

func (r *Responder) getBlockSize() int {
	return ledger.MaxBlockSize(r.store.Tip().Configuration.Parameters.RoundCapacity)
}

// readBlocks returns at most maxCount blocks of about maxSize bytes, and reads few more than that.
func (r *Responder) readBlocks(source BlockReader, from uint64, maxSize int, maxCount uint64) [][]byte {
	blocks, err := source.ReadEncoded(from, min(maxBatchSize, maxSize, int(maxCount)*r.getBlockSize()))
	if err != nil {
		return nil
	}
	return blocks[:min(len(blocks), int(maxCount))]
}
