package api

import (
	"errors"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) getEntry(r *request) error {
	id := r.parseID()
	return s.serveRead(r, s.newProgressSource(), func() (answer, error) {
		statuses, result, err := s.readStatuses([]ledger.Hash{id})
		if err != nil {
			return answer{}, err
		} else if statuses[0].State == client.StateUnknown {
			return answer{}, newError(http.StatusNotFound, "id %s is not in this node's outbox; GET /v1/entries/{id}/receipt finds any saved entry", id)
		}
		result.value = statuses[0]
		return result, nil
	})
}

func (s *Service) getBatchStatus(r *request) error {
	var body client.BatchStatusRequest
	if err := r.readJSON(&body); err != nil {
		return err
	}
	if len(body.IDs) > client.MaxBatchItemCount {
		return newError(http.StatusRequestEntityTooLarge, "ids has %d elements, limit is %d", len(body.IDs), client.MaxBatchItemCount)
	}
	return s.serveRead(r, s.newProgressSource(), func() (answer, error) {
		statuses, result, err := s.readStatuses(body.IDs)
		result.value = newStatusList(statuses)
		return result, err
	})
}

// readStatuses also returns an answer that lacks only its value.
func (s *Service) readStatuses(ids []ledger.Hash) ([]client.EntryStatus, answer, error) {
	statuses := make([]client.EntryStatus, 0, len(ids))
	for _, id := range gate.All(ids) {
		status, err := s.findStatus(id)
		if err != nil {
			return nil, answer{}, err
		}
		statuses = append(statuses, status)
	}
	isAwaited := slices.ContainsFunc(statuses, func(status client.EntryStatus) bool { return status.State.IsPending() })
	if slices.ContainsFunc(statuses, func(status client.EntryStatus) bool { return status.State == client.StateUnknown }) {
		return statuses, answer{certainty: ifCurrent, isAwaited: isAwaited}, nil
	}
	return statuses, answer{certainty: selectCertainty(!isAwaited, unlessCatchingUp), isAwaited: isAwaited}, nil
}

// findStatus consults only the outbox. The ledger cannot replace it: the first entry
// of a record may be saved while the others were lost with the outbox.
func (s *Service) findStatus(id ledger.Hash) (client.EntryStatus, error) {
	status, err := s.writer.GetStatus(id)
	if errors.Is(err, writer.ErrNotFound) {
		return client.EntryStatus{ID: id, State: client.StateUnknown}, nil
	}
	return convertStatus(status), err
}

func newStatusList(statuses []client.EntryStatus) longList[client.EntryStatus] {
	return longList[client.EntryStatus]{"statuses", statuses}
}
