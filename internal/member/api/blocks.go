package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// heartbeatInterval is the longest silence on an event stream.
const heartbeatInterval = 15 * time.Second

func (s *Service) checkRetained(height uint64) error {
	if first := s.store.FirstHeight(); height < first {
		return newError(http.StatusGone, "height %d is not retained; this node's first block has height %d", height, first)
	}
	return nil
}

func (s *Service) readBlock(height uint64) (*ledger.Block, error) {
	s.pause()
	if verified := s.store.Tip().Height; height == 0 || height > verified {
		return nil, newError(http.StatusNotFound, "height %d does not exist; heights start at 1 and this node has verified up to %d", height, verified)
	}
	if err := s.checkRetained(height); err != nil {
		return nil, err
	}
	return s.store.ReadBlock(height)
}

func (s *Service) getBlock(w http.ResponseWriter, r *http.Request) error {
	height, err := parseHeight("height", r.PathValue("height"), 0)
	if err != nil {
		return err
	}
	block, err := s.readBlock(height)
	if err != nil {
		return err
	}
	return s.writeJSON(w, http.StatusOK, s.convertBlock(block))
}

// listBlocks reads upwards from the parameter from, or downwards from the tip if that
// is absent. The page is ascending in both cases.
func (s *Service) listBlocks(w http.ResponseWriter, r *http.Request) error {
	limit, err := parseLimit(r)
	if err != nil {
		return err
	}
	from, tipHeight := r.URL.Query().Get("from"), s.store.Tip().Height
	start, err := parseHeight("from", from, tipHeight+1)
	if err != nil {
		return err
	}
	// The page holds the heights from start to NextHeight-1.
	start = max(start, 1)
	page := client.BlockPage{Blocks: []client.Block{}, NextHeight: start}
	for size := 0; len(page.Blocks) < limit && size < maxPageSize; {
		var height uint64
		if from != "" && page.NextHeight <= tipHeight {
			height = page.NextHeight
			page.NextHeight++
		} else if from == "" && start > max(s.store.FirstHeight(), 1) {
			start--
			height = start
		}
		if height == 0 {
			break
		}
		block, err := s.readBlock(height)
		if err != nil {
			return err
		}
		page.Blocks = slices.Insert(page.Blocks, int(height-start), s.convertBlock(block))
		size += len(block.Entries) * ledger.MaxPayloadSize
	}
	return s.writeJSON(w, http.StatusOK, page)
}

// streamEvents reads every block from the store, so a slow client needs no buffer and
// misses nothing.
func (s *Service) streamEvents(w http.ResponseWriter, r *http.Request) error {
	from, err := parseHeight("from", r.URL.Query().Get("from"), s.store.Tip().Height+1)
	if err != nil {
		return err
	}
	sentHeight, err := parseHeight("header Last-Event-ID", r.Header.Get("Last-Event-ID"), max(from, 1)-1)
	if err != nil {
		return err
	}
	var event []byte
	encodeNextEvent := func() (bool, error) {
		if sentHeight >= s.store.Tip().Height {
			event = []byte(": heartbeat\n\n")
			return false, nil
		}
		block, err := s.readBlock(sentHeight + 1)
		if err != nil {
			return false, err
		}
		data, err := json.Marshal(s.convertBlock(block))
		sentHeight++
		event = fmt.Appendf(nil, "id: %d\ndata: %s\n\n", sentHeight, data)
		return true, err
	}
	// A later error ends the stream, and is reported here when the client resumes.
	if _, err := encodeNextEvent(); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	for isOpen := true; isOpen; {
		isOpen = s.writeBody(w, event) && http.NewResponseController(w).Flush() == nil &&
			s.waitUntil(r.Context(), heartbeatInterval, s.options.Node.Changed, encodeNextEvent) == nil && r.Context().Err() == nil
	}
	return nil
}
