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

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const retainedCount = 64

// outboxHang blocks the outbox's calls of one operation, from startHeight of the ledger copy on.
type outboxHang struct {
	operation   memfs.Operation
	startHeight uint64
	hasRequest  bool
}

// recordTraffic runs both loops of a member and returns its dials and frames with their times.
func recordTraffic(t *testing.T, hang outboxHang) []string {
	servers, disk := membertest.NewServers(t), memfs.New(1)
	options := newOptions(servers, disk)
	options.RetainBlocks = retainedCount
	m := must.Get(OpenPublicHalf(options))
	// The writer gets its own generator, so that its draws do not move the send instants.
	m.options.Random = rand.NewChaCha8([32]byte{1})
	// The servers' clock is not safe for concurrent use.
	m.options.Host = &nodetest.Host{StartTime: servers.Host.StartTime}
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
			// The outbox caches one request, so only the retries of two read the disk.
			submitEntry(m)
			must.Get(m.Writer().Submit([]writer.SubmissionInput{{IsPublic: true, Body: []byte("other"), OrderingKey: "other"}}))
		}
		m.RunWriterLoop(t.Context())
	}()
	synctest.Wait()
	for servers.Ledger.Tip.Height < 2*retainedCount {
		servers.RunTick(m.Tick)
		synctest.Wait()
	}
	testutil.RequireEqual(t, "the outbox is blocked", isBlocked.Load(), hang.operation != "")
	testutil.RequireEqual(t, "IsWritable", m.GetHealth().IsWritable, true)
	return append(servers.Trace, fmt.Sprint("stored height ", m.Store().Tip().Height))
}

func TestBlockedOutboxDiskDoesNotChangeTraffic(t *testing.T) {
	var expected []string
	synctest.Test(t, func(t *testing.T) { expected = recordTraffic(t, outboxHang{}) })
	for _, hang := range []outboxHang{
		{operation: memfs.OperationOpen},
		{operation: memfs.OperationSync},
		{operation: memfs.OperationWrite, startHeight: 10},
		{operation: memfs.OperationWrite, startHeight: 10, hasRequest: true},
		{operation: memfs.OperationRead, startHeight: 10, hasRequest: true},
		{operation: memfs.OperationSync, startHeight: 10, hasRequest: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			if actual := recordTraffic(t, hang); !slices.Equal(actual, expected) {
				t.Errorf("the %d events with %+v differ from the %d of an idle member", len(actual), hang, len(expected))
			}
		})
	}
}

func newOptions(servers *membertest.Servers, disk *memfs.FS) Options {
	return Options{
		Genesis: servers.Ledger.Genesis, Keyring: &config.Keyring{SigningKeys: []ed25519.PrivateKey{servers.Ledger.Members[0].SigningKey}},
		Directory: disk, Host: servers.Host, Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	}
}

func submitEntry(m *Member) ledger.Hash {
	return must.Get(m.Writer().Submit([]writer.SubmissionInput{{IsPublic: true, Body: []byte("payload")}}))[0].ID
}

// runUntilHeight calls runWork after every Tick until the ledger has height.
func runUntilHeight(m *Member, servers *membertest.Servers, height uint64, runWork func()) {
	for servers.Ledger.Tip.Height < height {
		servers.RunTick(m.Tick)
		runWork()
	}
}

func TestEntriesAreSentWhileTheLedgerDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers, disk := membertest.NewServers(t), memfs.New(1)
		m := must.Get(Open(newOptions(servers, disk)))
		runUntilHeight(m, servers, 10, func() { must.Succeed(m.Process()) })
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation == memfs.OperationSync && strings.HasPrefix(call.Path, "ledger/") {
				<-t.Context().Done()
			}
			return memfs.FaultNone
		})
		go m.RunLedgerLoop(t.Context())
		servers.Ledger.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
		runUntilHeight(m, servers, 100, func() { synctest.Wait(); m.processWriter() })
		id := submitEntry(m)
		runUntilHeight(m, servers, 105, m.processWriter)
		testutil.RequireEqual(t, "stored height", m.Store().Tip().Height, 11)
		testutil.RequireEqual(t, "the entry was attempted", must.Get(m.Writer().GetStatus(id)).Attempts > 0, true)
	})
}
