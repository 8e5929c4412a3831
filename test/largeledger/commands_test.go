package main

import (
	"os/exec"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
)

// BenchmarkCommands times commands of member-0 of -cluster, with their wait for the next round. Each run has another container.
func BenchmarkCommands(b *testing.B) {
	ctx, cluster := startCluster(b)
	index := 0
	for _, line := range []string{
		"status", "search CONTAINER", "search CONTAINER --stale", "search CONTAINER --count", "search equipment --limit 100", "search equipment --count",
		"search --counterparty member-1 --count", "search --newest-first --limit 100", "disclose --query CONTAINER", "export inbox", "export inbox --format csv",
	} {
		measureOperation(b, line, func() (int, error) {
			index = (index + 7919) % 1_000_000
			arguments := strings.Fields(strings.ReplaceAll(line, "CONTAINER", sealtest.GetContainerNumber(index)))
			return 0, exec.CommandContext(ctx, *executable, append(arguments, "--config", cluster.Members[0].SettingsFile)...).Run()
		})
	}
}
