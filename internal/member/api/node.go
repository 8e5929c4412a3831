package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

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
	Changed() <-chan struct{}

	// The next three return nil until the component is open, and GetFailure the cause.
	Writer() *writer.Writer
	Received() *inbox.Scanner
	Sent() *inbox.Scanner
	GetFailure(alarmKind string) error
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
func (s *Service) checkOpen(components component) error {
	var name, alarmKind string
	switch {
	case components&componentOutbox != 0 && s.node.Writer() == nil:
		name, alarmKind = "the outbox", member.AlarmOutbox
	case components&componentSent != 0 && s.node.Sent() == nil:
		name, alarmKind = "the archive of sent records", member.AlarmSentArchive
	case components&componentReceived != 0 && s.node.Received() == nil:
		name, alarmKind = "the inbox", member.AlarmInbox
	default:
		return nil
	}
	return fmt.Errorf("%s is not open: %w", name, cmp.Or(s.node.GetFailure(alarmKind), errStarting))
}

// waitUntilOpen fails with status 503 unless all of components are open, or open soon.
func (s *Service) waitUntilOpen(r *request, components component) error {
	switch err := s.checkOpen(components); {
	case errors.Is(err, errStarting):
		return s.waitForCheck(r, func() error { return s.checkOpen(components) })
	case err != nil:
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

// listScanners returns the open scanners among components.
func (s *Service) listScanners(components component) (scanners []*inbox.Scanner) {
	if scanner := s.node.Received(); scanner != nil && components&componentReceived != 0 {
		scanners = append(scanners, scanner)
	}
	if scanner := s.node.Sent(); scanner != nil && components&componentSent != 0 {
		scanners = append(scanners, scanner)
	}
	return scanners
}

func (s *Service) mergeArchives(components component) archive.Reader {
	return archive.Merge(convertSlice(s.listScanners(components), func(scanner *inbox.Scanner) *archive.Archive { return scanner.Archive })...)
}
