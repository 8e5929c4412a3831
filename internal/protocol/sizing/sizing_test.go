package sizing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestReferenceLoads(t *testing.T) {
	compact := must.Get(Derive(Load{40, 4.3}))
	testutil.RequireEqual(t, "size", compact, Size{time.Second, 160, 8, cell.Geometry{ProjectionCount: 3, CellCount: 128}, 2 * time.Second})
	testutil.RequireEqual(t, "size", must.Get(Derive(Load{200, 20})), Size{time.Second, 576, 32, cell.Geometry{ProjectionCount: 3, CellCount: 512}, 1700 * time.Millisecond})
	testutil.RequireEqual(t, "colluders at twice the declared peak", compact.CountToleratedColluders(Load{80, 4.3}), 0)
}

func TestEveryDerivedSizeMeetsItsBounds(t *testing.T) {
	for peakRate := 0.01; peakRate < 900; peakRate *= 1.1 {
		for memberRate := min(peakRate, 80); memberRate > peakRate/100; memberRate /= 1.3 {
			load := Load{peakRate, memberRate}
			size, err := Derive(load)
			testutil.RequireSuccess(t, err)
			longer := size
			longer.ReleaseSpan += size.RoundDuration / speedupDivisor
			switch {
			case size.Geometry.Validate() != nil || size.AttemptCount > MaxAttemptCount || size.WriteCount > MaxWriteCount:
				t.Fatalf("%+v: %+v is out of range", load, size)
			case size.CountToleratedColluders(load) < ColluderCount || longer.CountToleratedColluders(load) >= ColluderCount:
				t.Fatalf("%+v: %+v does not have the longest span that tolerates %d colluders", load, size, ColluderCount)
			case float64(size.WriteCount) < 1.5*memberRate*size.RoundDuration.Seconds() || 10*size.ReleaseSpan < 17*size.RoundDuration:
				t.Fatalf("%+v: %+v drains a backlog too slowly", load, size)
			case 12*size.AttemptCount > 5*size.Geometry.ProjectionCount*size.Geometry.CellCount:
				t.Fatalf("%+v: %+v has too few cells", load, size)
			}
		}
	}
}

func TestInvalidLoadsAreRefused(t *testing.T) {
	for _, load := range []Load{{}, {1, 2}, {-1, -2}, {math.NaN(), 1}, {1, math.NaN()}} {
		_, err := Derive(load)
		testutil.RequireErrorContains(t, err, "expected more than 0")
	}
	for _, load := range []Load{{2000, 1}, {100, 81}, {math.Inf(1), 1}, {math.Inf(1), math.Inf(1)}} {
		_, err := Derive(load)
		testutil.RequireErrorContains(t, err, "needs more than 640 attempts or 32 writes")
	}
}

func TestVectors(t *testing.T) {
	text := []byte("peak_rate member_rate round_ms attempt_count write_count projection_count cell_count release_span_ms\n")
	for _, load := range []Load{{1, 0.5}, {10, 2}, {40, 4.3}, {40, 10}, {100, 10}, {200, 20}, {300, 30}, {400, 40}, {900, 80}} {
		size := must.Get(Derive(load))
		text = fmt.Appendln(text, load.PeakRate, load.MemberRate, size.RoundDuration.Milliseconds(), size.AttemptCount, size.WriteCount,
			size.Geometry.ProjectionCount, size.Geometry.CellCount, size.ReleaseSpan.Seconds()*1000)
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", text)
}
