package worker

import (
	"fmt"
	"math"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// minOverloadCount is the least number of late or lagging members that shows overload.
	minOverloadCount = 16
	// overloadLag exceeds the mean lag after a stall. overloadLinkShare is reached only if
	// congestion persists while stripes leave as slowly as the stride permits.
	overloadLag, overloadLinkShare = 2.5, 1.25
	// calmRounds is the number of rounds without overload before a shorter stride is tried.
	calmRounds = 16
	// drainRounds is the number of used rounds in which a longer stride works off the backlog.
	drainRounds = 6
)

// roundLoad is what a worker has observed between two audit lists. All of it is public.
type roundLoad struct {
	// memberCount includes lateCount members that missed a round.
	memberCount, lateCount int
	// meanLag is the mean number of blocks by which the others were behind the worker.
	meanLag float64
	// linkShare is the time that a round's stripes take, in round durations.
	// usualLinkShare is the same at the link's usual rate, for the present members.
	linkShare, usualLinkShare float64
}

// strideRequest decides which stride a worker asks for. Members cannot shed cover traffic,
// so under overload all of them use only every second or fourth round.
type strideRequest struct {
	requestedShift uint8
	// overloadRound is the latest round with overload, and overloadCount the length of that run.
	overloadRound uint64
	overloadCount int
	// settledRound is the first round that shows the effect of the latest longer stride.
	settledRound uint64
	// shiftInForce and previousLag are those of the previous round.
	shiftInForce uint8
	previousLag  float64
}

// addRound updates the request with the load of round, in which shiftInForce applies.
func (s *strideRequest) addRound(round uint64, shiftInForce uint8, load roundLoad) {
	shift := max(shiftInForce, s.requestedShift)
	stride := float64(int(1) << shift)
	isLate := load.lateCount >= max(minOverloadCount, load.memberCount/8)
	isCertain := load.usualLinkShare > stride
	isFallingBehind := load.memberCount >= minOverloadCount && load.meanLag > max(overloadLag, s.previousLag+0.1)
	if shiftInForce > s.shiftInForce {
		s.overloadCount, s.settledRound = 0, max(s.settledRound, round+drainRounds<<shiftInForce)
	}
	isTested := shiftInForce <= s.requestedShift && s.shiftInForce <= s.requestedShift
	s.shiftInForce, s.previousLag = shiftInForce, load.meanLag
	if !isLate && !isFallingBehind && load.linkShare <= overloadLinkShare*stride && !isCertain {
		s.overloadCount = 0
		if s.requestedShift > 0 && isTested && round >= s.overloadRound+calmRounds && load.linkShare < 0.95*float64(int(1)<<(s.requestedShift-1)) {
			s.requestedShift--
		}
		return
	}
	s.overloadRound = round
	if round >= s.settledRound {
		s.overloadCount++
	}
	if s.overloadCount >= 2 || s.overloadCount == 1 && isCertain {
		s.requestedShift = min(shift+1, ledger.MaxStrideShift)
		s.overloadCount, s.settledRound = 0, round+admission.Lag<<shift+drainRounds<<s.requestedShift
	}
}

// IsRoundUsed reports whether this worker expects members to submit in round number.
func (w *Worker) IsRoundUsed(number uint64) bool {
	limits, _ := w.schedule.GetLimits(number, w.load.requestedShift)
	return limits.IsUsed(number)
}

// updateStride adds the load of r, the closed round number, to the stride request.
func (w *Worker) updateStride(number uint64, r *round) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	load := roundLoad{memberCount: max(len(r.members), w.lateCount), lateCount: w.lateCount}
	w.lateCount = 0
	for _, state := range r.members {
		if state.hasLatePart && state.height < w.height {
			load.meanLag += float64(min(w.height-state.height, maxHeldCount)) / float64(len(r.members))
		}
	}
	// Without a recent congestion the estimate is only a lower bound.
	if w.fanout.stripes.round+calmRounds > number && w.fanout.stripes.link.cautiousCount > 0 {
		parameters, q := w.identity.Configuration.Parameters, &w.fanout.stripes
		load.linkShare = q.getRoundDuration().Seconds() / parameters.RoundDuration.Seconds()
		load.usualLinkShare = q.link.getUsualDuration(len(r.members)*delivery.GetStripeSize(parameters, ledger.GroupCount)).Seconds() / parameters.RoundDuration.Seconds()
	}
	limits, _ := w.schedule.GetLimits(number, 0)
	w.load.addRound(number, limits.StrideShift, load)
	w.fanout.stripes.maxRoundDuration = w.identity.Configuration.Parameters.RoundDuration << max(limits.StrideShift, w.load.requestedShift)
	if w.load.requestedShift > 0 {
		w.options.Recorder.RaiseAlarm(telemetry.AlarmLongerRounds, w.identity.Self.Group, fmt.Sprintf(
			"this server is short of bandwidth or processor time, and asks for one round in %d: its link carries about %.0f Mbit/s, and %d of %d members were late",
			1<<w.load.requestedShift, w.fanout.stripes.link.rate*8e-6, load.lateCount, load.memberCount))
	}
}

// GetSpareRate returns the bytes per second that stripes leave on the link. It is infinite
// without a recent congestion.
func (w *Worker) GetSpareRate() float64 {
	if q := &w.fanout.stripes; q.link.cautiousCount > 0 {
		return q.link.rate - float64(q.roundByteCount)/q.maxRoundDuration.Seconds()
	}
	return math.Inf(1)
}
