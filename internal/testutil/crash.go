package testutil

import (
	"os"
	"regexp"
	"testing"
)

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: .*(memory|concurrent map|stack overflow|sync: )).*(\n.*){0,12}`)

// CheckNoCrash fails t if a member's log shows a crash. The node restarts a private process that
// crashes, so its exit code does not show that.
func CheckNoCrash(t testing.TB, logFile string) {
	t.Helper()
	log, _ := os.ReadFile(logFile) // A node that has never run has no log.
	if crash := crashPattern.Find(log); crash != nil {
		t.Errorf("%s shows a crash:\n%s", logFile, crash)
	}
}
