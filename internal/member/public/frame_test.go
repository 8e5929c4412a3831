package public

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// deliverToNewMember runs a member until it submits and catches up, sends it a frame on
// every open connection, checks that it stores only blocks of chain, and returns its height.
func deliverToNewMember(t *testing.T, chain *ledgertest.Chain, kind node.Kind, body []byte) uint64 {
	options := newOptions(chain, memfs.New(1))
	host := options.Host.(*nodetest.Host)
	n, err := Open(options)
	testutil.RequireSuccess(t, err)
	defer n.Close()
	for welcomedCount := 0; chain.Genesis.Configuration.RoundAt(host.WallTime()) <= protocoltest.Round || !n.fetcher.IsActive(); {
		if host.Elapsed > time.Minute {
			t.Fatalf("the member has no catch-up connection after %v", host.Elapsed)
		}
		delay, err := n.Tick()
		testutil.RequireSuccess(t, err)
		for ; welcomedCount < len(host.Dialed); welcomedCount++ {
			welcome := protocol.Welcome{SendTime: host.WallTime().UnixNano(), Height: chain.Tip.Height}
			testutil.RequireSuccess(t, host.Dialed[welcomedCount].DeliverFrame(protocol.KindWelcome, protocol.EncodeHeader(welcome)))
		}
		host.Elapsed += max(delay, time.Microsecond)
	}
	for _, connection := range host.Dialed {
		if !connection.IsClosed {
			_ = connection.DeliverFrame(kind, body) // An invalid frame only closes the connection.
		}
	}
	testutil.RequireSuccess(t, n.ProcessLedger())
	height := n.Store().Tip().Height
	for _, expected := range chain.Blocks[:height] {
		actual, err := n.Store().ReadBlock(expected.Header.Height)
		testutil.RequireSuccess(t, err)
		if actual.Header != expected.Header || !reflect.DeepEqual(actual.Entries, expected.Entries) {
			t.Errorf("the member stores the block %+v, expected %+v", actual, expected)
		}
	}
	return height
}

// TestSamplesReachTheChain shows that FuzzFrame's input gets past the connection's checks.
func TestSamplesReachTheChain(t *testing.T) {
	chain, expectedHeights := protocoltest.NewChain(), map[string]uint64{"Payload": 1, "BlockResponse": 2}
	for _, sample := range protocoltest.ListSamples(chain) {
		testutil.RequireEqual(t, "height after "+sample.Name, deliverToNewMember(t, chain, sample.Kind, sample.Body), expectedHeights[sample.Name])
	}
}

func FuzzFrame(f *testing.F) {
	chain := protocoltest.NewChain()
	for _, sample := range protocoltest.ListSamples(chain) {
		f.Add(uint8(sample.Kind), sample.Body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) { deliverToNewMember(t, chain, node.Kind(kind), body) })
}
