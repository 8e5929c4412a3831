package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
)

func (s *Service) readOutbox(r *request) error {
	query := r.parseRecordQuery("to")
	filter := writer.Filter{
		State: writer.State(query.Filter.State), Query: query.Filter.Text, Recipient: query.Filter.Counterparty,
		Since: query.Filter.Since, Until: query.Filter.Until, Cursor: selectCursor(query), IsDescending: query.Before != "", Limit: query.Limit,
	}
	return s.serveRead(r, s.newOutboxSource(), func() (answer, error) {
		page := s.newRecordPage(componentSent, cmp.Or(query.After, query.Before))
		listed, err := s.node.Writer().ListItems(r.Context(), filter)
		if err == nil && query.ShouldCount {
			page.Count = new(int)
			*page.Count, err = s.node.Writer().CountItems(r.Context(), filter)
		}
		if len(listed.Items) > 0 {
			name := s.node.GetHealth().Name
			page.Cursor = listed.Cursor
			page.Records = convertSlice(listed.Items, func(item writer.Item) client.Record { return omitPackEntries(convertItem(item, name)) })
		}
		return answer{value: page}, err
	})
}

// newOutboxSource returns the source for lists of submissions. They describe the node's own
// progress, but the bodies of the saved ones are in an archive.
func (s *Service) newOutboxSource() source {
	return source{func() error { return cmp.Or(s.checkNotCatchingUp(), s.checkScanned(componentSent)) }, s.node.Changed}
}

func (s *Service) cancelEntry(r *request) error {
	id := r.parseID()
	if r.parseErr != nil {
		return r.parseErr
	}
	status, err := s.node.Writer().Cancel(id)
	if errors.Is(err, writer.ErrNotFound) {
		// The outbox may have been lost, and the submission not yet found in the ledger.
		return s.serveRead(r, s.newRecordSource(componentOutbox|componentSent), func() (answer, error) {
			saved, findErr := s.findStatus(id)
			if findErr == nil && saved.State == writer.StateSaved {
				return answer{}, fmt.Errorf("%w: it is in block %d", writer.ErrNotCancellable, saved.Location.Height)
			}
			return answer{}, cmp.Or(findErr, err)
		})
	} else if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, convertStatus(status))
}
