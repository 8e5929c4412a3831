package public

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// newOptions returns the options of member 0 of chain.
func newOptions(chain *ledgertest.Chain, disk *memfs.FS) Options {
	return Options{
		Genesis: chain.Genesis, Keys: []ed25519.PrivateKey{chain.Members[0].SigningKey}, Directory: must.Get(disk.Sub("ledger")), ForkDirectory: disk,
		Mailbox: new(mailbox.Mailbox), OnChange: func() {}, Host: &nodetest.Host{StartTime: chain.Genesis.Configuration.StartTime},
		Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	}
}

// fixture is one node and its scripted servers.
type fixture struct {
	*Node
	*membertest.Servers
	t    *testing.T
	disk *memfs.FS
	// retainedCount is the RetainBlocks of the next startNode.
	retainedCount uint64
}

func newFixture(t *testing.T) *fixture {
	s := &fixture{t: t, Servers: membertest.NewServers(t), disk: memfs.New(1)}
	s.startNode(s.Ledger.Members[0].SigningKey)
	return s
}

// startNode replaces the node by a new process with key on the same disk.
func (s *fixture) startNode(key ed25519.PrivateKey) {
	s.disk.CloseFiles()
	options := newOptions(s.Ledger, s.disk)
	options.Host, options.Keys, options.RetainBlocks = s.Host, []ed25519.PrivateKey{key}, s.retainedCount
	s.Node = must.Get(Open(options))
}

// The ledger of newChangingFixture resizes its frames at these heights. The second block
// reaches the member only by catch-up.
const firstChangeHeight, secondChangeHeight = 10, 90

func newChangingFixture(t *testing.T) *fixture {
	s := newFixture(t)
	s.WithheldHeight = secondChangeHeight
	s.BuildBlock = func(tip ledger.Tip, round uint64) *ledger.Block {
		var change *ledger.Change
		if height := tip.Height + 1; height == firstChangeHeight || height == secondChangeHeight {
			parameters := tip.Configuration.Parameters
			parameters.CellCount++
			change = s.Ledger.SignChange(tip.Configuration, &ledger.Change{Parameters: &parameters})
		}
		return membertest.BuildBlock(tip, round, change)
	}
	return s
}

// runUntilHeight calls runDiskWork after every Tick until the ledger has height.
func (s *fixture) runUntilHeight(height uint64, runDiskWork func()) {
	for deadline := s.Host.Elapsed + time.Hour; s.Ledger.Tip.Height < height; runDiskWork() {
		if s.Host.Elapsed > deadline {
			s.t.Fatalf("the member stopped submitting at height %d", s.Ledger.Tip.Height)
		}
		s.RunTick(s.Tick)
	}
}

// runRounds runs the node with a working disk.
func (s *fixture) runRounds(roundCount int) {
	for end := s.Host.Elapsed + time.Duration(roundCount)*s.Ledger.Tip.Configuration.Parameters.RoundDuration; s.Host.Elapsed < end; s.processIgnoringErrors() {
		s.RunTick(s.Tick)
	}
}

func (s *fixture) processIgnoringErrors() { _ = s.ProcessLedger() }

func (s *fixture) getView() mailbox.View { return s.options.Mailbox.GetView() }

func (s *fixture) hasAlarm(kind string) bool {
	return slices.ContainsFunc(s.ListAlarms(), func(a Alarm) bool { return a.Kind == kind })
}

// requireAlarm fails unless an alarm of kind contains text.
func (s *fixture) requireAlarm(kind, text string) {
	s.t.Helper()
	if alarms := s.GetHealth().Alarms; !slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Kind == kind && strings.Contains(a.Message, text) }) {
		s.t.Fatalf("the alarms are %q, expected %s with %q", alarms, kind, text)
	}
}

func (s *fixture) requireNoAlarm() {
	s.t.Helper()
	if alarms := s.GetHealth().Alarms; len(alarms) > 0 {
		s.t.Fatalf("the alarms are %q, expected none", alarms)
	}
}
