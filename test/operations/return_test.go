package operations

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
)

var outageDuration = flag.Duration("outage", 0, "outage after which TestTimeToSaveAfterReturn measures; 0 skips it")

// measureReturn starts a member, and requires that it saves 20 records within 10 s.
func (d *deployment) measureReturn(name string) {
	const recordCount, limit = 20, 10 * time.Second
	startTime, member := time.Now(), d.nodes[name].client
	d.startNodes(name)
	statuses := make([]client.EntryStatus, recordCount)
	for index := range statuses {
		key := fmt.Sprint(name, "/", index)
		d.expectFirstAnswer(key, 0, func() (err error) {
			statuses[index], err = member.Submit(d.Context(), client.Submission{Payload: []byte(key), Recipients: []string{observerName}, IdempotencyKey: key, OrderingKey: key})
			return err
		})
	}
	for _, status := range statuses {
		_, err := member.WaitUntilSaved(d.Context(), status.ID)
		d.requireSuccess(err)
	}
	elapsed := time.Since(startTime)
	d.Logf("%s saved %d records %s after its start", name, recordCount, elapsed)
	if elapsed > limit {
		d.Errorf("%s exceeded the limit of %s", name, limit)
	}
}

// This measurement has rounds of the default duration, and needs an idle machine.
func TestTimeToSaveAfterReturn(t *testing.T) {
	testutil.SkipIfShort(t)
	if *outageDuration == 0 {
		t.Skip("pass -outage 10m")
	}
	d := createDeploymentWith(t, executable, time.Second)
	d.startFoundingNodes()
	d.saveEntry("terminal", "before the outage", observerName)
	d.killNodes("terminal")
	time.Sleep(*outageDuration)
	d.measureReturn("terminal")
	d.createMember("insurer")
	d.saveChange("--add insurer/node.pub")
	d.measureReturn("insurer")
}
