package dpf

import (
	"slices"
	"testing"
)

func TestOnlyIncorrectKernelsAreRemoved(t *testing.T) {
	incorrect := []kernel{
		{"incorrect cell", func(e *expansion) { expandPortable(e); e.cells[len(e.cells)-1] ^= 1 }, addMaskedPortable},
		{"incorrect hash", func(e *expansion) { expandPortable(e); e.hashes[len(e.hashes)-1] ^= 1 }, addMaskedPortable},
		{"ignored counter", func(e *expansion) { clear(e.counter[:]); expandPortable(e) }, addMaskedPortable},
		{"ignored hash input", func(e *expansion) { clear(e.hashes); expandPortable(e) }, addMaskedPortable},
		{"ignored cell input", func(e *expansion) { clear(e.cells); expandPortable(e) }, addMaskedPortable},
		{"ignored masks", expandPortable, func(sum, rows, masks []byte) { masks[1] = 0xff; addMaskedPortable(sum, rows, masks) }},
	}
	expected := ListKernels()
	for _, actual := range [][]kernel{supportedKernels, removeIncorrectKernels(slices.Concat(incorrect, expected))} {
		if !slices.EqualFunc(actual, expected, func(a, b kernel) bool { return a.name == b.name }) {
			t.Errorf("kernels are %v, expected %v", actual, expected)
		}
	}
}
