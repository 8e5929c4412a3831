package catchup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// replicaModel edits an honest response and returns its delay.
type replicaModel func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration)

type pendingResponse struct {
	connection  *nodetest.Connection
	blocks      []*ledger.Block
	arrivalTime time.Duration
}

func (p pendingResponse) deliver(t *testing.T) {
	var response protocol.BlockResponse
	for _, block := range p.blocks {
		response.Blocks = append(response.Blocks, must.Get(block.MarshalBinary()))
	}
	if !p.connection.IsClosed {
		testutil.RequireSuccess(t, p.connection.DeliverFrame(protocol.KindBlockResponse, codec.Marshal(&response)))
	}
}

// runBackfill returns the time to fetch blockCount padded blocks. A block with a round is invalid.
func runBackfill(t *testing.T, blockCount uint64, bytesPerSecond int, getModel func(ledger.ServerID) replicaModel) time.Duration {
	fixture, host, entries := ledgertest.New(ledgertest.Options{Parameters: ledger.DefaultParameters()}), new(nodetest.Host), ledgertest.NewEntries("padding", 128, ledger.MaxPayloadSize)
	gap := Gap{First: 1, Last: blockCount, BytesPerSecond: bytesPerSecond}
	b := NewBackfiller(BackfillerOptions{
		Host: host, ListResponsive: func() []ledger.Server { return nil }, GetGap: func() Gap { return gap },
		Apply: func(block *ledger.Block) error {
			if block.Header.Round != 0 {
				return errors.New("invalid block")
			}
			testutil.RequireEqual(t, "a block is missing", block.Header.Height > gap.First, false)
			gap.First = max(gap.First, block.Header.Height+1)
			return nil
		},
	})
	var pending []pendingResponse
	for ; b.Poll(fixture.Genesis.Configuration, fixture.Members[0].SigningKey) && host.Elapsed < time.Hour; host.Elapsed += 25 * time.Millisecond {
		for _, connection := range host.Dialed {
			for _, frame := range connection.Sent {
				var request protocol.BlockRequest
				testutil.RequireSuccess(t, codec.Unmarshal(frame.Body, &request))
				var blocks []*ledger.Block
				for index := range request.MaxCount {
					blocks = append(blocks, &ledger.Block{Header: ledger.Header{Height: request.FromHeight + index}, Entries: entries})
				}
				id, _ := fixture.Genesis.Configuration.FindServer(connection.Endpoint.RemoteKey)
				blocks, delay := getModel(id)(blocks)
				pending = append(pending, pendingResponse{connection, blocks, host.Elapsed + delay})
			}
			connection.Sent = nil
		}
		pending = slices.DeleteFunc(pending, func(p pendingResponse) bool {
			if p.arrivalTime <= host.Elapsed {
				p.deliver(t)
			}
			return p.arrivalTime <= host.Elapsed
		})
	}
	testutil.RequireEqual(t, "a connection remains", slices.ContainsFunc(host.Dialed, func(c *nodetest.Connection) bool { return !c.IsClosed }), false)
	return host.Elapsed
}

func newDelayModel(delay time.Duration) replicaModel {
	return func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration) { return blocks, delay }
}

func TestBackfillNeedsOnlyOneHonestGroup(t *testing.T) {
	for name, faulty := range map[string]replicaModel{
		"silent":  newDelayModel(time.Hour),
		"slow":    newDelayModel(5 * time.Second),
		"empty":   func([]*ledger.Block) ([]*ledger.Block, time.Duration) { return nil, 0 },
		"partial": func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration) { return blocks[:1], 0 },
		"shifted": func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration) { return blocks[1:], 0 },
		"invalid": func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration) {
			blocks[len(blocks)-1].Header.Round = 1
			return blocks, 0
		},
	} {
		duration := runBackfill(t, 60, 48<<20, func(id ledger.ServerID) replicaModel {
			if id.Group < 2 {
				return faulty
			}
			return newDelayModel(10 * time.Millisecond)
		})
		if duration > 2*time.Second {
			t.Errorf("the transfer took %v with two %s groups, expected at most 2s", duration, name)
		}
	}
}

func TestBackfillRunsAtItsRateLimit(t *testing.T) {
	// The 30 chunks are one burst of maxChunkCount, and 10 a second.
	duration := runBackfill(t, 120, 10*chunkSize, func(ledger.ServerID) replicaModel { return newDelayModel(80 * time.Millisecond) })
	if duration < 2*time.Second || duration > 2300*time.Millisecond {
		t.Errorf("the transfer took %v, expected 2s to 2.3s", duration)
	}
}

func TestBackfillOutrunsTheChainOnSlowConnections(t *testing.T) {
	// Each connection carries about 100 KB a second, less than one block.
	if duration := runBackfill(t, 128, 48<<20, func(ledger.ServerID) replicaModel { return newDelayModel(5500 * time.Millisecond) }); duration > 32*time.Second {
		t.Errorf("the transfer of 128 blocks took %v, expected at most 32s", duration)
	}
}
