//go:build goexperiment.simd && amd64

// Package avx512 is the vector kernel of package curve, for eight lanes. Package avx2 has a
// generated copy of all files other than this one.
//
// Field elements are floating-point numbers, because package archsimd has no wide integer
// multiplication for 512 bits (journal/vector-curve-arithmetic.md). While the upper vector bits are
// in use, SSE instructions are slow, and the compiler emits them to copy or clear a struct. So the
// arithmetic keeps its temporaries in a state on the heap, which also aligns them.
package avx512

import (
	"simd/archsimd"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

// LaneCount is the number of field elements in one operation.
const LaneCount = 8

// IsSupported reports whether the processor can run the kernel.
func IsSupported() bool { return archsimd.X86.AVX512() }

// encodeColumn returns the lane of the argument of selectColumns that selects column.
func encodeColumn(column uint64) uint64 { return column }

// selectColumns is a permutation within a register, so no address depends on columns.
func selectColumns(row *[radix.MaxDigit]uint64, columns archsimd.Uint64x8) archsimd.Uint64x8 {
	return archsimd.LoadUint64x8(row).Permute(columns)
}
