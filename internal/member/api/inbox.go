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
	// scanTimeout is how long a read waits for the inbox to reach the verified height.
	scanTimeout = 2 * time.Second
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

func (s *Service) readInbox(w http.ResponseWriter, r *http.Request) error {
	cursor, err := parseInboxCursor(r.URL.Query())
	if err != nil {
		return err
	}
	readPage := s.inbox.ReadPage
	if r.URL.Query().Has("before") {
		readPage = s.inbox.ReadPageBefore
	}
	limit, err := parseLimit(r)
	if err != nil {
		return err
	}
	wait, err := parseWait(r)
	if err != nil {
		return err
	}
	// Later blocks cannot change a full page of oldest-first records.
	page, err := readPage(cursor, limit, maxPageSize)
	if err == nil && !r.URL.Query().Has("before") && isPageFull(page, limit) {
		return s.writeJSON(w, http.StatusOK, page)
	}
	staleErr := s.waitForInbox(r.Context())
	err = s.waitUntil(r.Context(), wait, s.inbox.Changed, func() (bool, error) {
		page, err = readPage(cursor, limit, maxPageSize)
		return len(page.Records) > 0 || staleErr != nil && s.inbox.GetProgress().Err != nil, err
	})
	if wait > 0 && len(page.Records) == 0 && staleErr != nil {
		staleErr = s.waitForInbox(r.Context()) // The node may have caught up meanwhile.
	}
	switch {
	case err != nil:
		return err
	case len(page.Records) == 0 && staleErr != nil:
		// An empty page would claim that there are no further records.
		return staleErr
	}
	return s.writeJSON(w, http.StatusOK, page)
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
