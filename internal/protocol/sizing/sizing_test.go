package sizing

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// deriveConfiguration returns a configuration with the workers that Summarize asks for.
func deriveConfiguration(load Load, memberCount int) *ledger.Configuration {
	c := &ledger.Configuration{Parameters: must.Get(Derive(load, ledger.DefaultParameters())), Members: make([]ledger.Member, memberCount)}
	for index := range c.Groups {
		c.Groups[index].Replicas = make([]ledger.Server, ledger.MinReplicaCount)
	}
	workerCount := Summarize(c).WorkerCount
	for index := range c.Groups {
		c.Groups[index].Workers = make([]ledger.Server, workerCount)
	}
	return c
}

func TestDefaultParametersAreThoseOfTheCompactLoad(t *testing.T) {
	declared, undeclared := deriveConfiguration(Load{PeakRate: 40, MemberRate: 4.3}, 6000), deriveConfiguration(Load{PeakRate: 40, MemberRate: 4.3}, 6000)
	undeclared.Parameters.PeakRate = 0
	testutil.RequireEqual(t, "parameters", undeclared.Parameters, ledger.DefaultParameters())
	testutil.RequireEqual(t, "speedup", Summarize(undeclared).Speedup, Summarize(declared).Speedup)
}

func TestEveryDerivedSizeMeetsItsBounds(t *testing.T) {
	for peakRate := 0.01; peakRate < 900; peakRate *= 1.1 {
		for memberRate := min(peakRate, 80); memberRate > peakRate/100; memberRate /= 1.3 {
			load := Load{PeakRate: peakRate, MemberRate: memberRate}
			c := deriveConfiguration(load, 1000)
			p, summary := c.Parameters, Summarize(c)
			testutil.RequireSuccess(t, errors.Join(p.Validate(), c.CheckLimits(), p.CheckNewCellCount()))
			switch {
			case summary.ToleratedColluderCount < 4:
				t.Fatalf("%+v: %+v tolerates %d colluders, expected at least 4", load, p, summary.ToleratedColluderCount)
			case GetMemberRate(p) < memberRate-0.01 || summary.Speedup < 1.7:
				t.Fatalf("%+v: %+v drains a backlog too slowly", load, p)
			case 12*p.GetAttemptCount() > 5*p.ProjectionCount*p.GetTableCellCount():
				t.Fatalf("%+v: %+v has too few cells", load, p)
			}
		}
	}
}

func TestInvalidLoadsAreRefused(t *testing.T) {
	for expectedText, loads := range map[string][]Load{
		"expected 0 < member rate":                  {{}, {1, 2, false}, {-1, -2, false}, {math.NaN(), 1, false}, {1, math.NaN(), false}, {math.Inf(1), 1, false}},
		"640 attempts or 32 writes in a round of 2": {{2000, 1, false}, {100, 81, false}},
		"in a round of 1s":                          {{400, 40, true}},
	} {
		for _, load := range loads {
			_, err := Derive(load, ledger.DefaultParameters())
			testutil.RequireErrorContains(t, err, expectedText)
		}
	}
}

func TestVectors(t *testing.T) {
	text := []byte("member_count peak_rate member_rate round_ms attempt_count write_count projection_count cell_count speedup worker_count\n")
	for _, row := range []struct {
		memberCount          int
		peakRate, memberRate float64
	}{{12, 1, 0.5}, {1000, 10, 2}, {6000, 40, 4.3}, {6000, 40, 10}, {6000, 100, 10}, {10000, 200, 20}, {10000, 300, 30}, {30000, 400, 40}, {10000, 900, 80}} {
		c := deriveConfiguration(Load{PeakRate: row.peakRate, MemberRate: row.memberRate}, row.memberCount)
		p := c.Parameters
		testutil.RequireSuccess(t, c.CheckLimits())
		text = fmt.Appendln(text, row.memberCount, row.peakRate, row.memberRate, p.RoundDuration.Milliseconds(), p.GetAttemptCount(), p.WriteCount,
			p.ProjectionCount, p.CellCount, Summarize(c).Speedup, len(c.Groups[0].Workers))
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", text)
}
