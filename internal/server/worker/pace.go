package worker

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

const (
	// minQueueDelay is the result of Options.GetQueueDelay from which the servers count as overloaded.
	minQueueDelay = 250 * time.Millisecond
	// overloadMemory is the time for which a sign of overload counts.
	overloadMemory = time.Second
	// ejectionDuration is the time in which an ejected server loses its members and its role.
	ejectionDuration = 3 * time.Second
	// maxBriefDuration is the time after which signs of overload without a timely block are no stall.
	maxBriefDuration = 5 * time.Second
	// maxUnconfirmedPipeline is the longest pipeline that earlier blocks alone predict.
	maxUnconfirmedPipeline = time.Second
	// usualDeliveryDelay is the part of round.deliveryDelay that the distance of members explains.
	usualDeliveryDelay = 500 * time.Millisecond
)

// pace holds the delays from which the worker predicts that of the next block. They are public, since every
// member sends the same parts and every table has the same size. The worker's mutex guards it.
type pace struct {
	// resumeTime is the ledger time of the latest RecordStall.
	resumeTime time.Time
	// ejectionTime is when Worker.ejected last gained a server.
	ejectionTime time.Time
	// openRound is the oldest open round, or the current one if that is closed. Sessions read it without the mutex.
	openRound atomic.Uint64
	// blockRound is that of the latest block, and blocks are the latest ones, indexed by height modulo their number.
	blockRound uint64
	blocks     [admission.HistoryLength]blockArrival
	// pipelines are the times from this worker's list to the block, for the latest two blocks, newest first.
	pipelines [2]time.Duration
	// collectedRound is the latest round with a quorum, which took collectDelay.
	collectedRound uint64
	collectDelay   time.Duration
	// queueDelay and isSaturated are the latest results of Options.GetQueueDelay, or zeros if those show no overload.
	queueDelay              time.Duration
	isSaturated, hasBacklog bool
	// hasBacklog holds until backlogEndTime. Until overloadEndTime, a missing header is more likely late than lost.
	backlogEndTime, overloadEndTime time.Time
	// overloadDuration is the time with signs of overload since the latest timely block, the latest at signTime.
	overloadDuration time.Duration
	signTime         time.Time
	// hasLoadSign is true if the members' parts, the processors or two slow blocks were among them. Late heartbeats alone may be a slow path.
	hasLoadSign bool
	// fallbackShift is the value for protocol.Report, and notifiedShift the one that all members have been sent.
	fallbackShift, notifiedShift uint8
}

type blockArrival struct {
	height uint64
	time   time.Time
}

// getBlockAge returns the time since the block at height arrived, or 0 unless it is a recent one.
func (p *pace) getBlockAge(height uint64, now time.Time) time.Duration {
	if block := &p.blocks[height%admission.HistoryLength]; block.height == height && height > 0 {
		return now.Sub(block.time)
	}
	return 0
}

// GetSchedule returns the used rounds as this server knows them. The result is valid until the next call of a method of w.
func (w *Worker) GetSchedule() *admission.Schedule { return &w.schedule }

// IsRoundUsed reports whether members submit in round number.
func (w *Worker) IsRoundUsed(number uint64) bool { return w.schedule.IsUsed(number) }

// isPaced reports whether rounds are left out, or this worker asks for that.
func (w *Worker) isPaced() bool { return w.schedule.IsPaced() || w.pace.fallbackShift > 0 }

// HasBacklog reports whether the parts of most members have recently waited in queues, or would if they were sent.
func (w *Worker) HasBacklog() bool {
	return w.pace.hasBacklog || w.pace.isOverloadLasting() || w.isLinkFull()
}

// isOverloadLasting reports whether signs of overload have outlasted a stall, without a timely block since.
func (p *pace) isOverloadLasting() bool {
	return p.overloadDuration > maxBriefDuration
}

// hasQueues reports whether members' parts or servers' messages wait in queues. A round without a block is
// then probably in progress. Otherwise it is probably lost.
func (w *Worker) hasQueues() bool { return w.pace.hasBacklog || w.pace.queueDelay > 0 }

// IsOverloaded also holds between the rounds of an overload, when the queues are empty.
func (w *Worker) IsOverloaded() bool { return w.isPaced() || w.hasQueues() }

// getLongestPipeline returns the age of the oldest list whose round may still get a block, or 0. With
// needsVerdict it considers only audited rounds.
func (w *Worker) getLongestPipeline(now time.Time, needsVerdict bool) (pipeline time.Duration) {
	for number, r := range w.rounds {
		if number > w.pace.blockRound && !r.listTime.IsZero() && (!needsVerdict || r.list == nil) {
			pipeline = max(pipeline, now.Sub(r.listTime))
		}
	}
	return pipeline
}

// computeRequest returns the request for the list of r, the round number, which leaves now. The caller holds the mutex.
func (w *Worker) computeRequest(number uint64, r *round) admission.Request {
	configuration, now := w.identity.Configuration, w.options.Clock.Now()
	if w.isLinkFull() {
		r.listTime = now
		return admission.ComputeLinkRequest(configuration.Parameters.RoundDuration, now.Sub(configuration.RoundStart(number)), w.congestion.load)
	}
	pipeline, hasQueues := w.pace.pipelines[0], w.hasQueues() || w.pace.fallbackShift > 0 && number > w.schedule.GetLastNamedRound()
	if now.Sub(w.pace.ejectionTime).Abs() < ejectionDuration && !w.schedule.IsPaced() {
		hasQueues = false // the slow server and the move of its members explain them, and both end soon
	}
	if !hasQueues {
		pipeline = min(pipeline, w.pace.pipelines[1]) // one late block is more likely the result of a failure
	} else if number <= w.schedule.GetLastNamedRound()+admission.Lag {
		pipeline = max(pipeline, w.getLongestPipeline(now, false))
	}
	if !w.pace.hasBacklog && !w.pace.isSaturated {
		// A stall between the servers looks the same, and no earlier round could correct a lead that it has inflated.
		pipeline = min(pipeline, maxUnconfirmedPipeline+2*w.getLongestPipeline(now, true))
	}
	r.listTime = now
	delay := max(now.Sub(configuration.RoundStart(number))+pipeline, r.deliveryDelay-usualDeliveryDelay)
	request := w.schedule.ComputeRequest(configuration.Parameters.RoundDuration, number, delay, hasQueues)
	if !w.pace.hasBacklog && !w.pace.isSaturated && !w.schedule.IsPaced() {
		// A slow path between the servers may end at once, and the ledger then idles until the named round. If it lasts, the next lists ask for more.
		request.LeadRounds = min(request.LeadRounds, uint8(admission.GetWindow(configuration.Parameters.RoundDuration))+1)
	}
	if w.fanout.stripes.getRegularBacklog() > 0 {
		// The fan-out takes longer than a round at the declared rate. A lead beyond the window skips a round.
		request.LeadRounds = max(request.LeadRounds, uint8(admission.GetWindow(configuration.Parameters.RoundDuration))+1)
	}
	return request
}

// recordBlockTiming follows the extension of the schedule by header. The caller holds the mutex.
func (w *Worker) recordBlockTiming(header *ledger.Header) {
	p, configuration, now := &w.pace, w.identity.Configuration, w.options.Clock.Now()
	delay := now.Sub(configuration.RoundStart(header.Round))
	p.blockRound, p.blocks[header.Height%admission.HistoryLength] = header.Round, blockArrival{header.Height, now}
	p.pipelines = [...]time.Duration{0, p.pipelines[0]}
	if r := w.rounds[header.Round]; r != nil && !r.listTime.IsZero() {
		p.pipelines[0], w.congestion.memberCount = now.Sub(r.listTime), max(r.expectedCount, len(r.members))
	}
	w.fanout.stripes.useMeter((*throughputMeter).countBlock)
	if !w.schedule.IsPaced() && configuration.RoundAt(now) < w.schedule.GetLastNamedRound()-1 {
		p.overloadDuration, p.hasLoadSign = 0, false
	}
	if p.overloadEndTime = now; w.schedule.IsPaced() {
		p.overloadEndTime = configuration.RoundStart(w.schedule.GetLastNamedRound()).Add(min(delay, protocol.GetReportDeadline(configuration.Parameters)))
	}
	w.setFallback(now)
	w.options.Recorder.Logger.Debug("round has its block", "round", header.Round, "delay_ms", delay.Milliseconds(), "pipeline_ms", p.pipelines[0].Milliseconds())
}

// updateFallback asks members to wait after the named rounds while those are overdue but in progress. Further
// rounds could carry no attempts, and would delay the header that names the next one.
func (w *Worker) updateFallback(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Rounds are to resume at once when a pause ends, and its silence looks like a queue between the servers.
	if w.pace.queueDelay, w.pace.isSaturated = 0, false; w.options.GetQueueDelay != nil && w.pausedGroups == 0 {
		if delay, isSaturated := w.options.GetQueueDelay(); delay >= minQueueDelay {
			w.pace.queueDelay, w.pace.isSaturated = delay, isSaturated
		}
	}
	maxDelay := getMaxCollectDelay(w.identity.Configuration.Parameters)
	for number, r := range w.rounds {
		if endTime := r.activityTime.Add(max(overloadMemory, r.collectDelay)); number > w.pace.blockRound && r.collectDelay > maxDelay && endTime.After(w.pace.backlogEndTime) {
			w.pace.backlogEndTime = endTime
		}
	}
	w.updateCongestion(now)
	if w.pace.hasBacklog = now.Before(w.pace.backlogEndTime); w.pace.hasBacklog || w.pace.isSaturated || min(w.pace.pipelines[0], w.pace.pipelines[1]) > 2*maxUnconfirmedPipeline {
		w.pace.hasLoadSign = true
	}
	if w.setFallback(now); w.pace.fallbackShift != w.pace.notifiedShift {
		w.pace.notifiedShift = w.pace.fallbackShift
		w.notifyOfFallback()
		w.options.Recorder.Logger.Debug("fallback has changed", "shift", w.pace.fallbackShift)
	}
}

// notifyOfFallback sends a report to each member whose latest one has a higher FallbackShift, even if it has sent
// only probes, since it sends nothing that a report could answer. Of the higher requests, only that of the onset is urgent.
func (w *Worker) notifyOfFallback() {
	for _, s := range w.sessions {
		isOutdated := s.reportedShift > w.pace.fallbackShift || s.reportedShift < w.pace.fallbackShift && w.pace.fallbackShift == admission.OnsetShift
		if submitter := w.submitters[s.member]; isOutdated && s.arrivalRound > 0 && (submitter == s || submitter == nil) {
			s.sendSummary(s.newReport(w.height), new(certifiedBlock), classRegular)
		}
	}
}

func (w *Worker) setFallback(now time.Time) {
	overdueRound := protocol.GetOverdueRound(w.identity.Configuration, now)
	isOverdue := w.getLongestPipeline(now, false) > 0 && w.schedule.FindNextRound(w.pace.blockRound) <= overdueRound || w.schedule.FindNextRound(w.closedRound) <= overdueRound
	if isOverdue && w.hasQueues() {
		// Separate brief faults must not add up to an overload by the time between them.
		if elapsed := now.Sub(w.pace.signTime); elapsed > 0 && elapsed < overloadMemory {
			w.pace.overloadDuration += elapsed
		}
		w.pace.signTime = now
	}
	if endTime := now.Add(overloadMemory); isOverdue && w.hasQueues() && endTime.After(w.pace.overloadEndTime) {
		w.pace.overloadEndTime = endTime
	}
	switch parameters := w.identity.Configuration.Parameters; {
	case w.isOnset() && (w.pace.hasBacklog || now.Before(w.pace.overloadEndTime)):
		w.pace.fallbackShift = admission.OnsetShift
	case now.Before(w.pace.overloadEndTime):
		w.pace.fallbackShift = admission.MaxFallbackShift
	case w.IsLinkOverloaded() && w.pausedGroups == 0:
		w.pace.fallbackShift = admission.GetLinkFallbackShift(w.congestion.load)
	case w.pace.collectDelay > getMaxCollectDelay(parameters) && w.pace.collectedRound > w.pace.blockRound:
		// The rounds are lost, and the next ones would be too. Only a timely one shows that the overload has ended.
		w.pace.fallbackShift = admission.GetFallbackShift(2 + uint64(w.pace.collectDelay/parameters.RoundDuration))
	case w.pace.isOverloadLasting() && w.pausedGroups == 0 && w.pace.hasLoadSign:
		// The queues have drained only because members wait.
		w.pace.fallbackShift = uint8(min(w.pace.overloadDuration/maxBriefDuration, admission.MaxFallbackShift-1))
	default:
		w.pace.fallbackShift = 0
	}
	w.schedule = w.schedule.WithFallback(w.pace.fallbackShift)
}

// RecordStall states that the process has just resumed. The parts that have arrived meanwhile are still unread.
func (w *Worker) RecordStall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pace.resumeTime = w.options.Clock.Now()
}
