package api

import (
	"errors"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) getEntry(w http.ResponseWriter, r *http.Request) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	statuses, err := s.waitForStatuses(r, []ledger.Hash{id})
	if err != nil {
		return err
	}
	if statuses[0].State == client.StateUnknown {
		return newError(http.StatusNotFound, "id %s is not in this node's outbox; GET /v1/entries/{id}/receipt finds any saved entry", id)
	}
	return s.writeJSON(w, http.StatusOK, statuses[0])
}

func (s *Service) getBatchStatus(w http.ResponseWriter, r *http.Request) error {
	var request client.BatchStatusRequest
	if err := s.readJSON(w, r, &request); err != nil {
		return err
	}
	if len(request.IDs) > client.MaxBatchItemCount {
		return newError(http.StatusRequestEntityTooLarge, "ids has %d elements, limit is %d", len(request.IDs), client.MaxBatchItemCount)
	}
	statuses, err := s.waitForStatuses(r, request.IDs)
	if err != nil {
		return err
	}
	return writeJSONList(s, w, http.StatusOK, "statuses", statuses)
}

// waitForStatuses returns the statuses of ids once none is pending, or when the
// request's wait parameter has elapsed.
func (s *Service) waitForStatuses(r *http.Request, ids []ledger.Hash) ([]client.EntryStatus, error) {
	wait, err := parseWait(r)
	if err != nil {
		return nil, err
	}
	// While waiting, statuses holds the prefix of ids whose state is final.
	statuses := make([]client.EntryStatus, 0, len(ids))
	extendStatuses := func(includePending bool) (bool, error) {
		for _, id := range ids[len(statuses):] {
			status, err := s.findStatus(id)
			isFinal := status.State == client.StateSaved || status.State == client.StateUnknown
			if err != nil || (!isFinal && !includePending) {
				return false, err
			}
			statuses = append(statuses, status)
		}
		return true, nil
	}
	if err := s.waitUntil(r.Context(), wait, s.options.Node.Changed, func() (bool, error) { return extendStatuses(false) }); err != nil {
		return nil, err
	}
	_, err = extendStatuses(true)
	return statuses, err
}

// findStatus consults only the outbox. The ledger cannot replace it: the first entry
// of a record may be saved while the others were lost with the outbox.
func (s *Service) findStatus(id ledger.Hash) (client.EntryStatus, error) {
	s.pause()
	status, err := s.writer.GetStatus(id)
	if errors.Is(err, writer.ErrNotFound) {
		return client.EntryStatus{ID: id, State: client.StateUnknown}, nil
	}
	return convertStatus(status), err
}
