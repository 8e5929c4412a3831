// Package testutil holds the assertions, golden files and compiler overlays that the
// tests of several packages share. It imports only the standard library, so any
// package's tests can use it.
package testutil

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// SkipIfShort leaves a long test out of the short tier, which make test runs. CI runs every tier.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is too long for -short")
	}
}

// RequireSuccess ends the test if err is not nil.
func RequireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireErrorContains ends the test unless err is an error whose message has expectedText.
func RequireErrorContains(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// RequireEqual ends the test if actual, the value that name describes, is not expected.
func RequireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// ReadFile returns the content of the file at path.
func ReadFile(t testing.TB, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	RequireSuccess(t, err)
	return string(data)
}

// WriteTemporaryFile returns the path of a new file with content and mode 0600.
func WriteTemporaryFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	RequireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// MeasureHeapSize returns the size of all reachable heap objects in bytes.
func MeasureHeapSize() int64 {
	runtime.GC()
	runtime.GC() // The second cycle empties sync.Pool caches.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
