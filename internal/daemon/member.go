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
	// ForkFreeHeight is as in config.MemberSettings.
	ForkFreeHeight uint64
	// OrderRecordsWithoutKey is as in member.Options.
	OrderRecordsWithoutKey *bool
	// Machines is as in member.Options. Only a member with an API can have several.
	Machines *member.MachineOptions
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
	// A private process uses none of these four. disconnected is closed after the last packet.
	disconnected chan struct{}
	host         *transport.ShapedHost
	gate         sendGate
	pauses       *pauseState
	// tasks ends, and cancels ctx, at the first failure or at Close.
	tasks *errgroup.Group
	ctx   context.Context
	close func() error
}

// TuneMemberProcess adapts the Go runtime to a process that runs one member, whose
// memory grows with the collector's headroom and the number of processors. GOGC
// and GOMAXPROCS in the environment take precedence.
func TuneMemberProcess() {
	gcPolicy{maxSmallHeapSize, smallHeapGCPercent}.adaptGCPercent(0)
	if os.Getenv("GOMAXPROCS") == "" {
		limitProcessors()
	}
}

// StartMember opens the data directory and starts both halves of a member.
func StartMember(options MemberOptions) (*Member, error) {
	m, err := startSingleProcess(options)
	if err != nil {
		return nil, err
	}
	if err := m.startPrivateHalf(); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.DataDirectory, err), m.Close())
	}
	return m, nil
}

// startSingleProcess starts the loops of both halves, but does not open the outbox.
func startSingleProcess(options MemberOptions) (*Member, error) {
	m, err := startPublicHalf(options, new(pauseState), member.OpenPublicHalf)
	if err == nil {
		m.startPrivateLoops()
	}
	return m, err
}

// startPublicHalf opens the ledger copy with open, and starts the cover traffic.
func startPublicHalf(options MemberOptions, pauses *pauseState, open func(member.Options) (*member.Member, error)) (*Member, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	directory, err := openMemberDirectory(options)
	if err != nil {
		return nil, err
	}
	m := &Member{host: transport.NewShapedHost(), pauses: pauses, disconnected: make(chan struct{})}
	m.host.DialState = &pauses.dials
	waitAtGate := m.waitForIdleInterval
	if options.DisableShaping {
		m.host.IsShapingDisabled, waitAtGate = true, nil
	}
	if m.Member, err = open(options.buildOptions(directory, m.host)); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.DataDirectory, err), directory.Close())
	}
	link, err := m.openMachineLink(&options)
	if err != nil {
		return nil, errors.Join(err, m.Member.Close(), directory.Close())
	}
	warnOfUnboundedCopy(options, m.Store())
	m.startTasks(directory, waitAtGate)
	m.tasks.Go(func() error { return m.runPublicHalf(!options.DisableShaping) })
	m.startLoop(m.RunLedgerLoop)
	if link != nil {
		m.tasks.Go(func() error { return link.Run(m.ctx) })
	}
	return m, nil
}

func (o *MemberOptions) buildOptions(directory vfs.FS, host node.Host) member.Options {
	return member.Options{
		Genesis: o.Genesis, Checkpoint: o.Checkpoint, ForkFreeHeight: o.ForkFreeHeight, Keyring: o.Keyring, Directory: directory, DirectoryPath: o.DataDirectory,
		RetainBlocks: o.RetainBlocks, SizeLimit: o.SizeLimit, OrderRecordsWithoutKey: o.OrderRecordsWithoutKey,
		MaxQueuedEntries: o.MaxQueuedEntries, BootstrapAddresses: o.BootstrapAddresses,
		Machines: o.Machines, Host: host, Random: rand.Reader, Logger: o.Logger,
	}
}

// startTasks creates m.tasks, and registers waitAtGate until Close unless it is nil.
func (m *Member) startTasks(directory vfs.FS, waitAtGate func()) {
	unregisterGate := func() {}
	if waitAtGate != nil {
		unregisterGate = gate.Register(waitAtGate)
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.tasks, m.ctx = errgroup.WithContext(ctx)
	m.close = sync.OnceValue(func() error {
		cancel()
		unregisterGate()
		err := m.tasks.Wait()
		return errors.Join(err, m.Member.Close(), directory.Close())
	})
	if availableProcessorCount.Load() > 0 {
		m.startLoop(m.adaptProcessorCount)
	}
}

func (m *Member) startPrivateLoops() {
	m.startLoop(m.RunWriterLoop)
	m.startLoop(m.RunIndexLoop)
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
	defer close(m.disconnected)
	defer m.host.Close()
	defer m.gate.release()
	var dueTime, flushedWindowEnd time.Duration
	tick := func() (time.Duration, error) {
		m.host.SetRoundTiming(m.GetReplyDelay(), m.GetVerifiedTip().Configuration.Parameters.RoundDuration)
		delay, err := m.Tick()
		sendTime := dueTime + flushDelay
		dueTime = m.host.Now() + delay
		start, end, limit := m.GetSendWindow()
		isExtended := false
		if end == flushedWindowEnd || m.HasPreparedParts() {
			m.host.Flush(sendTime, end+flushDelay, m.HasSubmitted())
		} else {
			window := transport.Window{StartTime: start + flushDelay, EndTime: end + flushDelay, LimitTime: limit, ExpectsReply: m.HasSubmitted()}
			flushedWindowEnd, isExtended = end, m.host.FlushWindow(sendTime, window)
		}
		switch {
		case isShaped && m.HasPreparedParts() && delay <= maxGateDuration:
			m.pauses.sendEnd.Store(int64(max(dueTime, limit) + maxGateDuration))
			m.gate.acquire()
			m.host.PrepareWindow()
		case isExtended && dueTime <= m.host.Now():
			// The datagrams have delayed the next Tick beyond its own pause.
		default:
			m.pauses.sendEnd.Store(0)
			m.gate.release()
		}
		return dueTime - m.host.Now(), err
	}
	if isShaped {
		return transport.RunTimer(m.ctx, tick)
	}
	return runTicks(m.ctx, nil, tick)
}

func (m *Member) startLoop(runLoop func(context.Context)) {
	m.tasks.Go(func() error {
		runLoop(m.ctx)
		return nil
	})
}

// waitForIdleInterval blocks while the send path, maintenance or a dial runs.
func (m *Member) waitForIdleInterval() {
	m.host.WaitForDials(m.host)
	time.Sleep(m.GetPauseDuration())
	m.gate.wait()
}

// Done returns a channel that is closed when the member has failed or is closing.
func (m *Member) Done() <-chan struct{} { return m.ctx.Done() }

// Close stops the member. It returns the failure that had stopped it, if any.
func (m *Member) Close() error { return m.close() }
