package sim

import (
	"os/exec"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// listMemoizingEdits returns the edits that verify each distinct signature, key and proof,
// and decrypt each round, once per process.
func listMemoizingEdits(t *testing.T) []testutil.Edit {
	const curve, envelope = "internal/crypto/curve/", "internal/crypto/envelope/"
	return []testutil.Edit{
		testutil.ReplaceSource(curve+"signature.go", "func NewVerifyingKey(", "func computeVerifyingKey("),
		testutil.ReplaceSource(curve+"signature.go", ":= NewVerifyingKey(", ":= computeVerifyingKey("),
		testutil.ReplaceSource(curve+"signature.go", "func NewExpandedKey(", "func computeExpandedKey("),
		testutil.ReplaceSource(curve+"signature.go", ") Verify(", ") computeVerification("),
		testutil.AddSource(curve+"memoized.go", testutil.ReadFile(t, "testdata/curve/memoized.go")),
		testutil.ReplaceSource(envelope+"envelope.go", "func decodeVerifiedEphemeral(", "func computeEphemeral("),
		testutil.ReplaceSource(envelope+"batch.go", ") CreateShares(", ") computeShares("),
		testutil.ReplaceSource(envelope+"batch.go", ") decodeVerifiedShares(", ") computeVerifiedShares("),
		testutil.ReplaceSource(envelope+"batch.go", ") Decrypt(", ") computePlaintexts("),
		testutil.AddSource(envelope+"memoized.go", testutil.ReadFile(t, "testdata/envelope/memoized.go")),
	}
}

// buildBinary compiles this package's tests to outputPath, with memoization and
// with edits. The compiler's overlay leaves the source tree unchanged.
func buildBinary(t *testing.T, outputPath string, edits ...testutil.Edit) {
	t.Helper()
	overlayPath := testutil.WriteOverlay(t, append(listMemoizingEdits(t), edits...)...)
	testutil.RunGo(t, "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", outputPath)
}

// runBinary runs a result of buildBinary, by default its TestSeeds.
func runBinary(t *testing.T, path string, arguments ...string) (output string, err error) {
	data, err := exec.CommandContext(t.Context(), path, append([]string{"-test.run=^TestSeeds$", "-test.v"}, arguments...)...).CombinedOutput()
	return string(data), err
}

// TestBuildBinary is the build step of long runs.
func TestBuildBinary(t *testing.T) {
	if *outputPath == "" {
		t.Skip("-sim.output is not set")
	}
	buildBinary(t, *outputPath)
}
