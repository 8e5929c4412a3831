package operations

import (
	"os"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestRestoredOutboxOfPublicEntriesIsReported(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const exitCodeIncomplete, listCommand = 6, "outbox --config carrier/settings.toml"
	d := startDeployment(t)
	expectReportedLoss := func(payload string, restore func()) {
		d.saveEntry("carrier", payload)
		d.runCommand(listCommand)
		restore()
		d.startNodes("carrier")
		d.waitForAllNodes()
		d.expectExitCode(exitCodeIncomplete, listCommand)
		d.runCommand("outbox dismiss-loss --config carrier/settings.toml")
	}
	d.runCommand("store backup --genesis genesis.json carrier/data carrier/backup")
	expectReportedLoss("after the backup of an unused outbox", func() {
		d.destroyDisks("carrier")
		d.runCommand("store restore --genesis genesis.json carrier/backup carrier/data")
		_, err := os.Stat(d.getPath("carrier/data/outbox/acknowledged-v1"))
		d.requireSuccess(err)
	})
	d.saveEntry("carrier", "before the copy")
	d.takeSnapshots("carrier")
	d.killNodes("carrier")
	d.startNodes("carrier")
	d.waitForAllNodes()
	expectReportedLoss("after the copy and a restart", func() { d.restoreSnapshots("carrier") })
}
