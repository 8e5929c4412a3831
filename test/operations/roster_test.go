package operations

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/testutil"
)

// findAggregator returns the only replica of group that knows which members are present.
func (d *deployment) findAggregator(group string) (aggregator *node) {
	d.Helper()
	d.waitUntil(func() (err error) {
		for _, name := range listReplicaNames(group) {
			aggregator = d.nodes[name]
			if _, err = aggregator.fetchText("/v1/presence"); err == nil {
				break
			}
		}
		return err
	})
	return aggregator
}

// proposeActivation writes a proposal with --activate-connected, which must activate the members expected.
// It is repeated only if the aggregator has lost that role, or has itself reported one of them as gone.
func (d *deployment) proposeActivation(expected []string) (proposal string) {
	d.Helper()
	d.waitUntil(func() error {
		aggregator := d.findAggregator("north")
		areConnected := func() bool {
			var presence admin.Presence
			text, err := aggregator.fetchText("/v1/presence")
			return err == nil && json.Unmarshal([]byte(text), &presence) == nil && slices.Equal(presence.ConnectedPending, expected)
		}
		if !areConnected() {
			return fmt.Errorf("%s does not report %v as connected", aggregator.Name, expected)
		}
		proposal = rand.Text() + ".json"
		output, code := d.executeCommand(fmt.Sprintf("change propose %s --genesis genesis.json --admin %s --activate-connected --json", proposal, aggregator.httpAddress))
		var review ceremony.Review
		if code == 0 {
			if d.decodeJSON(output, &review); slices.Equal(review.Activated, expected) {
				return nil
			}
		}
		err := fmt.Errorf("change propose at %s has exit code %d, expected 0 and the activation of %v: %s", aggregator.Name, code, expected, output)
		if !strings.Contains(output, "this server is not its group's aggregator") && (code != 0 || areConnected()) {
			d.Fatal(err)
		}
		return err
	})
	return proposal
}

func TestRosterMoreThanDoublesInTwoChanges(t *testing.T) {
	testutil.SkipIfShort(t)
	// Under a stride, the release rule needs minutes to release the entry that was queued while pending.
	scaledDuration := testutil.ScaleRoundDuration(t, roundDuration, 2*roundDuration)
	t.Parallel()
	d := createDeploymentWith(t, executable, scaledDuration)
	d.startFoundingNodes()
	var names, flags []string
	for index := range 8 {
		name := fmt.Sprint("new-", index)
		d.createMember(name)
		names, flags = append(names, name), append(flags, "--add "+name)
	}
	d.applyChange(strings.Join(flags, " "))
	connected := names[:6]
	d.startNodes(connected...)
	d.killNodes("terminal")
	d.waitUntil(func() error {
		text, err := d.findAggregator("north").fetchText("/v1/presence")
		if err != nil {
			return err
		}
		var presence admin.Presence
		d.decodeJSON(text, &presence)
		if !slices.Equal(presence.ConnectedPending, connected) || !slices.Equal(presence.Absent, []string{"terminal"}) {
			return fmt.Errorf("presence is %+v, expected terminal to be absent and %v to be connected", presence, connected)
		}
		return nil
	})
	d.waitUntil(func() error {
		var answers []string
		for _, name := range listReplicaNames("north") {
			if output, code := d.executeCommand("configuration absent --genesis genesis.json --admin " + d.nodes[name].httpAddress); code != 1 {
				answers = append(answers, output)
			}
		}
		if len(answers) != 1 || !strings.Contains(answers[0], "lacked 1 of 5 active members") {
			return fmt.Errorf("the replicas' answers are %q, expected only the aggregator's, with one absent member", answers)
		}
		return nil
	})
	d.saveEntry(observerName, "to a pending member", "new-0")
	d.expectInbox("new-0", "port: to a pending member")
	queued := d.submitEntry("new-0", "queued while pending")
	d.waitForBlocks(4)
	d.waitForParticipants(4)
	if slices.Contains(d.listPayloads(), "queued while pending") {
		t.Error("the ledger has an entry of a pending member")
	}

	d.waitForHeight(d.saveProposal(d.proposeActivation(connected), false) + 2)
	d.waitForAllNodes()
	d.waitUntil(func() error {
		_, err := d.nodes[observerName].fetchText("/v1/entries/" + queued.ID.String() + "/receipt")
		return err
	})
	if output := d.runCommand("configuration show --json %s", d.getAdminFlags("east")); !strings.Contains(output, `"active_member_count":11`) {
		t.Errorf("configuration is %s, expected 11 active members", output)
	}
	d.checkLedger()
}
