//go:build goexperiment.simd && amd64

package multihash

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	kernel := testutil.VectorKernel{Symbol: "meridian.example/meridian/internal/crypto/multihash.(*hasher).compressBlock", ExpectedInstruction: "vprord", AllowsEVEX: true}
	kernel.CheckMachineCode(t, testutil.BuildVectorBinary(t))
}
