package public

import (
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// A member leaves a worker after minIsolationCount to maxIsolationCount consecutive reports
	// that show its isolation. The number depends on the member's key.
	minIsolationCount, maxIsolationCount = 2, 4
	// minSuspicionCount is the least number of reports before a member acts on isolationSuspected. It
	// exceeds the rounds for which servers that have all just started wait for witnesses.
	minSuspicionCount = 8
	// isolationRoundsPerWorker, times the size of the group, is the least time for which a member avoids
	// an isolated worker. It can try all others within that time.
	isolationRoundsPerWorker = 2 * maxIsolationCount
	// maxIsolationShift is how often that time doubles for a worker that stays isolated.
	maxIsolationShift = 2
)

// isolationLevel is the strength of the evidence that a worker lacks quorums that other workers have.
type isolationLevel int

const (
	isolationNone isolationLevel = iota
	// isolationSuspected means that none of the member's workers is in touch with its own group.
	isolationSuspected
	// isolationConfirmed means that the worker lacks a quorum while that of another group has all three.
	isolationConfirmed
)

// isolationRecord is the member's conclusion about one worker. It follows from reports alone.
type isolationRecord struct {
	level isolationLevel
	// expiryTime is monotonic. The record has been renewed after its expiry renewalCount times.
	expiryTime   time.Duration
	renewalCount int
	// standbyUntil is the monotonic time until which any other responsive connection is preferred. All
	// workers of a group get the same duration, so the one with the oldest evidence is tried first.
	standbyUntil time.Duration
	// cutOffCount is the number of reports that lacked the quorums of all groups.
	cutOffCount int
}

func (r *isolationRecord) getLevel(now time.Duration) isolationLevel {
	if now < r.expiryTime {
		return r.level
	}
	return isolationNone
}

func (r *isolationRecord) setLevel(level isolationLevel, now, minDuration time.Duration) {
	if r.level != isolationNone && now >= r.expiryTime {
		r.renewalCount++
	}
	r.level, r.expiryTime = level, now+minDuration<<min(r.renewalCount, maxIsolationShift)
}

// quorumReports holds protocol.Report.PausedGroups from each worker that has answered one submission.
type quorumReports [ledger.GroupCount]struct {
	isReported   bool
	pausedGroups uint8
}

func (q *quorumReports) getIsolation(group uint8) isolationLevel {
	if q[group].pausedGroups == 0 {
		return isolationNone
	}
	level := isolationSuspected
	for reporter, report := range q {
		switch {
		case !report.isReported:
		case report.pausedGroups == 0:
			return isolationConfirmed
		case report.pausedGroups&(1<<reporter) == 0:
			level = isolationNone
		}
	}
	return level
}

// isGroupPaused reports whether the workers of all groups have reported that group lacks its quorum, and one
// of them has the quorum of its own group.
func (q *quorumReports) isGroupPaused(group uint8) bool {
	for _, report := range q {
		if report.pausedGroups&(1<<group) == 0 {
			return false
		}
	}
	return q.getIsolation(group) == isolationNone
}

// findIsolation returns the level that the latest reportCount reports of group all show. Unless
// w is nil, they must all be from w.
func (h *submissionHistory) findIsolation(group uint8, w *workerRecord, reportCount int) isolationLevel {
	level := isolationConfirmed
	for index := range slices.Backward(h.submissions) {
		sent := &h.submissions[index]
		if w != nil && sent.workers[group] != w {
			break
		}
		if sent.quorums[group].isReported {
			level, reportCount = min(level, sent.quorums.getIsolation(group)), reportCount-1
		}
		if reportCount == 0 || level == isolationNone {
			return level
		}
	}
	return isolationNone
}

// judgeIsolation leaves the workers that answer but cannot take part in rounds. Once those have
// half of the members, every round is void, so no block blames them. In a pause that the reports
// agree on, another worker would not help. The caller holds the mutex.
func (l *links) judgeIsolation() {
	for _, sent := range l.history.listLatest(1) {
		for group, w := range sent.workers {
			if w != nil {
				l.judgeWorkerIsolation(uint8(group), w)
			}
		}
	}
}

// recordQuorums applies the report that c has added to reports. A worker without any quorum is exchanged with
// the standby at once, since that needs no dial. A pause of the whole group reverts the exchanges: they do not
// help, and would leave most members on a minority of its workers.
func (c *connection) recordQuorums(reports *quorumReports) {
	now := c.links.host.Now()
	switch record := &c.worker.isolation; reports[c.group].pausedGroups {
	case 0:
		*record = isolationRecord{}
	case allGroups:
		record.standbyUntil = now + c.links.getIsolationDuration(c.group, c.worker)
		record.cutOffCount++
	}
	for group, workers := range c.links.pool.workers {
		if !reports.isGroupPaused(uint8(group)) {
			continue
		}
		for _, w := range workers {
			if w.isolation.getLevel(now) == isolationNone {
				w.isolation.standbyUntil, w.isolation.cutOffCount = 0, 0
			}
		}
	}
}

func (l *links) getIsolationDuration(group uint8, w *workerRecord) time.Duration {
	roundCount := isolationRoundsPerWorker * len(l.pool.workers[group])
	return l.pool.getRoundDuration() * time.Duration(roundCount+w.jitter%roundCount)
}

func (l *links) judgeWorkerIsolation(group uint8, w *workerRecord) {
	reportCount := minIsolationCount + w.jitter%(maxIsolationCount-minIsolationCount+1)
	if w.isolation.cutOffCount >= reportCount {
		// recordQuorums has put submissions to the standby between these reports.
		reportCount = 1
	}
	level := l.history.findIsolation(group, w, reportCount)
	if level == isolationNone || level == isolationSuspected && l.history.findIsolation(group, nil, minSuspicionCount+w.jitter%minSuspicionCount) == isolationNone {
		return
	}
	now, duration := l.host.Now(), l.getIsolationDuration(group, w)
	if w.isolation.getLevel(now) == isolationNone {
		l.pool.deferStandbyDial(group, now)
		w.isolation.standbyUntil = now + duration
	}
	w.isolation.setLevel(level, now, duration)
}
