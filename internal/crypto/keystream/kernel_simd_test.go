//go:build goexperiment.simd && amd64

package keystream

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	kernel := testutil.VectorKernel{Symbol: "meridian.example/meridian/internal/crypto/keystream.applyVector", ExpectedInstruction: "vaesenc"}
	kernel.CheckMachineCode(t, testutil.BuildVectorBinary(t))
}
