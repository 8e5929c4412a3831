package operations

import (
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
)

// replaceKeyFile stops a member and gives it a newly generated key file.
func (d *deployment) replaceKeyFile(name string) {
	d.stopNodes(name)
	d.requireSuccess(os.Remove(d.getPath(name + "/node.key")))
	d.requireSuccess(os.Remove(d.getPath(name + "/node.pub")))
	d.runCommand("key generate member %[1]s/node.key --name %[1]s", name)
}

// expectFirstAnswer repeats call while the node does not listen or answers 503. The first
// other answer must have the status expected, which is 0 for success.
func (d *deployment) expectFirstAnswer(name string, expected int, call func() error) {
	d.Helper()
	d.waitUntil(func() error {
		err := call()
		code := client.GetStatusCode(err)
		if err != nil && (code == 0 || code == http.StatusServiceUnavailable) {
			return err
		}
		if code != expected {
			d.Errorf("%s has the error %v, expected status %d", name, err, expected)
		}
		return nil
	})
}

func TestMemberThatIsBehindGivesNoWrongAnswer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.takeSnapshots("carrier")
	d.stopNodes("carrier")
	d.replaceKeyFile("terminal")
	d.startNodes("terminal")
	d.applyChange("--allow-pause --update terminal/node.pub --revoke forwarder", "forwarder")

	member := d.nodes["carrier"].client
	submitRecord := func(body, recipient string) error {
		_, err := member.Submit(t.Context(), client.Submission{Payload: []byte(body), Recipients: []string{recipient}, IdempotencyKey: body + recipient})
		return err
	}
	var inbox []string
	for index, prepareDisk := range []func(...string){d.stopNodes, d.restoreSnapshots, d.destroyDisks} {
		disk := []string{"stopped", "old", "empty"}[index]
		prepareDisk("carrier")
		saved := d.saveEntry(observerName, "missed by the "+disk+" disk")
		d.startNodes("carrier")
		var tasks sync.WaitGroup
		tasks.Go(func() {
			d.expectFirstAnswer("a record to the replaced key", 0, func() error { return submitRecord(disk, "terminal") })
		})
		tasks.Go(func() {
			d.expectFirstAnswer("a record to the revoked member", http.StatusBadRequest, func() error { return submitRecord(disk, "forwarder") })
		})
		tasks.Go(func() {
			d.expectFirstAnswer("a saved block", 0, func() error { _, err := member.GetBlock(t.Context(), saved.Height); return err })
		})
		d.expectFirstAnswer("export entries", 0, func() error {
			output, err := exec.CommandContext(t.Context(), executable, "export", "entries", "--config", d.getPath("carrier/settings.toml")).Output()
			if err == nil && !strings.Contains(string(output), saved.ID.String()) {
				t.Errorf("export entries on the %s disk succeeded without entry %s", disk, saved.ID)
			}
			return err
		})
		tasks.Wait()
		inbox = append(inbox, "carrier: "+disk)
		d.expectInbox("terminal", inbox...)
	}

	for _, item := range []string{`"to":null`, `"to":[]`, `"public":false`, `"to":["port"],"public":true`} {
		testutil.RequireEqual(t, "status of a batch item with "+item, d.postText("carrier", "/v1/batch", `{"items":[{"payload":"c2VjcmV0",`+item+`}]}`), http.StatusBadRequest)
	}
	_, err := member.Submit(t.Context(), client.Submission{Payload: []byte("secret")})
	testutil.RequireEqual(t, "status of a submission with nil Recipients", client.GetStatusCode(err), http.StatusBadRequest)
	d.writeFile("secret.txt", "secret")
	d.expectExitCode(2, "submit secret.txt --config carrier/settings.toml")
	d.saveEntry("carrier", "after the refusals")
	testutil.RequireEqual(t, "the ledger has the secret", slices.Contains(d.listPayloads(), "secret"), false)
}
