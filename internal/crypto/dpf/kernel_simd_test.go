//go:build goexperiment.simd && amd64

package dpf_test

import (
	"simd/archsimd"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	const prefix = "meridian.example/meridian/internal/crypto/dpf."
	binary := testutil.BuildVectorBinary(t)
	for _, kernel := range []testutil.VectorKernel{
		{Symbol: prefix + "expandAVX2", ExpectedInstruction: "vaesenc %ymm"},
		{Symbol: prefix + "addMaskedAVX2", ExpectedInstruction: "vpand"},
		{Symbol: prefix + "expandAVX512", ExpectedInstruction: "vaesenc %zmm", AllowsEVEX: true},
	} {
		kernel.CheckMachineCode(t, binary)
	}
}

// BenchmarkAESLimit executes only the AES rounds of one default submission, on
// twelve independent registers. It is the roofline of BenchmarkKernel.
func BenchmarkAESLimit(b *testing.B) {
	const roundCount = 10
	keystreamSize := 2 * defaultGeometry.TableSize()
	var states512 [12][64]byte
	var states256 [12][32]byte
	operations := map[string]func(){
		"avx512-vaes": func() { runRounds512(&states512, keystreamSize*roundCount/(12*64)) },
		"avx2-vaes":   func() { runRounds256(&states256, keystreamSize*roundCount/(12*32)) },
	}
	for _, kernel := range dpf.ListKernels() {
		if operation := operations[kernel.GetName()]; operation != nil {
			b.Run(kernel.GetName(), func(b *testing.B) {
				b.SetBytes(int64(keystreamSize))
				runTimed(b, operation)
			})
		}
	}
}

func runRounds512(states *[12][64]byte, roundCount int) {
	load := func(index int) archsimd.Uint8x64 { return archsimd.LoadUint8x64(&states[index]) }
	key := load(0).AsUint32x16()
	a, b, c, d := load(0), load(1), load(2), load(3)
	e, f, g, h := load(4), load(5), load(6), load(7)
	i, j, k, l := load(8), load(9), load(10), load(11)
	for range roundCount {
		a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
		e, f, g, h = e.AESEncryptOneRound(key), f.AESEncryptOneRound(key), g.AESEncryptOneRound(key), h.AESEncryptOneRound(key)
		i, j, k, l = i.AESEncryptOneRound(key), j.AESEncryptOneRound(key), k.AESEncryptOneRound(key), l.AESEncryptOneRound(key)
	}
	for index, state := range []archsimd.Uint8x64{a, b, c, d, e, f, g, h, i, j, k, l} {
		state.Store(&states[index])
	}
	archsimd.ClearAVXUpperBits()
}

func runRounds256(states *[12][32]byte, roundCount int) {
	load := func(index int) archsimd.Uint8x32 { return archsimd.LoadUint8x32(&states[index]) }
	key := load(0).AsUint32x8()
	a, b, c, d := load(0), load(1), load(2), load(3)
	e, f, g, h := load(4), load(5), load(6), load(7)
	i, j, k, l := load(8), load(9), load(10), load(11)
	for range roundCount {
		a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
		e, f, g, h = e.AESEncryptOneRound(key), f.AESEncryptOneRound(key), g.AESEncryptOneRound(key), h.AESEncryptOneRound(key)
		i, j, k, l = i.AESEncryptOneRound(key), j.AESEncryptOneRound(key), k.AESEncryptOneRound(key), l.AESEncryptOneRound(key)
	}
	for index, state := range []archsimd.Uint8x32{a, b, c, d, e, f, g, h, i, j, k, l} {
		state.Store(&states[index])
	}
	archsimd.ClearAVXUpperBits()
}
