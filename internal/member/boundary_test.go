package member

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// The privacy argument is that nothing observable depends on the private half. This test
// covers transitive imports.
func TestHalvesShareOnlyTheMailbox(t *testing.T) {
	const prefix = "meridian.example/meridian/internal/"
	for pattern, forbidden := range map[string][]string{
		"./public/...":  {"member/private", "member/api", "member/console", "crypto/seal", "config", "gate"},
		"./mailbox/...": {"member/private", "member/public", "storage/store"},
		"./private/...": {"member/public", "member/api", "transport", "protocol/catchup"},
	} {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern).Output()
		testutil.RequireSuccess(t, err)
		dependencies := strings.Fields(string(output))
		testutil.RequireEqual(t, pattern+" depends on the mailbox", slices.Contains(dependencies, prefix+"member/mailbox"), true)
		for _, dependency := range dependencies {
			if slices.ContainsFunc(forbidden, func(path string) bool { return strings.HasPrefix(dependency+"/", prefix+path+"/") }) {
				t.Errorf("%s depends on %s", pattern, dependency)
			}
		}
	}
}
