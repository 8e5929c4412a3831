//go:build goexperiment.simd && amd64

package curve

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestKernelMachineCode(t *testing.T) {
	binary := testutil.BuildVectorBinary(t)
	for packageName, allowsEVEX := range map[string]bool{"avx2": false, "avx512": true} {
		for _, name := range []string{"SumTerms", "SumPublicProducts", "MultiplyPoints", "RunLadders"} {
			symbol := "meridian.example/meridian/internal/crypto/curve/" + packageName + "." + name
			testutil.VectorKernel{Symbol: symbol, ExpectedInstruction: "vfmadd", AllowsEVEX: allowsEVEX}.CheckMachineCode(t, binary)
		}
	}
}

func TestGeneratedKernelIsCurrent(t *testing.T) {
	for _, path := range must.Get(filepath.Glob("avx512/*.go")) {
		name := filepath.Base(path)
		expected := strings.NewReplacer("package avx512", "package avx2", "64x8", "64x4").Replace(string(must.Get(os.ReadFile(path))))
		if actual, _ := os.ReadFile(filepath.Join("avx2", name)); name != "vector.go" && !strings.HasSuffix(string(actual), expected) {
			t.Errorf("avx2/%s differs from its source; run GOEXPERIMENT=simd go generate ./avx2", name)
		}
	}
}
