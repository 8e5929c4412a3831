package operations

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/tools/devnet"
)

func (d *deployment) swapPaths(first, second string) {
	for _, names := range [][2]string{{first, "swapped"}, {second, first}, {"swapped", second}} {
		d.requireSuccess(os.Rename(d.getPath(names[0]), d.getPath(names[1])))
	}
}

// postText returns the status code of a POST request, without the client's checks.
func (d *deployment) postText(member, path, body string) int {
	d.Helper()
	n := d.nodes[member]
	request, err := http.NewRequestWithContext(d.Context(), http.MethodPost, "http://"+n.httpAddress+path, strings.NewReader(body))
	d.requireSuccess(err)
	request.Header.Set("Authorization", "Bearer "+n.token)
	response, err := http.DefaultClient.Do(request)
	d.requireSuccess(err)
	defer response.Body.Close()
	return response.StatusCode
}

func (d *deployment) expectRefusedEntry(member string) {
	d.Helper()
	if code := d.postText(member, "/v1/entries", "refused"); code < http.StatusInternalServerError {
		d.Fatalf("POST /v1/entries of %s has status %d, expected a server error", member, code)
	}
}

func TestWrongOrMissingDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.saveEntry("customs", "before the faults", "terminal")
	d.requireSuccess(d.nodes["customs"].PauseAndWait())
	d.requireSuccess(os.RemoveAll(d.getPath("customs/data")))
	d.requireSuccess(d.nodes["customs"].Resume())
	for range 3 {
		d.expectRefusedEntry("customs")
	}

	d.stopNodes("terminal", "east-1")
	for _, test := range []struct{ command, name, owner string }{{"member", "carrier", "terminal"}, {"server", "east-2", "east-1"}} {
		d.stopNodes(test.name)
		d.swapPaths(test.name+"/data", test.owner+"/data")
		if output := d.expectExitCode(1, "%s --config %s/settings.toml", test.command, test.name); !strings.Contains(output, "belongs to another node: "+test.owner) {
			t.Errorf("%s printed %q, expected a refusal that names %s", test.name, output, test.owner)
		}
		d.swapPaths(test.name+"/data", test.owner+"/data")
	}

	// All three members that refuse requests still send cover traffic.
	d.swapPaths("carrier/data/outbox", "terminal/data/outbox")
	d.startNodes("east-1", "east-2")
	d.waitForParticipants(len(foundingMemberNames) - 2)
	d.startNodes("carrier", "terminal")
	d.waitForParticipants(len(foundingMemberNames))
	d.expectRefusedEntry("carrier")

	d.controlNodes((*devnet.Process).KillWithChildren, "carrier", "terminal", "customs")
	d.swapPaths("carrier/data/outbox", "terminal/data/outbox")
	d.startNodes("carrier", "terminal", "customs")
	d.waitForAllNodes()
	d.saveEntry("customs", "after the faults", "terminal")
	d.expectInbox("terminal", "customs: before the faults", "customs: after the faults")
	d.checkLedger()
}
