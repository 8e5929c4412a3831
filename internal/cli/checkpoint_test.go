package cli

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestCheckpointExportKeepsANewerCheckpoint(parent *testing.T) {
	t, current, lagging := newOperatorTest(parent), new(mockAdminEndpoint), new(mockAdminEndpoint)
	currentFlags, laggingFlags := t.startEndpoint(current), t.startEndpoint(lagging)
	for blockCount, endpoint := range map[int]*mockAdminEndpoint{1: lagging, 2: current} {
		endpoint.mutex.Lock()
		endpoint.chain = endpoint.chain.NewChain()
		for range blockCount {
			endpoint.chain.AppendBlock()
		}
		endpoint.mutex.Unlock()
	}
	for _, flags := range []string{laggingFlags, currentFlags, currentFlags} {
		t.runCommand("checkpoint export %s", flags)
	}
	expected := testutil.ReadFile(t, "checkpoint.json")
	t.expectFailure("checkpoint export"+laggingFlags, "below the height 2")
	testutil.RequireEqual(t, "checkpoint", testutil.ReadFile(t, "checkpoint.json"), expected)
}
