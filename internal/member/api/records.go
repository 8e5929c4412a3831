package api

// The saved records: inbox, timeline and single records.

import (
	"cmp"
	"errors"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) readInbox(r *request) error {
	query := r.parseRecordQuery("author")
	query.Filter.Direction = client.DirectionReceived
	return s.serveRecords(r, query)
}

func (s *Service) readTimeline(r *request) error {
	return s.serveRecords(r, r.parseRecordQuery("counterparty"))
}

func (s *Service) serveRecords(r *request, query client.RecordQuery) error {
	search := s.newRecordSearch(query.Filter)
	cursor, err := archive.ParseCursor(selectCursor(query))
	if err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	search.query.Cursor, search.query.IsDescending = cursor, query.Before != ""
	if query.Before != "" && query.Before != client.InboxEnd && cursor.Height == 0 {
		search.query.Cursor.Index = 1 // To a descending search, the zero cursor means the end.
	}
	return s.serveRead(r, s.newRecordSource(search.components), func() (answer, error) {
		page := s.newRecordPage(search.components, cmp.Or(query.Before, cursor.String()))
		if query.ShouldCount {
			count, err := search.countRecords(r.Context())
			if err != nil {
				return answer{}, err
			}
			page.Count = &count
		}
		isFull, err := s.fillRecordPage(&page, search.listRecords(r.Context()), query.Limit)
		if err != nil {
			return answer{}, err
		}
		return newPageAnswer(page, len(page.Records), isFull && query.Before == "" && !query.ShouldCount)
	})
}

// newRecordPage returns an empty page that states how far the archives have scanned.
func (s *Service) newRecordPage(components component, cursor string) client.RecordPage {
	page := client.RecordPage{Records: []client.Record{}, Cursor: cursor, ScannedHeight: s.store.Tip().Height}
	for _, scanner := range s.listScanners(components) {
		progress := scanner.GetProgress()
		page.ScannedHeight, page.MissedHeight = min(page.ScannedHeight, progress.Height), cmp.Or(page.MissedHeight, progress.MissedHeight)
	}
	return page
}

func (s *Service) fillRecordPage(page *client.RecordPage, records recordSequence, limit int) (isFull bool, _ error) {
	size := 0
	for archived, err := range records {
		var record client.Record
		if err == nil {
			record, err = s.describeRecord(archived)
		}
		if err != nil && len(page.Records) == 0 {
			return false, err
		} else if err != nil {
			break // The next page starts with the unreadable record and reports it.
		}
		page.Records, page.Cursor = append(page.Records, omitPackEntries(record)), record.Cursor
		size += len(record.Body)
		if len(page.Records) == limit || size >= maxPageSize {
			return true, nil
		}
	}
	return false, nil
}

// describeRecord adds what the outbox knows about a sent record.
func (s *Service) describeRecord(archived archive.Record) (client.Record, error) {
	record := client.Record{ID: archived.ID, Direction: client.DirectionReceived}
	if archived.IsSent {
		status, err := s.findOutboxStatus(archived.ID)
		if err != nil {
			return record, err
		}
		record = convertItem(writer.Item{Status: status}, "")
		record.IsPublic, record.Reason, record.Detail = archived.IsPublic, "", ""
	}
	record.State, record.Author, record.IsAuthorKeyRetired = client.StateSaved, archived.Author, archived.IsAuthorKeyRetired
	record.Body, record.EntryIDs, record.Cursor = archived.Body, archived.EntryIDs, archived.Cursor.String()
	record.Height, record.Round, record.Time = archived.Cursor.Height, archived.Round, archived.Time
	return record, nil
}

func (s *Service) getRecord(r *request) error {
	id := r.parseID()
	return s.serveRead(r, s.newRecordSource(componentsAll), func() (answer, error) {
		item, err := s.node.Writer().GetItem(id)
		if !errors.Is(err, writer.ErrNotFound) {
			result := newProgressAnswer(item.Status)
			result.value = convertItem(item, s.node.GetHealth().Name)
			return result, err
		}
		archived, err := s.findArchivedRecord(id)
		if err != nil {
			return answer{}, err
		}
		return newFinalAnswer(s.describeRecord(archived))
	})
}

func (s *Service) findArchivedRecord(id ledger.Hash) (archive.Record, error) {
	record, err := s.mergeArchives(componentsAll).GetRecord(id)
	if errors.Is(err, archive.ErrNotFound) {
		err = newError(http.StatusNotFound, "record %s is neither in this node's outbox nor in its inbox", id)
	}
	return record, err
}
