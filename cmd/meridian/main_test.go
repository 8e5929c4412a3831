package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// testOnlyPackage matches fault injection, test doubles and fixtures: everything under
// test/, the simulator, its file system, and any directory with "test" in its name.
var testOnlyPackage = regexp.MustCompile(`^testing(/|$)|/httptest$|^meridian\.example/meridian/(.*test|internal/(sim|storage/vfs/memfs)(/|$))`)

func TestExecutableLinksNoTestCode(t *testing.T) {
	for _, experiment := range []string{"simd", "nosimd"} {
		t.Setenv("GOEXPERIMENT", experiment)
		dependencies := strings.Fields(testutil.RunGo(t, "list", "-deps", "."))
		if !slices.Contains(dependencies, "meridian.example/meridian/internal/server") {
			t.Fatalf("the dependencies %v lack internal/server", dependencies)
		}
		for _, path := range dependencies {
			if testOnlyPackage.MatchString(path) {
				t.Errorf("with GOEXPERIMENT=%s the executable links %s", experiment, path)
			}
		}
	}
}
