package member

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log/slog"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

func newOfflineOptions(chain *ledgertest.Chain, disk *memfs.FS) Options {
	// The host never dials, because the tests do not call Tick.
	return Options{
		Genesis: chain.Genesis, Keyring: &config.Keyring{SigningKeys: []ed25519.PrivateKey{chain.DeriveSigningKey("member")}},
		Directory: disk, RetainBlocks: 1, Host: transport.NewHost(), Random: rand.Reader, Logger: slog.New(slog.DiscardHandler),
	}
}

func TestCatchUpPrunesOnlyWhatTheOutboxHasScanned(t *testing.T) {
	requireSuccess := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(1)
	options := newOfflineOptions(chain, disk)
	m, err := Open(options)
	requireSuccess(err)
	request, err := m.Writer().NewEntryRequest([]byte("pending"), "", "")
	requireSuccess(err)
	_, err = m.Writer().Submit([]writer.Request{request})
	requireSuccess(err)

	for _, isScanned := range []bool{false, true} {
		for range 2 * cursorSyncInterval {
			requireSuccess(m.chain.addBlock(chain.AppendBlock()), m.chain.flush(), m.Store().Sync())
			if isScanned {
				requireSuccess(m.Process())
			}
		}
		if firstHeight := m.Store().FirstHeight(); (firstHeight > 1) != isScanned {
			t.Fatalf("the store starts at height %d with isScanned = %t", firstHeight, isScanned)
		}
	}
	disk.LosePower()
	_, err = Open(options)
	requireSuccess(err)
}

func TestConfigurationChangeSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(8) {
		chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(seed)
		m, err := Open(newOfflineOptions(chain, disk))
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, errors.Join(m.chain.addBlock(chain.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})), m.chain.flush()))
		disk.LosePower()
		m, err = Open(newOfflineOptions(chain, disk))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "height after the power loss", m.Store().Tip().Height, 1)
	}
}
