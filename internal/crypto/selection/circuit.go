// Package selection is the garbled circuit that selects K - n of D = 2K decoy
// positions from a masked total, without revealing n or the positions.
//
// Two garblers call Circuit.Garble with the same seed. The third party checks
// that their tables and common labels are equal, and runs an Evaluation. That
// is secure against one deviating party. Package padding exchanges the
// messages, and docs/padding.md specifies them.
//
// [NewBundleCircuit] is the circuit of package combine, which selects among joint decoys.
package selection

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/bits"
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
	// Rotation is uniform below D.
	Rotation uint32
	// Pad holds a bit for each position or bundle, as 0 or 1. The pair of garblers has
	// none for positions.
	Pad []byte
}

type inputWires struct{ summand, rotation, pad []wire }

// Circuit computes the bit n > K and, for every position j below D,
//
//	((j - sum of rotations) mod D < K - n) XOR both pads.
//
// It is immutable.
type Circuit struct {
	builder
	attemptCount int
	// common is the garblers' input. pairs[g] is that of garbler g and the evaluator.
	common inputWires
	pairs  [GarblerCount]inputWires
	// outputs are the overflow bit and then the positions.
	outputs []wire
	// publicOutputCount is the number of outputs, from the first, that the evaluator decodes too.
	publicOutputCount int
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

// NewCircuit returns the circuit for K = attemptCount and any n up to maxTotal.
func NewCircuit(attemptCount, maxTotal int) (*Circuit, error) {
	if err := checkLimits(attemptCount, maxTotal); err != nil {
		return nil, err
	}
	c := &Circuit{attemptCount: attemptCount, publicOutputCount: 1}
	positionCount := c.GetPositionCount()
	signedWidth, indexWidth := bits.Len(uint(max(attemptCount, maxTotal)))+1, bits.Len(uint(positionCount-1))
	c.addInput(1) // oneWire
	c.common = inputWires{summand: c.addInput(signedWidth), rotation: c.addInput(indexWidth)}
	for garbler := range c.pairs {
		c.pairs[garbler] = inputWires{c.addInput(signedWidth), c.addInput(indexWidth), c.addInput(positionCount)}
	}

	// The common summand is K - masked total + the garblers' mask, so shortfall is K - n.
	shortfall, start := c.common.summand, c.common.rotation
	for _, pair := range c.pairs {
		shortfall, _ = c.sumIntegers(shortfall, pair.summand)
		start, _ = c.sumModulo(start, pair.rotation, positionCount)
	}
	isOverflow := shortfall[signedWidth-1]
	length := make([]wire, indexWidth)
	for index := range length {
		length[index] = c.addXOR(shortfall[index], c.addAND(shortfall[index], isOverflow))
	}

	// The selected positions are the cyclic interval from start to end.
	end, hasWrapped := c.sumModulo(start, length, positionCount)
	isBeforeStart, isBeforeEnd := c.convertToUnary(start, positionCount), c.convertToUnary(end, positionCount)
	c.outputs = append(make([]wire, 0, 1+positionCount), isOverflow)
	for position := range positionCount {
		output := c.addXOR(c.addXOR(isBeforeStart[position], isBeforeEnd[position]), hasWrapped)
		for _, pair := range c.pairs {
			output = c.addXOR(output, pair.pad[position])
		}
		c.outputs = append(c.outputs, output)
	}
	return c, nil
}

// GetPositionCount returns D.
func (c *Circuit) GetPositionCount() int { return 2 * c.attemptCount }

// GetTablesSize returns the size in bytes of the tables from Garble: two rows
// for each AND gate, two commitments for each wire of the pairs' inputs, and
// the decoding bit of each public output.
func (c *Circuit) GetTablesSize() int {
	return c.getCommitmentOffset(wire(c.inputCount)) + c.publicOutputCount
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

func (w inputWires) getWidth() int { return len(w.summand) + len(w.rotation) + len(w.pad) }

// splitInput returns the bits of input, for consecutive wires from first.
func (w inputWires) splitInput(input Input) (first wire, values []byte) {
	values = make([]byte, 0, w.getWidth())
	for index := range w.summand {
		values = append(values, byte(input.Mask>>index&1))
	}
	for index := range w.rotation {
		values = append(values, byte(input.Rotation>>index&1))
	}
	return w.summand[0], append(values, input.Pad[:len(w.pad)]...)
}
