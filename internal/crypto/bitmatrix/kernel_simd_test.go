//go:build goexperiment.simd && amd64

package bitmatrix

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	const prefix = "meridian.example/meridian/internal/crypto/bitmatrix."
	binary := testutil.BuildVectorBinary(t)
	testutil.VectorKernel{Symbol: prefix + "addTermsAVX2", ExpectedInstruction: "vpxor"}.CheckMachineCode(t, binary)
	testutil.VectorKernel{Symbol: prefix + "addTermsGFNI", ExpectedInstruction: "vgf2p8affineqb", AllowsEVEX: true}.CheckMachineCode(t, binary)
}
