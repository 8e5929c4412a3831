package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestUnopenableFilesKeepCoverTraffic(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.saveEntry("carrier", "before the fault", "terminal")
	for name, directory := range map[string]string{"carrier": "outbox", "terminal": "inbox"} {
		path := d.getPath(name + "/data/" + directory)
		d.stopNodes(name)
		d.waitForParticipants(len(foundingMemberNames) - 1)
		d.requireSuccess(os.Rename(path, path+".intact"))
		d.requireSuccess(os.WriteFile(path, nil, 0o600))
		d.startNodes(name)
		d.waitForParticipants(len(foundingMemberNames))
		d.waitUntil(func() error {
			_, err := d.nodes[name].fetchText("/v1/" + directory)
			if _, body, _ := strings.Cut(fmt.Sprint(err), "has status 503: "); !strings.Contains(body, directory) {
				return fmt.Errorf("GET /v1/%s of %s must name it in its error: %w", directory, name, err)
			}
			return nil
		})
		// The paused node cannot create the directory between these two calls.
		d.requireSuccess(d.nodes[name].PauseAndWait())
		d.requireSuccess(os.Remove(path))
		d.requireSuccess(os.Rename(path+".intact", path))
		d.requireSuccess(d.nodes[name].Resume())
		d.waitForAllNodes()
	}
	d.saveEntry("carrier", "after the fault", "terminal")
	d.expectInbox("terminal", "carrier: before the fault", "carrier: after the fault")
	d.checkLedger()
}
