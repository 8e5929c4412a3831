package api

import (
	"cmp"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
)

func (h recordHandler) readOutbox(r *request) error {
	query := r.parseRecordQuery("to")
	filter := writer.Filter{
		State: writer.State(query.Filter.State), Query: query.Filter.Text, Recipient: query.Filter.Counterparty,
		Since: query.Filter.Since, Until: query.Filter.Until, Cursor: selectCursor(query), IsDescending: query.Before != "", Limit: query.Limit,
	}
	return h.serveRead(r, h.newOutboxSource(), func() (answer, error) {
		page := h.newRecordPage(componentSent, cmp.Or(query.After, query.Before))
		listed, err := h.node.Writer().ListItems(r.Context(), filter)
		if err == nil && query.ShouldCount {
			page.Count = new(int)
			*page.Count, err = h.node.Writer().CountItems(r.Context(), filter)
		}
		if len(listed.Items) > 0 {
			name := h.node.GetHealth().Name
			page.Cursor = listed.Cursor
			page.Records = convertSlice(listed.Items, func(item writer.Item) client.Record { return omitPackEntries(convertItem(item, name)) })
		}
		return answer{value: page}, err
	})
}

// newOutboxSource returns the source for lists of submissions. They describe the node's own
// progress, but the bodies of the saved ones are in an archive.
func (h recordHandler) newOutboxSource() source {
	return source{func() error { return cmp.Or(h.checkNotCatchingUp(), h.checkScanned(componentSent)) }, h.node.Changed}
}
