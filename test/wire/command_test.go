//go:build linux

package wire

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"meridian.example/meridian/internal/tools/devnet"
)

// requireCommandDetectsLeak runs meridian leakcheck on a member with a planted
// delay. While a busy machine leaves too little evidence, it doubles the rounds.
func requireCommandDetectsLeak(t *testing.T, executable string, member *devnet.Member) {
	const exitCodeLeak, maxRoundCount = 2, 1280
	plotPath := filepath.Join(t.TempDir(), "leakcheck.svg")
	for roundCount := 80; roundCount <= maxRoundCount; roundCount *= 2 {
		command := exec.CommandContext(t.Context(), executable, "leakcheck", "--config", member.SettingsFile, "--interface", "lo", "--rounds", strconv.Itoa(roundCount), "--svg", plotPath)
		output, err := command.CombinedOutput()
		t.Logf("meridian leakcheck ended with error %v:\n%s", err, output)
		if command.ProcessState.ExitCode() == exitCodeLeak {
			if plot, err := os.ReadFile(plotPath); !strings.Contains(string(plot), ": leak detected") {
				t.Errorf("the plot does not report the leak; error is %v", err)
			}
			return
		}
		if !strings.Contains(string(output), "classifier AUC") || waitUntilDrained(t, member) != nil {
			break
		}
	}
	t.Error("meridian leakcheck did not detect the planted delay")
}
