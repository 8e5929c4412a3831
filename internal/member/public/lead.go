package public

import (
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// leadSampleCount is the number of submissions that the send lead depends on. The slowest
	// of every leadOutlierInterval may be late.
	leadSampleCount, leadOutlierInterval = 96, 32
	// minLeadSampleCount keeps the slow first submissions of a connection from deciding alone.
	minLeadSampleCount = 3
	// maxLeadFactor bounds the lead in one-way delays: the path, and the two round trips after
	// which TCP repeats a lost last segment. A busy server is no reason to send earlier.
	maxLeadFactor = 5
)

// computeSendLead returns how long before a round's start the member opens its send window, so
// that its late parts arrive with those of members next to the servers. It uses only the arrival
// times that workers report: the time at which the member reads a report depends on its load.
func (h *submissionHistory) computeSendLead(parameters ledger.Parameters) time.Duration {
	delays := make([]time.Duration, 0, leadSampleCount)
	for _, sent := range h.listLatest(leadSampleCount) {
		if sent.arrivalDelay > 0 {
			delays = append(delays, sent.arrivalDelay)
		}
	}
	if len(delays) < minLeadSampleCount {
		return 0
	}
	slices.Sort(delays)
	usualDelay := delays[len(delays)-1-len(delays)/leadOutlierInterval]
	return max(0, min(usualDelay-parameters.SendWindow, maxLeadFactor*(delays[0]-parameters.SendWindow), parameters.RoundDuration*3/5))
}

func (l *links) computeSendLead(parameters ledger.Parameters) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.history.computeSendLead(parameters)
}
