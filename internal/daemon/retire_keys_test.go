package daemon

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRetiredKeyIsKeptUntilItsChangeIsDurable(t *testing.T) {
	chain, path := ledgertest.New(ledgertest.Options{MemberCount: 12}).NewChain(), filepath.Join(t.TempDir(), "replica.key")
	chain.AppendChange(&ledger.Change{Revoke: []string{"member-0"}})
	keyring := config.Keyring{SigningKeys: []ed25519.PrivateKey{chain.DeriveSigningKey("retired"), chain.ServerKeys[0][0]}}
	testutil.RequireSuccess(t, keyring.Save(path))
	pastGroups := []ledger.Group{{Replicas: []ledger.Server{{PublicKey: ledger.GetPublicKey(keyring.SigningKeys[0])}}}}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	for index, syncErr := range []error{syscall.EIO, nil} {
		eraseRetiredKeys(expired, []string{path}, func() ledger.Tip { return chain.Tip }, func(uint64) []ledger.Group { return pastGroups }, func() error { return syncErr }, slog.New(slog.DiscardHandler))
		testutil.RequireEqual(t, "key count", len(must.Get(config.LoadKeyring(path)).SigningKeys), 2-index)
	}
}
