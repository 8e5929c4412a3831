package public

import (
	"math/bits"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// standDownRounds is added to the attempt window for the time that a node stands down
// after the last report of another process. The other process's attempts are then
// resolved before this one can make any.
const standDownRounds = 4

// duplicateDetector decides whether an older process has this node's key. The report of
// one group only raises an alarm, so that no single group can silence a member.
type duplicateDetector struct {
	// roundGroups has bit g set if group g has reported a duplicate since the latest
	// maintenance, and previousGroups is its value before that.
	roundGroups, previousGroups uint8
	// remainingRounds is positive while the node sends probes instead of shares.
	remainingRounds uint64
}

func (d *duplicateDetector) isStandingDown() bool { return d.remainingRounds > 0 }

func (d *duplicateDetector) recordReport(group uint8, state *chainState) {
	d.roundGroups |= 1 << group
	if bits.OnesCount8(d.roundGroups|d.previousGroups) > ledger.GroupCount/2 {
		d.remainingRounds = (protocol.GetAttemptWindow(state.tip.Configuration.Parameters.RoundDuration) + standDownRounds) << state.strideShift
	}
}

// endRound returns the groups that have reported a duplicate since the previous call.
func (d *duplicateDetector) endRound() (groups uint8) {
	d.previousGroups, d.roundGroups = d.roundGroups, 0
	d.remainingRounds -= min(d.remainingRounds, 1)
	return d.previousGroups
}
