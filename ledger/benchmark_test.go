package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func runBenchmark(b *testing.B, name string, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := operation(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func getError[T any](_ T, err error) error { return err }

// BenchmarkRound measures a member's work on a block of 40 full entries.
func BenchmarkRound(b *testing.B) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	tip := chain.Tip
	block := chain.AppendBlock(ledgertest.NewEntries("entry", 40, ledger.MaxPayloadSize)...)
	summary := block.Summarize()
	encoded, err := block.MarshalBinary()
	testutil.RequireSuccess(b, err)
	runBenchmark(b, "Decode", func() error { return new(ledger.Block).UnmarshalBinary(encoded) })
	runBenchmark(b, "VerifyBody", block.VerifyBody)
	runBenchmark(b, "Extend", func() error { return getError(tip.Extend(block)) })
	runBenchmark(b, "VerifySummary", summary.VerifyBody)
}

func BenchmarkRoster(b *testing.B) {
	for _, memberCount := range []int{6000, 60000} {
		fixture := ledgertest.New(ledgertest.Options{MemberCount: memberCount})
		c, text := fixture.Genesis.Configuration, encodeJSON(b, fixture.Genesis)
		member, _ := fixture.NewMember("admitted", 0)
		change := fixture.SignChange(c, &ledger.Change{Admit: []ledger.Member{member}})
		prefix := fmt.Sprintf("%d/", memberCount)
		runBenchmark(b, prefix+"Validate", c.Validate)
		runBenchmark(b, prefix+"Apply", func() error { return getError(c.Apply(change, 1)) })
		b.Run(prefix+"ParseAndIndex", func(b *testing.B) {
			initialSize := testutil.MeasureHeapSize()
			var genesis ledger.Genesis
			for b.Loop() {
				testutil.RequireSuccess(b, genesis.UnmarshalJSON(text))
				genesis.Tip().Configuration.FindMember(member.PublicKey)
				genesis.Configuration.FindMemberByName(member.Name)
			}
			b.ReportAllocs()
			b.ReportMetric(float64(testutil.MeasureHeapSize()-initialSize), "retained-B")
			runtime.KeepAlive(genesis)
		})
	}
}
