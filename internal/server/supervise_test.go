package server

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestClockHasAFloorAfterAChangeOfRoundDuration(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	storage := must.Get(replica.OpenStorage(memfs.New(1), chain.Genesis))
	for index, duration := range []time.Duration{ledger.MinRoundDuration, ledger.MaxRoundDuration, time.Second} {
		previous := chain.Tip.Configuration
		chain.AppendChange(&ledger.Change{Parameters: new(ledger.DefaultParameters().WithRoundDuration(duration))})
		testutil.RequireSuccess(t, storage.Blocks.Append(chain.Blocks[index], chain.Tip))
		s := &Server{options: Options{Genesis: chain.Genesis, Storage: storage}, tip: chain.Tip}
		testutil.RequireEqual(t, "floor minus the start of the tip's round", s.getClockFloor().Sub(previous.RoundStart(chain.Tip.Round)), 0)
	}
}

func TestServerWithoutQuorumAsksForBlocksDuringItsGracePeriod(t *testing.T) {
	h := startAggregator(t, ledgertest.New(ledgertest.Options{}))
	h.host.Elapsed += liveness.FailureTimeout
	h.updateReadiness()
	h.supervision.peerHeight = h.detector.GetHighestHeight()
	testutil.RequireEqual(t, "isReady", h.isReady, true)
	testutil.RequireEqual(t, "has a block request", h.buildBlockRequest(h.host.Now()) != nil, true)
}

func TestUnreadyServerStaysUnreadyDuringTheQuorumGracePeriod(t *testing.T) {
	h := startAggregator(t, ledgertest.New(ledgertest.Options{}))
	h.isReady = false // as after a lag that has just ended
	h.host.Elapsed += liveness.FailureTimeout
	h.updateReadiness()
	testutil.RequireEqual(t, "takes part in rounds", h.detector.IsReady(h.identity.Self), true)
	testutil.RequireEqual(t, "isReady", h.isReady, false)
}

// A confirmed height from a rolled-back disk would let a restarted member repeat an entry.
func TestServingReplicaConfirmsNoHeightDuringRecovery(t *testing.T) {
	h := startAggregator(t, ledgertest.New(ledgertest.Options{}))
	h.startReplica()
	h.updateReadiness()
	status := h.detector.GetStatus(h.identity.Self)
	testutil.RequireEqual(t, "IsReady", status.IsReady, true)
	testutil.RequireEqual(t, "DecidedHeight", status.DecidedHeight, liveness.UnknownHeight)
}

func TestReplicaRefusesATipThatContradictsItsTrustedCheckpoint(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	stored, trusted := fixture.NewChain(), fixture.NewChain()
	stored.AppendBlock()
	trusted.AppendBlock(ledgertest.NewEntries("entry", 1, 10)...)
	genesis := must.Get(fixture.Genesis.WithTrustedCheckpoint(trusted.GetCheckpoint(1)))
	storage := must.Get(replica.OpenStorage(memfs.New(1), genesis))
	testutil.RequireSuccess(t, storage.Blocks.Append(stored.Blocks[0], stored.Tip))
	_, err := New(Options{
		Genesis: genesis, Keyring: &config.Keyring{SigningKeys: fixture.ServerKeys[0][:1], GroupKeys: fixture.GroupKeys[:1]},
		Storage: storage, Host: new(nodetest.Host), Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireErrorContains(t, err, ledger.ErrUntrusted.Error())
}
