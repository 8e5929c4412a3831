package submission_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
	"meridian.example/meridian/internal/testutil"
)

// runSizes calls measure for the tables of 40 and of 200 entries a second.
func runSizes(b *testing.B, measure func(*testing.B, submission.Round)) {
	for writeCount, cellCount := range map[int]int{8: 128, 32: 512} {
		round := newRound(6000, 160)
		round.Configuration.Parameters.WriteCount, round.Configuration.Parameters.CellCount = writeCount, cellCount
		b.Run(fmt.Sprint("W=", writeCount), func(b *testing.B) { measure(b, round) })
	}
}

// BenchmarkCollection runs the round of a worker that serves 1,200 members. It reports the
// median duration of each step, divided by the number of submissions.
func BenchmarkCollection(b *testing.B) { runSizes(b, measureCollection) }

func measureCollection(b *testing.B, round submission.Round) {
	members, writeCount := listMembers(1200), round.Configuration.Parameters.WriteCount
	submissionCount, random := len(members), newRandom(1)
	var early, late [][]byte
	for _, member := range members {
		parts, err := submissiontest.Author{Round: round, Member: member, Allowance: writeCount, Keys: testKeys, Random: random}.BuildHonest(nil)
		testutil.RequireSuccess(b, err)
		early, late = append(early, parts.Early[0]), append(late, parts.Late[0])
	}
	collector := submission.NewCollector(0)
	reportError := func(err error) {
		if err != nil {
			b.Error(err)
		}
	}
	durations := map[string][]time.Duration{}
	timeStep := func(name string, step func()) {
		start := time.Now()
		step()
		durations[name] = append(durations[name], time.Since(start))
	}
	b.ReportAllocs()
	for b.Loop() {
		timeStep("total", func() {
			c := collector.NewCollection(round)
			timeStep("early", func() {
				parallel.ForEach(submissionCount, func(index int) { reportError(c.AddEarly(members[index], writeCount, early[index], nil)) })
			})
			timeStep("late", func() {
				parallel.ForEach(submissionCount, func(index int) { reportError(c.AddLate(members[index], late[index], nil)) })
			})
			timeStep("close", func() { c.Close(testKeys) })
			timeStep("sum", func() { _, err := c.SumCounts(slices.Repeat([]bool{true}, submissionCount)); reportError(err) })
			timeStep("table", func() { _, err := c.TakeTable(); reportError(err) })
			c.Erase()
		})
	}
	for name, values := range durations {
		slices.Sort(values)
		b.ReportMetric(float64(values[len(values)/2].Microseconds())/float64(submissionCount), name+"-µs")
	}
}

func BenchmarkMember(b *testing.B) {
	runSizes(b, func(b *testing.B, round submission.Round) {
		random := newRandom(1)
		attempts := generateAttempts(random)
		var finishDuration time.Duration
		b.ReportAllocs()
		for b.Loop() {
			prepared, err := submission.Prepare(round, 0, round.Configuration.Parameters.WriteCount, testEntropy, random)
			testutil.RequireSuccess(b, err)
			start := time.Now()
			_, err = prepared.Finish(testKeys, attempts, 1)
			finishDuration += time.Since(start)
			testutil.RequireSuccess(b, err)
			prepared.Erase()
		}
		b.ReportMetric(float64(finishDuration)/float64(b.N), "finish-ns")
	})
}
