package public

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// dialHistoryDuration exceeds the time from a change of a round's keys to its take.
const dialHistoryDuration = 4 * ledger.MaxRoundDuration

// dialRecorder is a Host that records its recent dials. A server can force one, and stall its
// handshake, which pauses the writer for node.MaxDialPause. It is safe for concurrent use.
type dialRecorder struct {
	node.Host
	mutex sync.Mutex
	// dialTimes are monotonic, and ascend.
	dialTimes []time.Duration
}

// Dial implements node.Host.
func (r *dialRecorder) Dial(endpoint node.Endpoint, handler node.Handler) node.Connection {
	r.mutex.Lock()
	now := r.Now()
	r.dialTimes = append(slices.DeleteFunc(r.dialTimes, func(dialTime time.Duration) bool { return now-dialTime > dialHistoryDuration }), now)
	r.mutex.Unlock()
	return r.Host.Dial(endpoint, handler)
}

// mayHavePausedSince reports whether dials have left the writer no interval of minDuration since startTime.
func (r *dialRecorder) mayHavePausedSince(startTime, minDuration time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	resumeTime := startTime
	for _, dialTime := range r.dialTimes {
		if dialTime-resumeTime >= minDuration {
			return false
		}
		resumeTime = max(resumeTime, dialTime+node.MaxDialPause)
	}
	return resumeTime > startTime && r.Now()-resumeTime < minDuration
}
