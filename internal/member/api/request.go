package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// maxJSONBodySize limits every JSON request except a batch submission.
const maxJSONBodySize = 128 << 10

// maxDiscardedSize is the largest oversized body that is read and discarded. A client
// that reads only after sending would otherwise get a connection reset, not the 413.
const maxDiscardedSize = 64 << 20

// transferSliceSize is the number of bytes read or written between calls of pause.
const transferSliceSize = 64 << 10

type pausingReader struct {
	input io.Reader
	pause func()
}

func (r pausingReader) Read(buffer []byte) (int, error) {
	defer r.pause()
	return r.input.Read(buffer[:min(len(buffer), transferSliceSize)])
}

// readBody returns a request body of 1 to maxSize bytes.
func (s *Service) readBody(w http.ResponseWriter, r *http.Request, maxSize int64) ([]byte, error) {
	// A ResponseWriter without a connection supports no deadline, and needs none.
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	if r.ContentLength > maxSize {
		if r.ContentLength <= maxDiscardedSize && r.Header.Get("Expect") == "" {
			_, _ = io.Copy(io.Discard, pausingReader{r.Body, s.pause})
		}
		return nil, newError(http.StatusRequestEntityTooLarge, "request body has %d bytes, limit is %d", r.ContentLength, maxSize)
	}
	body, err := io.ReadAll(pausingReader{io.LimitReader(r.Body, maxSize+1), s.pause})
	switch {
	case err != nil:
		return nil, newError(http.StatusBadRequest, "read the request body: %v", err)
	case int64(len(body)) > maxSize:
		return nil, newError(http.StatusRequestEntityTooLarge, "request body exceeds the limit of %d bytes", maxSize)
	case len(body) == 0:
		return nil, newError(http.StatusBadRequest, "request body is empty, expected 1 to %d bytes", maxSize)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

// decodeBody passes a strict decoder of the request body to decode, which must
// consume exactly one JSON value.
func (s *Service) decodeBody(w http.ResponseWriter, r *http.Request, maxSize int64, decode func(*json.Decoder) error) error {
	body, err := s.readBody(w, r, maxSize)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(pausingReader{config.NewTextReader(bytes.NewReader(body)), s.pause})
	decoder.DisallowUnknownFields()
	if err := decode(decoder); client.GetStatusCode(err) != 0 {
		return err
	} else if err != nil {
		return newError(http.StatusBadRequest, "request body is invalid: %.300s", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newError(http.StatusBadRequest, "request body continues after its JSON value, at offset %d", decoder.InputOffset())
	}
	return nil
}

func (s *Service) readJSON(w http.ResponseWriter, r *http.Request, target any) error {
	return s.decodeBody(w, r, maxJSONBodySize, func(decoder *json.Decoder) error { return decoder.Decode(target) })
}

func parseID(r *http.Request) (ledger.Hash, error) {
	id, err := ledger.ParseHash(r.PathValue("id"))
	if err != nil {
		return id, newError(http.StatusBadRequest, "id is %.100q, expected 64 hexadecimal digits", r.PathValue("id"))
	}
	return id, nil
}

// parseHeight returns defaultHeight if text is empty.
func parseHeight(name, text string, defaultHeight uint64) (uint64, error) {
	if text == "" {
		return defaultHeight, nil
	}
	height, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newError(http.StatusBadRequest, "%s is %.100q, expected a block height", name, text)
	}
	return height, nil
}

func parseLimit(r *http.Request) (int, error) {
	text := r.URL.Query().Get("limit")
	if text == "" {
		return client.MaxPageLength, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > client.MaxPageLength {
		return 0, newError(http.StatusBadRequest, "limit is %.100q, expected 1 to %d", text, client.MaxPageLength)
	}
	return limit, nil
}

func parseWait(r *http.Request) (time.Duration, error) {
	text := r.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > client.MaxWait {
		return 0, newError(http.StatusBadRequest, "wait is %.100q, expected a duration such as 30s, at most %s", text, client.MaxWait)
	}
	return wait, nil
}

// waitUntil evaluates condition now and after every change, until it holds or fails,
// timeout has elapsed or ctx is done. Only the error of condition is returned.
func (s *Service) waitUntil(ctx context.Context, timeout time.Duration, getChanged func() <-chan struct{}, condition func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		s.pause()
		changed := getChanged()
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
