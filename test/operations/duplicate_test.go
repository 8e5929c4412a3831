package operations

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
)

var (
	retainBlockCount = flag.Int("retain-blocks", 1, "retain_blocks of the member that restores an old backup")
	repeatBlockCount = flag.Uint64("repeat-after-blocks", 40, "blocks after which that member repeats its requests")
)

// repeatRequests submits count keyed requests at carrier. Each is accepted, or refused as a possible duplicate.
func (d *deployment) repeatRequests(count int, recipients ...string) {
	d.Helper()
	for index := range count {
		body := fmt.Sprint("keyed ", len(recipients), "/", index)
		d.expectFirstAnswer(body, 0, func() error {
			_, err := d.nodes["carrier"].client.Submit(d.Context(), client.Submission{Payload: []byte(body), Recipients: recipients, IsPublic: len(recipients) == 0, IdempotencyKey: body, OrderingKey: body})
			if client.GetStatusCode(err) == http.StatusConflict && strings.Contains(err.Error(), "may lack submissions") {
				d.Logf("%s: %v", body, err)
				return nil
			}
			return err
		})
	}
	d.waitForEmptyOutbox("carrier")
}

func (d *deployment) expectInboxCount(member string, expected int) {
	d.Helper()
	d.expectFirstAnswer("inbox count", 0, func() error {
		page, err := d.nodes[member].client.ReadInbox(d.Context(), client.InboxQuery{Limit: 1, ShouldCount: true})
		if err == nil {
			testutil.RequireEqual(d, "inbox count of "+member, *page.Count, expected)
		}
		return err
	})
}

func TestRepetitionAfterOldBackupIsSavedOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const entryCount, recordCount = 10, 3
	d := createDeployment(t)
	d.addSettings("carrier", fmt.Sprint("retain_blocks = ", *retainBlockCount))
	d.startFoundingNodes()
	d.runCommand("store backup --genesis genesis.json carrier/data carrier/backup")
	d.repeatRequests(entryCount)
	d.repeatRequests(recordCount, "terminal")
	height := d.getHeight()
	d.waitForBlocks(*repeatBlockCount)
	d.destroyDisks("carrier")
	d.runCommand("store restore --genesis genesis.json carrier/backup carrier/data")
	d.startNodes("carrier")
	d.waitUntilPruned("carrier", height)
	d.repeatRequests(entryCount)
	d.repeatRequests(recordCount, "terminal")

	// The key file is replaced, first with an intact outbox and then without one.
	d.replaceKeyFile("carrier")
	d.startNodes("carrier")
	d.applyChange("--update carrier/node.pub")
	d.repeatRequests(recordCount, "terminal")
	d.destroyDisks("carrier")
	d.startNodes("carrier")
	d.repeatRequests(recordCount, "terminal")
	d.repeatRequests(entryCount)

	d.expectInboxCount("terminal", recordCount)
	payloads := slices.DeleteFunc(d.listPayloads(), func(payload string) bool { return !strings.HasPrefix(payload, "keyed ") })
	testutil.RequireEqual(t, "public entry count", len(payloads), entryCount)
}

func TestFileIsPostedOnceAfterLostDiskAndRotation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const recordCount = 2000
	d := startDeployment(t)
	var events strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&events, "{\"container\":\"TSTU%07d\"}\n", index)
	}
	d.writeFile("events.jsonl", events.String())
	const submit = "submit events.jsonl --config carrier/settings.toml --to terminal --split jsonl --wait"
	d.runCommand(submit)
	d.waitForEmptyOutbox("carrier") // The observer then has the last record's block.
	height := d.getHeight() + 1
	d.destroyDisks("carrier")
	d.runCommand("key rotate terminal/node.key")
	d.stopNodes("terminal")
	d.startNodes("terminal")
	d.saveChange("--update terminal/node.pub")
	d.startNodes("carrier")
	d.waitForAlarm("fork", false, "carrier")
	d.runCommand(submit)
	d.expectInboxCount("terminal", recordCount)
	page, err := d.nodes["carrier"].client.ReadOutbox(t.Context(), client.RecordQuery{ShouldCount: true, Filter: client.RecordFilter{State: client.StateSaved, Until: d.getBlock(height).Time}})
	d.requireSuccess(err)
	testutil.RequireEqual(t, "count of submissions with their first time", *page.Count, recordCount)
}
