package dpf_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
)

// coldShareBytes is the total size of the shares that BenchmarkAdd cycles through.
// It exceeds the last-level cache, so each share is read from main memory.
const coldShareBytes = 128 << 20

var benchmarkGeometries = []dpf.Geometry{defaultGeometry, largeGeometry, plainGeometry}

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

func BenchmarkAdd(b *testing.B) {
	for _, g := range benchmarkGeometries {
		for _, kernel := range dpf.ListKernels() {
			b.Run(formatGeometry(g)+"/"+kernel.GetName(), func(b *testing.B) {
				random := newRandom(1)
				points := createRandomPoints(g, g.PointCount, random)
				var submissions []*dpf.Submission
				for len(submissions)*g.ShareSize() < coldShareBytes {
					for _, share := range generateShares(b, g, points, random) {
						submissions = append(submissions, newSubmission(share, g.PointCount))
					}
				}
				accumulator, index := kernel.NewAccumulator(g), 0
				runTimed(b, func() {
					accumulator.Add(submissions[index : index+1])
					if err := submissions[index].Err; err != nil {
						b.Fatal(err)
					}
					index = (index + 1) % len(submissions)
				})
			})
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, g := range benchmarkGeometries {
		for _, kernel := range dpf.ListKernels() {
			b.Run(formatGeometry(g)+"/"+kernel.GetName(), func(b *testing.B) {
				random := newRandom(1)
				points, shares := createRandomPoints(g, g.PointCount, random), allocateShares(g)
				runTimed(b, func() {
					if err := kernel.Generate(g, testContext, points, random, shares); err != nil {
						b.Fatal(err)
					}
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
			runTimed(b, kernel.PrepareExpansion(cellCount, newRandom(1)))
		})
	}
}
