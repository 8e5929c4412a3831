package member

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// releaseInterval is the number of stored blocks between two calls of ReleaseBlocks, each
// of which syncs the outbox. Only a member that prunes needs them.
const releaseInterval = 32

const outboxDirectoryName = "outbox"

// privateHalf is the state of the writer's loop.
type privateHalf struct {
	writer atomic.Pointer[writer.Writer]
	// archives is nil for a member that keeps no records.
	archives atomic.Pointer[archiveSlots]
	// outboxHeight is the latest result of ReleaseBlocks.
	outboxHeight atomic.Uint64
	// pruningHeight is the argument of store.Options.SetPruningHeight, unless the halves are two processes.
	pruningHeight atomic.Uint64
	// mutex serializes processWriter and closePrivateHalf, and guards releasePeriod.
	mutex         sync.Mutex
	releasePeriod uint64
}

// OpenPrivateHalf loads the outbox. A failure raises AlarmOutbox, and the call may be repeated.
func (m *Member) OpenPrivateHalf() error {
	opened, err := m.openWriter(m.split.isReplacement && m.machines == nil)
	if err == nil && m.machines == nil {
		opened, err = m.retireReplica(opened)
	}
	m.private.writer.Store(opened)
	m.ReportFailure(AlarmOutbox, err)
	m.signalWork()
	return err
}

// openWriter takes writer.Options.ReplacesWriter.
func (m *Member) openWriter(replacesWriter bool) (*writer.Writer, error) {
	o := m.options
	outboxDirectory, err := o.Directory.Sub(outboxDirectoryName)
	if err != nil {
		return nil, err
	}
	options := writer.Options{
		FS: outboxDirectory, Store: m.Store(), Mailbox: &m.mailbox, Genesis: o.Genesis, Keyring: o.Keyring,
		GetCurrentTip: m.GetCurrentTip, SignalWork: m.signalWork, Now: o.Host.WallTime, Random: o.Random, MaxQueuedEntries: o.MaxQueuedEntries,
		IsRosterCurrent: func(tip ledger.Tip) bool { return m.refreshNode().IsRosterCurrent(tip) },
		ReplacesWriter:  replacesWriter, ReadFileIdentity: m.getIdentityReader(), IsPaused: func() bool { return m.GetHealth().IsPaused }, OrderRecordsWithoutKey: o.OrderRecordsWithoutKey,
	}
	if m.machines != nil {
		options.Replica = m.machines.newReplica()
	}
	if m.private.archives.Load() != nil {
		options.GetArchive = m.getSentArchive
	}
	return writer.Open(options)
}

// getIdentityReader returns vfs.ReadFileIdentity for the files of the outbox, or nil if they are in memory.
func (m *Member) getIdentityReader() func(name string) (string, error) {
	if m.options.DirectoryPath == "" {
		return nil
	}
	return func(name string) (string, error) {
		return vfs.ReadFileIdentity(filepath.Join(m.options.DirectoryPath, outboxDirectoryName, name))
	}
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
		err := w.Advance(m.mailbox.GetView())
		if errors.Is(err, writer.ErrDiscardedBranch) {
			if m.machines != nil {
				m.machines.recordOffers()
			}
			m.ReportFailure(AlarmOutbox, m.reopenWriter(w, m.machines == nil))
			return
		}
		m.ReportFailure(AlarmOutbox, err)
		m.announceChange()
		m.releaseBlocks(w)
	}
}

// reopenWriter replaces w. After an error w stays in place, and refuses all calls.
func (m *Member) reopenWriter(w *writer.Writer, replacesWriter bool) error {
	if err := w.Close(); err != nil {
		return err
	}
	opened, err := m.openWriter(replacesWriter)
	if err == nil {
		m.private.writer.Store(opened)
		m.signalWork()
	}
	return err
}

// getPruneLimit returns the highest height that neither the outbox nor an archive needs.
// The ledger loop calls it, so it takes no lock of the private half.
func (m *Member) getPruneLimit() uint64 {
	return min(m.private.outboxHeight.Load(), m.getArchivedHeight())
}

// applyPruneLimit puts the result of getPruneLimit into effect, without waiting for the ledger loop.
// It returns the height up to which blocks may have been pruned under an earlier limit.
func (m *Member) applyPruneLimit() (prunedHeight uint64) {
	pruningHeight := &m.private.pruningHeight
	if m.split.exchange != nil {
		m.publishPruneLimit()
		pruningHeight = &m.split.exchange.pruningHeight
	}
	prunedHeight = pruningHeight.Load() // Once it is 0 again, FirstHeight covers the earlier removals.
	return max(prunedHeight+1, m.refreshNode().Store().FirstHeight()) - 1
}

// releaseBlocks raises outboxHeight to the blocks that leave the retained window before
// the next call. A failure only delays pruning: it depends on the outbox, so it must not
// stop the member.
func (m *Member) releaseBlocks(w *writer.Writer) {
	nextHeight, retainedCount := m.Store().Tip().Height+releaseInterval, m.Store().GetRetainBlocks()
	period := (nextHeight + m.GetSeed()) / releaseInterval
	if retainedCount == 0 || nextHeight <= retainedCount || period == m.private.releasePeriod {
		return
	}
	m.private.releasePeriod = period
	if height, err := w.ReleaseBlocks(nextHeight - retainedCount); err != nil {
		m.options.Logger.Warn("pruning is suspended until the outbox can be synced", "error", err)
	} else {
		m.private.outboxHeight.Store(height)
	}
}

func (m *Member) closePrivateHalf() error {
	m.private.mutex.Lock()
	defer m.private.mutex.Unlock()
	if w := m.Writer(); w != nil {
		return errors.Join(w.Close(), m.closeArchives())
	}
	return m.closeArchives()
}

// GetDirectory returns the data directory, whose operations wait for the gate.
func (m *Member) GetDirectory() vfs.FS { return m.options.Directory }
