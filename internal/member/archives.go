package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/ledger"
)

// AlarmSentArchive means that sent records cannot be archived. Queued entries are still sent.
const AlarmSentArchive = "sent_archive"

const archiveRetryInterval = time.Second

// archiveSlot holds one of a member's two archives once it is open.
type archiveSlot struct {
	directoryName, alarmKind string
	open                     func(inbox.Options) (*inbox.Scanner, error)
	// needsWriter means that a scan calls the writer.
	needsWriter bool
	outbox      *inbox.OutboxState
	scanner     atomic.Pointer[inbox.Scanner]
}

type archiveSlots struct{ received, sent archiveSlot }

// OpenArchives opens the archives of received and sent records. A member that has them
// calls it once, before OpenPrivateHalf. A failure only raises an alarm.
func (m *Member) OpenArchives() {
	m.private.archives.Store(&archiveSlots{
		received: archiveSlot{directoryName: "inbox", alarmKind: AlarmInbox, open: inbox.OpenReceived},
		sent:     archiveSlot{directoryName: "sent", alarmKind: AlarmSentArchive, open: inbox.OpenSent, needsWriter: true, outbox: m.inspectOutbox()},
	})
	for _, slot := range m.listArchiveSlots() {
		m.prepareScanner(slot)
	}
}

// inspectOutbox precedes the creation of the outbox. OpenPrivateHalf reports an unreadable one.
func (m *Member) inspectOutbox() *inbox.OutboxState {
	host := m.options.Host
	startTime := host.Now()
	state := &inbox.OutboxState{
		GetStartTime:     func() time.Time { return host.WallTime().Add(m.Node.GetHealth().ClockOffset + startTime - host.Now()) },
		HadRecordAtStart: func(id ledger.Hash) (bool, error) { return m.Writer().HadRecordAtStart(id) },
		IsIncomplete:     func() bool { return m.Writer().IsIncomplete() },
		ClearIncomplete:  func() error { return m.Writer().ClearIncomplete() },
		DescribeLoss:     func() (uint64, bool) { return m.Writer().DescribeLoss() },
		CreateLog:        func() error { return m.Writer().CreateLog() },
		HasRecord:        func(id ledger.Hash) (bool, error) { return m.Writer().HasRecord(id) },
		FindAbsence:      func(height uint64) (uint64, bool) { return m.Writer().FindAbsence(height) },
	}
	if directory, err := m.options.Directory.Sub(outboxDirectoryName); err == nil {
		names, err := directory.List()
		state.Directory, state.IsNew = directory, err == nil && !slices.Contains(names, "log")
	}
	return state
}

func (m *Member) listArchiveSlots() []*archiveSlot {
	if slots := m.private.archives.Load(); slots != nil {
		return []*archiveSlot{&slots.received, &slots.sent}
	}
	return nil
}

// prepareScanner opens slot's archive if necessary. It returns nil unless a scan can run.
func (m *Member) prepareScanner(slot *archiveSlot) *inbox.Scanner {
	if slot.scanner.Load() == nil {
		if slot.needsWriter && m.machines != nil && !m.machines.inspectOutbox(slot.outbox) {
			return nil
		}
		m.ReportFailure(slot.alarmKind, m.openScanner(slot))
	}
	if slot.needsWriter && m.Writer() == nil {
		return nil
	}
	return slot.scanner.Load()
}

func (m *Member) openScanner(slot *archiveSlot) error {
	o := m.options
	directory, err := o.Directory.Sub(slot.directoryName)
	if err != nil {
		return err
	}
	options := inbox.Options{FS: directory, Ledger: m.Store(), Genesis: o.Genesis, Keyring: o.Keyring, Logger: o.Logger, Outbox: slot.outbox, ApplyPruneLimit: m.applyPruneLimit}
	if slot.needsWriter {
		options.FindOwnEntries = func(block *ledger.Block) ([]archive.OwnEntry, error) { return m.Writer().FindOwnEntries(block) }
		options.GetScanLimit = func() uint64 { return m.Writer().GetKnownHeight() }
		options.ListLostSecretRanges = func() ([]archive.Gap, error) { return m.Writer().ListLostSecretRanges() }
	}
	scanner, err := slot.open(options)
	if err != nil {
		return fmt.Errorf("open directory %q: %w", slot.directoryName, err)
	}
	slot.scanner.Store(scanner)
	return nil
}

// RunArchiveLoops keeps the archives current until ctx ends, and opens one that has failed to open.
func (m *Member) RunArchiveLoops(ctx context.Context) {
	var loops sync.WaitGroup
	for _, slot := range m.listArchiveSlots() {
		loops.Go(func() {
			for m.prepareScanner(slot) == nil {
				select {
				case <-ctx.Done():
					return
				case <-m.Changed():
				case <-time.After(archiveRetryInterval):
				}
			}
			slot.scanner.Load().Run(ctx, m.Changed)
		})
	}
	loops.Wait()
}

// ScanArchives does one step of RunArchiveLoops, for a single-threaded environment.
func (m *Member) ScanArchives() (err error) {
	for _, slot := range m.listArchiveSlots() {
		if scanner := m.prepareScanner(slot); scanner != nil {
			_, scanErr := scanner.ScanBlocks()
			err = errors.Join(err, scanErr)
		}
	}
	return err
}

// Received returns the archive of received records, or nil before it is open.
func (m *Member) Received() *inbox.Scanner {
	if slots := m.private.archives.Load(); slots != nil {
		return slots.received.scanner.Load()
	}
	return nil
}

// Sent returns the archive of sent records, or nil before it is open.
func (m *Member) Sent() *inbox.Scanner {
	if slots := m.private.archives.Load(); slots != nil {
		return slots.sent.scanner.Load()
	}
	return nil
}

func (m *Member) getSentArchive() *archive.Archive {
	if scanner := m.Sent(); scanner != nil {
		return scanner.Archive
	}
	return nil
}

// getArchivedHeight returns the highest height that no archive needs. It is 0 until both are open.
func (m *Member) getArchivedHeight() uint64 {
	height := uint64(math.MaxUint64)
	for _, slot := range m.listArchiveSlots() {
		scanner := slot.scanner.Load()
		if scanner == nil {
			return 0
		}
		height = min(height, scanner.GetPruneLimit())
	}
	return height
}

func (m *Member) closeArchives() (err error) {
	for _, slot := range m.listArchiveSlots() {
		if scanner := slot.scanner.Load(); scanner != nil {
			err = errors.Join(err, scanner.Close())
		}
	}
	return err
}
