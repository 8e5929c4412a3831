package selection

import "math/bits"

// CountBundles returns the number of bundles of attemptCount decoys. Their sizes are 1, 2, 4, ...,
// and the last has the rest, so the subsets have every total from 0 to attemptCount.
func CountBundles(attemptCount int) int { return bits.Len(uint(attemptCount)) }

// GetBundle returns the bundle of the decoy at decoyIndex.
func GetBundle(decoyIndex int) int { return bits.Len(uint(decoyIndex+1)) - 1 }

// NewBundleCircuit returns the circuit for K = attemptCount and any n up to maxTotal. All three
// parties learn its outputs: the bit n > K, and for each bundle its selection bit XOR the three
// pads. The selected bundles hold K - n decoys, or none if n > K.
func NewBundleCircuit(attemptCount, maxTotal int) (*Circuit, error) {
	if err := checkLimits(attemptCount, maxTotal); err != nil {
		return nil, err
	}
	bundleCount, signedWidth := CountBundles(attemptCount), bits.Len(uint(max(attemptCount, maxTotal)))+1
	c := &Circuit{attemptCount: attemptCount}
	c.addInput(1) // oneWire
	for _, input := range []*inputWires{&c.common, &c.pairs[0], &c.pairs[1]} {
		*input = inputWires{summand: c.addInput(signedWidth), pad: c.addInput(bundleCount)}
	}

	// The common summand is K - masked total + the garblers' mask, so shortfall is K - n.
	shortfall := c.common.summand
	for _, pair := range c.pairs {
		shortfall = c.sumIntegers(shortfall, pair.summand)
	}
	isOverflow, last := shortfall[signedWidth-1], bundleCount-1

	// The top bit of K - n selects the last bundle. The lower bits select the others, after the
	// subtraction of that bundle's size.
	lastSize, subtrahend := attemptCount-(1<<last-1), make([]wire, last)
	for index := range subtrahend {
		subtrahend[index] = zeroWire
		if -lastSize>>index&1 == 1 {
			subtrahend[index] = shortfall[last]
		}
	}
	selected := c.sumIntegers(shortfall[:last], subtrahend)
	c.outputs = []wire{isOverflow}
	for bundle, output := range append(selected, shortfall[last]) {
		output = c.addXOR(output, c.addAND(output, isOverflow))
		for _, input := range []*inputWires{&c.common, &c.pairs[0], &c.pairs[1]} {
			output = c.addXOR(output, input.pad[bundle])
		}
		c.outputs = append(c.outputs, output)
	}
	return c, nil
}

// DecodeBundles returns, after Evaluate, the bits that Garbling.DecodeOutput returns.
func (e *Evaluation) DecodeBundles() (paddedBits []byte) {
	for index := 1; index < len(e.circuit.outputs); index++ {
		paddedBits = append(paddedBits, e.decodePublicOutput(index))
	}
	return paddedBits
}
