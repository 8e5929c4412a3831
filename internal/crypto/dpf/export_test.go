package dpf

import "io"

// Kernel lets the external tests select an implementation.
type Kernel = kernel

// HasFullRank exposes the rank check.
var HasFullRank = hasFullRank

// ListKernels returns the kernels of this build and CPU, including any that the start-up
// comparison removed, so that an incorrect kernel fails the tests.
func ListKernels() []Kernel {
	return append(listVectorKernels(), portableKernel)
}

func (k kernel) GetName() string {
	return k.name
}

func (k kernel) NewAccumulator(g Geometry) *Accumulator {
	accumulator := NewAccumulator(g)
	accumulator.kernel = k
	return accumulator
}

func (k kernel) Generate(g Geometry, c Context, slots []Slot, random io.Reader, parts Parts) error {
	return generateParts(k, g, &c, slots, random, parts)
}

// PrepareExpansion returns a function that expands cellCount cells.
func (k kernel) PrepareExpansion(cellCount int) func() {
	e := &expansion{pairs: make([]byte, cellCount*pairSize), hashes: make([]byte, cellCount*blockSize), cells: make([]byte, cellCount*CellSize)}
	return func() { k.expand(e) }
}
