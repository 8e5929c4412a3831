package bench

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// lowRateLimit is the entries per second below which an author counts in LatencyP99LowRate.
const lowRateLimit = 0.25

// Report is the outcome of a run. docs/benchmarking.md defines its fields.
type Report struct {
	Members         int     `json:"members"`
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_s"`
	Seed            uint64  `json:"seed"`
	Kernel          string  `json:"kernel"`
	Verdict
	OverdueMembers int `json:"late_members"`
	Attempts       int `json:"attempts"`
	Collisions     int `json:"collisions"`

	LatencyP50                float64     `json:"latency_p50_ms"`
	LatencyP99                float64     `json:"latency_p99_ms"`
	LatencyMax                float64     `json:"latency_max_ms"`
	LatencyP99WithinAllowance float64     `json:"latency_p99_within_allowance_ms"`
	LatencyP99LowRate         float64     `json:"latency_p99_low_rate_ms"`
	LatencyP99API             float64     `json:"latency_p99_api_ms,omitempty"`
	LatencyP99BusiestAPI      float64     `json:"latency_p99_busiest_api_ms,omitempty"`
	DeliveryP50               float64     `json:"delivery_p50_ms,omitempty"`
	DeliveryP99               float64     `json:"delivery_p99_ms,omitempty"`
	DeliveryMax               float64     `json:"delivery_max_ms,omitempty"`
	List                      *ListReport `json:"list,omitempty"`

	WorkerChanges int `json:"worker_changes"`
	// MemberRanges has the results of AddMemberRange.
	MemberRanges []RangeReport `json:"member_ranges,omitempty"`

	Blocks              int       `json:"blocks"`
	VoidRounds          int       `json:"void_rounds"`
	VoidRoundOffsets    []float64 `json:"void_round_offsets_s,omitempty"`
	SkippedRounds       int       `json:"skipped_rounds"`
	SkippedRoundOffsets []float64 `json:"skipped_round_offsets_s,omitempty"`
	MinParticipantCount int       `json:"min_participant_count"`
	MaxBlockGap         float64   `json:"max_block_gap_ms"`
	GapDrainDuration    float64   `json:"gap_drain_ms"`
	DrainDuration       float64   `json:"drain_ms"`
	Goodput             float64   `json:"goodput_per_second"`
	SavedBySecond       []int     `json:"saved_by_second"`

	ServerCores            float64            `json:"server_cores"`
	SampledServers         int                `json:"sampled_servers"`
	ServerMaxResidentBytes int64              `json:"server_max_resident_bytes"`
	MemberCores            float64            `json:"member_cores"`
	MemberMaxResidentBytes int64              `json:"member_process_max_resident_bytes"`
	RealMembers            []RealMemberReport `json:"real_members,omitempty"`
	UploadBytes            uint64             `json:"upload_bytes_per_member_round"`
	DownloadBytes          uint64             `json:"download_bytes_per_member_round"`

	// Breakdown is the result of AddBreakdown.
	Breakdown *Breakdown `json:"breakdown,omitempty"`

	configuration *ledger.Configuration
	window        Window
	servers       []*serverUsage
	workload      *workload
	result        *result
	saved         []entryOutcome // the entries that were reported as saved
	live          []entryOutcome // the saved and the queued entries of the window, except those of the list
}

// RealMemberReport covers both processes of one `meridian member`.
type RealMemberReport struct {
	Index         int     `json:"index"`
	Role          string  `json:"role"`
	CorePercent   float64 `json:"core_percent"`
	ResidentBytes int64   `json:"resident_bytes"`
}

// ComputeReport merges the result and sample files at or below paths and checks the
// whole run. Latencies and phases cover window. A wrong answer is not an error of this call: see [Violations.Err].
func ComputeReport(setup *Setup, paths []string, window Window) (*Report, error) {
	merged, err := readResults(setup, paths)
	if err = errors.Join(err, window.validate(setup.Plan.Duration)); err != nil {
		return nil, err
	}
	samplePaths, err := findFiles(paths, sampleFileSuffix)
	if err != nil {
		return nil, err
	}
	servers := make([]*serverUsage, len(samplePaths))
	for index, path := range samplePaths {
		if servers[index], err = readServerUsage(path); err != nil {
			return nil, err
		}
	}
	return newReport(setup.Genesis.Configuration, setup.newWorkload(merged.StartTime), merged, servers, window)
}

func newReport(configuration *ledger.Configuration, w *workload, merged *result, servers []*serverUsage, window Window) (*Report, error) {
	if err := merged.validate(w); err != nil {
		return nil, err
	}
	verdict, deliveries := checkRun(w, merged, configuration.Members)
	r := &Report{
		Members: w.memberCount, Rate: w.plan.Rate, DurationSeconds: w.plan.Duration.Seconds(), Seed: w.plan.Seed,
		Verdict: verdict, configuration: configuration, window: window, servers: servers, workload: w, result: merged,
	}
	for _, record := range merged.Submissions {
		r.Attempts += record.Attempts
		r.Collisions += record.Collisions
		if !record.isSaved() && !record.isQueued() {
			continue
		}
		if latency := r.getLatency(record); latency < 0 || latency > maxDuration {
			return nil, fmt.Errorf("entry %d has a latency of %s, expected 0s to %s", record.Index, latency, maxDuration)
		}
		if record.isSaved() {
			r.saved = append(r.saved, record)
		}
		if entry := w.arrivals[record.Index]; !entry.isListed && window.contains(entry.offset) {
			r.live = append(r.live, record)
		}
	}
	var admittedRate float64
	if len(merged.Ledgers) > 0 {
		admittedRate = r.measureBlocks(configuration, merged.getLongestLedger())
	}
	maxGap, gapEndOffset := findLongestGap(merged.Ledgers, w.plan.Duration)
	r.MaxBlockGap = toMilliseconds(maxGap)
	r.measureGapDrain(gapEndOffset, configuration.Parameters.RoundDuration)
	r.measureLatency(admittedRate)
	r.measureDeliveries(deliveries)
	r.measureGoodput()
	r.measureMembers(merged)
	r.measureServers(servers)
	return r, nil
}

// getLatency returns a lower bound for a queued entry.
func (r *Report) getLatency(record entryOutcome) time.Duration {
	return max(record.SavedOffset, record.QueuedOffset) - r.workload.arrivals[record.Index].offset
}

// getAcceptDelay returns the time from the schedule until the node's answer, or 0 if that is unknown.
func (r *Report) getAcceptDelay(record entryOutcome) time.Duration {
	return max(0, record.AcceptedOffset-r.workload.arrivals[record.Index].offset)
}

// measureBlocks covers the rounds from the first that starts during the load to the
// final block. It returns the mean entries per second that one member may write.
func (r *Report) measureBlocks(configuration *ledger.Configuration, chain ledgerCopy) (admittedRate float64) {
	firstRound, lastRound := configuration.RoundAt(r.workload.startTime)+1, configuration.RoundAt(r.workload.getEndTime())
	var admittedWrites float64
	hasBlock, isSkipped := make(map[uint64]bool), make(map[uint64]bool)
	for _, block := range chain.Blocks[:chain.FinalHeight] {
		// A block without participants only closes a void round.
		if block.Round < firstRound || block.ParticipantCount == 0 {
			continue
		}
		if r.Blocks++; r.Blocks == 1 || block.ParticipantCount < r.MinParticipantCount {
			r.MinParticipantCount = block.ParticipantCount
		}
		lastRound, hasBlock[block.Round] = max(lastRound, block.Round), true
		admittedWrites += block.AdmittedWrites
		for _, round := range block.SkippedRounds {
			if round >= firstRound {
				r.SkippedRounds++
				isSkipped[round] = true
			}
		}
	}
	r.VoidRounds = int(lastRound+1-firstRound) - r.Blocks - r.SkippedRounds
	for round := firstRound; round <= configuration.RoundAt(r.workload.getEndTime()); round++ {
		offset := roundToThousandths(configuration.RoundStart(round).Sub(r.workload.startTime).Seconds())
		if isSkipped[round] {
			r.SkippedRoundOffsets = append(r.SkippedRoundOffsets, offset)
		} else if !hasBlock[round] {
			r.VoidRoundOffsets = append(r.VoidRoundOffsets, offset)
		}
	}
	return admittedWrites / float64(max(r.Blocks, 1)) / configuration.Parameters.RoundDuration.Seconds()
}

func (r *Report) measureLatency(admittedRate float64) {
	entryCounts := make([]float64, r.Members)
	for _, entry := range r.workload.arrivals {
		entryCounts[entry.author]++
	}
	all := r.listLatencies(func(arrival) bool { return true })
	lowRate := r.listLatencies(func(entry arrival) bool { return entryCounts[entry.author] < lowRateLimit*r.DurationSeconds })
	withinAllowance := r.listLatencies(func(entry arrival) bool { return entryCounts[entry.author] <= admittedRate*r.DurationSeconds })
	r.LatencyP50, r.LatencyP99, r.LatencyMax = ComputePercentile(all, 50), ComputePercentile(all, 99), ComputePercentile(all, 100)
	r.LatencyP99WithinAllowance, r.LatencyP99LowRate = ComputePercentile(withinAllowance, 99), ComputePercentile(lowRate, 99)
	if w := r.workload; len(w.apiMembers) > 0 {
		r.LatencyP99API = ComputePercentile(r.listLatencies(func(entry arrival) bool { return w.isRealMember(entry.author) }), 99)
		r.LatencyP99BusiestAPI = ComputePercentile(r.listLatencies(func(entry arrival) bool { return entry.author == w.apiMembers[0] }), 99)
	}
}

func (r *Report) measureGoodput() {
	endOffset := r.workload.plan.Duration
	for _, record := range r.saved {
		endOffset = max(endOffset, record.SavedOffset)
	}
	r.SavedBySecond = make([]int, endOffset/time.Second+1)
	for _, record := range r.saved {
		r.SavedBySecond[record.SavedOffset/time.Second]++
	}
	r.DrainDuration = toMilliseconds(endOffset - r.workload.plan.Duration)
	r.Goodput = roundToThousandths(float64(len(r.saved)) / endOffset.Seconds())
}

func (r *Report) measureMembers(merged *result) {
	var roundCount, uploadBytes, downloadBytes uint64
	for _, member := range merged.Members {
		roundCount += member.SentRoundCount
		uploadBytes += member.UploadBytes
		downloadBytes += member.DownloadBytes
		r.WorkerChanges += member.WorkerChangeCount
		if member.IsOverdue {
			r.OverdueMembers++
		}
		if r.workload.isRealMember(member.Index) {
			r.RealMembers = append(r.RealMembers, RealMemberReport{
				member.Index, r.workload.getRole(member.Index), math.Round(1e4*member.CPUSeconds/r.DurationSeconds) / 100, member.ResidentBytes,
			})
		}
	}
	r.UploadBytes, r.DownloadBytes = uploadBytes/max(roundCount, 1), downloadBytes/max(roundCount, 1)
	r.MemberCores, r.MemberMaxResidentBytes = roundToThousandths(merged.CPUSeconds/r.DurationSeconds), merged.MaxResidentBytes
}

func (r *Report) measureServers(servers []*serverUsage) {
	names, kernels := make(map[string]bool), make(map[string]bool)
	var totalSeconds float64
	for _, server := range servers {
		seconds := server.Measure(r.workload.startTime, r.workload.getEndTime()).CPUSeconds
		if seconds > 0 {
			totalSeconds += seconds
			names[server.Name], kernels[server.Kernel] = true, true
			r.ServerMaxResidentBytes = max(r.ServerMaxResidentBytes, server.Samples[len(server.Samples)-1].MaxResidentBytes)
		}
	}
	r.ServerCores, r.SampledServers = roundToThousandths(totalSeconds/r.DurationSeconds), len(names)
	r.Kernel = strings.Join(slices.Sorted(maps.Keys(kernels)), ",")
}

// WriteLatencies writes one CSV row per saved entry to path.
func (r *Report) WriteLatencies(path string) error {
	table := bytes.NewBufferString("entry,author,scheduled_ms,latency_ms,attempts,height,accepted_ms\n")
	for _, record := range r.saved {
		entry := r.workload.arrivals[record.Index]
		fmt.Fprintf(table, "%d,%d,%.3f,%.3f,%d,%d,%.3f\n", record.Index, entry.author,
			toMilliseconds(entry.offset), toMilliseconds(r.getLatency(record)), record.Attempts, record.Position.Height, toMilliseconds(r.getAcceptDelay(record)))
	}
	return vfs.WriteFileAtomically(path, table.Bytes(), 0o644)
}

// ComputePercentile sorts values and returns the nearest-rank percentile in
// milliseconds, or 0 if there are none.
func ComputePercentile(values []time.Duration, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return toMilliseconds(values[(len(values)*percent+99)/100-1])
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
func roundToThousandths(value float64) float64      { return math.Round(value*1000) / 1000 }
