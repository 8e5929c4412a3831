//go:build goexperiment.simd && amd64

// Package avx2 is package avx512 for four lanes. All files other than this one are generated.
package avx2

//go:generate sh -c "for name in field point sums x25519 field_test; do sed -e 's/^package avx512/package avx2/' -e 's/64x8/64x4/g' -e '1i // Code generated from ../avx512 by go generate. DO NOT EDIT.\\n' ../avx512/${DOLLAR}name.go > ${DOLLAR}name.go; done"

import (
	"simd/archsimd"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

// LaneCount is the number of field elements in one operation.
const LaneCount = 4

// IsSupported reports whether the processor can run the kernel.
func IsSupported() bool { return archsimd.X86.AVX2() && archsimd.X86.FMA() }

// encodeColumn returns the lane of the argument of selectColumns that selects column: the indices of
// its two 32-bit words. A permutation uses only their three low bits.
func encodeColumn(column uint64) uint64 { return 2*column | (2*column+1)<<32 }

var upperHalfBits = repeatLane(2*LaneCount | 2*LaneCount<<32)

// selectColumns permutes both halves of row within registers, so no address depends on columns.
func selectColumns(row *[radix.MaxDigit]uint64, columns archsimd.Uint64x4) archsimd.Uint64x4 {
	lower := archsimd.LoadUint64x4((*lanes)(row[:])).AsUint32x8().Permute(columns.AsUint32x8()).AsUint64x4()
	upper := archsimd.LoadUint64x4((*lanes)(row[LaneCount:])).AsUint32x8().Permute(columns.AsUint32x8()).AsUint64x4()
	upperBits := archsimd.LoadUint64x4(&upperHalfBits)
	return lower.Xor(lower.Xor(upper).And(columns.And(upperBits).Equal(upperBits).ToInt64x4().AsUint64x4()))
}
