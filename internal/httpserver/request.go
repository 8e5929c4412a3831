package httpserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// unreservedSize is the part of each body that Limits.BufferSize does not count, so
	// that a small request never waits for large ones.
	unreservedSize = 4 << 10
	// sliceSize is the part of a transfer to which stallTimeout applies.
	sliceSize = 16 << 10
)

// Request is an admitted request. One goroutine uses it, until its handler returns.
type Request struct {
	*http.Request
	response   http.ResponseWriter
	controller *http.ResponseController
	limiter    *Limiter
	isWorker   bool
	// bodyWeight is the part of the limiter's inputBytes that the request holds.
	bodyWeight int64
}

// GetResponseHeader returns the header that the first write sends.
func (r *Request) GetResponseHeader() http.Header { return r.response.Header() }

// Suspend calls wait, while another request may be a worker in place of this one.
func (r *Request) Suspend(wait func()) {
	r.releaseWorker()
	wait()
	r.acquireWorker()
}

// ReadBody returns the body, or an *Error unless it has 1 to maxSize bytes.
func (r *Request) ReadBody(maxSize int) (body []byte, err error) {
	if err := r.checkContentLength(maxSize); err != nil {
		return nil, err
	}
	// The additional byte shows the end of the body, or that it is too long.
	bufferSize := maxSize + 1
	if r.ContentLength > 0 {
		bufferSize = int(r.ContentLength) + 1
	}
	r.Suspend(func() { body, err = r.readAtMost(bufferSize) })
	if _, isRefusal := errors.AsType[*Error](err); isRefusal {
		return nil, err
	}
	if err := checkBodyEnd(len(body), maxSize, err); err != nil {
		return nil, err
	}
	return body, nil
}

// CopyBody is ReadBody for a body that is too large to keep in memory. transferTimeout applies to each slice.
func (r *Request) CopyBody(output io.Writer, maxSize int) (err error) {
	if err := r.checkContentLength(maxSize); err != nil {
		return err
	}
	r.Suspend(func() {
		size, slice, readErr := 0, make([]byte, 0, sliceSize), error(nil)
		for readErr == nil && err == nil && size <= maxSize {
			slice, readErr = r.fillBuffer(slice[:0])
			if size += len(slice); size <= maxSize {
				_, err = output.Write(slice)
			}
		}
		if err == nil {
			err = checkBodyEnd(size, maxSize, readErr)
		}
	})
	return err
}

func (r *Request) checkContentLength(maxSize int) error {
	if r.ContentLength > int64(maxSize) {
		return NewError(http.StatusRequestEntityTooLarge, "request body has %d bytes, limit is %d", r.ContentLength, maxSize)
	}
	return nil
}

// checkBodyEnd returns an *Error unless a read of size bytes that ended with readErr is a valid body.
func checkBodyEnd(size, maxSize int, readErr error) error {
	switch {
	case size > maxSize:
		return NewError(http.StatusRequestEntityTooLarge, "request body exceeds the limit of %d bytes", maxSize)
	case errors.Is(readErr, os.ErrDeadlineExceeded):
		return NewError(http.StatusRequestTimeout, "request body stalled after %d bytes", size)
	case !errors.Is(readErr, io.EOF):
		return NewError(http.StatusBadRequest, "read the request body: %v", readErr)
	case size == 0:
		return NewError(http.StatusBadRequest, "request body is empty, expected 1 to %d bytes", maxSize)
	}
	return nil
}

// readAtMost returns io.EOF with a complete body.
func (r *Request) readAtMost(size int) ([]byte, error) {
	body, err := r.fillBuffer(make([]byte, 0, min(size, unreservedSize)))
	if err != nil || len(body) == size {
		return body, err
	}
	weight := int64(min(size-1, r.limiter.limits.BufferSize))
	if !r.limiter.acquireContended(r.Context(), r.limiter.inputBytes, weight, queueTimeout) {
		return nil, r.limiter.newQueueError()
	}
	r.bodyWeight = weight
	return r.fillBuffer(append(make([]byte, 0, size), body...))
}

func (r *Request) fillBuffer(buffer []byte) (_ []byte, err error) {
	deadline := time.Now().Add(transferTimeout)
	for len(buffer) < cap(buffer) && err == nil {
		r.transferSlice(r.controller.SetReadDeadline, deadline, func() {
			for end := min(len(buffer)+sliceSize, cap(buffer)); len(buffer) < end && err == nil; {
				var count int
				count, err = r.Body.Read(buffer[len(buffer):end])
				buffer = buffer[:len(buffer)+count]
			}
		})
	}
	return buffer, err
}

// WriteResponse writes the complete response. It is the handler's last action.
func (r *Request) WriteResponse(statusCode int, contentType string, body []byte) error {
	weight, err := r.reserveOutput(len(body))
	if err != nil {
		return err
	}
	defer r.limiter.outputBytes.Release(weight)
	r.releaseBody()
	r.releaseWorker()
	writeHeader(r.response, statusCode, contentType, len(body))
	_ = r.writeSlices(body) // The client detects a truncation by Content-Length.
	return nil
}

// Write sends one part of a streamed response.
func (r *Request) Write(data []byte) (int, error) {
	weight, err := r.reserveOutput(len(data))
	if err != nil {
		return 0, err
	}
	r.Suspend(func() {
		defer r.limiter.outputBytes.Release(weight)
		err = r.writeSlices(data)
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// reserveOutput waits as a worker, so that no further responses are built meanwhile.
func (r *Request) reserveOutput(size int) (int64, error) {
	if size <= unreservedSize {
		return 0, nil
	}
	weight := int64(min(size, r.limiter.limits.BufferSize))
	if !r.limiter.acquireContended(r.Context(), r.limiter.outputBytes, weight, queueTimeout) {
		return 0, r.limiter.newQueueError()
	}
	return weight, nil
}

func (r *Request) writeSlices(data []byte) (err error) {
	deadline := time.Now().Add(transferTimeout)
	for slice := range slices.Chunk(data, sliceSize) {
		r.transferSlice(r.controller.SetWriteDeadline, deadline, func() {
			if _, err = r.response.Write(slice); err == nil {
				err = r.controller.Flush()
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// transferSlice calls transfer with a deadline. It moves the deadline to the present if
// transfer has taken stallTimeout while another request waits.
func (r *Request) transferSlice(setDeadline func(time.Time) error, deadline time.Time, transfer func()) {
	// A ResponseWriter without a connection supports no deadline, and needs none.
	_ = setDeadline(deadline)
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	timer = time.AfterFunc(stallTimeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case r.limiter.waiterCount.Load() > 0:
			_ = setDeadline(time.Now())
		default:
			timer.Reset(stallTimeout / 2)
		}
	})
	mutex.Unlock()
	transfer()
	mutex.Lock()
	defer mutex.Unlock()
	timer.Stop()
	timer = nil
	_ = setDeadline(time.Time{})
}

func (r *Request) acquireWorker() {
	_ = r.limiter.workers.Acquire(context.Background(), 1) // It fails only with its context.
	r.isWorker = true
}

func (r *Request) releaseWorker() {
	if r.isWorker {
		r.isWorker = false
		r.limiter.workers.Release(1)
	}
}

func (r *Request) releaseBody() {
	r.limiter.inputBytes.Release(r.bodyWeight)
	r.bodyWeight = 0
}
