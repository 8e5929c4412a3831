package public

import (
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// standDownRounds is added to the attempt window for the time that a node stands down
// after the last report of another process. The other process's attempts are then
// resolved before this one can make any.
const standDownRounds = 4

// minAnsweredShareCount is the number of answered shares by which a worker has reported an older process.
const minAnsweredShareCount = 3

// duplicateDetector decides whether an older process has this node's key. The report of
// one group only raises an alarm and an omission, so that no single group can silence a member.
type duplicateDetector struct {
	// roundGroups has bit g set if group g has reported a duplicate since the latest
	// maintenance, and previousGroups is its value before that.
	roundGroups, previousGroups uint8
	// remainingRounds is positive while the node sends probes instead of shares.
	remainingRounds uint64
	// isPreempting lasts from Node.Preempt to the first shares, which are for preemptedRound.
	isPreempting   bool
	preemptedRound uint64
}

// isOutdated reports whether a report about the submission for round precedes a preemption.
func (d *duplicateDetector) isOutdated(round uint64) bool {
	return d.isPreempting || round < d.preemptedRound && round+standDownRounds >= d.preemptedRound
}

func (d *duplicateDetector) isStandingDown() bool { return d.remainingRounds > 0 }

// hasReport reports whether any group has reported a duplicate in this round or the previous one.
func (d *duplicateDetector) hasReport() bool { return d.roundGroups|d.previousGroups != 0 }

func (d *duplicateDetector) recordReport(group uint8, state *chainState) {
	d.roundGroups |= 1 << group
	if bits.OnesCount8(d.roundGroups|d.previousGroups) > ledger.GroupCount/2 {
		d.remainingRounds = (protocol.GetAttemptWindow(state.tip.Configuration.Parameters.RoundDuration) + standDownRounds) * state.getInterval()
	}
}

// endRound returns the groups that have reported a duplicate since the previous call.
func (d *duplicateDetector) endRound(history *submissionHistory) (groups uint8) {
	d.previousGroups, d.roundGroups = d.roundGroups, 0
	// Without an answer from any worker, nothing shows that the other process has stopped.
	if d.isStandingDown() && slices.ContainsFunc(history.listLatest(2), submittedRound.isAnswered) {
		d.remainingRounds--
	}
	return d.previousGroups
}

// listProbeTargets returns the connections that have no late part for round and need a probe. After
// a report, those are all of them, since the other process may submit to a standby of this one.
func (d *duplicateDetector) listProbeTargets(pool *workerPool, round uint64) (targets []*connection) {
	if !d.hasReport() && !d.isStandingDown() {
		return nil
	}
	for _, w := range slices.Concat(pool.workers[:]...) {
		if w.isConnected() && w.connection.sentRound != round {
			targets = append(targets, w.connection)
		}
	}
	return targets
}

// shareRun is the uninterrupted sequence of answered shares from which a process derives its
// protocol.Incarnation.
type shareRun struct {
	// startTime is the ledger time of the run's first round, or the zero time.
	startTime    time.Time
	isPreempting bool
}

// recordSubmission returns the start of the run for a submission in round.
//
// Another process needs an attempt window from its start to its first attempt. After a longer
// freeze or partition, this one therefore ranks as a new process.
func (r *shareRun) recordSubmission(configuration *ledger.Configuration, schedule *admission.Schedule, round uint64, isProbe bool, answeredRound uint64) time.Time {
	lastRound, maxGapRounds := max(answeredRound, configuration.RoundAt(r.startTime)), protocol.GetAttemptWindow(configuration.Parameters.RoundDuration)+1
	if schedule.FindEarlierRound(round, int(maxGapRounds)) > lastRound {
		*r = shareRun{}
	}
	if !isProbe && r.startTime.IsZero() {
		r.startTime = configuration.RoundStart(round)
	}
	return r.startTime
}

func (s submittedRound) isAnswered() bool { return s.arrivalDelay > 0 }

func (h *submissionHistory) isDuplicateUnknown() bool {
	return len(h.listRounds(submittedRound.isAnswered)) < minAnsweredShareCount
}

// findAnsweredRound returns the latest round with a share that a worker has answered, or 0.
func (l *links) findAnsweredRound() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sent := range slices.Backward(l.history.submissions) {
		if sent.isAnswered() && sent.sequence != protocol.ProbeSequence {
			return sent.Round
		}
	}
	return 0
}
