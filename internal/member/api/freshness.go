package api

// Every read goes through readFresh, which gives the right answer or status 503, however
// the node fell behind.

import (
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/internal/member"
)

const (
	// catchUpTimeout is how long a request waits for the node to catch up, beyond two rounds.
	catchUpTimeout = 3 * time.Second
	// The node can catch up without a change of its store, so that is polled, with a delay
	// that grows with the request's age.
	minPollInterval, maxPollInterval = 5 * time.Millisecond, 250 * time.Millisecond
)

// source is the part of the node's state from which a read is answered.
type source struct {
	// checkCurrent fails unless the source has everything that was saved when the request arrived.
	checkCurrent func() error
	// getChanged returns a channel that is closed at the source's next change.
	getChanged func() <-chan struct{}
}

// certainty tells when an answer is right.
type certainty int

const (
	// ifCurrent is right only if the source is current. So is every error with status 404,
	// 409 or 410.
	ifCurrent certainty = iota
	// always cannot be changed by a later block.
	always
	// unlessCatchingUp describes the node's own progress. A node that cannot reach the
	// ledger gives it too, since its alarms and the answer itself say so.
	unlessCatchingUp
)

// answer is the result of one read of a source.
type answer struct {
	value     any
	certainty certainty
	// isAwaited means that a request with the parameter wait is not satisfied yet.
	isAwaited bool
}

func selectCertainty(isFinal bool, otherwise certainty) certainty {
	if isFinal {
		return always
	}
	return otherwise
}

// serveRead is readFresh followed by the JSON response.
func (s *Service) serveRead(r *request, from source, read func() (answer, error)) error {
	value, err := s.readFresh(r, from, read)
	if err != nil {
		return err
	}
	return r.writeValue(http.StatusOK, value)
}

// readFresh repeats read until its answer is right, and no longer awaited.
func (s *Service) readFresh(r *request, from source, read func() (answer, error)) (any, error) {
	startTime, wait := time.Now(), r.parseWait()
	if r.parseBool("stale") {
		from.checkCurrent = func() error { return nil }
	}
	if r.parseErr != nil {
		return nil, r.parseErr
	}
	for {
		// The check precedes the read, since a source only advances.
		changed, behindErr := from.getChanged(), from.checkCurrent()
		result, err := read()
		if err != nil && !slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusGone}, convertError(err).StatusCode) {
			return nil, err
		} else if err != nil {
			result = answer{}
		}
		if remaining := wait - time.Since(startTime); result.isAwaited && remaining > 0 && r.Context().Err() == nil {
			r.Suspend(func() { r.waitForSignal(changed, remaining) })
			continue
		}
		if behindErr == nil || result.certainty == always || result.certainty == unlessCatchingUp && s.isCutOff() {
			return result.value, err
		}
		if err := s.waitUntilCurrent(r, from, startTime); err != nil && (result.certainty != unlessCatchingUp || !s.isCutOff()) {
			return nil, err
		}
	}
}

// waitUntilCurrent fails with status 503 if the node is cut off, or is too slow to catch up.
func (s *Service) waitUntilCurrent(r *request, from source, startTime time.Time) (err error) {
	health := s.options.Node.GetHealth()
	timeout := catchUpTimeout + 2*s.store.Tip().Configuration.Parameters.RoundDuration
	_ = health
	r.Suspend(func() {
		for err = from.checkCurrent(); err != nil && time.Since(startTime) < timeout && r.Context().Err() == nil && !s.isCutOff(); err = from.checkCurrent() {
			r.waitForSignal(from.getChanged(), min(minPollInterval+time.Since(startTime)/4, maxPollInterval))
		}
	})
	if err != nil {
		return newError(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

func (r *request) waitForSignal(signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-r.Context().Done():
	}
}

// isCutOff reports whether an alarm says that the node cannot catch up.
func (s *Service) isCutOff() bool {
	health := s.options.Node.GetHealth()
	return health.IsCatchingUp && slices.ContainsFunc(health.Alarms, func(alarm member.Alarm) bool {
		return slices.Contains([]string{member.AlarmDisconnected, member.AlarmNoBlocks, member.AlarmNotInRoster, member.AlarmStorage}, alarm.Kind)
	})
}

// newLedgerSource returns the source for the stored blocks.
func (s *Service) newLedgerSource() source {
	node := s.options.Node
	releasedRound, startTime := node.GetHealth().ReleasedRound, time.Now()
	return source{getChanged: node.Changed, checkCurrent: func() error {
		tip := s.store.Tip()
		if tip.Round < releasedRound && time.Since(startTime) < tip.Configuration.Parameters.RoundDuration {
			return newError(http.StatusServiceUnavailable, "round %d is not verified yet", releasedRound)
		}
		return s.checkCaughtUp()
	}}
}

// newProgressSource returns the source for the node's own progress, which may trail the
// ledger by a few rounds.
func (s *Service) newProgressSource() source {
	return source{getChanged: s.options.Node.Changed, checkCurrent: s.checkCaughtUp}
}

func (s *Service) checkCaughtUp() error {
	tip := s.store.Tip()
	if health := s.options.Node.GetHealth(); health.IsCatchingUp {
		return newError(http.StatusServiceUnavailable, "the node is catching up and has verified round %d of %d", tip.Round, health.Round)
	}
	return nil
}

// newInboxSource returns the source for the received records.
func (s *Service) newInboxSource() source {
	blocks := s.newLedgerSource()
	return source{getChanged: s.inbox.Changed, checkCurrent: func() error {
		if err := blocks.checkCurrent(); err != nil {
			return err
		}
		if progress, height := s.inbox.GetProgress(), s.store.Tip().Height; progress.Height < height {
			return newError(http.StatusServiceUnavailable, "inbox has scanned the ledger up to height %d of %d", progress.Height, height)
		}
		return nil
	}}
}
