package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// PhaseDeliver follows the stages of the servers. It ends when a member has verified the block.
const PhaseDeliver = "deliver"

// BlockArrival is the time at which a member's tip reached Round.
type BlockArrival struct {
	Round uint64
	Time  time.Time
}

// Member is a member whose blocks were timed.
type Member struct {
	// Trace is that of its process or machine, and may lack samples.
	Trace *Trace
	// Arrivals are sorted by round. Blocks that arrive together have one element.
	Arrivals []BlockArrival
}

// Run is the input of [MeasurePhases].
type Run struct {
	Configuration *ledger.Configuration
	// Rounds are the measured rounds that have a block.
	Rounds                []uint64
	Servers, MemberTraces []*Trace
	Members               []Member
}

// Use is what the processes of one kind, and their machines, did during a phase.
type Use struct {
	// The percentages partition the time of the machines' cores. Sending is the time in the
	// kernel, Disk is idle time with outstanding I/O, and Waiting is the other idle time.
	Computing float64 `json:"computing_percent"`
	Sending   float64 `json:"sending_percent"`
	Stolen    float64 `json:"stolen_percent"`
	Disk      float64 `json:"disk_percent"`
	Waiting   float64 `json:"waiting_percent"`
	// RunningThreads and RunnableThreads are the mean numbers of the processes' threads with
	// a core and waiting for one.
	RunningThreads  float64 `json:"running_threads"`
	RunnableThreads float64 `json:"runnable_threads"`
	// The rates are those of the mean machine.
	ReceivedMbitPerSecond float64 `json:"received_mbit_per_second"`
	SentMbitPerSecond     float64 `json:"sent_mbit_per_second"`
}

// Phase summarizes one step of all measured rounds.
type Phase struct {
	Name       string `json:"name"`
	RoundCount int    `json:"rounds"`
	// Half, Ninety and Last are the milliseconds from the start of a round until that part of
	// the participants had finished, as medians over the rounds. Worst is the maximum of Last.
	Half   float64 `json:"half_ms"`
	Ninety float64 `json:"ninety_ms"`
	Last   float64 `json:"last_ms"`
	Worst  float64 `json:"worst_ms"`
	// Servers and Members cover the time from the previous phase's Ninety to this one's.
	Servers Use `json:"servers"`
	Members Use `json:"members"`
	// Straggler is the process that was last most often, in StragglerRoundCount rounds.
	Straggler           string `json:"straggler"`
	StragglerRoundCount int    `json:"straggler_rounds"`
	// Causes counts the rounds by the reason for which their last participant was last.
	Causes map[Cause]int `json:"causes"`
}

// interval is the time that one participant spent in a phase of a round.
type interval struct {
	trace      *Trace
	start, end time.Time
}

// phaseTotals accumulates a [Phase].
type phaseTotals struct {
	halves, nineties, lasts []time.Duration
	duration                time.Duration
	servers, members        Counters
	lastCounts              map[string]int
	causes                  map[Cause]int
}

// MeasurePhases returns the phases that any participant has reported, and for each round the
// time at which half of the replicas had certified its block.
func MeasurePhases(run Run) (phases []Phase, certifyTimes map[uint64]time.Time) {
	stageEnds, totals := indexStageEnds(run.Servers), make([]phaseTotals, len(telemetry.Stages)+1)
	certifyTimes = make(map[uint64]time.Time)
	for _, round := range run.Rounds {
		roundStart := run.Configuration.RoundStart(round)
		phaseStart, previousEnds := roundStart, make(map[*Trace]time.Time)
		for index, stage := range telemetry.Stages {
			intervals := stageEnds[stageKey{stage, round}]
			for offset := range intervals {
				own := &intervals[offset]
				own.start, previousEnds[own.trace] = cmp.Or(previousEnds[own.trace], roundStart), own.end
			}
			phaseStart = totals[index].addRound(run, intervals, roundStart, phaseStart)
			if stage == telemetry.StageCertify && len(intervals) > 0 {
				certifyTimes[round] = getPercentile(intervals, 50).end
			}
		}
		totals[len(telemetry.Stages)].addRound(run, listDeliveries(run.Members, round, cmp.Or(certifyTimes[round], roundStart)), roundStart, phaseStart)
	}
	for index, name := range append(slices.Clone(telemetry.Stages), PhaseDeliver) {
		if len(totals[index].lasts) > 0 {
			phases = append(phases, totals[index].summarizeRounds(string(name), run))
		}
	}
	return phases, certifyTimes
}

type stageKey struct {
	stage telemetry.Stage
	round uint64
}

// indexStageEnds returns intervals without a start.
func indexStageEnds(servers []*Trace) map[stageKey][]interval {
	intervals := make(map[stageKey][]interval)
	for _, server := range servers {
		for _, sample := range server.Samples {
			for _, end := range sample.StageEnds {
				key := stageKey{end.Stage, end.Round}
				intervals[key] = append(intervals[key], interval{trace: server, end: end.Time})
			}
		}
	}
	return intervals
}

func listDeliveries(members []Member, round uint64, start time.Time) (intervals []interval) {
	for _, member := range members {
		index, _ := slices.BinarySearchFunc(member.Arrivals, round, func(a BlockArrival, round uint64) int { return cmp.Compare(a.Round, round) })
		if index < len(member.Arrivals) {
			intervals = append(intervals, interval{member.Trace, start, member.Arrivals[index].Time})
		}
	}
	return intervals
}

// addRound sorts intervals by their end, and returns the start of the next phase.
func (t *phaseTotals) addRound(run Run, intervals []interval, roundStart, phaseStart time.Time) time.Time {
	if len(intervals) == 0 {
		return phaseStart
	}
	if t.causes == nil {
		t.causes, t.lastCounts = make(map[Cause]int), make(map[string]int)
	}
	slices.SortStableFunc(intervals, func(a, b interval) int { return a.end.Compare(b.end) })
	phaseEnd, last := getPercentile(intervals, 90).end, getPercentile(intervals, 100)
	t.halves = append(t.halves, getPercentile(intervals, 50).end.Sub(roundStart))
	t.nineties, t.lasts = append(t.nineties, phaseEnd.Sub(roundStart)), append(t.lasts, last.end.Sub(roundStart))
	t.lastCounts[last.trace.Name]++
	t.causes[findCause(intervals)]++
	if !phaseEnd.After(phaseStart) {
		return phaseStart
	}
	t.duration += phaseEnd.Sub(phaseStart)
	for _, trace := range run.Servers {
		t.servers = t.servers.addScaled(1, trace.Measure(phaseStart, phaseEnd))
	}
	for _, trace := range run.MemberTraces {
		t.members = t.members.addScaled(1, trace.Measure(phaseStart, phaseEnd))
	}
	return phaseEnd
}

func (t *phaseTotals) summarizeRounds(name string, run Run) Phase {
	straggler := slices.MaxFunc(slices.Sorted(maps.Keys(t.lastCounts)), func(a, b string) int { return t.lastCounts[a] - t.lastCounts[b] })
	return Phase{
		Name: name, RoundCount: len(t.lasts),
		Half: toMilliseconds(computeMedian(t.halves)), Ninety: toMilliseconds(computeMedian(t.nineties)),
		Last: toMilliseconds(computeMedian(t.lasts)), Worst: toMilliseconds(slices.Max(t.lasts)),
		Servers: computeUse(t.servers, t.duration, run.Servers), Members: computeUse(t.members, t.duration, run.MemberTraces),
		Straggler: straggler, StragglerRoundCount: t.lastCounts[straggler], Causes: t.causes,
	}
}

// computeUse converts the sum of the counters of traces over duration.
func computeUse(total Counters, duration time.Duration, traces []*Trace) Use {
	names := make(map[string]bool) // A restarted server has several traces.
	for _, trace := range traces {
		names[trace.Name] = true
	}
	divide := func(dividend, divisor float64) float64 {
		if divisor <= 0 {
			return 0
		}
		return roundToTenths(dividend / divisor)
	}
	percent, seconds := total.getMachineSeconds()/100, duration.Seconds()
	megabit := seconds * float64(len(names)) * 1e6 / 8
	return Use{
		Computing: divide(total.UserSeconds, percent), Sending: divide(total.KernelSeconds, percent), Stolen: divide(total.StolenSeconds, percent),
		Disk: divide(total.DiskSeconds, percent), Waiting: divide(total.IdleSeconds, percent),
		RunningThreads: divide(total.CPUSeconds, seconds), RunnableThreads: divide(total.RunQueueSeconds, seconds),
		ReceivedMbitPerSecond: divide(total.ReceivedBytes, megabit), SentMbitPerSecond: divide(total.SentBytes, megabit),
	}
}

// getPercentile returns the element of the nearest rank in sorted, which is not empty.
func getPercentile[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }

func computeMedian[T cmp.Ordered](values []T) T {
	return getPercentile(slices.Sorted(slices.Values(values)), 50)
}

func roundToTenths(value float64) float64           { return math.Round(value*10) / 10 }
func toMilliseconds(duration time.Duration) float64 { return roundToTenths(1000 * duration.Seconds()) }
