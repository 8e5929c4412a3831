package catchup

import (
	"errors"
	"fmt"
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
	// limit, and doubles with each further one up to maxEmptyDelay. After maxEmptyCount, another
	// replica gets the connection. That is rare, since handshakes would add to the replicas' load.
	emptyResponseDelay, maxEmptyDelay = 100 * time.Millisecond, 2 * time.Second
	maxEmptyCount                     = 20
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
	// pending are the unanswered requests, oldest first. The first has been awaited since waitTime.
	pending  []*chunk
	waitTime time.Duration
	// responseDuration is that of the latest response. No request leaves before resumeTime.
	responseDuration, resumeTime time.Duration
	// emptyCount is the number of consecutive responses without a block.
	emptyCount int
}

func (l *lane) canTakeRequest(now time.Duration) bool {
	return now >= l.resumeTime && len(l.pending) < maxPendingCount && (l.emptyCount == 0 || len(l.pending) == 0)
}

func (l *lane) requestChunk(c *chunk, now time.Duration) {
	if len(l.pending) == 0 {
		l.waitTime = now
	}
	b := l.backfiller
	l.pending, c.requestTime, b.requestTime = append(l.pending, c), now, now
	c.pendingCount++
	b.lanes = append(slices.DeleteFunc(b.lanes, func(other *lane) bool { return other == l }), l)
	l.connection.Send(node.Frame{Kind: protocol.KindBlockRequest, Body: codec.Marshal(&protocol.BlockRequest{FromHeight: c.first, MaxCount: c.count})})
}

// close ends the connection. A positive delay marks the replica as failed. It is idempotent.
func (l *lane) close(delay time.Duration) {
	b := l.backfiller
	if index := slices.Index(b.lanes, l); index >= 0 {
		l.connection.Close()
		for _, c := range l.pending {
			c.pendingCount--
		}
		b.lanes, l.pending = slices.Delete(b.lanes, index, index+1), nil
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
	b := l.backfiller
	blocks, err := b.verifyResponse(body)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(l.pending) == 0 {
		return errors.New("a block response has no request")
	}
	c, now := l.pending[0], b.options.Host.Now()
	if err != nil || len(blocks) > 0 && blocks[0].Tip.Height != c.first {
		l.close(maxTimeout)
		return nil
	}
	c.pendingCount--
	l.pending, l.responseDuration, l.waitTime = slices.Delete(l.pending, 0, 1), now-l.waitTime, now
	if len(blocks) > 0 {
		l.emptyCount = 0
		b.addResponse(c, blocks, l)
		return nil
	}
	l.resumeTime = now + min(emptyResponseDelay<<l.emptyCount, maxEmptyDelay)
	l.emptyCount++
	if l.emptyCount >= maxEmptyCount {
		l.close(redialDelay)
	}
	return nil
}

// verifyResponse returns the consecutive blocks of an encoded response, which they alias.
func (b *Backfiller) verifyResponse(body []byte) (blocks []VerifiedBlock, err error) {
	var response aliasedResponse
	if err := codec.Unmarshal(body, &response); err != nil {
		return nil, err
	}
	for index, encoded := range response.Blocks {
		block := new(ledger.Block)
		if err := block.UnmarshalBinaryNoCopy(encoded.data); err != nil {
			return nil, err
		}
		if index > 0 && block.Header.Height != blocks[index-1].Tip.Height+1 {
			return nil, fmt.Errorf("block has height %d, expected %d", block.Header.Height, blocks[index-1].Tip.Height+1)
		}
		tip, err := b.options.Verify(block)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, VerifiedBlock{block, tip})
	}
	return blocks, nil
}

// HandleClose implements node.Handler.
func (l *lane) HandleClose(error) {
	l.backfiller.mutex.Lock()
	defer l.backfiller.mutex.Unlock()
	l.close(redialDelay)
}
