package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// recordHandler lists and searches the records that the member sent or received.
type recordHandler struct{ freshReader }

func (h recordHandler) readInbox(r *request) error {
	return h.serveRecords(r, "author", client.DirectionReceived)
}

func (h recordHandler) readTimeline(r *request) error { return h.serveRecords(r, "counterparty", "") }

func (h recordHandler) serveRecords(r *request, counterpartyName string, direction client.Direction) error {
	page, err := h.readRecordPage(r, counterpartyName, direction)
	if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, page)
}

// readRecordPage takes an empty direction from the request.
func (h recordHandler) readRecordPage(r *request, counterpartyName string, direction client.Direction) (page client.RecordPage, _ error) {
	query, isFollowing := r.parseRecordQuery(counterpartyName), r.parseBool("follow")
	query.Filter.Direction = cmp.Or(direction, query.Filter.Direction)
	if err := h.checkCounterparty(r, counterpartyName); err != nil {
		return page, err
	}
	search := h.newRecordSearch(query.Filter)
	cursor, err := archive.ParseCursor(selectCursor(query))
	if err != nil {
		return page, newError(http.StatusBadRequest, "%v", err)
	}
	search.query.Cursor, search.query.IsDescending = cursor, query.Before != ""
	if query.Before != "" && query.Before != client.InboxEnd && cursor.Height == 0 {
		search.query.Cursor.Index = 1 // To a descending search, the zero cursor means the end.
	}
	var minHeight uint64
	if query.Before == "" && !query.ShouldCount {
		minHeight = cursor.Height // A follower is not told of a gap for ever.
	}
	from := h.newRecordSource(search.components)
	if r.query.Has("wait") {
		search.holds.minBlockCount = followerHoldBlockCount
	} else {
		from = search.waitForShortHolds(r, from)
	}
	_, err = h.readPage(r, from, query.After != "", func(lastHeight uint64) (_ answer, firstHeight uint64, _ error) {
		page = h.newRecordPage(search.components, cmp.Or(query.Before, cursor.String()), listStaleOmission(r, from))
		page.ScannedHeight = min(page.ScannedHeight, lastHeight)
		// All sources end at one height, so that the page's cursor skips nothing.
		search.query.End = archive.Cursor{Height: page.ScannedHeight + 1}
		isFull, err := h.fillRecordPage(&page, search.listRecords(r.Context()), query.Limit)
		if err == nil && query.Filter.Direction == "" {
			err = h.addOwnRecipients(page.Records)
		}
		if err != nil {
			return answer{}, 0, err
		}
		omissions, err := search.listOmissions(r.Context(), minHeight, true)
		if err != nil {
			return answer{}, 0, err
		}
		// A follower asks for the next page anyway, so any page with records serves it like a full one.
		hasSuccessor := isFull || isFollowing && len(page.Records) > 0
		isFinal := hasSuccessor && query.Before == "" && !query.ShouldCount
		if isFinal && isFull { // Held records get later cursors.
			omissions = slices.DeleteFunc(omissions, func(omission client.Omission) bool { return omission.Kind == client.OmissionHeldRecords })
		}
		if err := completePage(r.Context(), &page, query, search, omissions); err != nil {
			return answer{}, 0, err
		}
		if err := search.checkCursorBranch(r.Context(), &page); err != nil {
			return answer{}, 0, err
		}
		result, err := newPageAnswer(page, len(page.Records), isFinal)
		if hasSuccessor {
			result.archivedHeight = must.Get(archive.ParseCursor(page.Cursor)).Height
		}
		if len(page.Records) > 0 {
			firstHeight = must.Get(archive.ParseCursor(page.Records[0].Cursor)).Height
		}
		return result, firstHeight, err
	})
	return page, err
}

func (h recordHandler) fillRecordPage(page *client.RecordPage, records recordSequence, limit int) (isFull bool, _ error) {
	size := 0
	for archived, err := range records {
		var record client.Record
		if err == nil {
			record, err = h.describeRecord(archived)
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

// addOwnRecipients completes the records that the member also sent to itself. A timeline lists each once, as received.
func (h recordHandler) addOwnRecipients(records []client.Record) error {
	name := h.node.GetHealth().Name
	for index, record := range records {
		if record.Direction == client.DirectionReceived && record.Author == name && h.node.Writer() != nil {
			status, err := h.findStatus(record.ID)
			if err != nil {
				return err
			}
			records[index].Recipients = status.Recipients
		}
	}
	return nil
}

// describeRecord adds what the outbox knows about a sent record.
func (h recordHandler) describeRecord(archived archive.SavedRecord) (client.Record, error) {
	record := client.Record{ID: archived.ID, Direction: client.DirectionReceived}
	if archived.IsSent {
		status, err := h.findStatus(archived.ID)
		if err != nil {
			return record, err
		}
		record = convertItem(writer.Item{Status: status}, "")
		record.IsPublic, record.Reason, record.Detail = archived.IsPublic, "", ""
	}
	record.State, record.Author, record.IsAuthorKeyRetired = client.StateSaved, archived.Author, archived.IsAuthorKeyRetired
	record.Body, record.EntryIDs, record.Cursor = archived.Body, archived.EntryIDs, archived.Cursor.String()
	record.Height, record.Round, record.Time = archived.GetCompletion().Height, archived.Round, archived.Time
	record.Fields, record.FollowsGap = client.Fields(archived.Fields), archived.FollowsGap
	if record.SharedBy, record.IsIncomplete = archived.SharedBy, archived.IsIncomplete; record.SharedBy != "" {
		record.EntryIDs = []ledger.Hash{}
	}
	addFile(&record)
	err := h.addLinks(&record)
	return record, err
}

func (h recordHandler) getRecord(r *request) error {
	id := r.parseID()
	return h.serveRead(r, h.newRecordSource(componentsAll), func() (answer, error) {
		item, err := h.node.Writer().GetItem(id)
		if err == nil && len(item.Body) == 0 {
			item.Body, err = h.findLostBody(item.Status)
		}
		if !errors.Is(err, writer.ErrNotFound) {
			result := newProgressAnswer(item.Status)
			record := convertItem(item, h.node.GetHealth().Name)
			if err == nil {
				err = h.addLinks(&record)
			}
			result.value = record
			return result, err
		}
		archived, err := h.findArchivedRecord(id)
		if err != nil {
			return answer{}, err
		}
		record, err := h.describeRecord(archived)
		return answer{value: record, validity: validUnlessForked, archivedHeight: archived.Cursor.Height}, err
	})
}

// findLostBody looks in the archives for a body that the outbox lacks. No submission is empty.
func (h recordHandler) findLostBody(status writer.Status) ([]byte, error) {
	archived, err := h.mergeArchives(componentsAll).GetRecord(status.RecordID)
	if errors.Is(err, archive.ErrNotFound) {
		err = newError(http.StatusGone, `%s is %s, but this node no longer has its body: restore the directory "sent"; GET /v1/entries/{id} has its status`, status.ID, status.State)
	}
	return archived.Body, err
}
