package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// Node is the part of member.Member that a Service exposes.
type Node interface {
	Store() *store.Store
	GetHealth() public.Health
	GetCurrentTip() (ledger.Tip, error)
	NewReadBarrier() public.ReadBarrier
	CheckCaughtUp(public.ReadBarrier) error
	CheckTipCurrent(public.ReadBarrier) error
	GetBarrierTime(public.ReadBarrier) time.Time
	Changed() <-chan struct{}

	// The next three return nil until the component is open, and GetFailure the cause.
	Writer() *writer.Writer
	Received() *inbox.Scanner
	Sent() *inbox.Scanner
	GetFailure(alarmKind string) error
}

// nodeView reads the node's stores as they are, even if they are behind the ledger.
type nodeView struct {
	node  Node
	store *store.Store
}

// component is a set of the node's private stores. Each can fail to open by itself.
type component int

const (
	componentOutbox component = 1 << iota
	componentReceived
	componentSent
	componentsAll = componentOutbox | componentReceived | componentSent
)

var errStarting = errors.New("the node is starting")

// checkOpen fails unless all of components are open.
func (v nodeView) checkOpen(components component) error {
	var name, alarmKind string
	switch {
	case components&componentOutbox != 0 && v.node.Writer() == nil:
		name, alarmKind = "the outbox", member.AlarmOutbox
	case components&componentSent != 0 && v.node.Sent() == nil:
		name, alarmKind = "the archive of sent records", member.AlarmSentArchive
	case components&componentReceived != 0 && v.node.Received() == nil:
		name, alarmKind = "the inbox", member.AlarmInbox
	default:
		return nil
	}
	return fmt.Errorf("%s is not open: %w", name, cmp.Or(v.node.GetFailure(alarmKind), errStarting))
}

// listScanners returns the open scanners among components.
func (v nodeView) listScanners(components component) (scanners []*inbox.Scanner) {
	if scanner := v.node.Received(); scanner != nil && components&componentReceived != 0 {
		scanners = append(scanners, scanner)
	}
	if scanner := v.node.Sent(); scanner != nil && components&componentSent != 0 {
		scanners = append(scanners, scanner)
	}
	return scanners
}

func (v nodeView) mergeArchives(components component) archive.Reader {
	return archive.Merge(convertSlice(v.listScanners(components), func(scanner *inbox.Scanner) *archive.Archive { return scanner.Archive })...)
}

func (v nodeView) readBlock(height uint64) (*ledger.Block, error) {
	if verified := v.store.Tip().Height; height == 0 || height > verified {
		return nil, newError(http.StatusNotFound, "height %d does not exist; heights start at 1 and this node has verified up to %d", height, verified)
	}
	if first := v.store.FirstHeight(); height < first {
		return nil, newError(http.StatusGone, "height %d is not retained; this node's first block has height %d", height, first)
	}
	return v.store.ReadBlock(height)
}

func (v nodeView) findArchivedRecord(id ledger.Hash) (archive.SavedRecord, error) {
	record, err := v.mergeArchives(componentsAll).GetRecord(id)
	if errors.Is(err, archive.ErrNotFound) {
		err = newError(http.StatusNotFound, "record %s is neither in this node's outbox nor in its inbox%s", id, v.describeUnsearchedBlocks(componentsAll))
	}
	return record, err
}
