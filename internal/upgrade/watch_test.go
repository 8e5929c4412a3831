package upgrade

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newRefusedWatcher returns the watcher of a member whose dials a dishonest server refuses. The probe of
// its staged executable runs probeCommand.
func newRefusedWatcher(t *testing.T, probeCommand string, canSendAttempts func() bool, onPause func()) *watcher {
	path := filepath.Join(t.TempDir(), "staged")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] && exec echo '{\"protocol\": %d}'\nexec %s\n", NextProtocol, probeCommand)
	testutil.RequireSuccess(t, os.WriteFile(path, []byte(script), 0o700))
	tip := ledgertest.New(ledgertest.Options{}).Genesis.Tip()
	return &watcher{path: path, probeTimeout: 24 * time.Hour, Node: &Node{
		Keyring: &config.Keyring{}, Logger: slog.New(slog.DiscardHandler), GetTip: func() ledger.Tip { return tip },
		CountVersionMismatches: func() uint64 { return 1 }, SetStaged: func(bool) {}, CanSendAttempts: canSendAttempts,
		PauseForDials: func(time.Duration) func() {
			onPause()
			return func() {}
		},
	}}
}

// A paused writer makes no offer, so the member would count as a participant that certainly wrote nothing.
func TestRefusalDoesNotPauseAMemberThatCanWrite(t *testing.T) {
	var canSendAttempts atomic.Bool
	pauseCount := 0
	w := newRefusedWatcher(t, "true", canSendAttempts.Load, func() { pauseCount++ })
	canSendAttempts.Store(true)
	if isDue := w.isSwitchDue(t.Context()); isDue || pauseCount != 0 {
		t.Fatalf("inside the attempt window, isSwitchDue is %t after %d pauses, expected false and 0", isDue, pauseCount)
	}
	canSendAttempts.Store(false)
	if isDue := w.isSwitchDue(t.Context()); !isDue || pauseCount != 1 {
		t.Fatalf("outside the attempt window, isSwitchDue is %t after %d pauses, expected true and 1", isDue, pauseCount)
	}
}

// Otherwise an attacker could delay a member's blocks, start a probe, and then deliver them.
func TestProbeEndsWhenTheMemberCanWriteAgain(t *testing.T) {
	var canSendAttempts atomic.Bool
	w := newRefusedWatcher(t, "sleep 60", canSendAttempts.Load, func() { canSendAttempts.Store(true) })
	if isDue := w.isSwitchDue(t.Context()); isDue || !canSendAttempts.Load() {
		t.Fatalf("isSwitchDue is %t and a probe has started is %t, expected a cancelled probe", isDue, canSendAttempts.Load())
	}
}
