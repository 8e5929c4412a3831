package countleak

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/ledger"
)

// workload is a load with one fault, which lasts from attackRound for faultRoundCount rounds.
type workload struct {
	load
	fault                       deviation
	faultRoundCount, roundCount uint64
	// voidRoundCount rounds at the start of the fault are void as well.
	voidRoundCount uint64
	// From the fault's start on, the load is laterRate unless that is 0.
	laterRate float64
	// At the fault's start, each of burstMemberCount members submits burstSize entries.
	burstMemberCount, burstSize int
	// jammerCount members use their whole allowance for garbage, and claim it if isClaimed.
	jammerCount int
	isClaimed   bool
	// Jammers write nothing while the allowance is below minJamAllowance.
	minJamAllowance uint8
	jamKind         jamKind
}

// savedEntry is a single submission. savedRound is the last round of the run if it was never saved.
type savedEntry struct {
	author                      int
	submissionRound, savedRound uint64
}

type serviceResult struct {
	entries                           []savedEntry
	realCounts                        []int // by round; 0 unless a table was opened
	overflowCount                     int
	attemptCount, throttledRoundCount int
}

func (w *workload) getFaultEnd() uint64 { return attackRound + w.faultRoundCount }

func (w *workload) runLedger(p *primitives, seed uint64) *serviceResult {
	l, r := newModelLedger(p, seed), &serviceResult{realCounts: make([]int, w.roundCount+1)}
	l.onSaved = func(author int, round uint64) { r.entries = append(r.entries, savedEntry{author, round, l.round}) }
	for l.round < w.roundCount {
		hasFault := l.round+1 >= attackRound && l.round+1 < w.getFaultEnd()
		isUsed := l.startRound(selectIf(hasFault, w.fault))
		l.deviation.isCancelled = hasFault && l.round < attackRound+w.voidRoundCount
		l.submitArrivals(cmp.Or(selectIf(l.round >= attackRound, w.laterRate), w.rate), 0)
		for index := range selectIf(l.round == attackRound, w.burstMemberCount) {
			l.getMember(p.rosterSize-1-index).submitSingles(l.round, w.burstSize)
		}
		l.submitLists(w.load)
		if !isUsed {
			continue
		}
		allowance := l.admission.Allowance
		l.deviation.garbageCount, l.deviation.jamKind = selectIf(hasFault && allowance >= w.minJamAllowance, w.jammerCount*int(allowance)), w.jamKind
		entryCount, decoyCount := l.sendAttempts()
		r.attemptCount += entryCount
		r.throttledRoundCount += selectIf(int(allowance) < p.parameters.WriteCount, 1)
		l.finishRound(entryCount+decoyCount+selectIf(w.isClaimed, l.deviation.garbageCount), nil)
		switch {
		case l.tip.Round != l.round:
		case l.tip.Table == ledger.TableOverflowed:
			r.overflowCount++
		default:
			r.realCounts[l.round] = entryCount + decoyCount
		}
	}
	l.round++
	for _, m := range l.active {
		for _, e := range m.singles {
			l.onSaved(m.index, uint64(e.submissionRound))
		}
	}
	return r
}

// At peak, the Zipf authors from these indices on post less than 2 and 0.25 entries a second.
const (
	firstModerateAuthor = 2
	firstQuietAuthor    = 17
)

// computeP99 returns the 99th percentile of latency, in whole seconds, for the entries that the authors from
// firstAuthor on submitted in [firstRound, endRound). An entry that is saved at once has 1.
func (r *serviceResult) computeP99(firstAuthor int, firstRound, endRound uint64) int {
	var latencies []int
	for _, e := range r.entries {
		if e.author >= firstAuthor && e.submissionRound >= firstRound && e.submissionRound < endRound {
			latencies = append(latencies, int(e.savedRound-e.submissionRound)+1)
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*99/100]
}

// computeGoodput returns the entries saved per second in [firstRound, endRound).
func (r *serviceResult) computeGoodput(firstRound, endRound uint64) (savedCount int) {
	for _, e := range r.entries {
		savedCount += selectIf(e.savedRound >= firstRound && e.savedRound < endRound, 1)
	}
	return savedCount / int(endRound-firstRound)
}

// computeDrainSeconds returns the time from endRound until all earlier entries are saved, and
// no later one waits for more than 10 s.
func (r *serviceResult) computeDrainSeconds(endRound uint64) int {
	lastRound := endRound
	for _, e := range r.entries {
		if e.submissionRound < endRound || e.savedRound >= e.submissionRound+10 {
			lastRound = max(lastRound, e.savedRound+1)
		}
	}
	return int(lastRound - endRound)
}

type serviceResults []*serviceResult

func (w *workload) runSeeds(p *primitives) serviceResults {
	results := make(serviceResults, min(1+*trialCount, 20))
	parallel.ForEach(len(results), func(index int) { results[index] = w.runLedger(p, *firstSeed+uint64(index)) })
	return results
}

// reportMetric logs and returns the extremes of a metric over the seeds.
func (results serviceResults) reportMetric(t *testing.T, name string, computeMetric func(*serviceResult) int) (lowest, highest int) {
	t.Helper()
	var values []int
	for _, r := range results {
		values = append(values, computeMetric(r))
	}
	slices.Sort(values)
	t.Logf("%s: median %d, range %d to %d", name, values[len(values)/2], values[0], values[len(values)-1])
	return values[0], values[len(values)-1]
}

func (results serviceResults) checkMaximum(t *testing.T, name string, limit int, computeMetric func(*serviceResult) int) {
	t.Helper()
	if _, highest := results.reportMetric(t, name, computeMetric); highest > limit {
		t.Errorf("%s is %d, expected at most %d", name, highest, limit)
	}
}

func (r *serviceResult) getOverflowCount() int { return r.overflowCount }

var (
	overload = workload{load: load{rate: 10 * peakRate}, roundCount: 300}
	pause    = workload{load: peakLoad, fault: deviation{isPaused: true}, faultRoundCount: pauseRoundCount, roundCount: 300}
)

func TestGoodputUnderTenfoldOverload(t *testing.T) {
	runOnBothTables(t, checkGoodputUnderTenfoldOverload)
}

func checkGoodputUnderTenfoldOverload(t *testing.T, p *primitives) {
	results := overload.runSeeds(p)
	results.reportMetric(t, "entries a second in the first minute", func(r *serviceResult) int { return r.computeGoodput(1, 61) })
	if lowest, _ := results.reportMetric(t, "entries a second", func(r *serviceResult) int { return r.computeGoodput(1, 301) }); lowest < 60 {
		t.Errorf("%d entries a second, expected at least 60", lowest)
	}
}

func TestRepeatedVoidRoundsCauseNoOverflow(t *testing.T) {
	runOnBothTables(t, checkRepeatedVoidRoundsCauseNoOverflow)
}

func checkRepeatedVoidRoundsCauseNoOverflow(t *testing.T, p *primitives) {
	for voidCount := uint64(1); voidCount <= 10; voidCount++ {
		for _, goodCount := range []uint64{1, 2, 4, 8, 20} {
			period := voidCount + goodCount
			s := strategy{roundCount: attackRound + 8*period, getDeviation: func(_, round uint64) deviation {
				return deviation{isCancelled: round >= attackRound && (round-attackRound)%period < voidCount}
			}}
			e := experiment{p, s, peakLoad}
			if count := e.runTrial(*firstSeed, []variant{{oneGroup, busiestRate, false}})[0].alarm.overflowCount; count > 0 {
				t.Errorf("%d void and %d good rounds cause %d overflows, expected none", voidCount, goodCount, count)
			}
		}
	}
}

func TestPauseAtPeakDrains(t *testing.T) {
	runOnBothTables(t, checkPauseAtPeakDrains)
}

func checkPauseAtPeakDrains(t *testing.T, p *primitives) {
	for _, faultRoundCount := range []uint64{3, 10, pauseRoundCount} {
		t.Run(fmt.Sprint(faultRoundCount, " rounds"), func(t *testing.T) {
			w := pause
			w.faultRoundCount = faultRoundCount
			results := w.runSeeds(p)
			results.checkMaximum(t, "seconds to drain", max(30, int(faultRoundCount)*maxPauseDrainSeconds/pauseRoundCount), func(r *serviceResult) int { return r.computeDrainSeconds(w.getFaultEnd()) })
			results.checkMaximum(t, "overflow count", 0, (*serviceResult).getOverflowCount)
			results.reportMetric(t, "highest real count", func(r *serviceResult) int { return slices.Max(r.realCounts) })
		})
	}
}

// The busiest member's own allowance decides the last seconds, which vary from 59 to 76 with its arrivals.
func TestPauseOfAMinuteDrainsIn65Seconds(t *testing.T) {
	var allSeconds, otherSeconds []int
	for seed := range uint64(15) {
		r := pause.runLedger(getPrimitives(fullRosterSize), seed)
		allSeconds = append(allSeconds, r.computeDrainSeconds(pause.getFaultEnd()))
		r.entries = slices.DeleteFunc(r.entries, func(e savedEntry) bool { return e.author == 0 })
		otherSeconds = append(otherSeconds, r.computeDrainSeconds(pause.getFaultEnd()))
	}
	slices.Sort(allSeconds)
	if t.Logf("%v s, and without the busiest member %v s", allSeconds, otherSeconds); allSeconds[len(allSeconds)/2] > 65 || slices.Max(otherSeconds) > 65 {
		t.Error("expected a median of at most 65 s, and no more in any seed without the busiest member")
	}
}

// gapCapacity is a round_capacity whose margin lets new entries meet their target during a gap.
const gapCapacity = 240

// TestKnownIssueEntriesWaitForTheBacklogDuringAGap applies the target of 6 s to the default table.
func TestServiceUnderAGap(t *testing.T) {
	runOnBothTables(t, func(t *testing.T, p *primitives) { checkServiceUnderAGap(t, p, 9, 8) })
	t.Run(fmt.Sprint("capacity ", gapCapacity), func(t *testing.T) {
		parameters := ledger.DefaultParameters()
		parameters.PeakRate, parameters.RoundCapacity = peakRate, gapCapacity
		checkServiceUnderAGap(t, newPrimitives(parameters, fullRosterSize), 9, 6)
	})
}

func checkServiceUnderAGap(t *testing.T, p *primitives, maxBacklogLatency, maxNewLatency int) {
	for _, l := range []load{{name: "peak", rate: peakRate}, {name: "peak with batches", rate: peakRate, batchCount: 3}} {
		t.Run(l.name, func(t *testing.T) {
			w := workload{load: l, fault: deviation{gap: 2}, voidRoundCount: 6, faultRoundCount: 120, roundCount: 300}
			results, end := w.runSeeds(p), w.getFaultEnd()
			results.reportMetric(t, "overflow count", (*serviceResult).getOverflowCount)
			results.reportMetric(t, "entries a second", func(r *serviceResult) int { return r.computeGoodput(attackRound, end) })
			results.checkMaximum(t, "p99 of the backlog", maxBacklogLatency, func(r *serviceResult) int { return r.computeP99(firstModerateAuthor, attackRound, attackRound+6) })
			results.checkMaximum(t, "p99 latency", maxNewLatency, func(r *serviceResult) int { return r.computeP99(firstModerateAuthor, attackRound+10, end) })
			results.checkMaximum(t, "p99 latency from 30 s after the gap", 1, func(r *serviceResult) int { return r.computeP99(firstModerateAuthor, end+30, end+90) })
		})
	}
}
