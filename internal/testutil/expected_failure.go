package testutil

import (
	"errors"
	"testing"
)

// ExpectFailure marks the test of a bug that docs/known-issues.md lists. result is the
// outcome of checking the promised behavior. The test passes only if result wraps reason, so it
// fails both for any other error and once the bug is gone.
func ExpectFailure(t testing.TB, reason, result error) {
	t.Helper()
	switch {
	case result == nil:
		t.Errorf("the expected failure %q did not occur: make this an ordinary test, and remove its row from the manual", reason)
	case !errors.Is(result, reason):
		t.Errorf("the check failed with %q, expected %q", result, reason)
	default:
		t.Logf("expected failure: %v", result)
	}
}
