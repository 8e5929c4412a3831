package dpf_test

import (
	"crypto/aes"
	"encoding/binary"
	"math"
	"testing"

	"meridian.example/meridian/internal/dpf"
	"meridian.example/meridian/internal/dpf/dpftest"
	"meridian.example/meridian/internal/testutil"
)

// GCM's 32-bit counter wraps for one seed in 54 million, which a ledger of 6,000
// members meets every few seconds and random tests never do.
func TestKernelsWrapCounter(t *testing.T) {
	key := [16]byte{1}
	blockCipher, err := aes.NewCipher(key[:])
	testutil.RequireSuccess(t, err)
	for distance := range uint32(dpf.CellSize/aes.BlockSize + 1) {
		var pair [2][16]byte
		var expected dpf.Cell
		for index := range pair {
			counter := [16]byte{byte(index), 11: 0xff}
			binary.BigEndian.PutUint32(counter[12:], math.MaxUint32-distance)
			pair[index] = dpftest.ComputeSeed(blockCipher, counter)
			testutil.RequireEqual(t, "counter of the seed", dpftest.ComputeCounter(blockCipher, pair[index]), counter)
			dpftest.AddExpansion(&expected, blockCipher, pair[index])
		}
		for _, kernel := range dpf.ListKernels() {
			if kernel.ExpandPair(key, pair) != expected {
				t.Errorf("%s: the cell differs from the reference for a counter %d below its maximum", kernel.GetName(), distance)
			}
		}
	}
}

// An allocation per seed limits a process to a few thousand shares a second.
func TestAllocationCountIsIndependentOfCellCount(t *testing.T) {
	for _, kernel := range dpf.ListKernels() {
		countAllocations := func(g dpf.Geometry) float64 {
			random, accumulator := newRandom(1), kernel.NewAccumulator(g)
			batch := []*dpf.Submission{newSubmission(generateShares(t, g, createRandomPoints(g, 1, random), random)[0], 1)}
			return testing.AllocsPerRun(20, func() { accumulator.Add(batch) })
		}
		testutil.RequireEqual(t, "allocation count of "+kernel.GetName(), countAllocations(defaultGeometry), countAllocations(smallGeometry))
	}
}
