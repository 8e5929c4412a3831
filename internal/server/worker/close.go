package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// A round stays open past its deadline for up to maxDelayFactor times as long as its quorum took.
	maxDelayFactor = 3
	// The loss of one in maxUnreadDivisor members since the previous round shows no backlog.
	maxUnreadDivisor = 20
)

// closeDueRounds ends collection for the rounds that are due, in order. A round's list
// waits for any backlog of shares without blocking, which would stop the heartbeats.
func (w *Worker) closeDueRounds(now time.Time) {
	configuration := w.identity.Configuration
	current := configuration.RoundAt(now)
	w.mutex.Lock()
	w.closedRound = max(w.closedRound, w.schedule.GetExpiredRound(configuration, now))
	// The parts of an open round may all be in the queue still.
	for number := w.schedule.FindNextRound(w.closedRound); number <= current && (len(w.submitters) >= minQueueMemberCount || w.isOverloaded()); number = w.schedule.FindNextRound(number) {
		w.countExpectedMembers(number, w.getRound(number))
	}
	for number := w.closedRound + 1; number <= current && w.isRoundDue(number, now); number++ {
		w.closedRound = number
		if w.rounds[number] != nil || number == current && w.IsRoundUsed(number) {
			w.unlistedRounds = append(w.unlistedRounds, number)
			w.getRound(number)
		}
	}
	w.pace.openRound.Store(min(w.closedRound+1, current))
	w.mutex.Unlock()
	if w.pausedGroups != 0 {
		// The rounds of a pause are void, so the aggregator that follows it gets only the latest list.
		w.unlistedRounds = w.unlistedRounds[max(0, len(w.unlistedRounds)-1):]
	}
	w.unlistedRounds = slices.DeleteFunc(w.unlistedRounds, func(number uint64) bool {
		r := w.findRound(number)
		if r == nil || r.collection == nil || r.listSignatures != nil && r.list == nil {
			return true
		}
		if r.listSignatures == nil && !r.hasBacklog() {
			w.buildAuditList(number, r)
		}
		w.sendAuditList(r)
		return false
	})
}

// hasPendingList reports whether a closed round waits for its backlog of shares.
func (w *Worker) hasPendingList() bool {
	return slices.ContainsFunc(w.unlistedRounds, func(number uint64) bool {
		r := w.findRound(number)
		return r != nil && r.listSignatures == nil
	})
}

// failoverRounds is the number of rounds within which the members of a failed server arrive.
const failoverRounds = 2

// SetLiveCount takes the number of live servers of the group. After it has fallen, rounds stay
// open longer, because a member that fails over needs several round trips for its early part.
func (w *Worker) SetLiveCount(liveCount int) {
	if w.identity != nil && liveCount < w.liveCount {
		w.failoverRound = w.identity.Configuration.RoundAt(w.options.Clock.Now()) + failoverRounds
	}
	w.liveCount = liveCount
}

// isRoundDue reports whether round number can close at now: once nearly every early part has
// its late part, or after the deadline once parts have stopped arriving.
func (w *Worker) isRoundDue(number uint64, now time.Time) bool {
	parameters := w.identity.Configuration.Parameters
	elapsed := now.Sub(w.identity.Configuration.RoundStart(number))
	switch r := w.rounds[number]; {
	case r != nil && r.arrivedCount < len(r.members) && now.Sub(w.pace.resumeTime).Abs() < parameters.ReleaseInterval:
		return false
	case number > w.pace.blockRound && (w.IsRoundUsed(number) || r != nil && 2*len(r.members) > w.pace.memberCount) && w.isBacklogged(number, now):
		return false
	case elapsed >= protocol.GetLatestClose(parameters):
		return true
	case elapsed >= parameters.SubmissionDeadline:
		// A worker that is still reading a backlog would exclude members that sent in time.
		// While over 2% of them are missing, a short gap is more likely a stall than the end.
		if r != nil && 50*(len(r.members)-r.arrivedCount) > r.arrivedCount {
			return now.Sub(r.arrivalTime) >= 2*parameters.ReleaseInterval
		}
		return r == nil || now.Sub(r.arrivalTime) >= parameters.ReleaseInterval/2
	case number <= w.failoverRound && elapsed < parameters.SubmissionDeadline/2:
		return false
	case r == nil:
		// Every round waits for the empty list of a replica that is no member's first choice.
		return (w.identity.IsIdleReplica(w.identity.Self) || elapsed >= max(parameters.SendWindow, parameters.SubmissionDeadline/2)) && w.canCloseEarly(number, new(round), elapsed)
	default:
		// Members that fail over send both parts together, so allow them time to appear.
		return now.Sub(r.earlyPartTime) >= parameters.ReleaseInterval && w.canCloseEarly(number, r, elapsed)
	}
}

// isBacklogged reports whether the missing parts of round number are probably in the worker's queues.
// Closing it would discard work that is nearly done, and members would have to repeat it.
func (w *Worker) isBacklogged(number uint64, now time.Time) bool {
	configuration, r := w.identity.Configuration, w.rounds[number]
	// The members of an ejected worker are missing because they leave. In a pause, every server counts as ejected.
	if r == nil || w.ejected.Contains(w.identity.Self) && w.pausedGroups == 0 {
		return false
	}
	for laterNumber, later := range w.rounds {
		if laterNumber > number && later.latePartCount > r.latePartCount {
			return false // connections keep their order, so the members have left out this round
		}
	}
	startTime, expectedCount := configuration.RoundStart(number), w.countExpectedMembers(number, r)
	if elapsed := now.Sub(startTime); elapsed < configuration.Parameters.SubmissionDeadline {
		// canCloseEarly counts the members whose early parts have been read.
		if expectedCount < minQueueMemberCount && !w.isOverloaded() || (expectedCount-len(r.members))*maxUnreadDivisor <= expectedCount {
			return false
		}
	} else if (max(expectedCount, len(r.members))-r.arrivedCount)*maxStragglerDivisor <= expectedCount || r.hasQuorum && elapsed >= configuration.Parameters.SubmissionDeadline+maxDelayFactor*(r.collectDelay+w.pace.queueDelay) {
		return false
	}
	return w.getSilence(number, r, now) < max(w.getMaxSilence(r), r.collectDelay/2)
}

// buildAuditList lists the valid submissions of r, the closed round number. A member whose
// chain is ahead of this server must not help to extend an older one.
func (w *Worker) buildAuditList(number uint64, r *round) {
	configuration := w.identity.Configuration
	_, keys := w.findKey(number)
	items, otherKeysCount := r.collection.Close(keys)
	r.items, r.listSignatures = items, map[ledger.ServerID]ledger.Signature{}
	w.mutex.Lock()
	w.latePartsDuration = w.fanout.stripes.getMeasuredDuration(w.pace.memberCount * submission.GetLateSize(configuration.Parameters))
	request := w.computeRequest(number, r)
	w.mutex.Unlock()
	r.list = &protocol.AuditList{
		Round: number, ConfigurationSequence: configuration.Sequence, Worker: w.identity.Self.Index, Keys: keys, Request: request,
		PendingMembers: w.listPendingMembers(number), Items: make([]byte, 0, len(r.items)*protocol.AuditItemSize),
	}
	for _, item := range r.items {
		if state := r.members[item.Member]; state.height <= max(w.height, w.witnessedHeight) {
			state.isListed = true
			r.members[item.Member] = state
			r.list.AppendItem(protocol.AuditItem(item))
			r.list.WitnessedHeight = max(r.list.WitnessedHeight, state.height)
		}
	}
	w.logTmp(number, r)
	w.listedCount = uint32(r.list.CountItems())
	w.options.Recorder.Logger.Debug("round has its list", "round", number, "listed", w.listedCount, "expected", r.expectedCount, "early", len(r.members), "lead", request.LeadRounds, "queue_ms", w.pace.queueDelay.Milliseconds())
	w.options.Recorder.CountShares(telemetry.ShareMalformed, max(0, r.arrivedCount-len(r.items)-otherKeysCount))
	w.options.Recorder.CountShares(telemetry.ShareExcluded, otherKeysCount)
	w.options.Recorder.RecordStage(telemetry.StageCollect, configuration, number)
}

// listDelayLifetime covers two heartbeats.
const listDelayLifetime = 200 * time.Millisecond

// GetListDelay returns protocol.ServerStatus.ListDelay.
func (w *Worker) GetListDelay() (delay time.Duration) {
	if w.identity == nil {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.options.Clock.Now()
	for number, r := range w.rounds {
		if startTime := w.identity.Configuration.RoundStart(number); now.Sub(r.listTime) <= listDelayLifetime {
			delay = max(delay, r.listTime.Sub(startTime))
		} else if r.listSignatures == nil && (number > w.closedRound || slices.Contains(w.unlistedRounds, number)) {
			delay = max(delay, now.Sub(startTime))
		}
	}
	return delay
}

// CountListedMembers returns the number of members in the latest audit list.
func (w *Worker) CountListedMembers() uint32 { return w.listedCount }

// listPendingMembers returns the members that await activation and have sent a recent probe.
func (w *Worker) listPendingMembers(number uint64) []uint32 {
	return w.listRecentMembers(number, func(s *Session) bool { return !w.identity.Configuration.Members[s.member].IsActive() })
}

// recentRounds is the number of used rounds for which a member counts as present after a submission.
const recentRounds = 4

// listRecentMembers returns the members of the sessions that have submitted shortly before
// round number and satisfy isIncluded.
func (w *Worker) listRecentMembers(number uint64, isIncluded func(*Session) bool) (members []uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	firstRound := w.schedule.FindEarlierRound(number, recentRounds)
	for _, session := range w.sessions {
		if session.arrivalRound >= firstRound && session.arrivalRound != 0 && isIncluded(session) {
			members = append(members, session.member)
		}
	}
	return members
}

// sendAuditList signs the list of r for the elected aggregator, unless that has it or the
// verdict is in. A round therefore survives the failure of an aggregator before its audit.
func (w *Worker) sendAuditList(r *round) {
	if r.list == nil {
		return
	}
	identity := w.identity
	aggregator, isElected := w.options.GetAggregator(identity.Self.Group, r.list.Round)
	if _, hasList := r.listSignatures[aggregator]; hasList || !isElected {
		return
	}
	list := *r.list
	list.Signature = ledger.Sign(identity.Key, list.ComputeHash(identity.LedgerID, identity.Configuration, aggregator))
	r.listSignatures[aggregator] = list.Signature
	w.options.Send(&protocol.Message{AuditList: &list}, aggregator)
}
