package testutil

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	callPattern = regexp.MustCompile(`\tcall.*<((?:meridian|simd)[^+>]*)>`)
	// 0x62 is the EVEX prefix.
	evexPattern         = regexp.MustCompile(`.*:\t62 .*`)
	zeroRegisterPattern = regexp.MustCompile(`.*%[yz]mm15.*`)
)

// BuildVectorBinary returns the path of the current package's test binary with its vector
// kernels. Unlike the running binary, it has a symbol table. It skips t without GNU objdump.
func BuildVectorBinary(t *testing.T) string {
	t.Helper()
	if version, err := exec.Command("objdump", "--version").Output(); err != nil || !strings.HasPrefix(string(version), "GNU objdump") {
		t.Skip("GNU objdump is not installed")
	}
	binary := filepath.Join(t.TempDir(), "kernel.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-o", binary)
	build.Env = append(os.Environ(), "GOEXPERIMENT=simd")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go test -c: %v\n%s", err, output)
	}
	return binary
}

// VectorKernel describes the machine code of Symbol and of the functions that it calls.
type VectorKernel struct {
	Symbol string
	// ExpectedInstruction must occur, so that a missing symbol fails the check.
	ExpectedInstruction string
	AllowsEVEX          bool
}

// CheckMachineCode finds two faults that running the kernel on one machine does not show.
// The compiler may select an EVEX encoding for a 256-bit operation, which crashes without
// AVX-512. It may also read register 15 as a wide zero vector, although Go 1.26 clears only
// its low 128 bits after a call of assembly.
func (k VectorKernel) CheckMachineCode(t *testing.T, binary string) {
	t.Helper()
	symbols, hasExpectedInstruction := []string{k.Symbol}, false
	for index := 0; index < len(symbols); index++ {
		output, err := exec.Command("objdump", "--insn-width=15", "--disassemble="+symbols[index], binary).Output()
		if err != nil {
			t.Fatalf("disassemble %s: %v", symbols[index], err)
		}
		if instruction := evexPattern.Find(output); instruction != nil && !k.AllowsEVEX {
			t.Errorf("EVEX instruction in %s: %s", symbols[index], instruction)
		}
		if instruction := zeroRegisterPattern.Find(output); instruction != nil {
			t.Errorf("%s uses the upper bits of register 15: %s", symbols[index], instruction)
		}
		for _, call := range callPattern.FindAllSubmatch(output, -1) {
			if callee := string(call[1]); !slices.Contains(symbols, callee) {
				symbols = append(symbols, callee)
			}
		}
		hasExpectedInstruction = hasExpectedInstruction || strings.Contains(string(output), k.ExpectedInstruction)
	}
	if !hasExpectedInstruction {
		t.Errorf("no %q instruction in %v", k.ExpectedInstruction, symbols)
	}
}
