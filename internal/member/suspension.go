package member

import (
	"cmp"
	"slices"
	"time"
)

// suspension measures time that the monotonic clock, and so ledger time, has missed while
// the machine was suspended. Each lead is the wall time minus the monotonic time.
type suspension struct {
	// confirmedLead precedes an accepted submission, which needs a current ledger time.
	// Before the first one it is the first sample, or 0.
	confirmedLead time.Duration
	// sampledLead was read after sentRoundCount submissions.
	sampledLead    time.Duration
	sentRoundCount uint64
}

func (l *links) getWallLead() time.Duration {
	return time.Duration(l.host.WallTime().UnixNano()) - l.host.Now()
}

// checkSuspension confirms the sample if a later submission was accepted. The report of
// an earlier one may have waited in a socket.
func (l *links) checkSuspension() {
	s := &l.health.suspension
	laterCount := min(int(l.health.sentRoundCount-s.sentRoundCount), len(l.history))
	if s.sampledLead == 0 || slices.ContainsFunc(l.history[len(l.history)-laterCount:], func(sent submission) bool { return sent.IsAccepted }) {
		lead := l.getWallLead()
		*s = suspension{confirmedLead: cmp.Or(s.sampledLead, lead), sampledLead: lead, sentRoundCount: l.health.sentRoundCount}
	}
}

func (l *links) getSuspendedDuration() time.Duration {
	if lead := l.health.suspension.confirmedLead; lead != 0 {
		return max(0, l.getWallLead()-lead)
	}
	return 0
}
