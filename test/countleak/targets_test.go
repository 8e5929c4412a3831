package countleak

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// maxPauseDrainSeconds limits the drain after pauseRoundCount void rounds.
const maxPauseDrainSeconds = 105

var errLimitMissed = errors.New("a service limit is missed")

// metric is one figure of a run, with its limits.
type metric struct {
	name             string
	compute          func(*workload, *serviceResult) int
	minimum, maximum int
}

func (m metric) limitTo(maximum int) metric {
	m.maximum = maximum
	return m
}

func (m metric) requireAtLeast(minimum int) metric {
	m.minimum, m.maximum = minimum, math.MaxInt
	return m
}

// newP99 leaves 60 rounds for the last entries to be saved.
func newP99(name string, firstAuthor int) metric {
	return metric{name: name, compute: func(w *workload, r *serviceResult) int { return r.computeP99(firstAuthor, 0, w.roundCount-60) }}
}

// newRecoveryTime counts the seconds from the fault's end until the authors from firstAuthor
// on have fewer entries queued than arrive in one second at peak.
func newRecoveryTime(name string, firstAuthor int) metric {
	return metric{name: name, compute: func(w *workload, r *serviceResult) int {
		for round := w.getFaultEnd(); ; round++ {
			queuedCount := 0
			for _, e := range r.entries {
				queuedCount += selectIf(e.author >= firstAuthor && e.submissionRound <= round && e.savedRound > round, 1)
			}
			if queuedCount < peakRate {
				return int(round-w.getFaultEnd()) + 1
			}
		}
	}}
}

var (
	overallP99, quietP99 = newP99("p99 latency", 0), newP99("p99 latency of quiet members", firstQuietAuthor)

	overflowCount       = metric{name: "overflow count", compute: func(_ *workload, r *serviceResult) int { return r.overflowCount }}
	throttledRoundCount = metric{name: "throttled round count", compute: func(_ *workload, r *serviceResult) int { return r.throttledRoundCount }}
	drainTime           = metric{name: "seconds to drain", compute: func(w *workload, r *serviceResult) int {
		return r.computeDrainSeconds(attackRound + max(w.voidRoundCount, 1))
	}}
	retryRate = metric{name: "retries in 10,000 attempts", compute: func(_ *workload, r *serviceResult) int {
		return 10_000 * (r.attemptCount - len(r.entries)) / r.attemptCount
	}}
	sustainedGoodput = metric{name: "entries a second from 10 s on", compute: func(w *workload, r *serviceResult) int {
		return r.computeGoodput(attackRound+10, w.roundCount+1)
	}}
	goodputAfterFault = metric{name: "entries a second in the next 5 s", compute: func(w *workload, r *serviceResult) int {
		return r.computeGoodput(w.getFaultEnd(), w.getFaultEnd()+5)
	}}
)

func (w workload) checkMetrics(t *testing.T, p *primitives, metrics ...metric) {
	t.Helper()
	if err := w.evaluateMetrics(t, p, metrics...); err != nil {
		t.Error(err)
	}
}

func (w workload) evaluateMetrics(t *testing.T, p *primitives, metrics ...metric) (err error) {
	t.Helper()
	var results serviceResults
	for seed := range uint64(3) {
		results = append(results, w.runLedger(p, seed))
	}
	for _, m := range metrics {
		lowest, highest := results.reportMetric(t, m.name, func(r *serviceResult) int { return m.compute(&w, r) })
		if lowest < m.minimum || highest > m.maximum {
			err = errors.Join(err, fmt.Errorf("%w: %s is %d to %d, expected %d to %d", errLimitMissed, m.name, lowest, highest, m.minimum, m.maximum))
		}
	}
	return err
}

var jammedPause = workload{load: meanLoad, voidRoundCount: pauseRoundCount, jammerCount: 60, faultRoundCount: 400, roundCount: 400}

func newPause(rate, laterRate float64, voidRoundCount uint64) workload {
	return workload{load: load{rate: rate}, laterRate: laterRate, faultRoundCount: voidRoundCount, voidRoundCount: voidRoundCount, roundCount: 310}
}

// journal/test-review.md derives the limits that padding has changed.
func TestDefaultParametersMeetServiceTargets(t *testing.T) {
	t.Parallel()
	runOnBothTables(t, checkDefaultParametersMeetServiceTargets)
}

func checkDefaultParametersMeetServiceTargets(t *testing.T, p *primitives) {
	peak, spoiled := load{rate: peakRate}, deviation{corruption: corruption{cellPercent: 100}}
	// Members cannot know the load, so a pause takes as long to drain at any load as at peak.
	drained := []metric{drainTime.limitTo(maxPauseDrainSeconds), overflowCount.limitTo(0)}
	for name, test := range map[string]struct {
		workload
		metrics []metric
	}{
		"peak":                     {workload{load: peak, roundCount: 660}, []metric{retryRate.limitTo(30), overallP99.limitTo(1), throttledRoundCount.limitTo(0)}},
		"batch of 500":             {workload{load: peak, burstMemberCount: 1, burstSize: 500, roundCount: 150}, []metric{drainTime.limitTo(69), throttledRoundCount.limitTo(0)}},
		"tenfold overload":         {workload{load: peak, laterRate: 10 * peakRate, roundCount: 130}, []metric{sustainedGoodput.requireAtLeast(60)}},
		"3,000 entries at once":    {workload{load: peak, burstMemberCount: 3000, burstSize: 1, roundCount: 130}, []metric{sustainedGoodput.requireAtLeast(60)}},
		"pause of 2 s":             {newPause(peakRate, 0, 2), []metric{drainTime.limitTo(5)}},
		"pause at mean load":       {newPause(meanRate, 0, pauseRoundCount), drained},
		"pause with rising load":   {newPause(peakRate/2, peakRate, pauseRoundCount), drained},
		"pause with falling load":  {newPause(peakRate, meanRate, pauseRoundCount), drained},
		"pause with slow recovery": {newPause(peakRate, 0, pauseRoundCount+4), []metric{drainTime.limitTo(116)}},
		"pause with 60 jammers": {
			jammedPause,
			[]metric{drainTime.limitTo(5 * (pauseRoundCount + 4)), overflowCount.limitTo(0)},
		},
		"5 spoiled rounds": {workload{load: peak, fault: spoiled, faultRoundCount: 5, roundCount: 90}, []metric{
			goodputAfterFault.requireAtLeast(peakRate),
			newRecoveryTime("seconds to recover, members under 2 a second", firstModerateAuthor).limitTo(20), newRecoveryTime("seconds to recover", 0).limitTo(60),
		}},
		"30 spoiled rounds": {workload{load: peak, fault: spoiled, faultRoundCount: 30, roundCount: 50}, []metric{goodputAfterFault.requireAtLeast(peakRate)}},
	} {
		t.Run(name, func(t *testing.T) { test.checkMetrics(t, p, test.metrics...) })
	}
}

func TestServiceUnderJamming(t *testing.T) {
	t.Parallel()
	runOnBothTables(t, checkServiceUnderJamming)
}

func checkServiceUnderJamming(t *testing.T, p *primitives) {
	// Jamming lowers the allowance to one write, with which the members offer 35 entries a second.
	served := []metric{quietP99.limitTo(10), sustainedGoodput.requireAtLeast(34)}
	for name, test := range map[string]struct {
		workload
		metrics []metric
	}{
		"20 with garbage":          {workload{jammerCount: 20}, served},
		"60 with garbage":          {workload{jammerCount: 60, jamKind: jamGarbage}, served},
		"60 with valid attempts":   {workload{jammerCount: 60, jamKind: jamValid}, served},
		"60 in disjoint cells":     {workload{jammerCount: 60, jamKind: jamDisjoint}, []metric{quietP99.limitTo(10)}},
		"60 with partial attempts": {workload{jammerCount: 60, jamKind: jamPartial}, []metric{quietP99.limitTo(10)}},
		"60 intermittent":          {workload{jammerCount: 60, minJamAllowance: 4}, served},
		"130 with garbage":         {workload{jammerCount: 130}, []metric{sustainedGoodput.requireAtLeast(17)}},
		"20 with claimed garbage":  {workload{jammerCount: 20, isClaimed: true}, served},
		"60 with claimed garbage":  {workload{jammerCount: 60, isClaimed: true}, served},
		"60 with claimed attempts": {workload{jammerCount: 60, jamKind: jamValid, isClaimed: true}, served},
		"60 intermittent, claimed": {workload{jammerCount: 60, minJamAllowance: 4, isClaimed: true}, served},
	} {
		test.rate, test.faultRoundCount, test.roundCount = peakRate, 301, attackRound+300
		t.Run(name, func(t *testing.T) { test.checkMetrics(t, p, test.metrics...) })
	}
}

// A group may replace attempts by forged ones, and members retry at once unless the table's
// entry count shows the loss.
func TestMembersRarelyRetryAfterTwoThirdsOfAttemptsAreDestroyed(t *testing.T) {
	t.Parallel()
	const sampleCount = 20
	parameters := ledger.DefaultParameters()
	for forgedPercent := 0; forgedPercent <= 100; forgedPercent += 20 {
		retryCount := 0
		for index := range sampleCount {
			peeled := peelTable(parameters, tableShape{attemptCount: parameters.GetAttemptCount(), sampleIndex: index, corruption: corruption{76, forgedPercent}})
			retryCount += selectIf(admission.AllowsRetries(parameters, &ledger.Header{Rate: ledger.RateOne, EntryCount: uint32(peeled.entryCount)}), 1)
		}
		if 2*retryCount > sampleCount {
			t.Errorf("with %d%% of the corrupted cells forged, %d of %d tables allow retries, expected at most half", forgedPercent, retryCount, sampleCount)
		}
	}
}
