package testutil

import (
	"os"
	"regexp"
	"testing"
)

var (
	crashPattern       = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*(\n.*){0,12}`)
	privateExitPattern = regexp.MustCompile(`the private process has ended.*`)
)

// ListPrivateExits returns one line of a member's log for each private process that it has replaced.
func ListPrivateExits(logFile string) []string {
	log, _ := os.ReadFile(logFile) // A node that has never run has no log.
	return privateExitPattern.FindAllString(string(log), -1)
}

// CheckNoCrash fails t if a member's log shows a crash, or any exit of its private process alone.
// The node restarts that process, so its exit code does not show them.
func CheckNoCrash(t testing.TB, logFile string) {
	t.Helper()
	CheckPrivateExits(t, logFile, 0)
}

// CheckPrivateExits is CheckNoCrash for a test that has signalled maxExitCount private processes.
func CheckPrivateExits(t testing.TB, logFile string, maxExitCount int) {
	t.Helper()
	log, _ := os.ReadFile(logFile) // A node that has never run has no log.
	if crash := crashPattern.Find(log); crash != nil {
		t.Errorf("%s shows a crash:\n%s", logFile, crash)
	}
	if exits := ListPrivateExits(logFile); len(exits) > maxExitCount {
		t.Errorf("%s shows %d exits, expected at most %d: %q", logFile, len(exits), maxExitCount, exits)
	}
}
