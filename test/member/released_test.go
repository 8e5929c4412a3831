package member

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestReleasedClientsStillWork(parent *testing.T) {
	testutil.SkipIfShort(parent)
	// The first release cannot hash a later block header, so it reads no receipt or checkpoint. No release
	// reads the receipt of a pack of version 3.
	for commit, readsProofs := range map[string]bool{"edd0bbd": false, "1436264": true, "359ac9d": true, "b02b658": true} {
		t := newMemberTest(parent, 2)
		archive, program := filepath.Join(t.directory, "source.tar"), filepath.Join(t.directory, "program")
		output, err := exec.CommandContext(t.ctx, "git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput()
		if err != nil && os.Getenv("CI") != "true" {
			t.Skipf("the source of commit %s is unavailable: %v: %s", commit, err, output)
		}
		t.requireSuccess(exec.CommandContext(t.ctx, "tar", "-xf", archive, "-C", t.directory).Run())
		t.writeFile("main.go", testutil.ReadFile(t, "testdata/released/main.go"))
		testutil.RunGo(t.T, "build", "-C", t.directory, "-buildvcs=false", "-o", program, ".")
		output, err = exec.CommandContext(t.ctx, program, t.node.APIURL, t.node.APIToken, t.node.Name, cluster.GetGenesisPath()).CombinedOutput()
		for line := range strings.Lines(string(output)) {
			isUnknownFormat := strings.Contains(line, "decode") && strings.Contains(line, "version")
			if isRecordReceipt := strings.HasPrefix(line, "GetReceipt") && strings.Contains(line, "record has"); !isUnknownFormat || readsProofs && !isRecordReceipt {
				t.Errorf("client of %s: %s", commit, line)
			}
		}
		t.requireSuccess(err)
	}
}
