//go:build goexperiment.simd && amd64

package bitmatrix

import (
	"simd/archsimd"
	"slices"
)

// This kernel runs on CPUs without AVX-512, so it must not compile to any EVEX-encoded
// instruction. TestKernelMachineCode checks that.

// termSumsSize is the size of the subset sums of both nibbles of one term, for one column.
const termSumsSize = 2 << nibbleBitCount * ColumnSize

type (
	column    = [ColumnSize]byte
	termSums  = [termSumsSize]byte
	column256 struct{ a, b, c, d archsimd.Uint8x32 }
)

// listVectorKernels returns the vector kernels that this CPU supports, fastest first.
func listVectorKernels() (kernels []kernel) {
	if archsimd.X86.AVX512() && archsimd.X86.AVX512GFNI() && archsimd.X86.AVX512VBMI() {
		kernels = append(kernels, kernel{"avx512-gfni", addTermsGFNI})
	}
	if archsimd.X86.AVX2() {
		kernels = append(kernels, kernel{"avx2", addTermsAVX2})
	}
	return kernels
}

// addTermsAVX2 adds columnTermCount terms at a time, column by column. The table stays in the L2 cache, and the
// subset sums in the L1 cache. It first reads the words in order, since the prefetcher does not follow their columns.
func addTermsAVX2(m *Multiplier, table []byte, rowSize int, terms []Term) {
	sums := (*[columnTermCount * termSumsSize]byte)(growBuffer(&m.sums, columnTermCount*termSumsSize))
	clear(sums[:])
	for group := range slices.Chunk(terms, columnTermCount) {
		var words, controls [columnTermCount][]byte
		for index := range controls {
			controls[index] = group[min(index, len(group)-1)].Controls
			if index < len(group) {
				words[index] = m.loadWords(&group[index], index, rowSize)[:len(group[index].Words)]
			} else {
				clear(sums[index*termSumsSize:][:termSumsSize])
			}
		}
		for offset := 0; offset < rowSize; offset += ColumnSize {
			for index := range group {
				setSubsetSums((*termSums)(sums[index*termSumsSize:]), words[index], rowSize, offset)
			}
			addColumn(table[offset:], rowSize, sums, &controls)
		}
		archsimd.ClearAVXUpperBits()
	}
}

// setSubsetSums leaves the sums of the empty subsets zero.
func setSubsetSums(sums *termSums, words []byte, rowSize, offset int) {
	for word := 0; offset < len(words); word, offset = word+1, offset+rowSize {
		value := loadColumn((*column)(words[offset:]))
		first, bit := word/nibbleBitCount<<nibbleBitCount, 1<<(word%nibbleBitCount)
		for subset := first; subset < first+bit; subset++ {
			value.xor(loadColumn((*column)(sums[subset*ColumnSize:]))).store((*column)(sums[(subset+bit)*ColumnSize:]))
		}
	}
}

// addColumn adds columnTermCount terms to the column at the start of table.
func addColumn(table []byte, rowSize int, sums *[columnTermCount * termSumsSize]byte, controls *[columnTermCount][]byte) {
	getLow := func(term int, control byte) *column {
		return (*column)(sums[term*termSumsSize+int(control&nibbleMask)*ColumnSize:])
	}
	getHigh := func(term int, control byte) *column {
		return (*column)(sums[term*termSumsSize+termSumsSize/2+int(control>>nibbleBitCount)*ColumnSize:])
	}
	first := controls[0]
	second, third, fourth := controls[1][:len(first)], controls[2][:len(first)], controls[3][:len(first)]
	for row, w := range first {
		x, y, z := second[row], third[row], fourth[row]
		addSums((*column)(table[row*rowSize:]), getLow(0, w), getHigh(0, w), getLow(1, x), getHigh(1, x), getLow(2, y), getHigh(2, y), getLow(3, z), getHigh(3, z))
	}
}

// addSums is a separate function because the compiler folds no variable offset into a vector load.
func addSums(target, a, b, c, d, e, f, g, h *column) {
	loadColumn(target).xor(loadColumn(a)).xor(loadColumn(b)).xor(loadColumn(c)).xor(loadColumn(d)).
		xor(loadColumn(e)).xor(loadColumn(f)).xor(loadColumn(g)).xor(loadColumn(h)).store(target)
}

func loadColumn(c *column) column256 {
	return column256{
		archsimd.LoadUint8x32((*[32]byte)(c[:])), archsimd.LoadUint8x32((*[32]byte)(c[32:])),
		archsimd.LoadUint8x32((*[32]byte)(c[64:])), archsimd.LoadUint8x32((*[32]byte)(c[96:])),
	}
}

func (c column256) xor(other column256) column256 {
	return column256{c.a.Xor(other.a), c.b.Xor(other.b), c.c.Xor(other.c), c.d.Xor(other.d)}
}

func (c column256) store(target *column) {
	c.a.Store((*[32]byte)(target[:]))
	c.b.Store((*[32]byte)(target[32:]))
	c.c.Store((*[32]byte)(target[64:]))
	c.d.Store((*[32]byte)(target[96:]))
}
