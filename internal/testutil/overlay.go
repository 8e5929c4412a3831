package testutil

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Edit is a change to one source file. It exists only in a compiler overlay, so
// planted bugs and injected faults never enter the source tree.
type Edit struct{ path, original, replacement string }

// ReplaceSource replaces the only occurrence of original in the file at path, which
// is relative to the module root. In replacement, $0 stands for original.
func ReplaceSource(path, original, replacement string) Edit {
	return Edit{path, original, strings.ReplaceAll(replacement, "$0", original)}
}

// AddSource adds a file with content at path, which is relative to the module root.
func AddSource(path, content string) Edit { return Edit{path: path, replacement: content} }

// WriteOverlay applies edits in order and returns the value for go's -overlay flag.
func WriteOverlay(t testing.TB, edits ...Edit) string {
	t.Helper()
	root, overlay := filepath.Dir(RunGo(t, "env", "GOMOD")), map[string]string{}
	for _, edit := range edits {
		path, content := filepath.Join(root, edit.path), ""
		if editedPath, isEdited := overlay[path]; isEdited {
			content = ReadFile(t, editedPath)
		} else if edit.original != "" {
			content = ReadFile(t, path)
		}
		if count := strings.Count(content, edit.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: adapt the edit to the source", edit.path, count, edit.original)
		}
		overlay[path] = WriteTemporaryFile(t, strings.Replace(content, edit.original, edit.replacement, 1))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	RequireSuccess(t, err)
	return WriteTemporaryFile(t, string(encoded))
}

// BuildExecutable builds the meridian command with edits and returns its path.
func BuildExecutable(t testing.TB, edits ...Edit) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "meridian")
	RunGo(t, "build", "-buildvcs=false", "-overlay", WriteOverlay(t, edits...), "-o", path, "meridian.example/meridian/cmd/meridian")
	return path
}

// RunGo runs the go command and returns its standard output without surrounding space. It has
// a low priority, so that a build does not starve the real-time cluster of a parallel test.
func RunGo(t testing.TB, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), "nice", append([]string{"-n", "10", "go"}, arguments...)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, errorOutput.String())
	}
	return strings.TrimSpace(string(output))
}
