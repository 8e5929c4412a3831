package catchup

import (
	"time"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/store"
)

const (
	// MaxRequestSize bounds a request frame.
	MaxRequestSize = 32
	// maxBatchSize and maxBatchLength bound the blocks of one response, and so
	// the time that the receiver needs to verify it.
	maxBatchSize   = 1536 << 10
	maxBatchLength = 512
	// bytesPerSecond is the rate limit of each class of requests.
	bytesPerSecond = 48 << 20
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
	clock                      node.Clock
	store                      *store.Store
	server, recent, historical *rate.Limiter
}

// NewResponder returns a responder that reads from blocks.
func NewResponder(clock node.Clock, blocks *store.Store) *Responder {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(bytesPerSecond, bytesPerSecond/2) }
	return &Responder{clock: clock, store: blocks, server: newLimiter(), recent: newLimiter(), historical: newLimiter()}
}

// Requester is the state of one connection to a Responder.
type Requester struct {
	// IsServer is true if the connection belongs to a server.
	IsServer bool
	limiter  *rate.Limiter
}

// BuildResponse returns the frame that answers an encoded BlockRequest.
func (r *Responder) BuildResponse(requester *Requester, encodedRequest []byte) (node.Frame, error) {
	var request protocol.BlockRequest
	if err := codec.Unmarshal(encodedRequest, &request); err != nil {
		return node.Frame{}, err
	}
	if requester.limiter == nil {
		requester.limiter = rate.NewLimiter(requestsPerSecond, 2)
	}
	response := protocol.BlockResponse{Height: r.store.Tip().Height}
	isRecent := request.FromHeight+recentBlockCount > response.Height
	limiter := r.historical
	if requester.IsServer {
		limiter = r.server
	} else if isRecent {
		limiter = r.recent
	}
	now := time.Unix(0, 0).Add(r.clock.Now())
	if requester.limiter.AllowN(now, 1) && limiter.TokensAt(now) > 0 {
		// A read error gives an empty response, and the requester asks another replica.
		if request.AllowsCheckpoint && requester.IsServer && !isRecent {
			response.Checkpoint, _ = r.store.GetCheckpoint()
		} else if blocks, err := r.store.ReadEncoded(request.FromHeight, maxBatchSize); err == nil {
			response.Blocks = blocks[:min(len(blocks), maxBatchLength)]
		}
	}
	frame := node.Frame{Kind: protocol.KindBlockResponse, Body: codec.Marshal(&response)}
	limiter.ReserveN(now, frame.Size())
	return frame, nil
}
