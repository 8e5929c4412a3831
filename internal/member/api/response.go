package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/httpserver"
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
	return httpserver.NewError(statusCode, format, arguments...)
}

func convertError(err error) *httpserver.Error {
	if refusal, ok := errors.AsType[*httpserver.Error](err); ok {
		return refusal
	}
	for _, known := range statusCodes {
		if errors.Is(err, known.err) {
			return &httpserver.Error{StatusCode: known.code, Message: err.Error()}
		}
	}
	return &httpserver.Error{StatusCode: http.StatusInternalServerError, Message: err.Error()}
}

// writeError reports err to the client alone: a log line would show that the member
// was active.
func writeError(w http.ResponseWriter, err error) {
	refusal := convertError(err)
	if refusal.StatusCode == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	httpserver.WriteError(w, refusal)
}

// longList is a JSON object whose only field is an array that takes over a millisecond to encode.
type longList[T any] struct {
	field    string
	elements []T
}

func (l longList[T]) encodeJSON() ([]byte, error) {
	body := fmt.Appendf(nil, "{%q:[", l.field)
	for index, element := range gate.All(l.elements) {
		encoded, err := json.Marshal(element)
		if err != nil {
			return nil, fmt.Errorf("encode %s[%d]: %w", l.field, index, err)
		}
		if index > 0 {
			body = append(body, ',')
		}
		body = append(body, encoded...)
	}
	return append(body, "]}\n"...), nil
}

// writeValue is WriteJSON for a value that may be a longList.
func (r *request) writeValue(statusCode int, value any) error {
	list, isList := value.(interface{ encodeJSON() ([]byte, error) })
	if !isList {
		return r.WriteJSON(statusCode, value)
	}
	body, err := list.encodeJSON()
	if err != nil {
		return err
	}
	return r.WriteResponse(statusCode, "application/json", body)
}
