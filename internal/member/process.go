package member

import (
	"context"

	"meridian.example/meridian/internal/gate"
)

func (m *Member) signalWork() { sendSignal(m.work) }

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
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

// RunIndexLoop keeps the entry index current until ctx ends. Only the private half looks up
// entries, so the index is its work. A lookup repeats a step that has failed, and reports the error.
func (m *Member) RunIndexLoop(ctx context.Context) {
	for isRunning := m.Store().NeedsIndexUpdates(); isRunning && ctx.Err() == nil; {
		changed := m.Changed()
		hasMore, _ := m.Store().UpdateIndex(m.mailbox.GetView().Summaries...)
		isRunning = hasMore || waitForSignal(ctx, changed)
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
