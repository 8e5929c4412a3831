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
var testOnlyPackage = regexp.MustCompile(`^testing(/|$)|/httptest$|^meridian\.example/meridian/(.*test|internal/(sim|vfs/memfs)(/|$))`)

// developmentPackage matches the packages of the dev, bench, swarm and leakcheck commands,
// which kill processes, derive keys from a shared seed and capture packets.
var developmentPackage = regexp.MustCompile(`^meridian\.example/meridian/internal/(bench|devnet|leakcheck)(/|$)`)

// checkDependencies fails if the package in directory depends on one that matches forbidden.
func checkDependencies(t *testing.T, directory string, forbidden *regexp.Regexp) {
	t.Helper()
	for _, experiment := range []string{"simd", "nosimd"} {
		t.Setenv("GOEXPERIMENT", experiment)
		dependencies := strings.Fields(testutil.RunGo(t, "list", "-deps", directory))
		if !slices.Contains(dependencies, "meridian.example/meridian/internal/server") {
			t.Fatalf("the dependencies %v lack internal/server", dependencies)
		}
		for _, path := range dependencies {
			if forbidden.MatchString(path) {
				t.Errorf("with GOEXPERIMENT=%s, package %s depends on %s", experiment, directory, path)
			}
		}
	}
}

func TestExecutableLinksNoTestCode(t *testing.T) { checkDependencies(t, ".", testOnlyPackage) }

func TestNodesImportNoDevelopmentCode(t *testing.T) {
	checkDependencies(t, "../../internal/daemon", developmentPackage)
}
