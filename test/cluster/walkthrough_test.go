package cluster

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func listCodeBlocks(page, language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func TestWalkthroughsRunAsWritten(t *testing.T) {
	t.Parallel()
	page, directory := testutil.ReadFile(t, "../../docs/walkthroughs.md"), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	newShell := func(script string) *exec.Cmd {
		shell := exec.CommandContext(ctx, "sh", "-ec", script)
		shell.Dir, shell.Env = directory, append(os.Environ(), "PATH="+filepath.Dir(executablePath)+":"+os.Getenv("PATH"))
		shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGTERM) }
		return shell
	}
	dev := newShell("exec " + listCodeBlocks(page, "console")[0])
	lines := bufio.NewScanner(must.Get(dev.StdoutPipe()))
	testutil.RequireSuccess(t, dev.Start())
	defer func() { cancel(); _ = dev.Wait() }()
	for !strings.HasPrefix(lines.Text(), "Ready") {
		if !lines.Scan() {
			t.Fatal("meridian dev ended before it was ready")
		}
	}

	const separator = "<end of block>"
	output, err := newShell(strings.Join(listCodeBlocks(page, "sh"), "echo '"+separator+"'\n")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	outputs := strings.Split(string(output), separator)
	expectedTexts := []string{"saved", "TSTU0000017", "door dented", "door dented", "surveyor", "surveyor"}
	testutil.RequireEqual(t, "block count", len(outputs), len(expectedTexts))
	for index, expected := range expectedTexts {
		if !strings.Contains(outputs[index], expected) {
			t.Errorf("the output of block %d lacks %q:\n%s", index, expected, outputs[index])
		}
	}
	if proof := outputs[3]; strings.Contains(proof, "TSTU0000017") {
		t.Errorf("the claim reveals another container:\n%s", proof)
	}
}
