package leakcheck

import (
	"encoding/xml"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// generatePairs returns pairs whose send offsets are uniform over 20 ms and whose
// window identifies the period. modify receives every sample.
func generatePairs(seed uint64, pairCount, roundCount int, modify func(sample *Sample, isActive bool)) (pairs []Pair) {
	generator := rand.New(rand.NewPCG(seed, 0))
	generatePeriod := func(member int, isActive bool) Period {
		period, window := Period{Member: member, Samples: make([]Sample, roundCount)}, generator.Float64()
		for index := range period.Samples {
			period.Samples[index] = Sample{SendOffset: 20_000 * generator.Float64(), FirstSendGap: generator.Float64(), MaxWindow: window}
			modify(&period.Samples[index], isActive)
		}
		return period
	}
	for index := range pairCount {
		unit, coin := index%32, generator.IntN(2)
		pairs = append(pairs, Pair{unit, generatePeriod(2*unit+coin, true), generatePeriod(2*unit+1-coin, false)})
	}
	return pairs
}

func delayActive(microseconds float64) func(*Sample, bool) {
	return func(sample *Sample, isActive bool) {
		if isActive {
			sample[SendOffset] += microseconds
		}
	}
}

func analyzePairs(t *testing.T, pairs []Pair) *Report {
	t.Helper()
	report, err := Analyze(pairs)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestIndependentTrafficHasNoLeak(t *testing.T) {
	const runCount = 20
	coveredCount := 0
	for seed := range uint64(runCount) {
		report := analyzePairs(t, generatePairs(seed, 64, 6, delayActive(0)))
		if report.HasLeak {
			t.Errorf("seed %d has a leak:\n%v", seed, report)
		}
		if report.RoundAUC.Low <= 0.5 && 0.5 <= report.RoundAUC.High {
			coveredCount++
		}
	}
	if coveredCount < runCount*3/4 {
		t.Errorf("%d of %d intervals contain 0.5", coveredCount, runCount)
	}
}

func TestDelayWithinSendWindowIsDetected(t *testing.T) {
	const optimalAUC = 1 - 0.95*0.95/2
	report := analyzePairs(t, generatePairs(1, 400, 50, delayActive(1000)))
	effect := report.Effects[0]
	if !report.HasLeak || math.Abs(report.RoundAUC.Value-optimalAUC) > 0.01 || effect.Feature != SendOffset || math.Abs(effect.Shift.Value-1000) > 400 {
		t.Errorf("expected a leak with AUC %.3f and a shift of 1000:\n%v", optimalAUC, report)
	}
}

func TestClassifierDetectsCorrelationWithEqualMarginals(t *testing.T) {
	report := analyzePairs(t, generatePairs(1, 160, 10, func(sample *Sample, isActive bool) {
		if isActive {
			sample[SendOffset] = 20_000 * sample[FirstSendGap]
		}
	}))
	if !report.HasLeak || report.RoundAUC.Low < 0.8 || report.Effects[0].PValue < 0.05 {
		t.Errorf("expected a leak that no single feature shows:\n%v", report)
	}
}

func TestMinPairCountIsExact(t *testing.T) {
	for _, pairCount := range []int{MinPairCount - 1, MinPairCount} {
		report := analyzePairs(t, generatePairs(1, pairCount, 1, delayActive(30_000)))
		if report.HasLeak != (pairCount == MinPairCount) || report.IsInconclusive() == report.HasLeak {
			t.Errorf("verdict is %q for %d perfectly separated pairs", report.GetVerdict(), pairCount)
		}
	}
}

func TestAnalyzeRefusesInvalidPairs(t *testing.T) {
	valid := generatePairs(1, 2, 1, delayActive(0))
	for _, pairs := range [][]Pair{nil, valid[:1], {valid[0], valid[1], {Active: valid[0].Active}}} {
		if _, err := Analyze(pairs); err == nil {
			t.Errorf("Analyze accepted %d invalid pairs", len(pairs))
		}
	}
}

func TestAUCCountsTiesAndWeights(t *testing.T) {
	observations := []observation{{missing, 0, false}, {1, 0, true}, {1, 1, false}, {2, 1, true}}
	if auc := computeAUC(observations, func(unit int) int { return unit + 1 }); auc != 8.0/9 {
		t.Errorf("AUC is %v, expected 8/9", auc)
	}
}

func TestPlots(t *testing.T) {
	pairs := generatePairs(1, 40, 1, func(sample *Sample, isActive bool) {
		sample[SendOffset], sample[UploadBytes], sample[MaxACKDelay] = 0, 500, missing
		delayActive(1200)(sample, isActive)
	})
	bar := strings.Repeat("#", textBarWidth)
	for feature, expected := range map[Feature]string{SendOffset: "1100 40 " + bar + " 0", UploadBytes: "500 40 " + bar + " 40 " + bar} {
		if text := FormatHistogram(pairs, feature); !strings.HasSuffix(strings.Join(strings.Fields(text), " "), expected) {
			t.Errorf("histogram does not end with %q:\n%s", expected, text)
		}
	}
	svg := RenderSVG(pairs, analyzePairs(t, pairs))
	if err := xml.Unmarshal(svg, new(struct{})); err != nil || strings.Contains(string(svg), "NaN") || strings.Contains(string(svg), "%!") {
		t.Errorf("SVG is invalid, with error %v:\n%s", err, svg)
	}
}
