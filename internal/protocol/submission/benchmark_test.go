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
	"meridian.example/meridian/ledger"
)

// BenchmarkCollection runs the round of a worker that serves a third of 6,000 members. It
// reports the median duration of each step, divided by the number of submissions.
func BenchmarkCollection(b *testing.B) {
	const memberCount, attemptCount = 6000, 128
	round := newRound(memberCount, attemptCount)
	nonSuppliers := slices.DeleteFunc(listMembers(memberCount), func(member uint32) bool { return submission.CountDecoys(round, member) > 0 })
	b.Run("writes", func(b *testing.B) { measureCollection(b, round, nonSuppliers[:memberCount/3], nil) })
	b.Run("writes-and-decoys", func(b *testing.B) {
		measureCollection(b, round, listMembers(memberCount/3), listDecoys(round)[:2*attemptCount/3])
	})
}

func measureCollection(b *testing.B, round submission.Round, members []uint32, terms []submission.DecoyTerm) {
	submissionCount, random := len(members), newRandom(1)
	var early, late [][]byte
	for _, member := range members {
		parts, err := submissiontest.Author{Round: round, Member: member, Allowance: ledger.MaxWriteCount, Random: random}.BuildHonest(nil)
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
				parallel.ForEach(submissionCount, func(index int) { reportError(c.AddEarly(members[index], ledger.MaxWriteCount, early[index], nil)) })
			})
			timeStep("late", func() {
				parallel.ForEach(submissionCount, func(index int) { reportError(c.AddLate(members[index], late[index], nil)) })
			})
			timeStep("close", func() { c.Close() })
			timeStep("sum", func() { _, err := c.SumCounts(slices.Repeat([]bool{true}, submissionCount)); reportError(err) })
			timeStep("verdict", c.ApplyVerdict)
			timeStep("table", func() { _, err := c.TakeTable(terms); reportError(err) })
			c.Erase()
		})
	}
	for name, values := range durations {
		slices.Sort(values)
		b.ReportMetric(float64(values[len(values)/2].Microseconds())/float64(submissionCount), name+"-µs")
	}
}

func BenchmarkMember(b *testing.B) {
	round, random := newRound(6000, 128), newRandom(1)
	ciphertexts := generateCiphertexts(random)
	for decoyCount := range 2 {
		member := slices.IndexFunc(listMembers(6000), func(member uint32) bool { return submission.CountDecoys(round, member) == decoyCount })
		b.Run(fmt.Sprintf("decoys=%d", decoyCount), func(b *testing.B) {
			var finishDuration time.Duration
			b.ReportAllocs()
			for b.Loop() {
				prepared, err := submission.Prepare(round, uint32(member), ledger.MaxWriteCount, testEntropy, random)
				testutil.RequireSuccess(b, err)
				start := time.Now()
				_, err = prepared.Finish(ciphertexts, 1)
				finishDuration += time.Since(start)
				testutil.RequireSuccess(b, err)
				prepared.Erase()
			}
			b.ReportMetric(float64(finishDuration)/float64(b.N), "finish-ns")
		})
	}
}

func BenchmarkCountDecoys(b *testing.B) {
	round := newRound(60000, 128)
	for b.Loop() {
		round.Number++
		submission.CountDecoys(round, 0)
	}
}
