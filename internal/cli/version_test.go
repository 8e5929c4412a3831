package cli

import (
	"runtime"
	"testing"
)

func TestVersionCommand(parent *testing.T) {
	t := newOperatorTest(parent)
	t.expectText(t.runCommand("version"), runtime.Version(), runtime.GOARCH)
	t.expectText(t.runCommand("version --json"), `"version":"(devel)"`)
}
