package worker

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/capacity"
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
	// overloadStartTime is zero, or the first sign of overload since the latest timely block.
	overloadStartTime time.Time
	// memberCount is the number of members that the latest list has expected.
	memberCount int
	floodRound uint64
	reportedShift uint8
	// linkLoad is the time that the link needs for a round at its measured rate, in rounds, or 0.
	linkLoad float64
	// fallbackShift is the value for protocol.Report.
	fallbackShift uint8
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
func (w *Worker) HasBacklog() bool { return w.pace.hasBacklog || w.pace.isOverloadLasting() || w.pace.linkLoad > 1 }

// isOverloadLasting reports whether signs of overload have outlasted a stall, without a timely block since.
func (p *pace) isOverloadLasting() bool {
	return !p.overloadStartTime.IsZero() && p.overloadEndTime.Sub(p.overloadStartTime) > maxBriefDuration
}

// hasQueues reports whether members' parts or servers' messages wait in queues. A round without a block is
// then probably in progress. Otherwise it is probably lost.
func (w *Worker) hasQueues() bool { return w.pace.hasBacklog || w.pace.queueDelay > 0 }

// isOverloaded also holds between the rounds of an overload, when the queues are empty.
func (w *Worker) isOverloaded() bool { return w.isPaced() || w.hasQueues() }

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
	if load := w.pace.linkLoad; load > 1 {
		load = getInterval(load)
		// The block follows the uploads that are in progress.
		delay = now.Sub(configuration.RoundStart(number)) + leadExtra
		return admission.Request{
			Gap: ledger.Gap(min(math.Ceil(2*load)-2, float64(ledger.MaxGap))),
			LeadRounds: uint8(min(math.Ceil(delay.Seconds()/configuration.Parameters.RoundDuration.Seconds()+max(w.pace.linkLoad, load*1.5-1.5)), ledger.MaxNamedDistance)),
		}
	}
	return w.schedule.ComputeRequest(configuration.Parameters.RoundDuration, number, delay, hasQueues)
}

// recordBlockTiming follows the extension of the schedule by header. The caller holds the mutex.
func (w *Worker) recordBlockTiming(header *ledger.Header) {
	p, configuration, now := &w.pace, w.identity.Configuration, w.options.Clock.Now()
	delay := now.Sub(configuration.RoundStart(header.Round))
	p.blockRound, p.blocks[header.Height%admission.HistoryLength] = header.Round, blockArrival{header.Height, now}
	p.pipelines = [...]time.Duration{0, p.pipelines[0]}
	if r := w.rounds[header.Round]; r != nil && !r.listTime.IsZero() {
		p.pipelines[0], p.memberCount = now.Sub(r.listTime), max(r.expectedCount, len(r.members))
	}
	if !w.schedule.IsPaced() && configuration.RoundAt(now) < w.schedule.GetLastNamedRound()-1 {
		p.overloadStartTime = time.Time{}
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
	if load := w.fanout.stripes.measureLoad(capacity.GetNeed(w.identity.Configuration, float64(w.pace.memberCount)).LinkRate); load != w.pace.linkLoad {
		w.pace.linkLoad = load
		w.options.Recorder.Logger.Debug("link measured", "load_percent", int(100*load))
	}
	maxDelay := getMaxCollectDelay(w.identity.Configuration.Parameters)
	for number, r := range w.rounds {
		if endTime := r.activityTime.Add(max(overloadMemory, r.collectDelay)); number > w.pace.blockRound && r.collectDelay > maxDelay && endTime.After(w.pace.backlogEndTime) {
			w.pace.backlogEndTime = endTime
		}
	}
	w.checkCongestion(now)
	w.pace.hasBacklog = now.Before(w.pace.backlogEndTime)
	var holdTime time.Duration
	if (w.pace.hasBacklog && !w.pace.isSaturated || w.pace.linkLoad > 1) && w.isOrdering(now) {
		holdTime = w.options.Host.Now() + time.Second
	}
	w.fanout.stripes.holdUntil(holdTime)
	w.setFallback(now)
	if w.pace.fallbackShift != w.pace.reportedShift {
		// Members that leave out rounds send nothing that a report could answer.
		w.pace.reportedShift = w.pace.fallbackShift
		w.notifyOfFallback()
	}
}

func (w *Worker) notifyOfFallback() {
	for _, s := range w.sessions {
		if submitter := w.submitters[s.member]; s.reportedShift != w.pace.fallbackShift && (submitter == s || submitter == nil && s.arrivalRound > 0) {
			s.sendSummary(s.newReport(w.height), new(certifiedBlock), classRegular)
		}
	}
}

func (w *Worker) checkCongestion(now time.Time) {
	configuration := w.identity.Configuration
	number, delay := configuration.RoundAt(now), getMaxCollectDelay(configuration.Parameters)
	r := w.rounds[number]
	if r == nil || r.isChecked || now.Sub(configuration.RoundStart(number)) < delay/3 {
		return
	}
	r.isChecked = true
	if r.hasQuorum || r.expectedCount < minQueueMemberCount || w.pace.isSaturated || now.Sub(w.pace.resumeTime) < delay {
		return
	}
	count := 0
	for member, session := range w.submitters {
		if _, hasEarlyPart := r.members[member]; !hasEarlyPart {
			if age := session.getSendState().InputAge; age > 0 && age < configuration.Parameters.RoundDuration && now.Sub(session.frameTime) > age+5*time.Millisecond {
				count++
			}
		}
	}
	r.isCongested = 8*count > r.expectedCount
	if r.isCongested && float64(r.expectedCount-len(r.members)) > floodShare*float64(r.expectedCount) && !w.schedule.IsPaced() && number <= w.schedule.GetLastNamedRound() {
		w.pace.floodRound, w.pace.backlogEndTime = number, now.Add(2*overloadMemory)
		w.fanout.stripes.assumeSlow()
		w.options.Recorder.Logger.Debug("flood", "round", number)
	}
}

var maxHold = time.Duration(tune("HOLD", 2) * float64(time.Second))
var loadMargin = tune("MARGIN", 1.25)
var leadExtra = time.Duration(tune("EXTRA", 1.0) * float64(time.Second))

func getInterval(load float64) float64 {
	if load <= 2.15 {
		return 2
	}
	return load * loadMargin
}

// isOrdering reports whether a round with a recent list has no block.
func (w *Worker) isOrdering(now time.Time) bool {
	for number, r := range w.rounds {
		if number > w.pace.blockRound && now.Sub(r.listTime) < maxHold {
			return true
		}
	}
	return false
}

func (w *Worker) getReportedEjections() protocol.ServerSet {
	if w.pace.fallbackShift == admission.FloodShift || w.pace.floodRound > w.pace.blockRound {
		return protocol.ServerSet{}
	}
	return w.ejected
}

func (w *Worker) setFallback(now time.Time) {
	overdueRound := protocol.GetOverdueRound(w.identity.Configuration, now)
	isOverdue := w.getLongestPipeline(now, false) > 0 && w.schedule.FindNextRound(w.pace.blockRound) <= overdueRound || w.schedule.FindNextRound(w.closedRound) <= overdueRound
	if endTime := now.Add(overloadMemory); isOverdue && w.hasQueues() && endTime.After(w.pace.overloadEndTime) {
		w.pace.overloadStartTime, w.pace.overloadEndTime = cmp.Or(w.pace.overloadStartTime, now), endTime
	}
	switch parameters := w.identity.Configuration.Parameters; {
	case w.pace.floodRound > w.pace.blockRound && (w.pace.hasBacklog || now.Before(w.pace.overloadEndTime)) && !w.schedule.IsPaced():
		w.pace.fallbackShift = admission.FloodShift
	case now.Before(w.pace.overloadEndTime):
		w.pace.fallbackShift = admission.MaxFallbackShift
	case w.pace.linkLoad > 1 && w.pausedGroups == 0:
		w.pace.fallbackShift = admission.GetFallbackShift(uint64(math.Ceil(getInterval(w.pace.linkLoad)*0.8)))
	case w.pace.collectDelay > getMaxCollectDelay(parameters) && w.pace.collectedRound > w.pace.blockRound:
		// The rounds are lost, and the next ones would be too. Only a timely one shows that the overload has ended.
		w.pace.fallbackShift = admission.GetFallbackShift(2 + uint64(w.pace.collectDelay/parameters.RoundDuration))
	case w.pace.isOverloadLasting() && w.pausedGroups == 0:
		// The queues have drained only because members wait.
		w.pace.fallbackShift = uint8(min(w.pace.overloadEndTime.Sub(w.pace.overloadStartTime)/maxBriefDuration, admission.MaxFallbackShift-1))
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

var floodShare = tune("FLOOD", 0.375)
