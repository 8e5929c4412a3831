package selection

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/must"
)

// countSelectedDecoys runs c for total with random masks and pads, and removes the pads.
func countSelectedDecoys(t *testing.T, c *Circuit, total int, random *rand.Rand) (isOverflow bool, decoyCount int) {
	t.Helper()
	i := newInstance(c, random)
	isOverflow, output, err := i.evaluation.Evaluate(i.encodeTotal(total))
	must.Succeed(err)
	garblerOverflow, paddedBits, err := i.garbling.DecodeOutput(output)
	must.Succeed(err)
	if garblerOverflow != isOverflow || !bytes.Equal(paddedBits, i.evaluation.DecodeBundles()) {
		t.Fatalf("K=%d, n=%d: the evaluator and a garbler decode different outputs", c.attemptCount, total)
	}
	for index := range c.attemptCount {
		bundle := GetBundle(index)
		decoyCount += int(paddedBits[bundle] ^ i.inputs[0].Pad[bundle] ^ i.inputs[1].Pad[bundle] ^ i.inputs[2].Pad[bundle])
	}
	return isOverflow, decoyCount
}

func TestSelectedBundlesHoldTheShortfall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for _, attemptCount := range []int{1, 2, 3, 4, 5, 7, 8, 9, 31, 32, 127, 128, 160, 576, 640} {
		for _, maxTotal := range []int{1, attemptCount, 2*attemptCount + 1, 32 << 16} {
			c := must.Get(NewBundleCircuit(attemptCount, maxTotal))
			for trial := range min(maxTotal, attemptCount+3) + 2 {
				total := trial - 1
				if trial == 0 {
					total = maxTotal
				}
				if isOverflow, decoyCount := countSelectedDecoys(t, c, total, random); isOverflow != (total > attemptCount) || decoyCount != max(0, attemptCount-total) {
					t.Fatalf("K=%d, n=%d: overflow is %t with %d decoys", attemptCount, total, isOverflow, decoyCount)
				}
			}
		}
	}
}
