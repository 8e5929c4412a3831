package catchup

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

// backfill is the transfer of a gap of padded blocks. A block with a round is invalid.
type backfill struct {
	gap Gap
	// nextGap, if not nil, replaces gap once that is empty.
	nextGap  *Gap
	getModel func(ledger.ServerID) replicaModel
	// isDropping, if not nil, reports whether the consumer has no memory at a time.
	isDropping func(now time.Duration) bool
	// trace lists the requests, and duration is the time until the gap is empty.
	trace    []string
	duration time.Duration
}

func (f *backfill) run(t *testing.T) *backfill {
	fixture, host, entries := ledgertest.New(ledgertest.Options{Parameters: ledger.DefaultParameters()}), new(nodetest.Host), ledgertest.NewEntries("entry", 1, 1)
	b := NewBackfiller(BackfillerOptions{
		Host: host, ListResponsive: func() []ledger.Server { return nil }, GetGap: func() Gap { return f.gap },
		Verify: func(block *ledger.Block) (ledger.Tip, error) {
			if block.Header.Round != 0 {
				return ledger.Tip{}, errors.New("invalid block")
			}
			return ledger.Tip{Height: block.Header.Height}, nil
		},
		Keep: func(block VerifiedBlock) error {
			if block.Tip.Height == f.gap.First && !f.gap.IsBlocked {
				f.gap.First, f.duration = f.gap.First+1, host.Elapsed
			}
			if f.gap.IsEmpty() && f.nextGap != nil {
				f.gap, f.nextGap = *f.nextGap, nil
			}
			testutil.RequireEqual(t, "a block is missing", f.isDropping == nil && block.Tip.Height > f.gap.First, false)
			return nil
		},
	})
	var pending []pendingResponse
	// A connection carries one response at a time.
	idleTimes := map[*nodetest.Connection]time.Duration{}
	for ; (b.Poll(fixture.Genesis.Configuration, fixture.Members[0].SigningKey) || !f.gap.IsEmpty()) && host.Elapsed < time.Hour; host.Elapsed += 25 * time.Millisecond {
		f.gap.IsBlocked = f.isDropping != nil && f.isDropping(host.Elapsed)
		for index, connection := range host.Dialed {
			for _, frame := range connection.Sent {
				var request protocol.BlockRequest
				testutil.RequireSuccess(t, codec.Unmarshal(frame.Body, &request))
				f.trace = append(f.trace, fmt.Sprint(host.Elapsed, index, request))
				var blocks []*ledger.Block
				for index := range request.MaxCount {
					blocks = append(blocks, &ledger.Block{Header: ledger.Header{Height: request.FromHeight + index}, Entries: entries})
				}
				id, _ := fixture.Genesis.Configuration.FindServer(connection.Endpoint.RemoteKey)
				blocks, delay := f.getModel(id)(blocks)
				idleTimes[connection] = max(idleTimes[connection], host.Elapsed) + delay
				pending = append(pending, pendingResponse{connection, blocks, idleTimes[connection]})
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
	testutil.RequireEqual(t, "the gap is empty", f.gap.IsEmpty(), true)
	testutil.RequireEqual(t, "a connection remains", slices.ContainsFunc(host.Dialed, func(c *nodetest.Connection) bool { return !c.IsClosed }), false)
	return f
}

func runBackfill(t *testing.T, blockCount uint64, bytesPerSecond int, getModel func(ledger.ServerID) replicaModel) time.Duration {
	return (&backfill{gap: Gap{First: 1, Last: blockCount, BytesPerSecond: bytesPerSecond}, getModel: getModel}).run(t).duration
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
	// The 28 chunks are one burst of maxLaneCount, and 10 a second.
	duration := runBackfill(t, 112, 10*chunkSize, func(ledger.ServerID) replicaModel { return newDelayModel(80 * time.Millisecond) })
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

func requireSameTrace(t *testing.T, actual, expected []string) {
	t.Helper()
	for index := range min(len(actual), len(expected)) {
		testutil.RequireEqual(t, "request", actual[index], expected[index])
	}
	testutil.RequireEqual(t, "request count", len(actual), len(expected))
}

// A busy node reads its responses late.
func TestRequestsDoNotFollowTheResponseTimes(t *testing.T) {
	gap, random := Gap{First: 1, Last: 2000, BytesPerSecond: 48 << 20}, rand.New(rand.NewPCG(1, 0))
	idle := backfill{gap: gap, getModel: func(ledger.ServerID) replicaModel { return newDelayModel(0) }}
	busy := backfill{gap: gap, getModel: func(ledger.ServerID) replicaModel {
		return newDelayModel(time.Duration(random.IntN(120)) * time.Millisecond)
	}}
	requireSameTrace(t, busy.run(t).trace, idle.run(t).trace)
}

func TestDroppedBlocksRepeatTheirWholeSection(t *testing.T) {
	runWithStall := func(start, end time.Duration) []string {
		return (&backfill{
			gap: Gap{First: 1, Last: 2*sectionLength + 100, BytesPerSecond: 48 << 20}, getModel: func(ledger.ServerID) replicaModel { return newDelayModel(0) },
			isDropping: func(now time.Duration) bool { return now >= start && now < end },
		}).run(t).trace
	}
	const requestsPerSection = sectionLength / 4
	healthy, stalled := runWithStall(0, 0), runWithStall(time.Second, 2*time.Second)
	firstSection := backfill{gap: Gap{First: 1, Last: sectionLength, BytesPerSecond: 48 << 20}, getModel: func(ledger.ServerID) replicaModel { return newDelayModel(0) }}
	requireSameTrace(t, stalled[:requestsPerSection], firstSection.run(t).trace)
	requireSameTrace(t, runWithStall(9*time.Second, 20*time.Second), stalled)
	testutil.RequireEqual(t, "request count", len(stalled), len(healthy)+requestsPerSection)
	testutil.RequireEqual(t, "request count after a long stall", len(runWithStall(time.Second, 5*time.Minute)), len(stalled))
}

func TestRateLimitedReplicasSendNoChunkTwice(t *testing.T) {
	const blockCount = 40
	sentCount := 0
	runBackfill(t, blockCount, 48<<20, func(id ledger.ServerID) replicaModel {
		return func(blocks []*ledger.Block) ([]*ledger.Block, time.Duration) {
			if id.Group < 2 {
				return nil, 0
			}
			sentCount += len(blocks)
			return blocks, time.Duration(id.Index) * 3 * time.Second
		}
	})
	testutil.RequireEqual(t, "sent blocks", sentCount, blockCount)
}

func TestBackfillSkipsTheBlocksBetweenTwoGaps(t *testing.T) {
	f := &backfill{gap: Gap{First: 1, Last: 8, BytesPerSecond: 1 << 30}, getModel: func(ledger.ServerID) replicaModel { return newDelayModel(0) }}
	f.nextGap = &Gap{First: 5001, Last: 5008, BytesPerSecond: 1 << 30}
	if f.run(t); f.gap.Last != 5008 || len(f.trace) > 16 {
		t.Errorf("the transfer ended at block %d after the requests %v", f.gap.Last, f.trace)
	}
}
