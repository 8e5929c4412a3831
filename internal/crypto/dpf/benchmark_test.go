package dpf_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/dpf/dpftest"
	"meridian.example/meridian/internal/testutil"
)

// coldShareBytes is the total size of the shares that BenchmarkAdd cycles through.
// It exceeds the last-level cache, so each share is read from main memory.
const coldShareBytes = 128 << 20

// runTimed times each call of operation. It reports the 1st percentile and the
// median too, because other tenants of a shared core distort the mean.
func runTimed(b *testing.B, operation func()) {
	b.ReportAllocs()
	durations := make([]time.Duration, 0, 1<<20)
	for b.Loop() {
		start := time.Now()
		operation()
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/100]), "p1-ns")
	b.ReportMetric(float64(durations[len(durations)/2]), "p50-ns")
}

// BenchmarkAdd times each step of a group's work on a submission.
func BenchmarkAdd(b *testing.B) {
	for _, g := range []dpf.Geometry{defaultGeometry, largeGeometry} {
		b.Run(formatGeometry(g), func(b *testing.B) { measureSteps(b, g) })
	}
}

func measureSteps(b *testing.B, g dpf.Geometry) {
	const lateShareCount = 64
	random := newRandom(1)
	points, statement := dpftest.GeneratePoints(g, g.PointCount, random), newStatement(g, 0)
	submissions := make([]dpftest.Parts, coldShareBytes/(g.GetEarlySize()+g.GetLateSize())/lateShareCount*lateShareCount)
	shares := make([]*dpf.Share, len(submissions))
	for index := range submissions {
		submissions[index] = generateParts(b, g, points, random)
		shares[index], _ = parseShare(b, statement, submissions[index])
	}
	runStep := func(name string, stride int, step func(index int) error) {
		b.Run(name, func(b *testing.B) {
			index := 0
			runTimed(b, func() {
				if err := step(index); err != nil {
					b.Fatal(err)
				}
				index = (index + stride) % len(shares)
			})
		})
	}
	runStep("ParseShare", 1, func(index int) error {
		_, err := dpf.ParseShare(statement, submissions[index].Early[0])
		return err
	})
	runStep("AttachLate", 1, func(index int) error {
		_, err := shares[index].AttachLate(submissions[index].Late[0])
		return err
	})
	for _, kernel := range dpf.ListKernels() {
		accumulator := kernel.NewAccumulator(g)
		runStep("AddEarly/"+kernel.GetName(), 1, func(index int) error {
			accumulator.AddEarly(shares[index])
			return nil
		})
		runStep(fmt.Sprintf("AddLate-%d/%s", lateShareCount, kernel.GetName()), lateShareCount, func(index int) error {
			accumulator.AddLate(shares[index:][:lateShareCount])
			return nil
		})
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, g := range []dpf.Geometry{defaultGeometry, largeGeometry} {
		random := newRandom(1)
		for _, kernel := range dpf.ListKernels() {
			b.Run(formatGeometry(g)+"/"+kernel.GetName(), func(b *testing.B) {
				slots, parts := listSlots(dpftest.GeneratePoints(g, g.PointCount, random)), dpf.NewParts(g)
				runTimed(b, func() {
					testutil.RequireSuccess(b, kernel.Generate(g, testContext, slots, random, parts))
				})
			})
		}
	}
}

// BenchmarkKernel times the expansion of one default submission alone. Its MB/s
// counts keystream bytes, as that of BenchmarkAESLimit does.
func BenchmarkKernel(b *testing.B) {
	cellCount := defaultGeometry.TableSize() / dpf.CellSize
	for _, kernel := range dpf.ListKernels() {
		b.Run(fmt.Sprintf("%d/%s", cellCount, kernel.GetName()), func(b *testing.B) {
			b.SetBytes(int64(2 * defaultGeometry.TableSize()))
			runTimed(b, kernel.PrepareExpansion(cellCount))
		})
	}
}
