package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// maxOverloadSilence is the time for which the other work of an overloaded server can precede all parts.
const maxOverloadSilence = 2 * time.Second

// getMaxCollectDelay returns the highest round.collectDelay that shows no backlog.
func getMaxCollectDelay(p ledger.Parameters) time.Duration {
	return max(p.SubmissionDeadline*3/4, time.Duration(admission.GetWindow(p.RoundDuration))*p.RoundDuration/10)
}

// minQueueMemberCount is the number of members from which a round without most of them shows a queue, and no departure.
const minQueueMemberCount = 8

// getMaxSilence returns the longest time between two parts that a backlog of r explains. With few members, each
// part is a large share of the work. A slow link carries the first parts side by side, so none is complete for long.
func (w *Worker) getMaxSilence(r *round) time.Duration {
	parameters, lacksMostParts := w.identity.Configuration.Parameters, 2*r.latePartCount < r.expectedCount
	perMember := minQueueMemberCount * parameters.RoundDuration / time.Duration(max(1, len(w.submitters)))
	silence := max(2*parameters.ReleaseInterval, min(perMember, getMaxCollectDelay(parameters)), w.pace.queueDelay)
	if lacksMostParts && len(w.submitters) >= minQueueMemberCount {
		silence = max(silence, parameters.RoundDuration, 3*getMaxCollectDelay(parameters))
	}
	if w.pace.linkLoad > 1 {
		silence = max(silence, parameters.RoundDuration*5/4)
	}
	if !r.hasQuorum && w.isOverloaded() {
		silence = max(silence, maxOverloadSilence)
	}
	return silence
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

// countPartSize adds a part of kind to the rounds that have started and lack their quorum.
func (w *Worker) countPartSize(kind node.Kind, now time.Time) {
	configuration := w.identity.Configuration
	for number, r := range w.rounds {
		if r.hasQuorum || now.Before(configuration.RoundStart(number)) {
			continue
		}
		if kind == protocol.KindEarlyPart {
			r.receivedSize += submission.GetEarlySize(configuration.Parameters)
		} else {
			r.receivedSize += submission.GetLateSize(configuration.Parameters)
		}
	}
}

// getSilence returns the time since the start of r, the round number, or since the latest part for it or an earlier round.
func (w *Worker) getSilence(number uint64, r *round, now time.Time) time.Duration {
	return min(now.Sub(r.activityTime), now.Sub(w.identity.Configuration.RoundStart(number)))
}

// countLatePart records the first late part of a member for a round, overdue or not. The round's quorum is
// five eighths of the expected members, so a third of them can neither delay it nor feign an overload.
func (w *Worker) countLatePart(header protocol.SubmissionHeader, now time.Time) {
	number := header.Round
	r := w.rounds[number]
	if r == nil || r.hasQuorum {
		return
	}
	if age := w.pace.getBlockAge(header.Height+1, now); age > 0 {
		r.blockAges = append(r.blockAges, age)
	}
	if r.latePartCount++; 8*r.latePartCount < 5*max(len(r.members), w.countExpectedMembers(number, r)) {
		return
	}
	r.hasQuorum, w.pace.collectedRound, w.pace.collectDelay = true, number, r.collectDelay
	if maxDelay := getMaxCollectDelay(w.identity.Configuration.Parameters); r.isCongested && r.collectDelay > maxDelay {
		w.fanout.stripes.setMeasuredRate(float64(r.receivedSize) / r.collectDelay.Seconds())
	}
	// Three fifths of the quorum exceed a third of the members.
	if index := len(r.blockAges) - 3*r.latePartCount/5 - 1; index >= 0 && len(r.blockAges) >= minQueueMemberCount {
		slices.Sort(r.blockAges)
		r.deliveryDelay = r.blockAges[index]
	}
	w.options.Recorder.Logger.Debug("round has its quorum", "round", number, "collect_ms", r.collectDelay.Milliseconds(), "delivery_ms", r.deliveryDelay.Milliseconds())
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
		if w.pace.linkLoad > 1 && 2*r.expectedCount < w.pace.memberCount {
			r.expectedCount = w.pace.memberCount
		}
	}
	return r.expectedCount
}
