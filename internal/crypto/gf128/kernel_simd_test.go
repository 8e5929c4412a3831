//go:build goexperiment.simd && amd64

package gf128

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	binary := testutil.BuildVectorBinary(t)
	for _, name := range []string{"addProductsCLMUL", "sumProductsCLMUL"} {
		testutil.VectorKernel{Symbol: "meridian.example/meridian/internal/crypto/gf128." + name, ExpectedInstruction: "vpclmul"}.CheckMachineCode(t, binary)
	}
}
