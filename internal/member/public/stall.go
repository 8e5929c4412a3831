package public

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	shares "meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// minStallCount is the number of submissions without a new block that one void round cannot explain.
const minStallCount = 2

// stallDetector notices that the ledger certifies no blocks. Any group's report of another
// height ends a stall, so no group can make a member skip rounds while the others use them.
type stallDetector struct {
	heights [ledger.GroupCount]uint64
	// submissionCount is the number of submissions to all groups since a height last changed.
	submissionCount uint64
}

func (d *stallDetector) recordHeight(group uint8, height uint64) {
	if height != d.heights[group] {
		d.heights[group], d.submissionCount = height, 0
	}
}

// shouldSkipRound reports whether the member leaves out round, whose early parts are due. Overload
// can prevent the very block that would set a stride. During a stall members therefore use only
// even rounds, and add no parts behind those that the links have not carried.
func (l *links) shouldSkipRound(round uint64, configuration *ledger.Configuration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	parameters, isOdd := configuration.Parameters, round%2 == 1
	if l.stall.submissionCount < minStallCount {
		return false
	}
	if isOdd && l.stall.submissionCount > protocol.GetAttemptWindow(parameters.RoundDuration) {
		return true
	}
	// On a long path, the previous late part is still in flight.
	maxPendingBytes := 2 * shares.GetLateSize(parameters)
	if !isOdd {
		maxPendingBytes += shares.GetEarlySize(parameters, shares.GetMaxDecoyCount(configuration))
	}
	active := l.pool.selectActiveWorkers(l.host.Now())
	return slices.ContainsFunc(active[:], func(w *workerRecord) bool {
		return w != nil && w.connection.getSendState().PendingBytes > uint64(maxPendingBytes)
	})
}
