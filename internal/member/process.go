package member

import (
	"context"
	"time"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/public"
)

// reportPollInterval is how often WaitUntilCaughtUp looks for a report that brought no block.
const reportPollInterval = 50 * time.Millisecond

func (m *Member) signalWork() {
	select {
	case m.work <- struct{}{}:
	default:
	}
}

// Work returns a channel that receives a value when Process has work.
func (m *Member) Work() <-chan struct{} { return m.work }

// Process does one step of both loops. It returns a failure to store or scan blocks,
// which it has logged, and after which the member must keep running.
func (m *Member) Process() error {
	err := m.ProcessLedger()
	m.processWriter()
	return err
}

// RunLedgerLoop does all writes to the ledger copy until ctx ends. It never waits for
// the private half, and may start before that is open.
func (m *Member) RunLedgerLoop(ctx context.Context) {
	for waitForSignal(ctx, m.LedgerWork()) {
		_ = m.ProcessLedger() // Tick schedules the retry.
		m.announceChange()
	}
}

// RunWriterLoop shows the writer each change of the public state until ctx ends. It
// may wait for the outbox's disk, but not for RunLedgerLoop.
func (m *Member) RunWriterLoop(ctx context.Context) {
	for waitForSignal(ctx, m.work) {
		m.processWriter()
	}
}

// waitForSignal returns false if ctx ends before channel receives a value.
func waitForSignal(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-channel:
	}
	gate.Wait()
	return true
}

func (m *Member) announceChange() { close(*m.changed.Swap(new(make(chan struct{})))) }

// CheckCaughtUp fails with mailbox.ErrBehind unless the groups have confirmed within the last
// few rounds that the store has every block.
func (m *Member) CheckCaughtUp() error { return m.Node.CheckCaughtUp(public.ReadBarrier{}) }

// WaitUntilCaughtUp returns once the store has every block that any member had at the time
// of the call. That takes at most about a round, also while the ledger is paused. If ctx
// ends first, the error matches mailbox.ErrBehind.
func (m *Member) WaitUntilCaughtUp(ctx context.Context) error {
	barrier := m.NewReadBarrier()
	for {
		changed := m.Changed()
		if err := m.Node.CheckCaughtUp(barrier); err == nil || ctx.Err() != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(reportPollInterval):
		}
		gate.Wait()
	}
}
