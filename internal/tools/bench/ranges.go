package bench

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
)

// RangeReport covers the members with the roster indices First to Last, and their entries.
type RangeReport struct {
	First         int     `json:"first"`
	Last          int     `json:"last"`
	Saved         int     `json:"saved"`
	LatencyP50    float64 `json:"latency_p50_ms"`
	LatencyP99    float64 `json:"latency_p99_ms"`
	LatencyMax    float64 `json:"latency_max_ms"`
	WorkerChanges int     `json:"worker_changes"`
	// LimitP50 and LimitP99 are set by AddBreakdown.
	LimitP50 float64 `json:"limit_p50_ms,omitempty"`
	LimitP99 float64 `json:"limit_p99_ms,omitempty"`
	// MaxBlockGap is 0 unless a member of the range has a full ledger copy.
	MaxBlockGap float64 `json:"max_block_gap_ms,omitempty"`
}

// AddMemberRange appends the report on members to MemberRanges.
func (r *Report) AddMemberRange(members devnet.MemberRange) {
	latencies := r.listLatencies(func(entry arrival) bool { return members.Contains(entry.author) })
	chains := slices.DeleteFunc(slices.Clone(r.result.Ledgers), func(chain ledgerCopy) bool { return !members.Contains(chain.Member) })
	maxGap, _ := findLongestGap(chains, r.workload.plan.Duration)
	part := RangeReport{
		First: members.First, Last: members.First + members.Count - 1, MaxBlockGap: toMilliseconds(maxGap),
		LatencyP50: ComputePercentile(latencies, 50), LatencyP99: ComputePercentile(latencies, 99), LatencyMax: ComputePercentile(latencies, 100),
	}
	for _, record := range r.saved {
		if members.Contains(r.workload.arrivals[record.Index].author) {
			part.Saved++
		}
	}
	for _, member := range r.result.Members {
		if members.Contains(member.Index) {
			part.WorkerChanges += member.WorkerChangeCount
		}
	}
	r.MemberRanges = append(r.MemberRanges, part)
}

// listLatencies returns the latency of each live entry that isSelected accepts.
func (r *Report) listLatencies(isSelected func(arrival) bool) (latencies []time.Duration) {
	for _, record := range r.live {
		if isSelected(r.workload.arrivals[record.Index]) {
			latencies = append(latencies, r.getLatency(record))
		}
	}
	return latencies
}
