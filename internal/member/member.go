// Package member assembles a member node from its two halves.
//
// Package public decides everything that the network can observe. The packages below
// private hold what the member writes and receives. Neither half imports the other, and
// package mailbox is the only handoff between them.
//
// A Member is passive. Its environment calls Tick for the public half on one
// goroutine, RunLedgerLoop on a second, and RunWriterLoop for the private half on a
// third (process.go). A single-threaded environment calls Process instead of the loops.
// The halves can also be two processes (split.go).
package member

import (
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Options are the dependencies of a Member.
type Options struct {
	Genesis *ledger.Genesis
	// Checkpoint, if set, is where an empty ledger copy starts.
	Checkpoint *ledger.Checkpoint
	Keyring    *config.Keyring
	// ForkFreeHeight is as in config.MemberSettings.
	ForkFreeHeight uint64
	// Directory is the data directory. The caller closes it after Close.
	Directory vfs.FS
	// DirectoryPath is the path of Directory, or "" if that is in memory.
	DirectoryPath string
	// RetainBlocks and SizeLimit are as in store.Options. Without either, the member keeps the whole chain.
	RetainBlocks       uint64
	SizeLimit          store.SizeLimit
	MaxQueuedEntries   int
	BootstrapAddresses []string
	Host               node.Host
	// OrderRecordsWithoutKey is as in writer.Options.
	OrderRecordsWithoutKey *bool
	// Machines is nil for a member on one machine.
	Machines *MachineOptions
	// Random must be safe for concurrent use.
	Random io.Reader
	Logger *slog.Logger
}

// Member is a member node. It is safe for concurrent use.
type Member struct {
	*public.Node
	options Options
	mailbox mailbox.Mailbox
	private privateHalf
	split   split
	alarms  alarmLog
	// machines is nil for a member on one machine.
	machines      *Machines
	subscriptions *subscription.Store
	// work reports a change of the public state.
	work    chan struct{}
	changed atomic.Pointer[chan struct{}]
}

// Open loads the member's ledger copy and outbox.
func Open(options Options) (*Member, error) {
	m, err := OpenPublicHalf(options)
	if err != nil {
		return nil, err
	}
	if err := m.OpenPrivateHalf(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// OpenPublicHalf loads only the ledger copy. Tick may run from then on, so that the
// time of the first packet does not depend on the size of the outbox.
func OpenPublicHalf(options Options) (*Member, error) {
	m, publicOptions, err := newMember(options)
	if err != nil {
		return nil, err
	}
	if m.Node, err = public.Open(publicOptions); err != nil {
		return nil, err
	}
	return m, nil
}

// newMember returns a Member without its Node, and the options of that.
func newMember(options Options) (*Member, public.Options, error) {
	options.Directory = gate.WrapFS(options.Directory)
	ledgerDirectory, err := options.Directory.Sub("ledger")
	if err != nil {
		return nil, public.Options{}, err
	}
	m := &Member{options: options, alarms: alarmLog{failures: map[string]error{}}, work: make(chan struct{}, 1)}
	m.changed.Store(new(make(chan struct{})))
	if m.subscriptions = subscription.NewStore(options.Directory); options.Machines != nil {
		m.machines = newMachines(m)
	}
	return m, public.Options{
		Genesis: options.Genesis, Checkpoint: options.Checkpoint, Keys: options.Keyring.SigningKeys, Directory: ledgerDirectory, ForkDirectory: options.Directory,
		RetainBlocks: options.RetainBlocks, SizeLimit: options.SizeLimit, GetPruneLimit: m.getPruneLimit, BootstrapAddresses: options.BootstrapAddresses,
		SetPruningHeight: m.private.pruningHeight.Store, Mailbox: &m.mailbox, OnChange: m.signalWork, Host: options.Host, Random: options.Random, Logger: options.Logger, ForkFreeHeight: options.ForkFreeHeight,
	}, nil
}

// Changed returns a channel that is closed after the next change of the store or
// of an entry's status.
func (m *Member) Changed() <-chan struct{} { return *m.changed.Load() }

// Close closes the member's files. The caller has ended its connections.
func (m *Member) Close() error {
	return errors.Join(m.closePrivateHalf(), m.Node.Close())
}
