package public

// A writer that lacks the header or the lease for a round makes no attempt in it. If its empty share counted,
// whoever delays the frames to all members but one would know every entry's author, at a full participant count.
// Such a share therefore names no keys, and no worker lists it. Only a paused ledger needs empty shares.

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// withholdIfMuted reports whether the share for round must not count, and records that. It reads only frames.
func (n *Node) withholdIfMuted(round uint64) bool {
	l, state := n.links, n.chain.getState()
	headers, newest := l.headers.getHeaders(state), l.headers.getNewestHeaders(state).latest[0]
	namesRound := func(header headerDigest) bool {
		return header.height > 0 && round <= protocol.GetAttemptWindowEnd(state.tip.Configuration.Parameters.RoundDuration, header.round, header.namedRounds)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var isMuted bool
	if namesRound(headers.latest[0]) {
		isMuted = !slices.ContainsFunc(headers.latest[:], func(header headerDigest) bool {
			return namesRound(header) && !header.isClosing && !l.history.lacksOutcome(header.round)
		})
	} else if l.barrier.round != 0 && state.tip.Round >= l.barrier.round { // Until then the share counts with any header.
		isMuted = namesRound(newest) || l.mayLackHeader(n.sender.shares, max(headers.latest[0].height, state.tip.Height))
	}
	if l.history.withheldRound = 0; isMuted {
		l.history.withheldRound = round
	}
	// Without new blocks, other alarms name the cause.
	latest := l.history.listLatest(maxStalledRounds)
	if isMuted && l.monitor.stalledRounds < alarmRounds && len(latest) == maxStalledRounds && !slices.ContainsFunc(latest, func(s submittedRound) bool { return !s.isWithheld }) {
		l.monitor.raiseAlarm(Alarm{AlarmExcluded, fmt.Sprintf("headers or reports arrive too late for this node to write, so it takes no part in round %d", round)}, alarmRounds)
	}
	return isMuted
}

// lacksOutcome reports whether the member has sent shares in round, and cannot tell yet whether they gave it a lease.
func (h *submissionHistory) lacksOutcome(round uint64) bool {
	index, isFound := h.findRound(round)
	if !isFound || h.submissions[index].sequence == protocol.ProbeSequence {
		return false
	}
	sent := &h.submissions[index]
	// A report of a withheld share blames nobody, so a dishonest group could send it at no cost.
	return sent.outcomeGroups == 0 || sent.isWithheld && sent.outcomeGroups != allGroups
}

// recordContact notes that report left its worker after the rounds up to some submission had begun.
func (h *submissionHistory) recordContact(c *connection, report protocol.Report) {
	round := max(report.SubmissionRound, c.links.pool.identity.configuration.RoundAt(time.Unix(0, report.SendTime)))
	latest := h.listLatest(2)
	for index := range latest {
		if latest[index].Round <= round {
			latest[index].contactGroups |= 1 << c.group
		}
	}
}

// mayLackHeader reports whether a header above height can be delayed on its way to the member. That is so if two
// groups have sent nothing since the last submission but one, or one worker that has since had all its group's shares.
// A failover thus prolongs no pause. The caller holds the mutex.
func (l *links) mayLackHeader(next *roundShares, height uint64) bool {
	latest := l.history.listLatest(2)
	if len(latest) < 2 {
		return false
	}
	silentGroups := allGroups &^ latest[0].contactGroups
	for group := range uint8(ledger.GroupCount) {
		switch c := next.earlyConnections[group]; {
		case silentGroups&(1<<group) == 0 || c == nil:
		case c.dialTime.monotonic > latest[0].sendTime.monotonic && c.isWelcomed && c.workerHeight <= height:
			silentGroups &^= 1 << group
		case !slices.ContainsFunc(latest, func(s submittedRound) bool { return s.workers[group] != c.worker }):
			return true
		}
	}
	return bits.OnesCount8(silentGroups) > 1
}
