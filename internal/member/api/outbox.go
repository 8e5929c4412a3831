package api

import (
	"cmp"
	"context"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
)

func (h recordHandler) readOutbox(r *request) error {
	query := r.parseRecordQuery("to")
	if err := h.checkCounterparty(r, "to"); err != nil {
		return err
	}
	query.Filter.Direction = client.DirectionSent
	includesSaved := query.Filter.State == "" || query.Filter.State == client.StateSaved
	list := outboxList{h.node.Writer(), writer.Filter{
		State: writer.State(query.Filter.State), Query: query.Filter.Text, Recipient: query.Filter.Counterparty,
		Since: query.Filter.Since, Until: query.Filter.Until, Cursor: selectCursor(query), IsDescending: query.Before != "", Limit: query.Limit,
	}}
	from := h.newOutboxSource(includesSaved)
	return h.serveRead(r, from, func() (answer, error) {
		page := h.newRecordPage(componentSent, cmp.Or(query.After, query.Before), listStaleOmission(r, from))
		listed, err := list.outbox.ListItems(r.Context(), list.filter)
		if err != nil {
			return answer{}, err
		}
		if len(listed.Items) > 0 {
			name := h.node.GetHealth().Name
			page.Cursor = listed.Cursor
			page.Records = convertSlice(listed.Items, func(item writer.Item) client.Record { return omitPackEntries(convertItem(item, name)) })
		}
		var omissions []client.Omission
		if includesSaved {
			omissions, err = h.newRecordSearch(query.Filter).listOmissions(r.Context(), 0, true)
		}
		if err == nil {
			err = completePage(r.Context(), &page, query, list, omissions)
		}
		return answer{value: page}, err
	})
}

// newOutboxSource returns the source for lists of submissions. They describe the node's own
// progress, but the bodies of the saved ones are in an archive. If that does not open, the list has an omission.
func (h recordHandler) newOutboxSource(includesSaved bool) source {
	return source{getChanged: h.node.Changed, checkCurrent: func() error {
		if err := h.checkNotCatchingUp(); err != nil || !includesSaved || h.node.Sent() == nil {
			return err
		}
		return h.checkScanned(componentSent)
	}}
}

// outboxList is the recordCounter of GET /v1/outbox.
type outboxList struct {
	outbox *writer.Writer
	filter writer.Filter
}

func (l outboxList) countRecords(ctx context.Context) (int, error) {
	return l.outbox.CountItems(ctx, l.filter)
}

func (l outboxList) countOlderRecords(ctx context.Context, record client.Record) (int, error) {
	return l.outbox.CountItemsBefore(ctx, l.filter, record.Cursor)
}
