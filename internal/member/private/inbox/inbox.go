// Package inbox scans a member's own copy of the ledger for the records that it has received
// and those that it has sent, and stores them in one archive each. It never uses the network.
//
// An archive is a deterministic function of the ledger, the member's keys and its blocked senders. The exceptions are
// public entries and records without an author secret, which only the outbox can recognize.
package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// retryInterval is the longest time between two scans, and the delay after a failed one.
const retryInterval = time.Second

// Ledger is the part of *store.Store that a scanner reads.
type Ledger interface {
	archive.Ledger
	FindEntry(id ledger.Hash) (store.Location, bool, error)
}

// Options configures a Scanner.
type Options struct {
	// FS is the archive's directory. The caller closes it.
	FS      vfs.FS
	Ledger  Ledger
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// Logger may be nil. It never receives an ID, a name or a height.
	Logger *slog.Logger
	// FindOwnEntries, which may be nil, returns the entries of block that the outbox knows.
	// Only ScanBlocks of a scanner from OpenSent calls it.
	FindOwnEntries func(block *ledger.Block) ([]archive.OwnEntry, error)
	// ListLostSecretRanges, which may be nil, is the method of writer.Writer. Only ScanBlocks calls it.
	ListLostSecretRanges func() ([]archive.Gap, error)
	// GetScanLimit, which may be nil, returns the last block that may be scanned yet.
	GetScanLimit func() uint64
	// Outbox, which may be nil, lets a scanner from OpenSent detect lost submissions.
	Outbox *OutboxState
	// ApplyPruneLimit, which may be nil, puts Scanner.GetPruneLimit into effect, or 0 while the scanner
	// is being opened. It returns the height up to which blocks may have been pruned under an earlier limit.
	ApplyPruneLimit func() (prunedHeight uint64)
}

// OutboxState describes the outbox at the start of this process.
type OutboxState struct {
	// IsNew means that it had no log, which the first submission creates.
	IsNew bool
	// Directory, which may be nil, is that of the outbox.
	Directory vfs.FS
	// GetStartTime returns the ledger time of that start.
	GetStartTime func() time.Time
	// HadRecordAtStart reports whether it had the submission of the saved record id.
	HadRecordAtStart func(id ledger.Hash) (bool, error)
	// IsIncomplete and ClearIncomplete, which may both be nil, are the methods of outbox.Outbox.
	IsIncomplete    func() bool
	ClearIncomplete func() error
	// DescribeLoss, which may be nil, is the method of writer.Writer.
	DescribeLoss func() (firstHeight uint64, mayBeMoved bool)
	// CreateLog, HasRecord and FindAbsence, which may all be nil, are the methods of writer.Writer.
	CreateLog   func() error
	HasRecord   func(id ledger.Hash) (bool, error)
	FindAbsence func(height uint64) (firstHeight uint64, hadOtherNode bool)
}

// Scanner fills an archive. One goroutine calls Run or ScanBlocks, and then Close.
type Scanner struct {
	*archive.Archive

	options Options
	isSent  bool
	// roster is in force for the next height to be scanned, or nil.
	roster     *roster
	membership *membership
	downtime   downtime
	// lostSecretRanges is the latest result of Options.ListLostSecretRanges.
	lostSecretRanges []archive.Gap
	// foreignAbsenceHeight is the first block of the latest absence with a record of another node.
	foreignAbsenceHeight uint64
	// dismissedHeight is the argument of DismissOutboxLoss.
	dismissedHeight atomic.Uint64
	// isRebuildStarting keeps all blocks until Reset has lowered the durable height.
	isRebuildStarting atomic.Bool
	// importer is not nil while the directory holds an inbox of version 1.
	importer *importer
	// ownName is the name of the member, or "" before its admission.
	ownName string
	// isOutboxVerified means that inferOutboxGap has found every archived record in the outbox.
	isOutboxVerified bool
	// lossCopy is nil until restoreReportedLoss has read it.
	lossCopy  *reportedLoss
	blocklist blocklist
	// recentRecipients holds the seal keys that opened entries of the outbox, latest first.
	recentRecipients []ledger.PublicKey
}

// OpenReceived opens or creates the archive of the records that are sealed to the member.
func OpenReceived(options Options) (*Scanner, error) { return openScanner(options, false) }

// OpenSent opens or creates the archive of the member's own records and public entries.
func OpenSent(options Options) (*Scanner, error) { return openScanner(options, true) }

func openScanner(options Options, isSent bool) (s *Scanner, err error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s = &Scanner{options: options, isSent: isSent}
	if err := s.blocklist.load(options.FS); err != nil {
		return nil, err
	}
	s.importer, err = findVersion1Inbox(options)
	if err != nil {
		return nil, err
	}
	s.traceMembership()
	if tip := options.Ledger.Tip(); tip.Height >= max(options.Ledger.FirstHeight(), 1) {
		s.downtime.storedHeight = tip.Height + inFlightRoundCount
	}
	s.ignoreImportedBlocks()
	archiveOptions := archive.Options{FS: options.FS, Ledger: options.Ledger, Genesis: options.Genesis, IsSent: isSent, IsImporting: s.importer != nil}
	s.Archive, err = archive.Open(archiveOptions)
	if errors.Is(err, archive.ErrDamaged) {
		if err := s.replaceCommitFile(archiveOptions); err != nil {
			return nil, s.explainDamage(err)
		}
		s.Archive, err = archive.Open(archiveOptions)
	}
	if err != nil {
		return nil, s.explainDamage(err)
	}
	s.SetAdmissionHeight(s.membership.admissionHeight)
	s.downtime.isOutboxRemoved = options.Outbox != nil && options.Outbox.IsNew && s.GetProgress().RecordCount > 0
	s.downtime.firstHeight = s.GetCoverage().Height + 1
	return s, nil
}

func (s *Scanner) getDirectoryName() string {
	if s.isSent {
		return "sent"
	}
	return "inbox"
}

// explainDamage adds the remedy to damage that the scanner cannot repair.
func (s *Scanner) explainDamage(err error) error {
	if !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w; the node rebuilds it only if it has all its blocks and keys: restore the directory %q from a backup, or move it away to start again at height %d",
		err, s.getDirectoryName(), s.options.Ledger.FirstHeight())
}

// Run scans new blocks until ctx is done. getChanged returns a channel that is closed at the
// next change of the ledger. A failure raises an alarm and does not end Run: a node that stopped
// on a record would be identified as its author or recipient.
func (s *Scanner) Run(ctx context.Context, getChanged func() <-chan struct{}) {
	for wasFailing := false; ctx.Err() == nil; {
		changed := getChanged()
		hasMore, err := s.ScanBlocks()
		if err != nil {
			changed = nil
			if !wasFailing {
				s.options.Logger.Warn("scan of the ledger failed; GET /v1/health has the cause", "directory", s.getDirectoryName())
			}
		}
		wasFailing = err != nil
		if hasMore {
			continue
		}
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
}

// GetPruneLimit returns the highest height that the archive does not need. It never blocks.
func (s *Scanner) GetPruneLimit() uint64 {
	if s.isRebuildStarting.Load() {
		return 0
	}
	return s.GetDurableHeight()
}

// GetTimeline returns the times of the rounds of the ledger copy.
func (s *Scanner) GetTimeline() ledger.Timeline {
	return ledger.NewTimeline(s.options.Genesis, s.options.Ledger.GetTransitions(s.options.Ledger.Tip().Height))
}

// ListAlarms returns the conditions that need the operator. It never waits for the disk.
func (s *Scanner) ListAlarms() (alarms []client.Alarm) {
	addAlarm := func(kind string, cause any) {
		alarms = append(alarms, client.Alarm{Kind: kind, Message: fmt.Sprintf("%s: %v", s.getDirectoryName(), cause)})
	}
	progress := s.GetProgress()
	if progress.Err != nil {
		addAlarm("inbox_stalled", progress.Err)
	} else if damage := s.GetDamage(); damage != nil {
		addAlarm("inbox_damaged", fmt.Sprintf("%v; restore the directory from a backup", damage))
	}
	gaps := s.GetGaps()
	unscanned := gaps[archive.GapInitial]
	unscanned.Extend(gaps[archive.GapPruned])
	if unscanned.LastHeight > 0 {
		addAlarm("inbox_gap", fmt.Sprintf("records between heights %d and %d may be missing, and the node lacks those blocks; restore the directory from a backup, or fetch the ledger again without retention or checkpoint",
			unscanned.FirstHeight, unscanned.LastHeight))
	}
	return alarms
}
