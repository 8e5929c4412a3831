package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/storage/store"
)

// statusCodes classifies the errors of other packages. Any other error is a 500.
var statusCodes = []struct {
	err  error
	code int
}{
	{writer.ErrInvalidRequest, http.StatusBadRequest},
	{subscription.ErrInvalid, http.StatusBadRequest},
	{subscription.ErrNotFound, http.StatusNotFound},
	{subscription.ErrConflict, http.StatusConflict},
	{subscription.ErrUnavailable, http.StatusServiceUnavailable},
	{writer.ErrRevoked, http.StatusForbidden},
	{writer.ErrNotFound, http.StatusNotFound},
	{archive.ErrNotFound, http.StatusNotFound},
	{store.ErrNotFound, http.StatusNotFound},
	{writer.ErrConflict, http.StatusConflict},
	{writer.ErrNotCancellable, http.StatusConflict},
	{writer.ErrUnconfirmed, http.StatusConflict},
	{writer.ErrUnverifiable, http.StatusConflict},
	{archive.ErrPublic, http.StatusConflict},
	{archive.ErrShared, http.StatusConflict},
	{archive.ErrNoContent, http.StatusConflict},
	{archive.ErrIncomplete, http.StatusGone},
	{writer.ErrTransferTooLarge, http.StatusRequestEntityTooLarge},
	{archive.ErrNoProof, http.StatusGone},
	{store.ErrPruned, http.StatusGone},
	{writer.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{writer.ErrFull, http.StatusTooManyRequests},
	{mailbox.ErrBehind, http.StatusServiceUnavailable},
	{writer.ErrNotReplicated, http.StatusServiceUnavailable},
	{writer.ErrClosed, http.StatusServiceUnavailable},
	{context.Canceled, http.StatusServiceUnavailable},
	// The node repairs damage in the background.
	{archive.ErrDamaged, http.StatusServiceUnavailable},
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

// jsonStream writes a JSON value that can be too large to encode in one step.
type jsonStream func(output io.Writer) error

// newListStream returns an object whose only field is an array.
func newListStream[T any](field string, elements []T) jsonStream {
	return func(output io.Writer) error {
		_, err := fmt.Fprintf(output, "{%q:[", field)
		for index := 0; index < len(elements) && err == nil; index++ {
			var encoded []byte
			if encoded, err = json.Marshal(elements[index]); err == nil {
				_, err = fmt.Fprintf(output, "%.*s%s", min(index, 1), ",", encoded)
			}
		}
		if err == nil {
			_, err = io.WriteString(output, "]}\n")
		}
		return err
	}
}

// writeValue is WriteJSON for a value that may be a jsonStream.
func (r *request) writeValue(statusCode int, value any) error {
	if stream, isStream := value.(jsonStream); isStream {
		return r.WriteStream(statusCode, "application/json", stream)
	}
	return r.WriteJSON(statusCode, value)
}
