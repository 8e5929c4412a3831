package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/tools/bench/timeline"
	"meridian.example/meridian/ledger"
)

// Distances are the round trips that the limit assumes.
type Distances struct {
	MemberRoundTrip, ServerRoundTrip time.Duration
	// RangeRoundTrips[i], unless 0, replaces MemberRoundTrip for Report.MemberRanges[i].
	RangeRoundTrips []time.Duration
}

// Breakdown shows where the time of a run went.
type Breakdown struct {
	Phases []timeline.Phase `json:"phases"`
	// Typical covers the saved entries between the 45th and the 55th percentile of the
	// latency, and Slowest the last 1%. Both cover the traced rounds, without the records of a list.
	Typical EntryBreakdown  `json:"typical"`
	Slowest EntryBreakdown  `json:"slowest"`
	Limit   *timeline.Limit `json:"limit,omitempty"`
}

// EntryBreakdown has means over some entries. The three durations add up to their latency.
type EntryBreakdown struct {
	Count int `json:"count"`
	// Queued ends at the start of the round that saved the entry, Certifying when half of the
	// replicas have certified its block, and Delivering when the author's node reports it.
	Queued float64 `json:"queued_ms"`
	// Accepting is the part of Queued until the author's node has answered the submission.
	Accepting     float64 `json:"accepting_ms"`
	Certifying    float64 `json:"certifying_ms"`
	Delivering    float64 `json:"delivering_ms"`
	Attempts      float64 `json:"attempts"`
	SealedPercent float64 `json:"sealed_percent"`
}

// AddBreakdown sets Breakdown, unless no server has recorded a stage.
func (r *Report) AddBreakdown(distances Distances) {
	configuration, run := r.configuration, r.collectTraces()
	phases, certifyTimes := timeline.MeasurePhases(run)
	if len(certifyTimes) == 0 {
		return
	}
	blocks := r.result.getLongestLedger().Blocks
	getRound := func(record entryOutcome) uint64 { return blocks[record.Position.Height-1].Round }
	traced := slices.DeleteFunc(slices.Clone(r.live), func(record entryOutcome) bool {
		return !record.isSaved() || record.Position.Height > uint64(len(blocks)) || certifyTimes[getRound(record)].IsZero()
	})
	slices.SortFunc(traced, func(a, b entryOutcome) int { return cmp.Compare(r.getLatency(a), r.getLatency(b)) })
	summarizeEntries := func(firstPercent, lastPercent int) (b EntryBreakdown) {
		records := traced[len(traced)*firstPercent/100 : (len(traced)*lastPercent+99)/100]
		for _, record := range records {
			roundOffset := configuration.RoundStart(getRound(record)).Sub(r.workload.startTime)
			certifyOffset := certifyTimes[getRound(record)].Sub(r.workload.startTime)
			b.Queued += toMilliseconds(roundOffset - r.workload.arrivals[record.Index].offset)
			b.Accepting += toMilliseconds(r.getAcceptDelay(record))
			b.Certifying += toMilliseconds(certifyOffset - roundOffset)
			b.Delivering += toMilliseconds(record.SavedOffset - certifyOffset)
			b.Attempts += float64(record.Attempts)
			if r.workload.isSealed(record.Index) {
				b.SealedPercent += 100
			}
		}
		for _, total := range []*float64{&b.Queued, &b.Accepting, &b.Certifying, &b.Delivering, &b.Attempts, &b.SealedPercent} {
			*total = math.Round(10**total/float64(max(len(records), 1))) / 10
		}
		b.Count = len(records)
		return b
	}
	computeLimit := func(memberRoundTrip time.Duration) *timeline.Limit {
		return timeline.ComputeLimit(timeline.Demand{
			Parameters: configuration.Parameters, MemberCount: r.Members,
			LateBytes: ledger.GroupCount * submission.GetLateSize(configuration.Parameters), DownloadBytes: int(r.DownloadBytes),
			MemberRoundTrip: memberRoundTrip, ServerRoundTrip: distances.ServerRoundTrip,
		}, run.Servers, run.MemberTraces)
	}
	r.Breakdown = &Breakdown{phases, summarizeEntries(45, 55), summarizeEntries(99, 100), computeLimit(distances.MemberRoundTrip)}
	for index, roundTrip := range distances.RangeRoundTrips {
		if limit := computeLimit(cmp.Or(roundTrip, distances.MemberRoundTrip)); limit != nil {
			r.MemberRanges[index].LimitP50, r.MemberRanges[index].LimitP99 = limit.P50, limit.P99
		}
	}
}

// collectTraces selects the rounds that start during the window.
func (r *Report) collectTraces() timeline.Run {
	configuration := r.configuration
	run, chain := timeline.Run{Configuration: configuration}, r.result.getLongestLedger()
	firstRound := configuration.RoundAt(r.workload.startTime) + 1
	lastRound := min(configuration.RoundAt(r.workload.getEndTime()), firstRound+maxTracedRoundCount-1)
	for round := firstRound; round <= lastRound; round++ {
		mayHaveBlock := len(r.result.Ledgers) == 0 || slices.ContainsFunc(chain.Blocks[:chain.FinalHeight], func(block blockRecord) bool { return block.Round == round })
		if mayHaveBlock && r.window.contains(configuration.RoundStart(round).Sub(r.workload.startTime)) {
			run.Rounds = append(run.Rounds, round)
		}
	}
	for _, server := range r.servers {
		run.Servers = append(run.Servers, &server.Trace)
	}
	// A member belongs to the smallest traced range that contains it.
	traces := r.result.Traces
	slices.SortStableFunc(traces, func(a, b memberTrace) int { return a.Members.Count - b.Members.Count })
	for index := range traces {
		run.MemberTraces = append(run.MemberTraces, &traces[index].Trace)
	}
	for _, record := range r.result.Members {
		member := timeline.Member{Trace: &timeline.Trace{Name: fmt.Sprint("member-", record.Index)}}
		if index := slices.IndexFunc(traces, func(trace memberTrace) bool { return trace.Members.Contains(record.Index) }); index >= 0 {
			member.Trace = &traces[index].Trace
		}
		for _, arrival := range record.BlockArrivals {
			member.Arrivals = append(member.Arrivals, timeline.BlockArrival{Round: arrival.Round, Time: r.workload.startTime.Add(arrival.Offset)})
		}
		run.Members = append(run.Members, member)
	}
	return run
}
