package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/internal/tools/bench/timeline"
)

func formatBenchReport(r *bench.Report) string {
	text := fmt.Appendf(nil, `Entries  %d submitted, %d saved, %d queued, %d rejected, %d lost, %d duplicated, %d altered, %d misordered
Latency  p50 %.0f ms, p99 %.0f ms, max %.0f ms
Rounds   %d saved, %d void, %d skipped, at least %d participants, at most %.0f ms between blocks
Backlog  drained %.0f ms after the longest gap between blocks
CPU      %.2f cores for %d servers (%s kernel), %.2f cores for %d members
Traffic  %d bytes up and %d bytes down per member and round, %d changes of worker
`,
		r.Submitted, r.Saved, r.Queued, r.Rejected, r.Lost, r.Duplicated, r.Altered, r.Misordered,
		r.LatencyP50, r.LatencyP99, r.LatencyMax,
		r.Blocks, r.VoidRounds, r.SkippedRounds, r.MinParticipantCount, r.MaxBlockGap,
		r.GapDrainDuration,
		r.ServerCores, r.SampledServers, r.Kernel, r.MemberCores, r.Members,
		r.UploadBytes, r.DownloadBytes, r.WorkerChanges)
	if len(r.RealMembers) > 0 {
		text = fmt.Appendf(text, "Records  p99 %.0f ms, and %.0f ms for the busiest author\n", r.LatencyP99API, r.LatencyP99BusiestAPI)
		text = fmt.Appendf(text, "Inboxes  %d delivered, %d undelivered, %d misdelivered; p50 %.0f ms, p99 %.0f ms, max %.0f ms\n",
			r.Delivered, r.Undelivered, r.Misdelivered, r.DeliveryP50, r.DeliveryP99, r.DeliveryMax)
		busiest := slices.MaxFunc(r.RealMembers, func(a, b bench.RealMemberReport) int { return cmp.Compare(a.CorePercent, b.CorePercent) })
		idlest := slices.MinFunc(r.RealMembers, func(a, b bench.RealMemberReport) int { return cmp.Compare(a.CorePercent, b.CorePercent) })
		text = fmt.Appendf(text, "Nodes    %d real members use from %.2f%% of a core and %d MB (%s) to %.2f%% and %d MB (%s)\n", len(r.RealMembers),
			idlest.CorePercent, idlest.ResidentBytes/1e6, idlest.Role, busiest.CorePercent, busiest.ResidentBytes/1e6, busiest.Role)
	}
	if list := r.List; list != nil {
		text = fmt.Appendf(text, "List     %d of %d saved after %.0f ms, and delivered after %.0f ms\n", list.Saved, list.Size, list.SavedDuration, list.DeliveredDuration)
	}
	for _, part := range r.MemberRanges {
		text = fmt.Appendf(text, "Members  %d-%d: %d saved, p50 %.0f ms, p99 %.0f ms, max %.0f ms; limit %.0f and %.0f ms\n",
			part.First, part.Last, part.Saved, part.LatencyP50, part.LatencyP99, part.LatencyMax, part.LimitP50, part.LimitP99)
	}
	if r.Breakdown != nil {
		text = append(text, formatBenchBreakdown(r.Breakdown)...)
	}
	return string(text)
}

// formatBenchBreakdown returns the tables of phases, entries and the limit.
func formatBenchBreakdown(b *bench.Breakdown) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPhases in ms from the start of the round; time of the servers' machines in %; running+runnable threads")
	fmt.Fprintln(table, "Phase\tHalf\t90%\tLast\tWorst\tCompute\tSend\tStolen\tDisk\tWait\tServers\tMembers\tMbit/s in/out\tMost often last\tWhy")
	for _, p := range b.Phases {
		s := p.Servers
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f+%.1f\t%.1f+%.1f\t%.0f/%.0f\t%s %d/%d\t%s\n",
			p.Name, p.Half, p.Ninety, p.Last, p.Worst, s.Computing, s.Sending, s.Stolen, s.Disk, s.Waiting, s.RunningThreads, s.RunnableThreads,
			p.Members.RunningThreads, p.Members.RunnableThreads, s.ReceivedMbitPerSecond, s.SentMbitPerSecond,
			p.Straggler, p.StragglerRoundCount, p.RoundCount, formatCauses(p.Causes))
	}
	fmt.Fprintln(table, "\nEntries\tQueued\tOf it accepting\tCertifying\tDelivering\tAttempts\tSealed")
	formatEntries := func(name string, e bench.EntryBreakdown) {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f%%\n", name, e.Queued, e.Accepting, e.Certifying, e.Delivering, e.Attempts, e.SealedPercent)
	}
	formatEntries("typical", b.Typical)
	formatEntries("slowest 1%", b.Slowest)
	if b.Limit != nil {
		fmt.Fprintf(table, "\nLimit\tp50\tp99\tCounted as\n")
		for _, term := range b.Limit.Terms {
			fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%s\n", term.Name, term.P50, term.P99, term.Formula)
		}
		fmt.Fprintf(table, "total\t%.0f\t%.0f\tthe sum\n", b.Limit.P50, b.Limit.P99)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}

// formatCauses returns the two most frequent causes with their numbers of rounds.
func formatCauses(counts map[timeline.Cause]int) string {
	causes := slices.SortedFunc(maps.Keys(counts), func(a, b timeline.Cause) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var parts []string
	for _, cause := range causes[:min(2, len(causes))] {
		parts = append(parts, fmt.Sprint(cause, " ", counts[cause]))
	}
	return strings.Join(parts, ", ")
}
