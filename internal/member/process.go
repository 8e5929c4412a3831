package member

import (
	"context"

	"meridian.example/meridian/internal/writer"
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

// Process does one step of both loops. An error is as for RunLedgerLoop.
func (m *Member) Process() error { return m.processLedger(m.processWriter) }

// RunLedgerLoop stores verified blocks and scans stored ones until ctx ends. Catch-up and
// repair requests depend on both, so it never waits for the private half and may start
// before that is open. An error is a failure of the ledger copy, after which the process must exit.
func (m *Member) RunLedgerLoop(ctx context.Context) error {
	for m.waitForSignal(ctx, m.work) {
		if err := m.processLedger(func() { sendSignal(m.writerWork) }); err != nil {
			return err
		}
	}
	return nil
}

// RunWriterLoop shows the writer the public state after each step of RunLedgerLoop,
// until ctx ends. It may wait for the outbox's disk.
func (m *Member) RunWriterLoop(ctx context.Context) {
	for m.waitForSignal(ctx, m.writerWork) {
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

// processLedger calls onStored between storing the verified blocks and a scan that is due.
func (m *Member) processLedger(onStored func()) error {
	if err := m.chain.flush(); err != nil {
		return err
	}
	onStored()
	if m.sender.isScanDue.Swap(false) {
		blockCount := uint64(scanBlockCount)
		if retained := m.options.RetainBlocks; retained > 0 {
			// A short ledger copy is pruned before a repair would be of use.
			blockCount = min(blockCount, 1+retained/scanRoundInterval)
		}
		_, err := m.chain.repairer.ScanBlocks(int(blockCount))
		return err
	}
	return nil
}

func (m *Member) processWriter() {
	m.processMutex.Lock()
	defer m.processMutex.Unlock()
	m.advanceWriter(m.buildView())
	close(*m.changed.Swap(new(make(chan struct{}))))
	m.syncCursor()
}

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
	chain, links := m.chain.getState(), m.links.state.Load()
	view := writer.View{Tip: chain.tip, Summaries: chain.summaries, NextRound: m.sender.nextRound.Load(), AcceptedRounds: links.acceptedRounds}
	view.Admission, view.BarrierRound = chain.getAdmission(view.NextRound), links.barrierRound
	return view
}
