package bench

import (
	"encoding/json"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/bench/timeline"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const resultVectorPath = "testdata/vector" + resultFileSuffix

var (
	// Round 1 starts at testOrigin, and the load half a round later.
	testOrigin        = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	testConfiguration = &ledger.Configuration{StartTime: testOrigin, StartRound: 1, Parameters: ledger.DefaultParameters()}
)

// newCorrectRun returns a run of 2 members in which entry i is scheduled at i
// seconds and saved 1.25 seconds later, at height i+1 in round i+2. Entries 0 and
// 1 share an author and an ordering key.
func newCorrectRun() (*workload, *result) {
	w := &workload{
		plan: Plan{Duration: 4 * time.Second}, memberCount: 2, startTime: testOrigin.Add(time.Second / 2),
		arrivals: []arrival{{0, 0, 7, false}, {time.Second, 0, 7, false}, {2 * time.Second, 0, 8, false}, {3 * time.Second, 1, 8, false}},
	}
	r := &result{Version: formatVersion, StartTime: w.startTime, CPUSeconds: 2}
	chain := ledgerCopy{FinalHeight: 4}
	for index, entry := range w.arrivals {
		id, height, savedOffset := ledger.Hash{1, byte(index)}, uint64(index+1), entry.offset+1250*time.Millisecond
		r.Submissions = append(r.Submissions, entryOutcome{Index: index, ID: id, Position: position{Height: height}, SavedOffset: savedOffset, Attempts: 1})
		chain.Blocks = append(chain.Blocks, blockRecord{
			Round: height + 1, Hash: ledger.Hash{byte(height)}, ParticipantCount: 2, AdmittedWrites: 8, ArrivalOffset: savedOffset,
			Entries: []entryRecord{{id, hashPayload(w.generatePayload(index))}},
		})
	}
	r.Ledgers = []ledgerCopy{chain}
	for index := range w.memberCount {
		r.Members = append(r.Members, memberRecord{Index: index, Height: 4, Hash: ledger.Hash{4}, SentRoundCount: 4, UploadBytes: 400, DownloadBytes: 800})
	}
	return w, r
}

// swapEntries exchanges two entries in the ledger and in the authors' answers.
func swapEntries(r *result, i, j int) {
	blocks := r.Ledgers[0].Blocks
	blocks[i].Entries, blocks[j].Entries = blocks[j].Entries, blocks[i].Entries
	r.Submissions[i].Position, r.Submissions[j].Position = r.Submissions[j].Position, r.Submissions[i].Position
}

func TestCheckerDetectsEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*result, []blockRecord)
		expected Violations
	}{
		"correct":            {func(*result, []blockRecord) {}, Violations{}},
		"foreign entry":      {func(_ *result, b []blockRecord) { b[0].Entries = append(b[0].Entries, entryRecord{}) }, Violations{}},
		"other keys swap":    {func(r *result, _ []blockRecord) { swapEntries(r, 1, 2) }, Violations{}},
		"other authors swap": {func(r *result, _ []blockRecord) { swapEntries(r, 2, 3) }, Violations{}},
		"rejected": {func(r *result, b []blockRecord) {
			r.Submissions[0], b[0].Entries = entryOutcome{IsRejected: true}, nil
		}, Violations{}},
		"rejected but saved": {func(r *result, _ []blockRecord) { r.Submissions[0] = entryOutcome{IsRejected: true} }, Violations{Altered: 1}},
		"same key swap":      {func(r *result, _ []blockRecord) { swapEntries(r, 0, 1) }, Violations{Misordered: 1}},
		"lost":               {func(_ *result, b []blockRecord) { b[2].Entries = nil }, Violations{Lost: 1}},
		"queued":             {func(r *result, b []blockRecord) { markQueued(&r.Submissions[2]); b[2].Entries = nil }, Violations{Queued: 1}},
		"queued but saved":   {func(r *result, _ []blockRecord) { markQueued(&r.Submissions[2]) }, Violations{Misreported: 1}},
		"duplicate":          {func(_ *result, b []blockRecord) { b[3].Entries = append(b[3].Entries, b[0].Entries[0]) }, Violations{Duplicated: 1}},
		"duplicate with new ID": {func(_ *result, b []blockRecord) {
			b[3].Entries = append(b[3].Entries, entryRecord{ledger.Hash{9}, b[0].Entries[0].PayloadHash})
		}, Violations{Duplicated: 1}},
		"altered payload": {func(_ *result, b []blockRecord) { b[1].Entries[0].PayloadHash[0] ^= 1 }, Violations{Altered: 1}},
		"altered ID":      {func(_ *result, b []blockRecord) { b[1].Entries[0].ID[9] ^= 1 }, Violations{Altered: 1}},
		"wrong position":  {func(r *result, _ []blockRecord) { r.Submissions[1].Position.Index++ }, Violations{Misreported: 1}},
		"never confirmed": {func(r *result, _ []blockRecord) { r.Submissions[1].Position = position{} }, Violations{Misreported: 1}},
		"not submitted":   {func(r *result, _ []blockRecord) { r.Submissions = r.Submissions[1:] }, Violations{Unsubmitted: 1}},
		"forked member":   {func(r *result, _ []blockRecord) { r.Members[1].Hash[9] ^= 1 }, Violations{DivergentTips: 1}},
		"tip above chain": {func(r *result, _ []blockRecord) { r.Members[1].Height++ }, Violations{Unchecked: 1}},
		"two tips above chain": {func(r *result, _ []blockRecord) {
			r.Members[0].Height, r.Members[1].Height, r.Members[1].Hash = 5, 5, ledger.Hash{9}
		}, Violations{Unchecked: 1, DivergentTips: 1}},
		"saved above chain": {func(r *result, b []blockRecord) {
			r.Members[1].Height, r.Submissions[3].Position.Height, b[3].Entries = 5, 5, nil
		}, Violations{Unchecked: 2}},
		"saved above the author's tip": {func(r *result, b []blockRecord) {
			r.Submissions[3].Position.Height, b[3].Entries = 5, nil
		}, Violations{Lost: 1}},
		"queued at a lagging author": {func(r *result, b []blockRecord) {
			markQueued(&r.Submissions[3])
			r.Members[1].Height, r.Members[1].Hash = 3, b[2].Hash
		}, Violations{Queued: 1, LaggingMembers: 1}},
		"forked copy": {func(r *result, _ []blockRecord) {
			r.Ledgers = append(r.Ledgers, ledgerCopy{Blocks: make([]blockRecord, 2)})
		}, Violations{DivergentTips: 1}},
		"lagging member": {func(r *result, b []blockRecord) { r.Members[1].Height, r.Members[1].Hash = 3, b[2].Hash }, Violations{LaggingMembers: 1}},
		"missing member": {func(r *result, _ []blockRecord) { r.Members = r.Members[1:] }, Violations{MissingMembers: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			w, r := newCorrectRun()
			test.modify(r, r.Ledgers[0].Blocks)
			slices.Reverse(r.Submissions)
			report, err := newReport(testConfiguration, w, r, nil, Window{})
			if err != nil {
				t.Fatal(err)
			}
			if report.Violations != test.expected || (report.Err() == nil) != (test.expected == Violations{}) {
				t.Errorf("violations are %+v with error %v, expected %+v", report.Violations, report.Err(), test.expected)
			}
		})
	}
}

// sampleVector has 2 cores in use from before the load until after it, and a torn line.
const sampleVector = `{"version":1,"name":"replica-0-0","kernel":"portable"}
{"time":"2030-01-01T00:00:00Z","cpu_seconds":100,"max_resident_bytes":5,"goroutines":1}
{"time":"2030-01-01T00:00:10Z","cpu_seconds":120,"max_resident_bytes":7,"goroutines":1}
{"time":"2030-01-`

func TestReportFigures(t *testing.T) {
	w, r := newCorrectRun()
	// The last entry, by the less active author, is saved two rounds late.
	last := &r.Ledgers[0].Blocks[3]
	last.Round, last.ParticipantCount, last.ArrivalOffset = 7, 1, 6250*time.Millisecond
	r.Submissions[3].SavedOffset = last.ArrivalOffset
	server, err := decodeServerUsage(strings.NewReader(sampleVector))
	if err != nil {
		t.Fatal(err)
	}
	actual, err := newReport(testConfiguration, w, r, []*serverUsage{server}, Window{})
	if err != nil {
		t.Fatal(err)
	}
	expected := &Report{
		Members: 2, DurationSeconds: 4, Kernel: "portable", Verdict: Verdict{Submitted: 4, Saved: 4, OverlappingOrderedEntries: 1}, Attempts: 4,
		LatencyP50: 1250, LatencyP99: 3250, LatencyMax: 3250, LatencyP99WithinAllowance: 3250,
		Blocks: 4, VoidRounds: 2, VoidRoundOffsets: []float64{3.5}, MinParticipantCount: 1, MaxBlockGap: 3000, DrainDuration: 2250,
		Goodput: 0.64, SavedBySecond: []int{0, 1, 1, 1, 0, 0, 1},
		ServerCores: 2, SampledServers: 1, ServerMaxResidentBytes: 7, MemberCores: 0.5, UploadBytes: 100, DownloadBytes: 200,
		configuration: testConfiguration, servers: []*serverUsage{server}, workload: w, result: r, saved: r.Submissions, live: r.Submissions,
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("report is\n%+v, expected\n%+v", actual, expected)
	}
}

func TestBreakdownOfEntries(t *testing.T) {
	w, r := newCorrectRun()
	r.Submissions[3].SavedOffset += time.Second
	server := &serverUsage{Trace: timeline.Trace{Samples: make([]timeline.Sample, 1)}}
	for _, block := range r.Ledgers[0].Blocks {
		end := timeline.StageEnd{Stage: telemetry.StageCertify, Round: block.Round, Time: testConfiguration.RoundStart(block.Round).Add(300 * time.Millisecond)}
		server.Samples[0].StageEnds = append(server.Samples[0].StageEnds, end)
	}
	report, err := newReport(testConfiguration, w, r, []*serverUsage{server}, Window{})
	testutil.RequireSuccess(t, err)
	report.AddBreakdown(Distances{})
	testutil.RequireEqual(t, "typical entries", report.Breakdown.Typical, EntryBreakdown{Count: 2, Queued: 500, Certifying: 300, Delivering: 450, Attempts: 1})
	testutil.RequireEqual(t, "slowest entries", report.Breakdown.Slowest, EntryBreakdown{Count: 1, Queued: 500, Certifying: 300, Delivering: 1450, Attempts: 1})
}

func TestSkippedRoundIsNotVoid(t *testing.T) {
	w, r := newCorrectRun()
	last := &r.Ledgers[0].Blocks[3]
	last.Round, last.SkippedRounds = 7, []uint64{5}
	report, err := newReport(testConfiguration, w, r, nil, Window{})
	if err != nil || report.VoidRounds != 1 || report.SkippedRounds != 1 || report.VoidRoundOffsets != nil || !slices.Equal(report.SkippedRoundOffsets, []float64{3.5}) {
		t.Errorf("newReport returned %+v and error %v, expected round 5 to be skipped and round 6 to be void", report, err)
	}
}

func TestLowRateLatencyExcludesFrequentAuthors(t *testing.T) {
	w, r := newCorrectRun()
	w.plan.Duration = 8 * time.Second
	r.Submissions[2].SavedOffset += time.Second
	report, err := newReport(testConfiguration, w, r, nil, Window{})
	if err != nil || report.LatencyP99 != 2250 || report.LatencyP99LowRate != 1250 {
		t.Errorf("newReport returned %+v and error %v, expected a p99 of 2250 ms overall and 1250 ms for member 1", report, err)
	}
}

func TestRunWithoutALedgerCopyIsMeasuredButUnchecked(t *testing.T) {
	w, r := newCorrectRun()
	r.Ledgers = nil
	report, err := newReport(testConfiguration, w, r, nil, Window{})
	if err != nil || report.LatencyP99 != 1250 || report.VoidRounds != 0 || report.Violations != (Violations{Unchecked: len(r.Submissions) + len(r.Members)}) {
		t.Errorf("newReport returned %+v and error %v, expected a p99 of 1250 ms, and every answer to be unchecked", report, err)
	}
}

func TestWindowLimitsLatenciesButNotTheCheck(t *testing.T) {
	w, r := newCorrectRun()
	r.Submissions[3].SavedOffset += time.Second
	r.Submissions[0].Position.Index++
	lastOffset := w.arrivals[3].offset
	for window, expected := range map[Window]float64{{Until: lastOffset}: 1250, {From: lastOffset}: 2250} {
		report, err := newReport(testConfiguration, w, r, nil, window)
		if err != nil || report.LatencyP50 != expected || report.LatencyMax != expected || report.Violations != (Violations{Misreported: 1}) {
			t.Errorf("newReport returned %+v and error %v for %+v, expected latencies of %g ms and one misreported entry", report, err, window, expected)
		}
	}
}

func TestMemberRangeCoversOnlyItsMembers(t *testing.T) {
	w, r := newCorrectRun()
	r.Submissions[3].SavedOffset += time.Second
	r.Members[0].WorkerChangeCount, r.Members[1].WorkerChangeCount = 1, 2
	report, err := newReport(testConfiguration, w, r, nil, Window{})
	testutil.RequireSuccess(t, err)
	for first, expected := range []RangeReport{
		{Saved: 3, LatencyP50: 1250, LatencyP99: 1250, LatencyMax: 1250, MaxBlockGap: 1250, WorkerChanges: 1},
		{First: 1, Last: 1, Saved: 1, LatencyP50: 2250, LatencyP99: 2250, LatencyMax: 2250, WorkerChanges: 2},
	} {
		report.AddMemberRange(devnet.MemberRange{First: first, Count: 1})
		testutil.RequireEqual(t, "report of the range", report.MemberRanges[first], expected)
	}
	testutil.RequireEqual(t, "worker_changes", report.WorkerChanges, 3)
}

func TestResultVectorAndMerge(t *testing.T) {
	w, expected := newCorrectRun()
	if testutil.ShouldUpdate() {
		if err := devnet.WriteJSON(resultVectorPath, expected); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := mergeResultFiles([]string{resultVectorPath}, ledger.Hash{}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("vector decodes to %+v with error %v, expected %+v", actual, err, expected)
	}
	if _, err := mergeResultFiles([]string{resultVectorPath}, ledger.Hash{1}); err == nil {
		t.Error("a result of another ledger was merged")
	}
	repeated, err := mergeResultFiles([]string{resultVectorPath, resultVectorPath}, ledger.Hash{})
	if err != nil || repeated.validate(w) == nil {
		t.Errorf("a repeated result was not refused by validate; merge error is %v", err)
	}
}

func FuzzReport(f *testing.F) {
	vector, err := os.ReadFile(resultVectorPath)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(vector, sampleVector)
	f.Fuzz(func(t *testing.T, data []byte, samples string) {
		w, _ := newCorrectRun()
		var r result
		server, err := decodeServerUsage(strings.NewReader(samples))
		if err != nil || json.Unmarshal(data, &r) != nil {
			return
		}
		report, err := newReport(testConfiguration, w, &r, []*serverUsage{server}, Window{})
		if err != nil {
			return
		}
		if report.AddBreakdown(Distances{}); report.Err() == nil && report.Saved+report.Rejected != len(w.arrivals) {
			t.Errorf("a run passed with verdict %+v", report.Verdict)
		}
	})
}

func TestWorkloadDistribution(t *testing.T) {
	plan := Plan{Seed: 1, Rate: 1000, Duration: 100 * time.Second, OrderingKeyCount: 64}
	w := newWorkload(plan, 100, testOrigin)
	entryCounts, longGapCount := make([]float64, 100), 0.0
	for index, entry := range w.arrivals {
		entryCounts[entry.author]++
		if index > 0 && entry.offset-w.arrivals[index-1].offset > time.Millisecond {
			longGapCount++
		}
	}
	slices.Sort(entryCounts)
	const total, harmonicNumber = 100_000, 5.187
	for name, values := range map[string][2]float64{
		"entries":             {float64(len(w.arrivals)), total},
		"rank 1":              {entryCounts[99], total / harmonicNumber},
		"rank 4":              {entryCounts[96], total / harmonicNumber / 4},
		"gaps above the mean": {longGapCount, total / math.E},
	} {
		if math.Abs(values[0]/values[1]-1) > 0.05 {
			t.Errorf("%s: count is %.0f, expected about %.0f", name, values[0], values[1])
		}
	}
	repeated := newWorkload(plan, 100, testOrigin.Add(time.Hour))
	if !slices.Equal(w.arrivals, repeated.arrivals) || slices.Equal(w.generatePayload(0), repeated.generatePayload(0)) {
		t.Error("a repeated seed must give the same schedule and new payloads")
	}
}

func TestBurstHasDistinctAuthorsInOneSecond(t *testing.T) {
	w := newWorkload(Plan{Duration: time.Minute, OrderingKeyCount: 1, BurstMemberCount: 50, BurstOffset: 7 * time.Second}, 100, testOrigin)
	authors := make(map[int]bool)
	for _, entry := range w.arrivals {
		authors[entry.author] = true
		if entry.offset/time.Second != 7 {
			t.Errorf("offset is %s, expected 7s to 8s", entry.offset)
		}
	}
	if len(w.arrivals) != 50 || len(authors) != 50 {
		t.Errorf("burst has %d entries by %d authors, expected 50 by 50", len(w.arrivals), len(authors))
	}
}
