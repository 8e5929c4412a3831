package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

// flushDelay exceeds the error of a timer plus the time to encrypt a submission.
const flushDelay = 2 * time.Millisecond

// MemberOptions configure a member that runs in the calling process.
type MemberOptions struct {
	Genesis            *ledger.Genesis
	Checkpoint         *ledger.Checkpoint
	Keyring            *config.Keyring
	DataDirectory      string
	RetainBlocks       uint64
	SizeLimit          store.SizeLimit
	MaxQueuedEntries   int
	BootstrapAddresses []string
	// OrderRecordsWithoutKey is as in member.Options.
	OrderRecordsWithoutKey *bool
	// WrapDirectory, if not nil, returns the directory to use in place of the open data directory.
	WrapDirectory func(vfs.FS) vfs.FS
	// Logger may be nil.
	Logger *slog.Logger
	// DisableShaping is for processes that run many members and hide nothing. It saves
	// the processor time of spinning and polling, and makes packet timing depend on
	// the load (journal/wire-leak.md).
	DisableShaping bool
}

// Member is a running member without an HTTP API.
type Member struct {
	*member.Member
	directory vfs.FS
	host      *transport.ShapedHost
	gate      sendGate
	// tasks ends, and cancels ctx, at the first failure or at Close.
	tasks *errgroup.Group
	ctx   context.Context
	close func() error
}

// TuneMemberProcess adapts the Go runtime to a process that runs one member, whose
// memory grows with the collector's headroom and the number of processors. GOGC
// and GOMAXPROCS in the environment take precedence.
func TuneMemberProcess() {
	if os.Getenv("GOGC") == "" {
		adaptGCPercent(0)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		limitProcessors()
	}
}

// StartMember opens the data directory and starts both halves of a member.
func StartMember(options MemberOptions) (*Member, error) {
	m, err := startPublicHalf(options)
	if err != nil {
		return nil, err
	}
	if err := m.startPrivateHalf(); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.DataDirectory, err), m.Close())
	}
	return m, nil
}

// startPublicHalf opens the ledger copy and starts the cover traffic.
func startPublicHalf(options MemberOptions) (*Member, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	directory, err := openMemberDirectory(options)
	if err != nil {
		return nil, err
	}
	m := &Member{directory: directory, host: transport.NewShapedHost()}
	var host node.Host = m.host
	if options.DisableShaping {
		host = m.host.Host
	}
	m.Member, err = member.OpenPublicHalf(member.Options{
		Genesis: options.Genesis, Checkpoint: options.Checkpoint, Keyring: options.Keyring, Directory: directory, DirectoryPath: options.DataDirectory,
		RetainBlocks: options.RetainBlocks, SizeLimit: options.SizeLimit, OrderRecordsWithoutKey: options.OrderRecordsWithoutKey,
		MaxQueuedEntries: options.MaxQueuedEntries, BootstrapAddresses: options.BootstrapAddresses,
		Host: host, Random: rand.Reader, Logger: options.Logger,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.DataDirectory, err), directory.Close())
	}
	warnOfUnboundedCopy(options, m.Store())
	unregisterGate := func() {}
	if !options.DisableShaping {
		unregisterGate = gate.Register(m.waitForIdleInterval)
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.tasks, m.ctx = errgroup.WithContext(ctx)
	m.close = sync.OnceValue(func() error {
		cancel()
		unregisterGate()
		err := m.tasks.Wait()
		return errors.Join(err, m.Member.Close(), directory.Close())
	})
	m.tasks.Go(func() error { return m.runPublicHalf(!options.DisableShaping) })
	if availableProcessorCount.Load() > 0 {
		m.startLoop(m.adaptProcessorCount)
	}
	m.startLoop(m.RunLedgerLoop)
	m.startLoop(m.RunWriterLoop)
	m.startLoop(m.RunIndexLoop)
	return m, nil
}

// startPrivateHalf opens the outbox, unless it has done so before.
func (m *Member) startPrivateHalf() error {
	if m.Writer() != nil {
		return nil
	}
	return m.OpenPrivateHalf()
}

// runPublicHalf sends the frames of each Tick flushDelay after the Tick was due,
// whenever it ran within that time. It closes the connections when it ends, so
// that the time of the last packet does not depend on the private half.
func (m *Member) runPublicHalf(isShaped bool) error {
	defer m.host.Close()
	defer m.gate.release()
	var dueTime time.Duration
	return runTicks(m.ctx, nil, func() (time.Duration, error) {
		m.host.SetReplyDelay(m.GetReplyDelay())
		delay, err := m.Tick()
		sendTime := dueTime + flushDelay
		dueTime = m.host.Now() + delay
		m.host.Flush(sendTime, m.GetSendWindowEnd()+flushDelay, m.HasSubmitted())
		if isShaped && m.HasPreparedParts() && delay <= maxGateDuration {
			m.gate.acquire()
		} else {
			m.gate.release()
		}
		return dueTime - m.host.Now(), err
	})
}

func (m *Member) startLoop(runLoop func(context.Context)) {
	m.tasks.Go(func() error {
		runLoop(m.ctx)
		return nil
	})
}

// waitForIdleInterval blocks while the send path, maintenance or a dial runs.
func (m *Member) waitForIdleInterval() {
	m.host.WaitForDials()
	time.Sleep(m.GetPauseDuration())
	m.gate.wait()
}

// Done returns a channel that is closed when the member has failed or is closing.
func (m *Member) Done() <-chan struct{} { return m.ctx.Done() }

// Close stops the member. It returns the failure that had stopped it, if any.
func (m *Member) Close() error { return m.close() }
