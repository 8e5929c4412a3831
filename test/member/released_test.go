package member

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/catchuptest"
)

// No release can hash a header of version 3, so each of the program's proofCallCount calls for a receipt or a checkpoint fails.
const proofCallCount = 8

var proofRefusal = regexp.MustCompile(`^(GetReceipt|ProveAuthorship|GetRecordReceipts|GetCheckpoint) .*decode (receipt|checkpoint): .*(unknown field "(gap_half_rounds|named_rounds|version)"|version)`)

func TestReleasedClientsStillWork(parent *testing.T) {
	testutil.SkipIfShort(parent)
	for _, commit := range []string{"edd0bbd", "1436264", "359ac9d", "b02b658"} {
		t := newMemberTest(parent, 2)
		archive, program := filepath.Join(t.directory, "source.tar"), filepath.Join(t.directory, "program")
		output, err := exec.CommandContext(t.ctx, "git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput()
		if err != nil && os.Getenv("CI") != "true" {
			t.Skipf("the source of commit %s is unavailable: %v: %s", commit, err, output)
		}
		t.requireSuccess(exec.CommandContext(t.ctx, "tar", "-xf", archive, "-C", t.directory).Run())
		t.writeFile("main.go", testutil.ReadFile(t, "testdata/released/main.go"))
		testutil.RunGo(t.T, "build", "-C", t.directory, "-buildvcs=false", "-o", program, ".")
		output, err = exec.CommandContext(t.ctx, program, catchuptest.StartProxy(t, t.node.APIURL), t.node.APIToken, t.node.Name, cluster.GetGenesisPath()).CombinedOutput()
		refusalCount := 0
		for line := range strings.Lines(string(output)) {
			if !proofRefusal.MatchString(line) {
				t.Errorf("client of %s: %s", commit, line)
			}
			refusalCount++
		}
		testutil.RequireEqual(t.T, "refused proofs of the client of "+commit, refusalCount, proofCallCount)
		t.requireSuccess(err)
	}
}
