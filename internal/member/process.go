package member

import (
	"context"

	"meridian.example/meridian/internal/member/private/writer"
)

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (m *Member) signalWork() { sendSignal(m.work) }

// Work returns a channel that receives a value when Process has work.
func (m *Member) Work() <-chan struct{} { return m.work }

// Process does one step of both loops. It returns a failure to store or scan blocks,
// which it has logged, and after which the member must keep running.
func (m *Member) Process() error {
	err := m.processLedger()
	m.processWriter()
	return err
}

// RunLedgerLoop does all writes to the ledger copy until ctx ends. It never waits for
// the private half, and may start before that is open.
func (m *Member) RunLedgerLoop(ctx context.Context) {
	for m.waitForSignal(ctx, m.chain.storageWork) {
		_ = m.processLedger() // Tick schedules the retry.
	}
}

// RunWriterLoop shows the writer each change of the public state until ctx ends. It
// may wait for the outbox's disk, but not for RunLedgerLoop.
func (m *Member) RunWriterLoop(ctx context.Context) {
	for m.waitForSignal(ctx, m.work) {
		m.processWriter()
	}
}

// waitForSignal returns false if ctx ends before channel receives a value.
func (m *Member) waitForSignal(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-channel:
	}
	if m.options.Pause != nil {
		m.options.Pause()
	}
	return true
}

func (m *Member) processWriter() {
	m.writerMutex.Lock()
	defer m.writerMutex.Unlock()
	m.advanceWriter(m.buildView())
	m.announceChange()
	m.links.logAlarms()
	m.syncCursor()
}

func (m *Member) announceChange() { close(*m.changed.Swap(new(make(chan struct{})))) }

// advanceWriter turns a failure into an alarm. Only a member with queued entries can
// fail here, so an exit would show that it has some.
func (m *Member) advanceWriter(view writer.View) {
	if err := m.writer.Advance(view); err == nil {
		m.outboxAlarm.Store(nil)
	} else if m.outboxAlarm.Swap(&Alarm{AlarmOutbox, err.Error()}) == nil {
		m.options.Logger.Error("alarm", "kind", AlarmOutbox, "detail", err.Error())
	}
}

func (m *Member) buildView() writer.View {
	chain, links := m.chain.writerState.Load(), m.links.state.Load()
	view := writer.View{Tip: chain.tip, Summaries: chain.summaries, NextRound: m.sender.nextRound.Load(), AcceptedRounds: links.acceptedRounds}
	view.Admission, view.BarrierRound = chain.getAdmission(view.NextRound), links.barrierRound
	return view
}
