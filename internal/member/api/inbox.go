package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/inbox"
)

const (
	// scanRetryInterval is the delay after a failed scan of the ledger.
	scanRetryInterval = time.Second
)

// Run scans new blocks for the member's records until ctx is done, and then closes
// the inbox. A failure of the inbox raises an alarm and does not end Run: a node that
// stopped on a record would be identified as its recipient.
func (s *Service) Run(ctx context.Context) error {
	var wasFailing bool
	for ctx.Err() == nil {
		changed := s.options.Node.Changed()
		var retry <-chan time.Time
		hasMore, err := s.inbox.ScanBlocks()
		if err != nil {
			if !wasFailing {
				s.options.Logger.Warn("inbox scan failed; GET /v1/health has the cause")
			}
			changed, retry = nil, time.After(scanRetryInterval)
		}
		if wasFailing = err != nil; hasMore {
			continue
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return s.inbox.Close()
}

// parseInboxCursor returns the value of the parameter before or after.
func parseInboxCursor(query url.Values) (inbox.Cursor, error) {
	name := "after"
	switch {
	case query.Has("before") && query.Has("after"):
		return inbox.Cursor{}, newError(http.StatusBadRequest, "parameters after and before are both set, expected at most one")
	case query.Get("before") == client.InboxEnd:
		return inbox.Cursor{Height: math.MaxUint64}, nil
	case query.Has("before"):
		name = "before"
	}
	cursor, err := inbox.ParseCursor(query.Get(name))
	if err != nil {
		return cursor, newError(http.StatusBadRequest, "%s: %v", name, err)
	}
	return cursor, nil
}

// GetInboxHeight returns the highest height that the inbox has durably scanned.
func (s *Service) GetInboxHeight() uint64 { return s.inbox.GetDurableHeight() }

func (s *Service) readInbox(r *request) error {
	cursor, err := parseInboxCursor(r.query)
	if err != nil {
		return err
	}
	readPage, limit := s.inbox.ReadPage, r.parseLimit()
	if r.query.Has("before") {
		readPage = s.inbox.ReadPageBefore
	}
	return s.serveRead(r, s.newInboxSource(), func() (answer, error) {
		page, err := readPage(cursor, limit, maxPageSize)
		if scanErr := s.inbox.GetProgress().Err; scanErr != nil {
			err = newError(http.StatusServiceUnavailable, "inbox is stalled: %v", scanErr)
		}
		isFinal := !r.query.Has("before") && isPageFull(page, limit)
		return answer{value: page, certainty: selectCertainty(isFinal, ifCurrent), isAwaited: len(page.Records) == 0}, err
	})
}

func isPageFull(page client.InboxPage, limit int) bool {
	size := 0
	for _, record := range page.Records {
		size += len(record.Body)
	}
	return len(page.Records) == limit || size >= maxPageSize
}

func (s *Service) listInboxAlarms() []client.Alarm {
	var alarms []client.Alarm
	progress := s.inbox.GetProgress()
	if progress.Err != nil {
		alarms = append(alarms, client.Alarm{Kind: "inbox_stalled", Message: progress.Err.Error()})
	}
	if progress.MissedHeight > 0 {
		alarms = append(alarms, client.Alarm{Kind: "inbox_gap", Message: fmt.Sprintf(
			"blocks from height %d were pruned before the inbox scanned them; fetch the ledger again without retention to recover their records", progress.MissedHeight)})
	}
	return alarms
}
