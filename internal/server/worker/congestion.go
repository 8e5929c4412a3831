package worker

// A full link drops packets, and gives the messages between servers only the share of one member. No round
// can then end before all uploads have, so the window of rounds (pace.go) sees the overload too late. The
// worker therefore stops the uploads at the onset, and then asks for the gap that its measured rate needs.

import (
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

const (
	// Stripes yield from yieldLead before a round until its block, or until maxYieldDuration after its list.
	yieldLead, maxYieldDuration = 400 * time.Millisecond, 2 * time.Second
	// inputTimeError covers the resolution of node.SendState.InputAge.
	inputTimeError = 5 * time.Millisecond
	// maxInputSampleCount bounds the connections that checkUploads reads in one round.
	maxInputSampleCount = 64
)

// congestion is what the worker knows about a link that is too slow. The worker's mutex guards it.
type congestion struct {
	// load is the latest result of throughputMeter.getLoad.
	load float64
	// memberCount is that of the latest round with a block.
	memberCount int
	// checkedRound is the latest round of checkUploads, and onsetRound the latest that was far behind.
	checkedRound, onsetRound uint64
}

func (w *Worker) isLinkFull() bool { return w.congestion.load > 1 }

// IsLinkOverloaded reports whether the link is full and the ledger slows down. A single worker with a
// slow link must keep up as well as it can until its group ejects it.
func (w *Worker) IsLinkOverloaded() bool {
	return w.isLinkFull() && (w.schedule.IsPaced() || w.congestion.onsetRound > w.pace.blockRound)
}

// isOnset reports whether a round's uploads have exceeded the link, and no header has reacted yet.
func (w *Worker) isOnset() bool {
	return w.congestion.onsetRound > w.pace.blockRound && !w.schedule.IsPaced()
}

// updateCongestion is part of each tick. The caller holds the mutex.
func (w *Worker) updateCongestion(now time.Time) {
	c, isOrdering := &w.congestion, false
	w.checkUploads(now)
	for number, r := range w.rounds {
		isDue := number > w.closedRound && number <= w.identity.Configuration.RoundAt(now.Add(yieldLead))
		isOrdering = isOrdering || number > w.pace.blockRound && 2*len(r.members) > c.memberCount && (isDue || now.Sub(r.listTime) < maxYieldDuration)
	}
	previousLoad := c.load
	w.fanout.stripes.useMeter(func(m *throughputMeter) {
		m.neededRate = capacity.GetNeed(w.identity.Configuration, float64(c.memberCount)).LinkRate
		if w.pace.isSaturated && !m.isAssumed {
			m.rate = 0 // Busy processors slow the stripes too. They lose nothing, so the window of rounds applies.
		}
		c.load, m.isYielding = m.getLoad(), isOrdering && w.IsLinkOverloaded()
	})
	if c.load != previousLoad {
		w.options.Recorder.Logger.Debug("link is measured", "load_percent", int(100*c.load))
	}
}

// checkUploads looks for parts that are still in transit shortly after their round has started. A
// third of the members cannot keep the round from its quorum. A busy worker has such parts on any link.
func (w *Worker) checkUploads(now time.Time) {
	c, configuration := &w.congestion, w.identity.Configuration
	number, maxDelay := configuration.RoundAt(now), getMaxCollectDelay(configuration.Parameters)
	r := w.rounds[number]
	if r == nil || number == c.checkedRound || now.Sub(configuration.RoundStart(number)) < maxDelay/3 {
		return
	}
	c.checkedRound = number
	if r.hasQuorum || r.expectedCount < minQueueMemberCount || w.pace.isSaturated || now.Sub(w.pace.resumeTime) < maxDelay {
		return
	}
	transitCount, interval := 0, 1+len(w.submitters)/maxInputSampleCount
	for index := 0; index < len(w.sessions); index += interval {
		s := w.sessions[index]
		// Late parts leave by the end of the send window, so older input may be one that waits for the worker.
		state, hasEarlyPart := r.members[s.member]
		maxAge := configuration.Parameters.RoundDuration
		if hasEarlyPart {
			maxAge = maxDelay / 6
		}
		if !state.hasLatePart && w.submitters[s.member] == s {
			if age := s.getSendState().InputAge; age > 0 && age < maxAge && now.Sub(s.frameTime) > age+inputTimeError {
				transitCount += interval
			}
		}
	}
	r.isCongested = 8*transitCount > r.expectedCount
	if r.isCongested && 8*len(r.members) < 5*r.expectedCount && !w.schedule.IsPaced() && number <= w.schedule.GetLastNamedRound() {
		c.onsetRound, w.pace.backlogEndTime = number, now.Add(maxOverloadSilence)
		w.fanout.stripes.useMeter((*throughputMeter).assumeOverload)
		w.options.Recorder.Logger.Debug("uploads exceed the link", "round", number, "early", len(r.members), "expected", r.expectedCount)
	}
}

// countPartSize adds a part of kind to the rounds that have started and lack their quorum.
func (w *Worker) countPartSize(kind node.Kind, now time.Time) {
	configuration := w.identity.Configuration
	for number, r := range w.rounds {
		if !r.hasQuorum && !now.Before(configuration.RoundStart(number)) {
			r.receivedSize += getPartSize(configuration.Parameters, kind)
		}
	}
}

func getPartSize(parameters ledger.Parameters, kind node.Kind) int {
	if kind == protocol.KindEarlyPart {
		return submission.GetEarlySize(parameters)
	}
	return submission.GetLateSize(parameters)
}

// measureUploads follows the quorum of r. The link has been full since the start of a congested round.
func (w *Worker) measureUploads(r *round) {
	if r.isCongested && r.collectDelay > getMaxCollectDelay(w.identity.Configuration.Parameters) {
		w.fanout.stripes.useMeter(func(m *throughputMeter) { m.addResult(float64(r.receivedSize) / r.collectDelay.Seconds()) })
	}
}

// getReportedEjections returns protocol.Report.Ejected. At the onset, lost heartbeats eject
// servers at random, and their members would overload the others further.
func (w *Worker) getReportedEjections() protocol.ServerSet {
	if w.isOnset() && w.pace.fallbackShift > 0 {
		return protocol.ServerSet{}
	}
	return w.ejected
}
