package dpf

import (
	"io"
	"math/rand/v2"
)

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

func (k kernel) Generate(g Geometry, c Context, slots []Slot, decoys []Point, random io.Reader, parts Parts) error {
	return generateParts(k, g, &c, slots, decoys, random, parts)
}

// PrepareExpansion returns a function that expands cellCount cells with random control bytes.
func (k kernel) PrepareExpansion(cellCount int, random rand.Source) func() {
	e := &expansion{
		pairs:       make([]byte, cellCount*pairSize),
		hashes:      make([]byte, cellCount*blockSize),
		cells:       make([]byte, cellCount*CellSize),
		controls:    make([]byte, cellCount),
		corrections: new(correctionTable),
	}
	e.corrections.setWords(make([]byte, MaxPointCount*CellSize))
	for index := range e.controls {
		e.controls[index] = byte(random.Uint64())
	}
	return func() { k.expand(e) }
}
