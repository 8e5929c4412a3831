// Package selection is the garbled circuit that selects bundles of K - n decoys
// from a masked total, without revealing n or the bundles.
//
// Two garblers call Circuit.Garble with the same seed. The third party checks
// that their tables and common labels are equal, and runs an Evaluation. That
// is secure against one deviating party. Package combine exchanges the
// messages, and docs/padding.md specifies them.
package selection

import (
	"crypto/sha256"
	"fmt"
	"math"
)

const (
	// GarblerCount is the number of garblers.
	GarblerCount = 2
	// MaxAttemptCount is the largest K.
	MaxAttemptCount = 1 << 16
)

// Input is what one pair of parties knows, and the third does not.
type Input struct {
	// Mask is the pair's part of the masked total, modulo 2^64.
	Mask uint64
	// Pad holds a bit for each bundle, as 0 or 1.
	Pad []byte
}

type inputWires struct{ summand, pad []wire }

// Circuit is the immutable result of NewBundleCircuit.
type Circuit struct {
	builder
	attemptCount int
	// common is the garblers' input. pairs[g] is that of garbler g and the evaluator.
	common inputWires
	pairs  [GarblerCount]inputWires
	// outputs are the overflow bit and then the bundles.
	outputs []wire
}

func checkLimits(attemptCount, maxTotal int) error {
	if attemptCount < 1 || attemptCount > MaxAttemptCount {
		return fmt.Errorf("selection: attemptCount is %d, expected 1 to %d", attemptCount, MaxAttemptCount)
	}
	if maxTotal < 1 || maxTotal > math.MaxInt32 {
		return fmt.Errorf("selection: maxTotal is %d, expected 1 to %d", maxTotal, math.MaxInt32)
	}
	return nil
}

// GetTablesSize returns the size in bytes of the tables from Garble: two rows
// for each AND gate, two commitments for each wire of the pairs' inputs, and
// the decoding bit of each output.
func (c *Circuit) GetTablesSize() int {
	return c.getCommitmentOffset(wire(c.inputCount)) + len(c.outputs)
}

func (c *Circuit) getCommitmentOffset(input wire) int {
	return 2*labelSize*c.andCount + 2*sha256.Size*int(input-c.pairs[0].summand[0])
}

// GetPairLabelsSize returns the size in bytes of the result of Garbling.EncodePairInput.
func (c *Circuit) GetPairLabelsSize() int { return labelSize * c.pairs[0].getWidth() }

// GetCommonLabelsSize returns the size in bytes of the result of Garbling.EncodeCommonInput.
func (c *Circuit) GetCommonLabelsSize() int { return labelSize * (1 + c.common.getWidth()) }

// GetOutputSize returns the size in bytes of the output of Evaluation.Evaluate.
func (c *Circuit) GetOutputSize() int { return len(c.outputs) + sha256.Size }

func (w inputWires) getWidth() int { return len(w.summand) + len(w.pad) }

// splitInput returns the bits of input, for consecutive wires from first.
func (w inputWires) splitInput(input Input) (first wire, values []byte) {
	values = make([]byte, 0, w.getWidth())
	for index := range w.summand {
		values = append(values, byte(input.Mask>>index&1))
	}
	return w.summand[0], append(values, input.Pad[:len(w.pad)]...)
}
