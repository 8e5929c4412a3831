//go:build goexperiment.simd && amd64

package dpf_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"simd/archsimd"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
)

// The compiler may select an EVEX encoding for a 256-bit operation. That runs on a
// test machine with AVX-512 and crashes elsewhere, so this test reads the machine code.
func TestAVX2KernelHasNoEVEXInstruction(t *testing.T) {
	if version, err := exec.Command("objdump", "--version").Output(); err != nil || !strings.HasPrefix(string(version), "GNU objdump") {
		t.Skip("GNU objdump is not installed")
	}
	// The running test binary has no symbol table.
	binary := filepath.Join(t.TempDir(), "dpf.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-o", binary)
	build.Env = append(os.Environ(), "GOEXPERIMENT=simd")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go test -c: %v\n%s", err, output)
	}
	evexPattern := regexp.MustCompile(`:\t62 .*`) // 0x62 is the EVEX prefix.
	callPattern := regexp.MustCompile(`\tcall.*<((?:meridian|simd)[^+>]*)>`)
	const prefix = "meridian.example/meridian/internal/crypto/dpf."
	symbols, hasVAES := []string{prefix + "expandAVX2", prefix + "correctAVX2"}, false
	for index := 0; index < len(symbols); index++ {
		output, err := exec.Command("objdump", "--insn-width=15", "--disassemble="+symbols[index], binary).Output()
		if err != nil {
			t.Fatalf("disassemble %s: %v", symbols[index], err)
		}
		for _, instruction := range evexPattern.FindAll(output, -1) {
			t.Errorf("EVEX instruction in %s%s", symbols[index], instruction)
		}
		for _, call := range callPattern.FindAllSubmatch(output, -1) {
			symbols = append(symbols, string(call[1]))
		}
		hasVAES = hasVAES || strings.Contains(string(output), "vaesenc %ymm")
	}
	if !hasVAES {
		t.Errorf("no 256-bit VAESENC instruction in %v", symbols)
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
