package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/store"
)

// statusCodes classifies the errors of other packages. Any other error is a 500.
var statusCodes = []struct {
	err  error
	code int
}{
	{writer.ErrInvalidRequest, http.StatusBadRequest},
	{writer.ErrConflict, http.StatusConflict},
	{writer.ErrFull, http.StatusTooManyRequests},
	{writer.ErrNotFound, http.StatusNotFound},
	{writer.ErrClosed, http.StatusServiceUnavailable},
	{store.ErrNotFound, http.StatusNotFound},
	{store.ErrPruned, http.StatusGone},
	// The node repairs damage in the background.
	{inbox.ErrDamaged, http.StatusServiceUnavailable},
	{store.ErrCorrupt, http.StatusServiceUnavailable},
}

func newError(statusCode int, format string, arguments ...any) error {
	return &client.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

func convertError(err error) *client.Error {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal
	}
	for _, known := range statusCodes {
		if errors.Is(err, known.err) {
			return &client.Error{StatusCode: known.code, Message: err.Error()}
		}
	}
	return &client.Error{StatusCode: http.StatusInternalServerError, Message: err.Error()}
}

// writeError reports err to the client alone: a log record would show that the
// member was active.
func (s *Service) writeError(w http.ResponseWriter, r *http.Request, err error) {
	refusal := convertError(err)
	if refusal.StatusCode == http.StatusTooManyRequests || refusal.StatusCode == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	if r.ContentLength != 0 {
		// net/http drains an unread request body before it sends the response.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout))
	}
	_ = s.writeJSON(w, refusal.StatusCode, refusal) // A client.Error always has an encoding.
}

// writeJSON fails only if value has no encoding, and has then written nothing.
func (s *Service) writeJSON(w http.ResponseWriter, statusCode int, value any) error {
	s.pause()
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode the response: %w", err)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	s.writeBody(w, append(body, '\n'))
	return nil
}

// writeJSONList is writeJSON for an object whose only field is a long array. It
// encodes one element per slice of work.
func writeJSONList[T any](s *Service, w http.ResponseWriter, statusCode int, field string, elements []T) error {
	body := fmt.Appendf(nil, "{%q:[", field)
	for index, element := range elements {
		s.pause()
		encoded, err := json.Marshal(element)
		if err != nil {
			return fmt.Errorf("encode %s[%d]: %w", field, index, err)
		}
		if index > 0 {
			body = append(body, ',')
		}
		body = append(body, encoded...)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	s.writeBody(w, append(body, "]}\n"...))
	return nil
}

// writeBody reports whether the connection accepted body within transferTimeout.
func (s *Service) writeBody(w http.ResponseWriter, body []byte) bool {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	for slice := range slices.Chunk(body, transferSliceSize) {
		s.pause()
		if _, err := w.Write(slice); err != nil {
			return false
		}
	}
	return true
}
