package worker

import (
	"math/bits"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// pace measures the delays of rounds for the worker's admission.Controller. The worker's mutex guards it.
type pace struct {
	controller admission.Controller
	// resumeTime is the ledger time of the latest RecordStall.
	resumeTime time.Time
	// blockRound is that of the latest block, and checkedRound the latest one that has been checked for congestion.
	blockRound, checkedRound uint64
	// openRound is the oldest open round, or the current one if that is closed. Sessions read it without the mutex.
	openRound atomic.Uint64
	// fallbackShift is the value for protocol.Report.
	fallbackShift uint8
	// isHeaderExpired means that the last named round of the latest block had started when that block arrived.
	isHeaderExpired bool
}

// GetSchedule returns the used rounds as this server knows them. The result is valid until the next call of a method of w.
func (w *Worker) GetSchedule() *admission.Schedule { return &w.schedule }

// IsRoundUsed reports whether members submit in round number.
func (w *Worker) IsRoundUsed(number uint64) bool { return w.schedule.IsUsed(number) }

// isPaced reports whether rounds are left out, or this worker asks for that.
func (w *Worker) isPaced() bool { return w.schedule.IsPaced() || w.pace.fallbackShift > 0 }

// minQueueMemberCount is the number of members from which a round without most of them shows a queue, and no departure.
const minQueueMemberCount = 8

// getMaxSilence returns the longest time between two parts that a backlog of r explains. With few members, each
// part is a large share of the work. A slow link carries the first parts side by side, so none is complete for long.
func (w *Worker) getMaxSilence(r *round) time.Duration {
	parameters := w.identity.Configuration.Parameters
	if len(w.submitters) >= minQueueMemberCount && 2*r.latePartCount < r.expectedCount {
		return max(parameters.RoundDuration, 3*admission.GetMaxCollectDelay(parameters))
	}
	perMember := minQueueMemberCount * parameters.RoundDuration / time.Duration(max(1, len(w.submitters)))
	return max(2*parameters.ReleaseInterval, min(perMember, admission.GetMaxCollectDelay(parameters)))
}

// recordActivity follows a part for partRound, behind which those of later rounds may have waited. It adds the time since the
// previous one to their delays. A longer silence than getMaxSilence does not count, so the burst after a pause is no overload.
func (w *Worker) recordActivity(partRound uint64, now time.Time) {
	for number, r := range w.rounds {
		if number < partRound {
			continue
		}
		if elapsed := w.getSilence(number, r, now); !r.hasQuorum && elapsed <= w.getMaxSilence(r) {
			r.collectDelay += max(0, elapsed)
		}
		r.activityTime = now
	}
}

// getSilence returns the time since the start of r, the round number, or since the latest part for it or an earlier round.
func (w *Worker) getSilence(number uint64, r *round, now time.Time) time.Duration {
	return min(now.Sub(r.activityTime), now.Sub(w.identity.Configuration.RoundStart(number)))
}

// countLatePart records the first late part of a member for a round, overdue or not. The round's quorum is
// five eighths of the expected members, so a third of them can neither delay it nor feign an overload.
func (w *Worker) countLatePart(header protocol.SubmissionHeader) {
	number := header.Round
	r := w.rounds[number]
	if r == nil || r.hasQuorum {
		return
	}
	if header.Height+maxUsualLag < w.height {
		r.laggingCount++
	}
	if r.latePartCount++; 8*r.latePartCount >= 5*max(len(r.members), w.countExpectedMembers(number, r)) {
		w.recordQuorum(number, r)
	}
}

// recordClose lets a worker with few members, which may all be absent, take part in the end of an overload.
func (w *Worker) recordClose(number uint64, r *round) {
	if !r.hasQuorum && w.IsRoundUsed(number) && w.countExpectedMembers(number, r) < minQueueMemberCount && r.collectDelay <= admission.GetMaxCollectDelay(w.identity.Configuration.Parameters) {
		w.recordQuorum(number, r)
	}
}

func (w *Worker) recordQuorum(number uint64, r *round) {
	r.hasQuorum = true
	parameters, distance := w.identity.Configuration.Parameters, number-w.schedule.FindPreviousRound(number)
	w.pace.controller.RecordCollection(parameters, distance, r.collectDelay)
	if r.laggingCount >= minQueueMemberCount && 5*r.laggingCount > 3*r.latePartCount {
		w.pace.controller.RecordCongestion(parameters, distance) // the members cannot keep up with the blocks
	}
	w.options.Recorder.Logger.Debug("round has its quorum", "round", number, "collect_ms", r.collectDelay.Milliseconds(), "gap", w.pace.controller.GetGap())
}

// countExpectedMembers returns the number of members that have submitted here since the used round before r.
func (w *Worker) countExpectedMembers(number uint64, r *round) int {
	if r.expectedCount == 0 {
		// Under a backlog, the parts of the previous round are still arriving.
		firstRound := w.schedule.FindPreviousRound(min(number, w.closedRound+1))
		if w.isPaced() {
			firstRound = w.schedule.FindEarlierRound(firstRound, recentRounds-1) // overloaded members miss rounds
		}
		for _, session := range w.submitters {
			if session.header.Round >= firstRound && session.header.ConfigurationSequence != protocol.ProbeSequence {
				r.expectedCount++
			}
		}
	}
	return r.expectedCount
}

// recordBlockTiming precedes the extension of the schedule by header.
func (w *Worker) recordBlockTiming(header *ledger.Header) {
	configuration, now := w.identity.Configuration, w.options.Clock.Now()
	timing := admission.BlockTiming{
		Round: header.Round, PreviousRound: w.schedule.FindPreviousRound(header.Round), Delay: now.Sub(configuration.RoundStart(header.Round)),
	}
	if r := w.rounds[header.Round]; r != nil && !r.verdictTime.IsZero() {
		timing.Pipeline = now.Sub(r.verdictTime)
	}
	w.pace.blockRound = header.Round
	w.pace.isHeaderExpired = configuration.RoundAt(now) >= header.Round+uint64(bits.Len32(admission.GetNamedRounds(header)))
	w.pace.controller.RecordBlock(configuration.Parameters, timing)
	w.options.Recorder.Logger.Debug("round has its block", "round", header.Round, "delay_ms", timing.Delay.Milliseconds(), "pipeline_ms", timing.Pipeline.Milliseconds(), "gap", w.pace.controller.GetGap())
}

// updateFallback selects the distance of the fallback rounds. Overload can delay the very block
// that would raise the gap, so a round that is still waiting for its quorum counts too.
func (w *Worker) updateFallback() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	parameters := w.identity.Configuration.Parameters
	isCongested := w.options.IsCongested != nil && w.options.IsCongested()
	if round := w.schedule.FindPreviousRound(w.closedRound); round > w.pace.checkedRound {
		w.pace.checkedRound = round
		if round > w.pace.blockRound && w.pausedGroups == 0 && isCongested {
			w.pace.controller.RecordCongestion(parameters, round-w.schedule.FindPreviousRound(round))
		}
	}
	distance := w.pace.controller.GetGap().GetMaxDistance()
	if (w.pace.isHeaderExpired || !isCongested) && !w.schedule.IsPaced() && w.pace.controller.IsTimely(parameters) {
		distance = 1 // the fault was brief: neither the header nor the members' parts show an overload
	}
	if r := w.rounds[w.closedRound+1]; r != nil && !r.hasQuorum && r.collectDelay > 2*admission.GetMaxCollectDelay(parameters) {
		distance = max(distance, 2+uint64(r.collectDelay/parameters.RoundDuration))
	}
	if w.pausedGroups&^(1<<w.identity.Self.Group) != 0 && w.pace.controller.IsTimely(parameters) {
		distance = 1 // rounds are to resume at once when the pause ends
	}
	w.pace.fallbackShift = admission.GetFallbackShift(distance)
	w.schedule = w.schedule.WithFallback(w.pace.fallbackShift)
}

// getSpreadDuration returns the least time over which the stripes of a block leave. While rounds
// are left out, the link may lack its declared rate, and would drop the messages between servers too.
func (w *Worker) getSpreadDuration() time.Duration {
	gap := max(w.schedule.GetGap(), w.pace.controller.GetGap().GetRounds())
	if gap == 1 || w.GetLinkRate() == 0 {
		return 0
	}
	return time.Duration(gap * float64(protocol.GetReportDeadline(w.identity.Configuration.Parameters)))
}

// RecordStall states that the process has just resumed. The parts that have arrived meanwhile are still unread.
func (w *Worker) RecordStall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pace.resumeTime = w.options.Clock.Now()
}
