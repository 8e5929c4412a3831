package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

const maxErrorBodySize = 16 << 10

// ErrSilent reports that [Client.SilenceTimeout] has elapsed.
var ErrSilent = errors.New("the connection is silent")

// request is an API request. The default method is GET.
type request struct {
	method, path string
	query        url.Values
	header       http.Header
	body         []byte
	// upload, if not nil, replaces body.
	upload io.Reader
	// copyBody, if not nil, replaces copyJSON.
	copyBody func(io.Writer, timedReader) error
	wait     time.Duration
	// onHeader, if not nil, receives the header of a successful response.
	onHeader func(http.Header)
}

// newRead returns a request whose answer depends on the node being caught up.
func (c *Client) newRead(path string, wait time.Duration) request {
	r := request{path: path, wait: wait}
	setParameter(&r, "wait", wait)
	setParameter(&r, "stale", c.AllowsStaleReads)
	return r
}

// setParameter adds a query parameter unless its value is zero.
func setParameter[T comparable](r *request, name string, value T) {
	var zero T
	if value == zero {
		return
	}
	if r.query == nil {
		r.query = url.Values{}
	}
	r.query.Set(name, fmt.Sprint(value))
}

// formatTime returns the empty string for the zero time.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339Nano)
}

// copyResponse writes the body of a successful response to output.
func (c *Client) copyResponse(ctx context.Context, output io.Writer, r request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.SilenceTimeout+r.wait, func() {
		c.Close() // The pooled connections share the path of the silent one.
		cancel(fmt.Errorf("%w for %v", ErrSilent, c.SilenceTimeout))
	})
	defer timer.Stop()
	var input io.Reader = bytes.NewReader(r.body)
	if r.upload != nil {
		input = uploadReader{r.upload, timer, c.SilenceTimeout + r.wait}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, cmp.Or(r.method, http.MethodGet), c.baseURL+r.path, input)
	if err != nil {
		return err
	}
	httpRequest.URL.RawQuery = r.query.Encode()
	if r.header != nil {
		httpRequest.Header = r.header
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.HTTPClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := timedReader{response.Body, timer, c.SilenceTimeout, c.baseURL + r.path}
	foreignErr := &unknownOutcomeError{response.StatusCode, fmt.Errorf("%s %s: %w", httpRequest.Method, body.url, ErrForeignResponse)}
	if isProxyResponse(response) {
		return foreignErr
	}
	if response.StatusCode < http.StatusMultipleChoices {
		if r.onHeader != nil {
			r.onHeader(response.Header)
		}
		if r.copyBody != nil {
			return r.copyBody(output, body)
		}
		return copyJSON(output, body)
	}
	refusal := &Error{StatusCode: response.StatusCode}
	hasMessage := json.NewDecoder(io.LimitReader(body, maxErrorBodySize)).Decode(refusal) == nil && refusal.Message != ""
	switch code := response.StatusCode; {
	case !hasMessage:
		return foreignErr
	case code == http.StatusInternalServerError: // A write that failed may still have reached the disk.
		return &unknownOutcomeError{code, errors.New(refusal.Message)}
	}
	return refusal
}

// isProxyResponse classifies a response by its status and header, since proxies also answer in JSON.
func isProxyResponse(response *http.Response) bool {
	if code := response.StatusCode; code >= http.StatusMultipleChoices && code != http.StatusNotFound && code != http.StatusServiceUnavailable {
		return code > http.StatusInternalServerError
	}
	return response.Header.Get("Cross-Origin-Resource-Policy") == "" // Every release of the node sets it.
}

// copyJSON fails unless body starts with a whole JSON value. HTTP does not always show that a
// response was cut: a proxy that speaks HTTP/1.0 to the node takes a closed connection for its end.
func copyJSON(output io.Writer, body timedReader) error {
	decoder := json.NewDecoder(io.TeeReader(body, output))
	for depth, isWhole := 0, false; !isWhole; isWhole = depth == 0 {
		switch token, err := decoder.Token(); {
		case err == io.EOF || err == io.ErrUnexpectedEOF: //nolint:errorlint // An error that wraps these is one of body.
			return &url.Error{Op: "Read", URL: body.url, Err: fmt.Errorf("the response was cut short: %w", io.ErrUnexpectedEOF)}
		case err != nil:
			return fmt.Errorf("copy the response of %s: %w", body.url, err)
		case token == json.Delim('{') || token == json.Delim('['):
			depth++
		case token == json.Delim('}') || token == json.Delim(']'):
			depth--
		}
	}
	_, err := io.Copy(output, body)
	return err
}

// timedReader runs timer only during reads, so a slow consumer is not taken for silence.
type timedReader struct {
	input   io.Reader
	timer   *time.Timer
	timeout time.Duration
	url     string
}

// Read implements io.Reader. Like http.Client, it reports a failure as a *url.Error.
func (r timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	count, err := r.input.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = &url.Error{Op: "Read", URL: r.url, Err: err}
	}
	return count, err
}

// uploadReader restarts timer at each read, so a long upload is not taken for silence.
type uploadReader struct {
	input   io.Reader
	timer   *time.Timer
	timeout time.Duration
}

// Read implements io.Reader.
func (r uploadReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	return r.input.Read(buffer)
}

func fetchJSON[T any](ctx context.Context, c *Client, r request) (T, error) {
	var result, zero T
	var body bytes.Buffer
	if err := c.copyResponse(ctx, &body, r); err != nil {
		return zero, err
	}
	if err := json.Unmarshal(body.Bytes(), &result); err != nil {
		return zero, fmt.Errorf("decode the response of %s: %w", r.path, err)
	}
	return result, nil
}

func postJSON[T any](ctx context.Context, c *Client, r request, body any) (result T, _ error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return result, err
	}
	r.method, r.body, r.header = cmp.Or(r.method, http.MethodPost), encoded, http.Header{"Content-Type": {"application/json"}}
	return fetchJSON[T](ctx, c, r)
}
