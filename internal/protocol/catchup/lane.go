package catchup

import (
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// redialDelay follows a failed connection.
	redialDelay = 2 * time.Second
	// emptyResponseDelay follows the response of a replica that is behind or at its rate
	// limit. After maxEmptyCount of them in a row, another replica gets the connection.
	emptyResponseDelay = 100 * time.Millisecond
	maxEmptyCount      = 20
)

// aliasedResponse is a protocol.BlockResponse whose blocks are slices of its frame.
type aliasedResponse struct {
	_          struct{} `cbor:",toarray"`
	Height     uint64
	Blocks     []aliasedBytes
	Checkpoint *ledger.Checkpoint
}

type aliasedBytes struct{ data []byte }

// UnmarshalBinary keeps data, which the caller of the decoder owns.
func (a *aliasedBytes) UnmarshalBinary(data []byte) error {
	a.data = data
	return nil
}

// lane is one connection of a Backfiller, whose mutex guards its fields.
type lane struct {
	responseLimits
	backfiller *Backfiller
	replica    ledger.Server
	connection node.Connection
	// chunk is nil unless a request has been outstanding since requestTime, from firstHeight.
	firstHeight uint64
	chunk       *chunk
	requestTime time.Duration
	// responseDuration is that of the latest response. No request leaves before resumeTime.
	responseDuration, resumeTime time.Duration
	emptyCount                   int
}

// getHedgeDelay returns the age from which a request is repeated on l. A nil l is a new connection.
func (l *lane) getHedgeDelay() time.Duration {
	if l == nil {
		return dialHedgeDelay
	}
	return max(minHedgeDelay, 2*l.responseDuration)
}

func (l *lane) requestChunk(c *chunk, now time.Duration) {
	l.chunk, l.firstHeight, l.requestTime, c.requestTime = c, c.first, now, now
	l.connection.Send(node.Frame{Kind: protocol.KindBlockRequest, Body: codec.Marshal(&protocol.BlockRequest{FromHeight: c.first, MaxCount: c.count})})
}

// close ends the connection. A positive delay marks the replica as failed. It is idempotent.
func (l *lane) close(delay time.Duration) {
	b := l.backfiller
	if index := slices.Index(b.lanes, l); index >= 0 {
		l.connection.Close()
		b.lanes, l.chunk = slices.Delete(b.lanes, index, index+1), nil
		delete(b.redialTimes, l.replica)
		if delay > 0 {
			b.redialTimes[l.replica] = b.options.Host.Now() + delay
		}
	}
}

// HandleFrame implements node.Handler.
func (l *lane) HandleFrame(kind node.Kind, body []byte) error {
	if kind != protocol.KindBlockResponse {
		return nil
	}
	var response aliasedResponse
	if err := codec.Unmarshal(body, &response); err != nil {
		return err
	}
	b := l.backfiller
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c, now := l.chunk, b.options.Host.Now()
	if c == nil {
		return errors.New("a block response has no request")
	}
	l.chunk, l.responseDuration = nil, now-l.requestTime
	if len(response.Blocks) == 0 {
		l.emptyCount++
		// Every connection that has delivered is preferred.
		l.resumeTime, l.responseDuration = now+emptyResponseDelay, maxTimeout
		if l.emptyCount >= maxEmptyCount {
			l.close(redialDelay)
		}
		return nil
	}
	l.emptyCount = 0
	// A hedged request may have delivered the chunk, or a part of it.
	if c.blocks == nil && c.first == l.firstHeight {
		c.blocks, c.source = response.Blocks[:min(uint64(len(response.Blocks)), c.count)], l
		b.applyChunks()
	}
	return nil
}

// HandleClose implements node.Handler.
func (l *lane) HandleClose(error) {
	l.backfiller.mutex.Lock()
	defer l.backfiller.mutex.Unlock()
	l.close(redialDelay)
}
