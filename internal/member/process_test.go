package member

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// outboxHang blocks the outbox's calls of one operation, from startHeight of the ledger copy on.
type outboxHang struct {
	operation   memfs.Operation
	startHeight uint64
	hasRequest  bool
}

// recordTraffic runs both loops of a member and returns its dials and frames with their times.
func recordTraffic(t *testing.T, chain *ledgertest.Chain, hang outboxHang) (events []string) {
	host, disk := &nodetest.Host{StartTime: chain.Genesis.Configuration.StartTime}, memfs.New(1)
	m := must.Get(OpenPublicHalf(Options{
		Genesis: chain.Genesis, Keyring: &config.Keyring{SigningKeys: []ed25519.PrivateKey{chain.Members[0].SigningKey}},
		Directory: disk, RetainBlocks: maxIncompleteCount, Host: host, Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	}))
	var isBlocked atomic.Bool
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if strings.HasPrefix(call.Path, "outbox/") && call.Operation == hang.operation && m.Store().Tip().Height >= hang.startHeight {
			isBlocked.Store(true)
			<-t.Context().Done()
		}
		return memfs.FaultNone
	})
	go m.RunLedgerLoop(t.Context())
	go func() {
		must.Succeed(m.OpenPrivateHalf())
		if hang.hasRequest {
			must.Get(m.Writer().Submit([]writer.Request{must.Get(m.Writer().NewEntryRequest([]byte("payload"), "", ""))}))
		}
		m.RunWriterLoop(t.Context())
	}()
	synctest.Wait()
	// The writer keeps the first generator, so its draws do not move the send instants.
	m.options.Random = rand.NewChaCha8([32]byte{1})

	for dialCount, height := 0, uint64(0); height < chain.Tip.Height; {
		delay := must.Get(m.Tick())
		if round := chain.Genesis.Configuration.RoundAt(host.WallTime()); height+1 < round {
			testutil.RequireSuccess(t, m.chain.addBlock(chain.Blocks[height]))
			height++
		}
		for index, connection := range host.Dialed {
			if index == dialCount {
				dialCount++
				events = append(events, fmt.Sprint(host.Elapsed, " dial ", connection.Endpoint.Address))
				sendWelcomes(connection, host.WallTime().UnixNano())
			}
			for _, frame := range connection.Sent {
				events = append(events, fmt.Sprintf("%v %d %d %d %x", host.Elapsed, index, frame.Kind, frame.Size(), frame.Prefix))
			}
			acceptSubmissions(t, connection, host.WallTime().UnixNano(), height)
		}
		synctest.Wait()
		host.Elapsed += max(delay, time.Microsecond)
	}
	testutil.RequireEqual(t, "the outbox is blocked", isBlocked.Load(), hang.operation != "")
	testutil.RequireEqual(t, "IsWritable", m.GetHealth().IsWritable, true)
	return append(events, fmt.Sprint("stored height ", m.Store().Tip().Height))
}

func sendWelcomes(connection *nodetest.Connection, now int64) {
	for _, isConfirmed := range []bool{false, true} {
		// A catch-up connection refuses the frame.
		_ = connection.DeliverFrame(protocol.KindWelcome, protocol.EncodeHeader(protocol.Welcome{SendTime: now, IsConfirmed: isConfirmed}))
	}
}

func acceptSubmissions(t *testing.T, connection *nodetest.Connection, now int64, height uint64) {
	const emptyBodySize = 4
	for _, frame := range connection.Sent {
		if frame.Kind == protocol.KindSubmission {
			header, _, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
			testutil.RequireSuccess(t, err)
			report := protocol.Report{Round: header.Round, SubmissionRound: header.Round, Outcome: protocol.OutcomeAccepted, Height: height, ArrivalTime: now, SendTime: now}
			testutil.RequireSuccess(t, connection.DeliverFrame(protocol.KindSummary, append(protocol.EncodeHeader(report), make([]byte, emptyBodySize)...)))
		}
	}
	connection.Sent = nil
}

func TestBlockedOutboxDiskDoesNotChangeTraffic(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	for range 2 * maxIncompleteCount {
		chain.AppendBlock()
	}
	var expected []string
	synctest.Test(t, func(t *testing.T) { expected = recordTraffic(t, chain, outboxHang{}) })
	for _, hang := range []outboxHang{
		{operation: memfs.OperationOpen},
		{operation: memfs.OperationSync},
		{operation: memfs.OperationWrite, startHeight: 10},
		{operation: memfs.OperationWrite, startHeight: 10, hasRequest: true},
		{operation: memfs.OperationRead, startHeight: 10, hasRequest: true},
		{operation: memfs.OperationSync, startHeight: 10, hasRequest: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			if actual := recordTraffic(t, chain, hang); !slices.Equal(actual, expected) {
				t.Errorf("the %d events with %+v differ from the %d of an idle member", len(actual), hang, len(expected))
			}
		})
	}
}
