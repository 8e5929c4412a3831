package api

import (
	"encoding/json"
	"fmt"
	"time"
)

// heartbeatInterval is the longest silence on an event stream.
const heartbeatInterval = 15 * time.Second

func (r *request) setEventStreamHeaders() {
	r.GetResponseHeader().Set("Content-Type", "text/event-stream")
	// nginx and similar proxies otherwise hold events back.
	r.GetResponseHeader().Set("X-Accel-Buffering", "no")
}

// streamEvents reads every block from the store, so a slow client needs no buffer and
// misses nothing.
func (h blockHandler) streamEvents(r *request) error {
	from, lastID := r.query.Get("from"), r.Header.Get("Last-Event-ID")
	sentHeight, isReadableOnly := max(r.parseHeight("from", from), 1)-1, r.parseBool("readable")
	if lastID != "" {
		sentHeight = r.parseHeight("header Last-Event-ID", lastID)
	}
	// A later error ends the stream, and is reported here when the client resumes.
	_, err := h.readFresh(r, source{checkCurrent: h.checkCaughtUp, getChanged: h.node.Changed}, func() (_ answer, err error) {
		if tipHeight := h.store.Tip().Height; from == "" && lastID == "" {
			sentHeight = tipHeight
			return answer{}, nil
		} else if sentHeight < tipHeight {
			_, err = h.readBlock(sentHeight + 1)
		}
		return newFinalAnswer(nil, err)
	})
	if err != nil {
		return err
	}
	r.setEventStreamHeaders()
	if from == "" && lastID == "" {
		// An ID without data is no event, but a client that reconnects before its first block sends it back.
		_, _ = fmt.Fprintf(r, "id: %d\n\n", sentHeight) // writeEvents ends after a failed write
	}
	h.writeEvents(r, sentHeight, isReadableOnly)
	return nil
}

// writeEvents returns once the client has disconnected, its token is replaced or a block is unreadable.
func (h blockHandler) writeEvents(r *request, sentHeight uint64, isReadableOnly bool) {
	var heartbeatTime time.Time
	for err := error(nil); err == nil && r.Context().Err() == nil; {
		changed := h.node.Changed()
		switch {
		case r.checkToken() != nil:
			return
		case sentHeight < h.store.Tip().Height:
			sentHeight++
			err = h.writeEvent(r, sentHeight, isReadableOnly)
		case time.Now().Before(heartbeatTime):
			r.Suspend(func() { r.waitForSignal(changed, time.Until(heartbeatTime)) })
			continue
		default:
			_, err = r.Write([]byte(": heartbeat\n\n"))
		}
		heartbeatTime = time.Now().Add(heartbeatInterval)
	}
}

func (h blockHandler) writeEvent(r *request, height uint64, isReadableOnly bool) error {
	block, err := h.describeBlock(height, isReadableOnly)
	if err != nil {
		return err
	}
	data, err := json.Marshal(block)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(r, "id: %d\ndata: %s\n\n", height, data)
	return err
}
