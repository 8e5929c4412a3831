package public

import (
	"time"

	"meridian.example/meridian/ledger"
)

// payloadShiftRounds is how long the member takes payloads from another group after it missed one.
const payloadShiftRounds = 64

// payloadSelector selects the group that sends the member the entries of blocks.
type payloadSelector struct {
	shift      int
	shiftUntil time.Duration
	// connection got the latest request for a payload frame.
	connection *connection
}

// selectGroup returns the payload group, which has an active worker if any group has.
func (p *payloadSelector) selectGroup(pool *workerPool, active [ledger.GroupCount]*workerRecord, now time.Duration) int {
	if now >= p.shiftUntil {
		p.shift = 0
	}
	// The division decouples the payload group from the preferred worker.
	group := (int(pool.identity.index)/max(1, len(pool.workers[0])) + p.shift) % ledger.GroupCount
	for range ledger.GroupCount - 1 {
		if active[group] == nil {
			group = (group + 1) % ledger.GroupCount
		}
	}
	return group
}

// recordMiss moves on to the next group.
func (p *payloadSelector) recordMiss(now, roundDuration time.Duration) {
	p.shift++
	p.shiftUntil = now + payloadShiftRounds*roundDuration
}
