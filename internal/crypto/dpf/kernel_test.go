package dpf

import (
	"slices"
	"testing"
)

func TestOnlyIncorrectKernelsAreRemoved(t *testing.T) {
	incorrect := []kernel{
		{"incorrect cell", func(e *expansion) { expandPortable(e); e.cells[len(e.cells)-1] ^= 1 }},
		{"incorrect hash", func(e *expansion) { expandPortable(e); e.hashes[len(e.hashes)-1] ^= 1 }},
		{"ignored counter", func(e *expansion) { clear(e.counter[:]); expandPortable(e) }},
		{"ignored hash input", func(e *expansion) { clear(e.hashes); expandPortable(e) }},
		{"ignored cell input", func(e *expansion) { clear(e.cells); expandPortable(e) }},
		{"ignored corrections", func(e *expansion) { e.corrections = &zeroCorrections; expandPortable(e) }},
	}
	expected := ListKernels()
	for _, actual := range [][]kernel{supportedKernels, removeIncorrectKernels(slices.Concat(incorrect, expected))} {
		if !slices.EqualFunc(actual, expected, func(a, b kernel) bool { return a.name == b.name }) {
			t.Errorf("kernels are %v, expected %v", actual, expected)
		}
	}
}
