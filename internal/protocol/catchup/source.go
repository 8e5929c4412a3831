package catchup

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

// source is one connection to a replica. The fetcher's mutex guards its fields.
type source struct {
	responseLimits
	fetcher    *Fetcher
	connection node.Connection
	address    string
	timeout    time.Duration
	dialTime   time.Duration
	// deadline is 0 while no request is outstanding.
	deadline    time.Duration
	isApplying  bool
	isPreferred bool
	request     protocol.BlockRequest
	// height is the certified height that the replica last claimed.
	height uint64
	// isReceiving is true from the header of a response until its end. It needs no mutex.
	isReceiving atomic.Bool
}

// getRoundTrip returns 0 if the environment does not measure it.
func getRoundTrip(connection node.Connection) time.Duration {
	if queue, isMeasurable := connection.(node.SendQueue); isMeasurable {
		return min(queue.GetSendState().MinRoundTrip, maxRoundTrip)
	}
	return 0
}

// getPathDelay returns the time by which the distance of the replica extends the deadline.
func (s *source) getPathDelay() time.Duration {
	roundTrip := getRoundTrip(s.connection)
	if s.isReceiving.Load() {
		return (setupRoundTrips + transferRoundTrips) * roundTrip
	}
	return setupRoundTrips * roundTrip
}

// GetFrameLimit implements node.Handler.
func (s *source) GetFrameLimit(kind node.Kind) int {
	s.isReceiving.Store(kind == protocol.KindBlockResponse)
	return s.responseLimits.GetFrameLimit(kind)
}

func (s *source) recordTimeout() {
	s.recordFailure(fmt.Errorf("no answer within %v", (s.timeout + s.getPathDelay()).Round(time.Second)))
}

func (s *source) recordFailure(cause error) {
	s.fetcher.failure.Store(new(fmt.Sprintf("%s: %v", s.address, cause)))
}

func (s *source) close() {
	s.connection.Close()
	s.fetcher.hedged = slices.DeleteFunc(s.fetcher.hedged, func(other *source) bool { return other == s })
	if s.fetcher.current == s {
		s.fetcher.current = nil
	}
}

// responseLimits is the part of a node.Handler that all connections to a Responder share.
type responseLimits struct{}

// GetFrameLimit implements node.Handler.
func (responseLimits) GetFrameLimit(kind node.Kind) int {
	switch kind {
	case protocol.KindWelcome:
		return protocol.WelcomeSize
	case protocol.KindSessionKeys:
		return protocol.MemberKeysSize
	case protocol.KindBlockResponse:
		return maxResponseSize
	}
	return -1
}

// beginApplying makes s the only connection. It reports false if s has been closed.
func (s *source) beginApplying() bool {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	open := append(slices.Clone(f.hedged), f.current)
	if !slices.Contains(open, s) {
		return false
	}
	for _, other := range open {
		if other != s && other != nil {
			other.close()
		}
	}
	f.current, f.hedged, s.isApplying = s, nil, true
	return true
}

// HandleFrame implements node.Handler.
func (s *source) HandleFrame(kind node.Kind, body []byte) error {
	if kind != protocol.KindBlockResponse {
		return nil
	}
	var response protocol.BlockResponse
	if err := codec.Unmarshal(body, &response); err != nil {
		return err
	}
	f := s.fetcher
	if !s.beginApplying() {
		return nil
	}
	s.isReceiving.Store(false)
	err := f.options.Apply(&response)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.isApplying, s.deadline, s.height = false, 0, response.Height
	if err != nil {
		f.options.Logger.Warn("catch-up response was not applied", "error", err)
		return err
	}
	f.failureCount, f.lagHeight = 0, nil
	if response.Height+1 < s.request.FromHeight {
		f.lagHeight = new(response.Height)
	}
	f.failure.Store(nil)
	if len(response.Blocks) == 0 && response.Checkpoint == nil {
		s.close()
	}
	return nil
}

// HandleClose implements node.Handler.
func (s *source) HandleClose(cause error) {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	if s.fetcher.current == s {
		s.recordFailure(cause)
	}
	s.close()
}
