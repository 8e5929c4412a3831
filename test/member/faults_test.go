package member

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestHealthAnswersWhileAStoreIsUnopenable(parent *testing.T) {
	parent.Parallel()
	t := newMemberTest(parent, 3)
	for name, otherName := range map[string]string{"inbox": "outbox", "outbox": "inbox"} {
		path := filepath.Join(t.node.DataDirectory, name)
		t.restartNode(func() { t.requireSuccess(errors.Join(os.Rename(path, path+".intact"), os.WriteFile(path, nil, 0o600))) })
		t.waitUntilReady()
		t.waitUntil(func() bool { // The node can be writable before it has tried to open the store.
			code, health := t.fetchText("/v1/health")
			testutil.RequireEqual(t, "status of /v1/health", code, http.StatusOK)
			return strings.Contains(health, `"kind":"`+name+`"`)
		})
		t.expectResponse("/metrics", http.StatusOK, "meridian_build_info")
		t.expectResponse("/v1/"+name, http.StatusServiceUnavailable, "the "+name+" is not open")
		t.expectResponse("/v1/"+otherName, http.StatusOK, "records")
		if output := t.expectExit(6, "is active", "status"); !strings.Contains(output, "ALARM "+name) {
			t.Errorf("status lacks the alarm %s:\n%s", name, output)
		}
		if name == "inbox" {
			t.saveSubmission(t.node.Client, client.Submission{Payload: []byte("sent without an inbox"), Recipients: []string{t.node.Name}})
		}
		// The paused node cannot create the directory between the two changes.
		t.requireSuccess(errors.Join(t.node.PauseAndWait(), os.Remove(path), os.Rename(path+".intact", path), t.node.Resume()))
		t.runCommand("search")
	}
	testutil.RequireEqual(t, "record count", t.runCommand("inbox --query without --count"), "1\n")
}

func (t *memberTest) saveChange(flags string) {
	admin := fmt.Sprintf("--genesis %s --admin %s", cluster.GetGenesisPath(), cluster.Servers[0].Addresses.Admin)
	t.runCommand("change propose change.json %s %s", admin, flags)
	for _, path := range must.Get(filepath.Glob(cluster.Directory + "/operators/*.key")) {
		t.runCommand("change sign change.json --key %s %s", path, admin)
	}
	t.runCommand("change submit change.json %s", admin)
}

func TestNodesThatMissedARevocation(parent *testing.T) {
	revoked, stopped, emptied := newMemberTest(parent, 6), newMemberTest(parent, 4), newMemberTest(parent, 5)
	record := client.Submission{Payload: []byte("while stopped"), Recipients: []string{"member-4", "member-5", "member-6"}}
	// Only the member's participation in earlier rounds shows that it has lost this entry.
	emptied.saveSubmission(emptied.node.Client, client.Submission{Payload: []byte("before the lost disk"), IsPublic: true})
	revoked.requireSuccess(errors.Join(stopped.node.Stop(), emptied.node.Stop(), os.RemoveAll(emptied.node.DataDirectory)))
	saved := revoked.saveSubmission(cluster.Members[0].Client, record)
	revoked.saveChange("--revoke member-6")

	revoked.waitUntil(func() bool {
		return must.Get(revoked.node.Client.GetHealth(revoked.ctx)).Membership == client.MembershipRevoked
	})
	revoked.writeFile("note.txt", "too late")
	for _, audience := range []string{"--public", "--to member-0"} {
		revoked.expectExit(3, "revoked", "submit %s note.txt", audience)
	}
	testutil.RequireEqual(parent, "record count of the revoked member", revoked.runCommand("inbox --count"), "1\n")

	for _, t := range []*memberTest{stopped, emptied} {
		t.restartNode(func() {})
		var requests sync.WaitGroup
		for _, path := range []string{"inbox", "records/" + saved.ID.String(), fmt.Sprint("blocks/", saved.Height), "entries/" + saved.ID.String() + "/receipt"} {
			requests.Go(func() {
				id := saved.ID
				if strings.HasPrefix(path, "blocks/") {
					id = saved.EntryIDs[0]
				}
				if code, text := t.fetchText("/v1/" + path); code != http.StatusServiceUnavailable && (code != http.StatusOK || !strings.Contains(text, id.String())) {
					t.Errorf("%s of %s: response is %d %.200s, expected the record or 503", path, t.node.Name, code, text)
				}
			})
		}
		requests.Go(func() {
			if _, err := t.node.Client.Submit(t.ctx, record); client.GetStatusCode(err) != http.StatusServiceUnavailable && client.GetStatusCode(err) != http.StatusBadRequest {
				t.Errorf("record from %s to the revoked member: error is %v, expected status 400 or 503", t.node.Name, err)
			}
		})
		export, err := t.newCommand("export entries --all").Output()
		requests.Wait()
		if err != nil || !strings.Contains(string(export), saved.EntryIDs[0].String()) {
			t.Errorf("the export of %s ends with %v, and must have entry %s", t.node.Name, err, saved.EntryIDs[0])
		}
	}
	stopped.runCommand("outbox")
	emptied.expectExit(6, "the outbox of that time was lost", "outbox")
}
