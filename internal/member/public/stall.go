package public

import (
	"slices"
	"time"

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
	// reportedCount was submissionCount at the latest report. Workers that are cut off report no height.
	reportedCount uint64
	// isOverloaded is true if the member has since skipped a round because of a backlog.
	isOverloaded bool
}

func (d *stallDetector) recordHeight(group uint8, height uint64) {
	if height != d.heights[group] {
		d.heights[group], d.submissionCount, d.isOverloaded = height, 0, false
	}
	d.reportedCount = d.submissionCount
}

// exceeds reports whether over count submissions have had no block, as far as the reports confirm.
func (d *stallDetector) exceeds(count uint64) bool {
	return d.submissionCount > count && d.reportedCount >= minStallCount
}

// maxSkippedCount is the number of consecutive rounds of which a member remembers whether it skips them.
const maxSkippedCount = 4

func (s *sender) skipRound(round uint64) { s.skippedRounds[round%maxSkippedCount] = round }

func (s *sender) isSkipped(round uint64) bool {
	return round != 0 && s.skippedRounds[round%maxSkippedCount] == round
}

// restoreSkippedRound uses the next round after all, if a block has ended the stall in time.
func (n *Node) restoreSkippedRound(state *chainState) {
	s := n.sender
	if next := s.checkedRound + 1; s.shares == nil && s.isSkipped(next) && n.links.getStall().submissionCount == 0 {
		s.skippedRounds[next%maxSkippedCount] = 0
		n.scheduleEarlyParts(state, s.checkedRound)
	}
}

// recordUnreadParts notes whether the worker runs, but is behind.
func (c *connection) recordUnreadParts(report protocol.Report) {
	l, configuration := c.links, c.links.pool.identity.configuration
	roundDuration, overdueRound := configuration.Parameters.RoundDuration, protocol.GetOverdueRound(configuration, time.Unix(0, report.SendTime))
	hasBacklog := slices.ContainsFunc(l.history.listLatest(protocol.MaxBacklogRounds), func(sent submittedRound) bool {
		isJustRead := sent.Round == report.SubmissionRound && time.Duration(report.SendTime-report.ArrivalTime) < roundDuration/4
		return sent.workers[c.group] == c.worker && sent.Round <= overdueRound && (sent.Round > report.SubmissionRound || isJustRead)
	})
	c.backlogDeadline = 0
	if hasBacklog {
		c.backlogDeadline = min(l.host.Now()+roundDuration*3/2, c.waitTime+protocol.MaxBacklogRounds*roundDuration)
	}
}

func (l *links) getStall() stallDetector {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stall
}

// shouldSkipRound reports whether the member leaves out round, whose early parts are due. Overload
// can prevent the very block that would set a stride. During a stall members therefore use only
// even rounds, and add no parts behind those that two groups have yet to read.
func (l *links) shouldSkipRound(round uint64, parameters ledger.Parameters) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stall.submissionCount == 0 {
		return false
	}
	l.reviewWorkers(false)
	backlogCount := 0
	for _, w := range l.pool.selectActiveWorkers(l.host.Now()) {
		if w != nil && l.hasBacklog(w.connection, parameters) {
			backlogCount++
		}
	}
	l.stall.isOverloaded = l.stall.isOverloaded || backlogCount > 1
	// A member that still looks for a running worker would find it half as fast.
	latest := l.history.listLatest(2)
	isSettled := latest[0].workers == latest[len(latest)-1].workers
	return backlogCount > 1 || round%2 == 1 && isSettled && l.stall.exceeds(protocol.GetAttemptWindow(parameters.RoundDuration))
}

func (l *links) hasBacklog(c *connection, parameters ledger.Parameters) bool {
	switch now := l.host.Now(); {
	case now < c.backlogDeadline:
		return true
	case now-c.sendTime > parameters.RoundDuration/2:
		// A worker that has acknowledged nothing may be cut off, and then the standby can take the round.
		state := c.getSendState()
		return state.PendingBytes > maxDelayedBytes && (state.SilentDuration < now-c.sendTime || l.stall.submissionCount >= minStallCount)
	default:
		// The latest late part may still be in flight.
		return l.stall.exceeds(minStallCount) && c.getSendState().PendingBytes > uint64(2*shares.GetLateSize(parameters))
	}
}
