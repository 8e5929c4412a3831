package operations

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/testutil"
)

// certifySuccession takes the steps of docs/operators.md up to the publication, and returns the hashes.
func (d *deployment) certifySuccession(certifiers []string) (hashes []string) {
	d.requireSuccess(os.Mkdir(d.getPath("south"), 0o700))
	d.runCommand("key generate operator south/operator.key --name south")
	d.runCommand("key generate group south/group.key --name south")
	for _, name := range listReplicaNames("south") {
		d.createServer("replica", name)
		d.copyFile(name+"/node.pub", "south/"+name+".pub")
	}
	d.runCommand("succession propose succession.json --config east-1/settings.toml --lost west south")
	if output := d.expectExitCode(1, "succession certify succession.json --config east-1/settings.toml"); !strings.Contains(output, "must sign first") {
		d.Fatalf("certify before the operators printed %q", output)
	}
	for _, group := range []string{"east", "north", "south"} {
		d.runCommand("succession sign succession.json --genesis genesis.json --key %s/operator.key", group)
	}
	hashes = regexp.MustCompile("[0-9a-f]{64}").FindAllString(d.expectExitCode(1, "succession certify succession.json --config east-1/settings.toml"), -1)
	for _, name := range certifiers {
		d.acceptSuccession(hashes, name)
		d.runCommand("succession certify succession.json --config %s/settings.toml", name)
	}
	var review ceremony.SuccessionReview
	d.decodeJSON(d.runCommand("succession show succession.json --genesis genesis.json --json"), &review)
	testutil.RequireEqual(d, "published hashes", fmt.Sprint(review.Hashes), fmt.Sprint(hashes))
	return hashes
}

func (d *deployment) acceptSuccession(hashes []string, names ...string) {
	for _, name := range names {
		d.addSettings(name, "successions = ['"+strings.Join(hashes, "', '")+"']")
	}
}

// waitForUncertifiedBlock returns the observer's height, once the surviving replicas have stayed there for some rounds, and have signed the next block.
func (d *deployment) waitForUncertifiedBlock() (height uint64) {
	const stableRoundCount = 8
	d.waitUntil(func() error {
		height = d.getHeight()
		time.Sleep(stableRoundCount * roundDuration)
		for _, name := range listReplicaNames("east", "north") {
			if status, err := d.nodes[name].fetchStatus(); err != nil || status.Height != height || status.SignedHeight != height+1 {
				return errors.Join(err, fmt.Errorf("%s has height %d and has signed %d, expected %d and the next", name, status.Height, status.SignedHeight, height))
			}
		}
		return nil
	})
	return height
}

// TestSuccession follows "A lost operator" of docs/operators.md. The lost group has let the others
// decrypt and sign one more block, so it could complete that block's certificate at any time.
func TestSuccession(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	withoutSignatures := testutil.BuildExecutable(t, testutil.ReplaceSource("internal/server/replica/order.go",
		"case r.Storage.GetSignedBlock() != nil || r.collectShares(h):", "case h.attempts != nil:\n return false\n$0"))
	survivors, lost := listReplicaNames("east", "north"), listReplicaNames("west")
	d := startDeployment(t)
	d.startLoad("carrier", "customs", "terminal")
	earlier := d.saveEntry("forwarder", "before the loss")
	d.killNodes(lost...)
	for _, name := range lost {
		d.nodes[name].Command[0] = withoutSignatures
	}
	d.startNodes(lost...)
	height := d.waitForUncertifiedBlock()
	d.killNodes(slices.Concat(lost, survivors)...)
	hashes := d.certifySuccession(survivors[1:]) // east-1 has neither the setting nor the fence.
	testutil.RequireEqual(t, "count of accepted blocks", len(hashes), 2)
	d.hasSuccession = true

	// The lost group returns, and finds the others bound to the succession, even without the file of their promise.
	for _, name := range survivors[1:] {
		d.requireSuccess(os.Remove(d.getPath(name + "/data/" + datadir.FenceName)))
	}
	for _, name := range lost {
		d.nodes[name].Command[0] = executable
	}
	d.startNodes(slices.Concat(lost, survivors)...)
	d.waitForLogText("start-up recovery finished", lost...)
	testutil.RequireEqual(t, "height after the return", d.waitForUncertifiedBlock(), height)
	d.killNodes(survivors...)

	if output := d.expectExitCode(1, "succession save succession.json --config east-1/settings.toml"); !strings.Contains(output, "the setting successions") {
		t.Fatalf("save without the setting printed %q", output)
	}
	successors := listReplicaNames("south")
	d.acceptSuccession(hashes, slices.Concat(survivors[:1], successors)...)
	for _, name := range survivors {
		d.runCommand("succession save succession.json --config %s/settings.toml", name)
	}
	for _, name := range successors {
		d.runCommand("store init --config %s/settings.toml", name)
	}
	d.startNodes(slices.Concat(survivors, successors)...)

	// Two of five members are too few, whatever the three operators do.
	restartWithSuccession := func(names ...string) {
		d.stopNodes(names...)
		d.acceptSuccession(hashes, names...)
		d.startNodes(names...)
	}
	restartWithSuccession(observerName, "carrier")
	d.waitForHeight(height + 2)
	d.waitForAlarm("too_few_participants", true, "east-1")
	testutil.RequireEqual(t, "height with two members", d.getHeight(), height+2)
	restartWithSuccession("customs")
	d.waitForBlocks(2)
	if status, err := d.nodes["terminal"].fetchStatus(); err == nil && status.Height > height {
		t.Fatalf("terminal has height %d without the setting, expected at most %d", status.Height, height)
	}
	restartWithSuccession("terminal", "forwarder")
	d.killNodes(lost...)
	d.waitForAllNodes()
	later := d.saveEntry("forwarder", "after the succession")
	d.checkLedger()

	d.verifyReceipt("forwarder", earlier.ID, "before the loss")
	receipt, err := d.nodes["forwarder"].fetchText("/v1/entries/" + later.ID.String() + "/receipt")
	d.requireSuccess(err)
	d.writeFile("receipt.json", receipt)
	d.expectExitCode(1, "verify --genesis genesis.json receipt.json")
	flags := "--genesis genesis.json --succession " + strings.Join(hashes, " --succession ")
	d.runCommand("verify %s receipt.json", flags)
	d.runCommand("store check %s south-1/data", flags)
	d.runCommand("store check %s carrier/data", flags)
}
