package member

import (
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/transport"
)

func TestWriterFailureRaisesAlarmWithoutExit(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	// The host never dials, because the test does not call Tick.
	m, err := Open(Options{
		Genesis: fixture.Genesis, Keyring: &config.Keyring{SigningKeys: []ed25519.PrivateKey{fixture.DeriveSigningKey("member")}},
		Directory: memfs.New(1), Host: transport.NewHost(), Random: rand.Reader, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := m.Writer().Close(); err != nil {
		t.Fatal(err)
	}
	err = m.Process()
	if alarms := m.GetHealth().Alarms; err != nil || len(alarms) != 1 || alarms[0].Kind != AlarmOutbox {
		t.Fatalf("Process returned %v with alarms %v, expected nil and the outbox alarm", err, alarms)
	}
}
