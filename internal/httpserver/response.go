package httpserver

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// WriteStream is WriteResponse for a body that write produces in parts. If write fails after
// some have been sent, it aborts the connection, so that the client sees the truncation.
func (r *Request) WriteStream(statusCode int, contentType string, write func(io.Writer) error) error {
	body := &streamedBody{request: r, statusCode: statusCode, contentType: contentType}
	buffer := bufio.NewWriterSize(body, sliceSize)
	err := write(buffer)
	if err == nil {
		err = buffer.Flush()
	}
	if err != nil && body.hasHeader {
		panic(http.ErrAbortHandler)
	}
	return err
}

// streamedBody writes the header with the first part.
type streamedBody struct {
	request     *Request
	statusCode  int
	contentType string
	hasHeader   bool
}

// Write implements io.Writer.
func (b *streamedBody) Write(data []byte) (int, error) {
	if !b.hasHeader {
		b.hasHeader = true
		b.request.response.Header().Set("Content-Type", b.contentType)
		b.request.response.WriteHeader(b.statusCode)
	}
	return b.request.Write(data)
}
