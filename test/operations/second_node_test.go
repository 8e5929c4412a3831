package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func (d *deployment) createCopyOfCarrier() {
	d.createMember("copy")
	d.copyFile("carrier/node.key", "copy/node.key")
}

func (d *deployment) requireOnlyCarrierWrites() {
	d.Helper()
	d.waitForAlarm("duplicate_key", true, "copy")
	d.waitUntil(func() error { // The alarm can precede the opening of the outbox.
		_, err := d.nodes["copy"].client.GetStatus(d.Context())
		return err
	})
	queued := d.submitEntry("copy", "from the second node")
	for index := range 3 {
		d.saveEntry("carrier", fmt.Sprint("from the first node ", index))
	}
	for name, expected := range map[string]bool{"carrier": true, "copy": false} {
		testutil.RequireEqual(d, name+" is writable", must.Get(d.nodes[name].client.GetHealth(d.Context())).IsWritable, expected)
		testutil.RequireEqual(d, name+" has logged the alarm", strings.Contains(d.readFile(name+"/log"), "duplicate_key"), !expected)
	}
	testutil.RequireEqual(d, "attempts of the second node", must.Get(d.nodes["copy"].client.GetEntry(d.Context(), queued.ID, 0)).Attempts, 0)
}

func TestSecondNodeWithTheSameKeyStandsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.createCopyOfCarrier()
	d.startNodes("copy")
	d.requireOnlyCarrierWrites()

	d.stopNodes("carrier")
	d.waitForAlarm("duplicate_key", false, "copy")
	d.saveEntry("copy", "after the first node has stopped")
}

func TestFirstNodeKeepsItsKeyAcrossWorkersUntilItFreezes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := createDeploymentWith(t, executable, 500*time.Millisecond)
	d.startFoundingNodes()
	d.createCopyOfCarrier()
	var workers []string
	for _, group := range must.Get(d.nodes["carrier"].client.GetHealth(t.Context())).Groups {
		workers = append(workers, group.Worker)
	}
	// A member avoids a restarted worker for some rounds, so the copy submits there before the carrier returns.
	d.killNodes(workers...)
	d.waitForBlocks(2)
	d.startNodes(workers...)
	d.waitForBlocks(1)
	d.startNodes("copy")
	d.waitUntil(func() error {
		health, err := d.nodes["copy"].fetchText("/v1/health")
		if err == nil && !strings.Contains(health, "was running first") {
			return fmt.Errorf("the health of copy is %s, expected that it stands down", health)
		}
		return err
	})
	d.requireOnlyCarrierWrites()

	d.requireSuccess(d.nodes["carrier"].Pause())
	d.saveEntry("copy", "while the first node is frozen")
	d.requireSuccess(d.nodes["carrier"].Resume())
	d.waitForAlarm("duplicate_key", true, "carrier")
	d.saveEntry("copy", "after the first node has resumed")
	testutil.RequireEqual(t, "the resumed node is writable", must.Get(d.nodes["carrier"].client.GetHealth(t.Context())).IsWritable, false)
}
