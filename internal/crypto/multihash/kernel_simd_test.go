//go:build goexperiment.simd && amd64

package multihash

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	kernel := testutil.VectorKernel{Symbol: "meridian.example/meridian/internal/crypto/multihash.(*hasher).compressBlock", ExpectedInstruction: "vprord", AllowsEVEX: true}
	binary := testutil.BuildVectorBinary(t)
	kernel.CheckMachineCode(t, binary)
	testutil.VectorKernel{Symbol: "meridian.example/meridian/internal/crypto/multihash.compressPair", ExpectedInstruction: "sha256rnds2"}.CheckMachineCode(t, binary)
}

func TestPairsAgreeWithStandardLibrary(t *testing.T) {
	data := make([]byte, 2*MaxMessageSize)
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	// The two messages of a pair have equal sizes, or differ by a byte, also across a block and across MaxMessageSize.
	for difference := range 2 {
		getMessage := func(index int) []byte { return data[index%100:][:index/2+index%2*difference] }
		digests := make([][sha256.Size]byte, 2*(MaxMessageSize+70))
		if sumPairs(digests, func(buffer []byte, index int) []byte { return append(buffer, getMessage(index)...) }) == 0 {
			t.Skip("the processor lacks the SHA instructions")
		}
		for index, digest := range digests {
			if digest != sha256.Sum256(getMessage(index)) {
				t.Fatalf("digest %d, of %d bytes, differs from that of crypto/sha256", index, len(getMessage(index)))
			}
		}
	}
}
