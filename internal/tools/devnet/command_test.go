package devnet_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/tools/devnet"
)

// TestMain runs the test binary as meridian if its first argument is a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	m.Run()
}

type manifestNode struct {
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	Address       string   `json:"address"`
}

func waitUntil(t *testing.T, process *devnet.Process, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := (devnet.Processes{process}).WaitUntil(ctx, condition); err != nil {
		t.Fatal(err)
	}
}

func waitForOutput(t *testing.T, process *devnet.Process, text string) {
	t.Helper()
	waitUntil(t, process, func() bool {
		output, err := os.ReadFile(process.LogFile)
		return err == nil && strings.Contains(string(output), text)
	})
}

func startCommand(t *testing.T, command ...string) *devnet.Process {
	t.Helper()
	process := &devnet.Process{Name: command[1], Command: command, LogFile: filepath.Join(t.TempDir(), "log")}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Stop() })
	return process
}

func startDev(t *testing.T, directory string) (*devnet.Process, []manifestNode) {
	t.Helper()
	dev := startCommand(t, os.Args[0], "dev", "--dir", directory, "--members", "2", "--swarm-members", "3", "--round-duration", "500ms")
	waitForOutput(t, dev, "participants 5")
	var manifest struct{ Replicas, Members []manifestNode }
	if err := devnet.ReadJSON(filepath.Join(directory, "cluster.json"), &manifest); err != nil || len(manifest.Replicas) != 9 || len(manifest.Members) != 2 {
		t.Fatalf("cluster.json has %+v with error %v, expected 9 replicas and 2 members", manifest, err)
	}
	return dev, manifest.Replicas
}

func isListening(node manifestNode) bool {
	connection, err := net.Dial("tcp", node.Address)
	return err == nil && connection.Close() == nil
}

func TestDevCommand(t *testing.T) {
	directory := t.TempDir()
	dev, replicas := startDev(t, directory)
	if err := syscall.Kill(replicas[4].PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	waitForOutput(t, dev, "replica-1-1 ended with signal: killed")
	restarted := startCommand(t, replicas[4].Command...)
	waitUntil(t, restarted, func() bool { return isListening(replicas[4]) })
	if err := (devnet.Processes{dev, restarted}).Stop(); err != nil || isListening(replicas[0]) {
		t.Fatalf("SIGTERM did not stop the cluster; error is %v", err)
	}

	if cli.Run([]string{"dev", "--dir", directory, "--replicas", "5"}) == 0 {
		t.Error("dev accepted a flag that contradicts the existing cluster")
	}
	limited := exec.CommandContext(t.Context(), os.Args[0], "dev", "--dir", directory, "--max-disk-gb", "0.0001")
	if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 100_000), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := limited.CombinedOutput(); err == nil || !strings.Contains(string(output), "above the limit of 0.0001 GB") {
		t.Errorf("dev printed %q with error %v, expected a refusal that names the disk limit", output, err)
	}
	dev, replicas = startDev(t, directory)
	if runtime.GOOS == "linux" {
		if err := dev.Kill(); err != nil {
			t.Fatal(err)
		}
		for _, replica := range replicas {
			waitUntil(t, dev, func() bool { return !isListening(replica) })
		}
	}
}
