package httpserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// Error is the refusal of a request, and the JSON body of that response.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

// Error implements the error interface.
func (e *Error) Error() string { return e.Message }

// NewError returns an *Error.
func NewError(statusCode int, format string, arguments ...any) error {
	return &Error{statusCode, fmt.Sprintf(format, arguments...)}
}

// WriteError writes the response for err, with status 500 unless err is an *Error.
func WriteError(w http.ResponseWriter, err error) {
	refusal, isRefusal := errors.AsType[*Error](err)
	if !isRefusal {
		refusal = &Error{http.StatusInternalServerError, err.Error()}
	}
	if refusal.StatusCode == http.StatusTooManyRequests || refusal.StatusCode == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	body, _ := json.Marshal(refusal) // An Error always has an encoding.
	writeHeader(w, refusal.StatusCode, "application/json", len(body)+1)
	// These fail only if the client has disconnected.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	_, _ = w.Write(append(body, '\n'))
}

func writeHeader(w http.ResponseWriter, statusCode int, contentType string, bodySize int) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(bodySize))
	w.WriteHeader(statusCode)
}

// WriteJSON is WriteResponse for one line of JSON.
func (r *Request) WriteJSON(statusCode int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode the response: %w", err)
	}
	return r.WriteResponse(statusCode, "application/json", append(body, '\n'))
}

// WriteMetrics is WriteResponse for metrics in the text format of Prometheus.
func (r *Request) WriteMetrics(gatherer prometheus.Gatherer) error {
	families, err := gatherer.Gather()
	if err != nil {
		return err
	}
	var body bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
			return err
		}
	}
	return r.WriteResponse(http.StatusOK, string(expfmt.NewFormat(expfmt.TypeTextPlain)), body.Bytes())
}
