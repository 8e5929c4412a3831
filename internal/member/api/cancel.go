package api

import (
	"errors"
	"net/http"

	"meridian.example/meridian/internal/member/private/writer"
)

func (h submissionHandler) cancelEntry(r *request) error {
	id := r.parseID()
	if r.parseErr != nil {
		return r.parseErr
	}
	var status writer.Status
	var err error
	cancelSubmission := func() error {
		status, err = h.node.Writer().Cancel(id)
		if errors.Is(err, writer.ErrUnconfirmed) {
			return err
		}
		return nil
	}
	if cancelSubmission() != nil {
		_ = h.waitForCheck(r, cancelSubmission) // err has the result
	}
	if errors.Is(err, writer.ErrUnconfirmed) {
		if behindErr := h.checkCaughtUp(); behindErr != nil {
			return newError(http.StatusServiceUnavailable, "%v; %v", behindErr, err)
		}
	}
	if errors.Is(err, writer.ErrNotFound) {
		// The outbox may have been lost, and the submission not yet found in the ledger.
		return h.serveRead(r, h.newRecordSource(componentOutbox|componentSent), func() (answer, error) {
			status, err := h.node.Writer().Cancel(id)
			return newFinalAnswer(convertStatus(status), err)
		})
	} else if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, convertStatus(status))
}
