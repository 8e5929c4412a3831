package api

// The fields that the pages of the inbox, the outbox and the timeline share.

import (
	"cmp"
	"context"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/archive/textindex"
)

// recordCounter counts the matches of a filter.
type recordCounter interface {
	countRecords(context.Context) (int, error)
	countOlderRecords(context.Context, client.Record) (int, error)
}

// getScannedHeight returns the height that all open archives among components have scanned.
func (v nodeView) getScannedHeight(components component) uint64 {
	height := v.store.Tip().Height
	for index, scanner := range v.listScanners(components) {
		if scanned := scanner.GetProgress().Height; index == 0 || scanned < height {
			height = scanned
		}
	}
	return height
}

// newRecordPage returns a page without records.
func (v nodeView) newRecordPage(components component, cursor string, omissions []client.Omission) client.RecordPage {
	return client.RecordPage{Records: []client.Record{}, Cursor: cursor, Omissions: omissions, ScannedHeight: v.getScannedHeight(components)}
}

// completePage adds the omissions, the positions of matches and the counts to a page with its records.
func completePage(ctx context.Context, page *client.RecordPage, query client.RecordQuery, counter recordCounter, omissions []client.Omission) error {
	page.Omissions = append(page.Omissions, omissions...)
	for _, omission := range omissions {
		if omission.Kind == client.OmissionUnscannedBlocks {
			page.MissedHeight = cmp.Or(page.MissedHeight, omission.FirstHeight)
		}
	}
	if query.Filter.Text != "" {
		matcher := textindex.NewMatcher(query.Filter.Text)
		for index, record := range gate.All(page.Records) {
			matches := matcher.FindMatches(record.Body, client.MaxMatchCount)
			page.Records[index].Matches = convertSlice(matches, func(match textindex.Range) client.ByteRange { return client.ByteRange(match) })
		}
	}
	if !query.ShouldCount {
		return nil
	}
	count, err := counter.countRecords(ctx)
	if err != nil {
		return err
	}
	olderCount, length := 0, len(page.Records)
	switch {
	case query.Before == client.InboxEnd || query.After != "" && length == 0:
		olderCount = max(count-length, 0)
	case query.After != "":
		olderCount, err = counter.countOlderRecords(ctx, page.Records[0])
	case query.Before != "" && length > 0:
		olderCount, err = counter.countOlderRecords(ctx, page.Records[length-1])
	}
	page.Count, page.OlderCount = &count, &olderCount
	return err
}
