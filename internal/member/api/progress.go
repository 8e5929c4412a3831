package api

import (
	"errors"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// stateUnknown is the state of an ID that is no submission of this member.
const stateUnknown = writer.State(client.StateUnknown)

func (v nodeView) findStatus(id ledger.Hash) (writer.Status, error) {
	status, err := v.node.Writer().GetStatus(id)
	if errors.Is(err, writer.ErrNotFound) {
		return writer.Status{ID: id, RecordID: id, State: stateUnknown}, nil
	}
	return status, err
}

// newProgressAnswer returns an answer about statuses that lacks only its value.
func newProgressAnswer(statuses ...writer.Status) answer {
	result := answer{validity: validUnlessForked}
	for _, status := range statuses {
		if status.State == stateUnknown {
			result.validity = validIfCurrent
		} else if !status.State.IsFinal() {
			result.validity, result.isAwaited = min(result.validity, validUnlessCatchingUp), true
		}
	}
	return result
}

func (h submissionHandler) getEntry(r *request) error {
	id := r.parseID()
	return h.serveRead(r, h.newRecordSource(componentOutbox|componentSent), func() (answer, error) {
		status, err := h.findStatus(id)
		if status.State == stateUnknown {
			return answer{}, newError(http.StatusNotFound, "id %s is not in this node's outbox; GET /v1/entries/{id}/receipt finds any saved entry", id)
		}
		result := newProgressAnswer(status)
		result.value = convertStatus(status)
		return result, err
	})
}

func (h submissionHandler) getBatchStatus(r *request) error {
	var body client.BatchStatusRequest
	if err := r.readJSON(&body); err != nil {
		return err
	}
	if len(body.IDs) > client.MaxBatchItemCount {
		return newError(http.StatusRequestEntityTooLarge, "ids has %d elements, limit is %d", len(body.IDs), client.MaxBatchItemCount)
	}
	return h.serveRead(r, h.newRecordSource(componentOutbox|componentSent), func() (answer, error) {
		var statuses []writer.Status
		for _, id := range gate.All(body.IDs) {
			status, err := h.findStatus(id)
			if err != nil {
				return answer{}, err
			}
			statuses = append(statuses, status)
		}
		result := newProgressAnswer(statuses...)
		result.value = newStatusList(statuses)
		return result, nil
	})
}

func newStatusList(statuses []writer.Status) jsonStream {
	return newListStream("statuses", convertSlice(statuses, func(status writer.Status) client.EntryStatus {
		converted := convertStatus(status)
		if isPacked(status.RecordID, status.EntryIDs) {
			converted.EntryIDs = nil
		}
		return converted
	}))
}
