package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// isolationRoundsPerWorker, times the size of the group, is the least time for which a member
// avoids a worker that is cut off. It tries each at most once within that time.
const isolationRoundsPerWorker = 12

// ejectionVotes has what a worker of each group has last reported about the servers.
type ejectionVotes [ledger.GroupCount]struct {
	ejected      protocol.ServerSet
	pausedGroups uint8
	// reporter has answered the submission of round.
	reporter *workerRecord
	round    uint64
}

// isEjected takes the workers of two groups, so that no single server can move a member.
func (v *ejectionVotes) isEjected(id ledger.ServerID) bool {
	voteCount := 0
	for group := range v {
		if v[group].ejected.Contains(id) {
			voteCount++
		}
	}
	return voteCount > ledger.GroupCount/2
}

// recordEjections applies the report of reporter, which is active or hears all groups.
func (p *workerPool) recordEjections(reporter *workerRecord, report *protocol.Report, now time.Duration) {
	vote, roundDuration := &p.votes[reporter.id.Group], p.getRoundDuration()
	vote.ejected, vote.pausedGroups, vote.reporter, vote.round = report.Ejected, report.PausedGroups, reporter, report.SubmissionRound
	for _, w := range slices.Concat(p.workers[:]...) {
		switch end := now + w.getSuspicionDuration(roundDuration); {
		case p.votes.isEjected(w.id):
			p.suspectWorker(w, now, func() { w.ejectionEnd = end })
		case report.PausedGroups == 0:
			// The reporter hears all groups, so their votes replace the guesses of leaveIsolatedWorkers.
			w.ejectionEnd = min(w.ejectionEnd, end)
		}
	}
	p.leaveIsolatedWorkers(now)
}

// leaveIsolatedWorkers leaves the workers that do not reach their own group, even without a second vote.
// In a pause that another worker confirms, and that leaves that one's group its quorum, a change would not help.
func (p *workerPool) leaveIsolatedWorkers(now time.Duration) {
	for group, vote := range p.votes {
		if vote.reporter == nil || vote.round != p.votes[0].round || vote.pausedGroups != 0 && vote.pausedGroups>>group&1 == 0 {
			return
		}
	}
	for group, vote := range p.votes {
		w, roundCount := vote.reporter, isolationRoundsPerWorker*len(p.workers[group])
		if vote.ejected.Contains(w.id) && vote.pausedGroups>>group&1 != 0 && now >= w.ejectionEnd {
			w.ejectionEnd = now + p.getRoundDuration()*time.Duration(roundCount+w.jitter%roundCount)
		}
	}
}
