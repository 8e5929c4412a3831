package member

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/member/private/writer"
)

// cursorSyncInterval is the number of stored blocks between two syncs of the
// outbox's scan cursor. Only a member that prunes needs them.
const cursorSyncInterval = 32

// privateHalf is the state of the writer's loop.
type privateHalf struct {
	writer atomic.Pointer[writer.Writer]
	// outboxHeight is at most the outbox's durable scan cursor.
	outboxHeight atomic.Uint64
	// mutex serializes processWriter and closePrivateHalf, and guards syncPeriod.
	mutex      sync.Mutex
	syncPeriod uint64
}

// OpenPrivateHalf loads the outbox. A failure raises AlarmOutbox, and the call may be repeated.
func (m *Member) OpenPrivateHalf() error {
	opened, err := m.openWriter()
	m.private.writer.Store(opened)
	m.ReportFailure(AlarmOutbox, err)
	m.signalWork()
	return err
}

func (m *Member) openWriter() (*writer.Writer, error) {
	o := m.options
	outboxDirectory, err := o.Directory.Sub("outbox")
	if err != nil {
		return nil, err
	}
	return writer.Open(writer.Options{
		FS: outboxDirectory, Store: m.Store(), Mailbox: &m.mailbox, LedgerID: o.Genesis.LedgerID(),
		Secret: o.Keyring.EntrySecret, Random: o.Random, MaxQueuedEntries: o.MaxQueuedEntries,
	})
}

// Writer returns the private half, or nil before it is open.
func (m *Member) Writer() *writer.Writer { return m.private.writer.Load() }

// processWriter turns a failure into an alarm. Only a member with queued entries can
// fail here, so an exit would show that it has some.
func (m *Member) processWriter() {
	m.private.mutex.Lock()
	defer m.private.mutex.Unlock()
	defer m.logAlarms()
	if w := m.Writer(); w != nil {
		m.ReportFailure(AlarmOutbox, w.Advance(m.mailbox.GetView()))
		m.announceChange()
		m.syncCursor(w)
	}
}

// getPruneLimit returns the highest height that both the outbox and the inbox have
// durably scanned. The ledger loop calls it, so it takes no lock of the private half.
func (m *Member) getPruneLimit() uint64 {
	limit := m.private.outboxHeight.Load()
	if m.options.GetInboxHeight != nil {
		limit = min(limit, m.options.GetInboxHeight())
	}
	return limit
}

// syncCursor raises outboxHeight if a sync is due. A failure only delays pruning:
// it depends on the outbox, so it must not stop the member.
func (m *Member) syncCursor(w *writer.Writer) {
	period := (m.Store().Tip().Height + m.GetSeed()) / cursorSyncInterval
	if m.options.RetainBlocks == 0 || period == m.private.syncPeriod {
		return
	}
	m.private.syncPeriod = period
	if height, err := w.SyncCursor(); err != nil {
		m.options.Logger.Warn("pruning is suspended until the outbox can be synced", "error", err)
	} else {
		m.private.outboxHeight.Store(height)
	}
}

func (m *Member) closePrivateHalf() error {
	m.private.mutex.Lock()
	defer m.private.mutex.Unlock()
	if w := m.Writer(); w != nil {
		return w.Close()
	}
	return nil
}
