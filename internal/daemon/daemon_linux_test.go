package daemon

import (
	"os"
	"testing"

	"meridian.example/meridian/internal/must"
)

func TestCoreDumpExcludesMemory(t *testing.T) {
	must.Succeed(disableCoreDumps())
	if filter := string(must.Get(os.ReadFile("/proc/self/coredump_filter"))); filter != "00000000\n" {
		t.Errorf("coredump_filter is %q, expected 0", filter)
	}
}
