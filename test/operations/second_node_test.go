package operations

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestSecondNodeWithTheSameKeyStandsDown(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.createMember("copy")
	d.copyFile("carrier/node.key", "copy/node.key")
	d.startNodes("copy")
	d.waitForAlarm("duplicate_key", true, "copy")
	queued := d.submitEntry("copy", "from the second node")
	for index := range 3 {
		d.saveEntry("carrier", fmt.Sprint("from the first node ", index))
	}
	for name, expected := range map[string]bool{"carrier": true, "copy": false} {
		testutil.RequireEqual(t, name+" is writable", must.Get(d.nodes[name].client.GetHealth(t.Context())).IsWritable, expected)
		testutil.RequireEqual(t, name+" has logged the alarm", strings.Contains(d.readFile(name+"/log"), "duplicate_key"), !expected)
	}
	second := d.nodes["copy"].client
	testutil.RequireEqual(t, "attempts of the second node", must.Get(second.GetEntry(t.Context(), queued.ID, 0)).Attempts, 0)

	d.stopNodes("carrier")
	d.waitForAlarm("duplicate_key", false, "copy")
	d.saveEntry("copy", "after the first node has stopped")
}
