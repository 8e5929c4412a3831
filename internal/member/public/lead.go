package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// leadSampleCount is the number of submissions that the send lead depends on. The slowest
	// of every leadOutlierInterval may be overdue.
	leadSampleCount, leadOutlierInterval = 96, 32
	// minLeadSampleCount keeps the slow first submissions of a connection from deciding alone.
	minLeadSampleCount = 3
	// startSampleCount is the number of first submissions that can be slow without any loss.
	startSampleCount = 8
	// maxLeadFactor bounds the lead in one-way delays: the path, and the two round trips after
	// which TCP repeats a lost last segment. A busy server is no reason to send earlier.
	maxLeadFactor = 5
	// minLongPathDelay is the one-way delay from which the round trips of a transfer take a large part of a round.
	minLongPathDelay = 60 * time.Millisecond
)

// pathEstimate describes the path to the workers. It follows only from the arrival times that
// they report: the time at which the member reads a report depends on its load.
type pathEstimate struct {
	// lead is how long before a round's start the member opens its send window.
	lead time.Duration
	// isLong is false with datagrams, whose transfers take no round trips.
	// hasLoss is true if a recent late part on a long path took a round trip longer than the fastest.
	isLong, hasLoss bool
	// hasQueue is true if a recent late part was slow enough to have waited behind its early part.
	hasQueue bool
}

// hasParity reports whether the workers that are not nil, and at least one, are reached by datagrams.
func hasParity(workers [ledger.GroupCount]*workerRecord) bool {
	return workers != [ledger.GroupCount]*workerRecord{} &&
		!slices.ContainsFunc(workers[:], func(w *workerRecord) bool { return w != nil && !w.connection.getSendState().HasParity })
}

// estimatePath uses the submissions with datagrams if one of the latest had them, and otherwise the others.
func (h *submissionHistory) estimatePath(parameters ledger.Parameters) pathEstimate {
	delays := make([]time.Duration, 0, leadSampleCount)
	hasParity := slices.ContainsFunc(h.listLatest(minLeadSampleCount+1), func(sent submittedRound) bool { return sent.hasParity })
	for _, sent := range h.listLatest(leadSampleCount) {
		if sent.arrivalDelay > 0 && sent.hasParity == hasParity {
			delays = append(delays, sent.arrivalDelay-parameters.SendWindow)
		}
	}
	if len(delays) < minLeadSampleCount {
		return pathEstimate{}
	}
	maxDelay := slices.Max(append([]time.Duration{0}, delays[min(startSampleCount, len(delays)):]...))
	slices.Sort(delays)
	usualDelay, isLong := delays[len(delays)-1-len(delays)/leadOutlierInterval], delays[0] >= minLongPathDelay
	hasQueue := maxDelay >= delays[0]+parameters.ReleaseInterval
	if hasParity {
		// A lost datagram delays nothing, so a slow sample is a stall or the start of a connection. The margin
		// for short stalls is about that of a near member.
		usualDelay, isLong = delays[len(delays)-1-min(len(delays)/2, leadSampleCount/leadOutlierInterval)]+parameters.ReleaseInterval/2, false
	} else if isLong && (hasQueue || len(h.submissions) < leadSampleCount) {
		// Losses are too rare to show in every sample, so only a full and even one shortens the lead.
		usualDelay = maxLeadFactor * delays[0]
	}
	// No worker closes a round within ReleaseInterval of its send window.
	lead := min(usualDelay, maxLeadFactor*delays[0]) - parameters.ReleaseInterval
	return pathEstimate{lead: max(0, min(lead, protocol.GetMaxSendLead(parameters))), isLong: isLong, hasLoss: isLong && maxDelay >= 3*delays[0], hasQueue: hasQueue}
}

func (l *links) estimatePath(parameters ledger.Parameters) pathEstimate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.history.estimatePath(parameters)
}

func (l *links) hasPendingDatagrams() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.history.listLatest(1), func(sent submittedRound) bool { return sent.hasParity })
}
