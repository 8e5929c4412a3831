//go:build linux

package faults

import (
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/faults/history"
)

// minObservationMargin is the least time from a report's deadline to the next round at which a proxy
// can tell whether the member had the report. The scheduler delays both of them.
const minObservationMargin = 150 * time.Millisecond

// disturbanceRecorder declares the intervals in which a member had no cause for a failover: it ran,
// and none of its connections opened, closed, was impaired or lacked an answer. The proxies observe that,
// so it does not depend on the member's reports. A nil recorder does nothing.
type disturbanceRecorder struct {
	history *history.Writer
	name    string
	// answerTimeout is the time after which an unanswered upload is a disturbance.
	answerTimeout time.Duration

	mutex       sync.Mutex
	activeCount int
	// endTime is that of the latest disturbance.
	endTime int64
}

func (r *disturbanceRecorder) beginDisturbance() (endDisturbance func()) {
	if r == nil {
		return func() {}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.activeCount == 0 && time.Duration(history.GetTime()-r.endTime) > r.answerTimeout {
		r.history.Append(history.Event{Kind: history.KindNoFault, Node: r.name, StartTime: r.endTime})
	}
	r.activeCount++
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.activeCount--
		r.endTime = history.GetTime()
	}
}

func (r *disturbanceRecorder) recordDisturbance() { r.beginDisturbance()() }

// watchAnswers records the start of one connection, its unanswered uploads, and its end when done closes.
// deliveries has one value for each forwarded chunk, which is true for an upload.
func (r *disturbanceRecorder) watchAnswers(deliveries <-chan bool, done <-chan struct{}) {
	var timeout <-chan time.Time
	endDisturbance := func() {}
	// The second answer is the welcome, at which a member leaves a suspect worker that it had to use.
	for answerCount, isAwaited := 0, false; ; {
		select {
		case isUpload := <-deliveries:
			if isAwaited && !isUpload && answerCount < 2 {
				r.recordDisturbance()
				answerCount++
			}
			if isAwaited = isUpload; !isUpload {
				endDisturbance()
				timeout, endDisturbance = nil, func() {}
			} else if timeout == nil && r != nil {
				timeout = time.After(r.answerTimeout)
			}
		case <-timeout:
			endDisturbance = r.beginDisturbance()
		case <-done:
			r.recordDisturbance()
			endDisturbance()
			return
		}
	}
}

var ejectionPattern = regexp.MustCompile(ejectionMarker + ` (\d+)\n`)

// recordEjections copies the servers' changes of ejections from their logs to the history.
func (h *harness) recordEjections() {
	for _, n := range slices.Concat(h.replicas, h.workers) {
		for _, match := range ejectionPattern.FindAllStringSubmatch(testutil.ReadFile(h.t, n.LogFile), -1) {
			h.history.Append(history.Event{Kind: history.KindEjection, Node: n.Name, StartTime: must.Get(strconv.ParseInt(match[1], 10, 64))})
		}
	}
}
