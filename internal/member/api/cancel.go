package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"meridian.example/meridian/internal/member/private/writer"
)

func (h submissionHandler) cancelEntry(r *request) error {
	id := r.parseID()
	if r.parseErr != nil {
		return r.parseErr
	}
	status, err := h.node.Writer().Cancel(id)
	if errors.Is(err, writer.ErrNotFound) {
		// The outbox may have been lost, and the submission not yet found in the ledger.
		return h.serveRead(r, h.newRecordSource(componentOutbox|componentSent), func() (answer, error) {
			saved, findErr := h.findStatus(id)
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
