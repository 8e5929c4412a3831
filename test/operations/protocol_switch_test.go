package operations

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/upgrade"
	"meridian.example/meridian/internal/version"
)

var stagedName, protocolFlag = fmt.Sprint("meridian-protocol-", upgrade.NextProtocol), fmt.Sprint("--protocol ", upgrade.NextProtocol)

// installExecutable gives each node a directory of executables, as if it had a machine of its own.
func (d *deployment) installExecutable(source, fileName string, names ...string) {
	d.Helper()
	for _, name := range names {
		d.requireSuccess(os.MkdirAll(d.getPath(name+"/bin"), 0o700))
		d.requireSuccess(os.Link(source, d.getPath(name+"/bin/"+fileName)))
		d.nodes[name].Command[0] = d.getPath(name + "/bin/meridian")
	}
}

// TestProtocolSwitch follows "Switching to a later protocol" of docs/upgrading.md.
func TestProtocolSwitch(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	nextExecutable := testutil.BuildExecutable(t, testutil.ReplaceSource("internal/version/version.go", fmt.Sprint("Protocol = ", version.Protocol), "$0 + 1"))
	t.Run("under load", func(t *testing.T) { checkSwitchUnderLoad(startInstalledDeployment(t), nextExecutable) })
	t.Run("not staged", func(t *testing.T) { checkSwitchWithoutStaging(startInstalledDeployment(t), nextExecutable) })
}

func startInstalledDeployment(t *testing.T) *deployment {
	d := createDeployment(t)
	d.installExecutable(executable, "meridian", slices.Concat(listReplicaNames(groupNames...), foundingMemberNames)...)
	d.startFoundingNodes()
	return d
}

// checkSwitchWithoutStaging shows that no block follows the change under the earlier protocol.
func checkSwitchWithoutStaging(d *deployment, nextExecutable string) {
	const pauseRoundCount = 12
	height := d.saveChange(protocolFlag + " --allow-pause")
	d.waitForLogText("whose executable is not staged", "east-1", observerName)
	d.submitEntry("carrier", "during the pause", "terminal")
	time.Sleep(pauseRoundCount * roundDuration)
	for _, name := range listReplicaNames(groupNames...) {
		if status, err := d.nodes[name].fetchStatus(); err != nil || status.Height > height {
			d.Errorf("%s has height %d and error %v, expected at most %d", name, status.Height, err, height)
		}
	}
	_, err := d.nodes["east-1"].fetchText("/readyz")
	testutil.RequireErrorContains(d, err, "stage its executable")
	d.installExecutable(nextExecutable, stagedName, slices.Collect(maps.Keys(d.nodes))...)
	d.expectInbox("terminal", "carrier: during the pause")
}

func checkSwitchUnderLoad(d *deployment, nextExecutable string) {
	replicaNames := listReplicaNames(groupNames...)
	d.createServer("worker", "north-worker")
	d.installExecutable(executable, "meridian", "north-worker")
	d.startNodes("north-worker")
	d.applyChange("--add north-worker/node.pub")
	d.startLoad(observerName, "carrier", "customs", "forwarder", "terminal")

	// Operators see who is ready, and cannot pause the ledger by accident.
	adminFlags := d.getAdminFlags("north")
	expectFailure := func(flags, expected string) {
		if output := d.expectExitCode(1, "change propose refused.json %s %s", adminFlags, flags); !strings.Contains(output, expected) {
			d.Fatalf("change propose %s printed %q, expected %q", flags, output, expected)
		}
	}
	expectFailure(protocolFlag, "0 have staged the next protocol")
	expectFailure(fmt.Sprint("--protocol ", upgrade.NextProtocol+1), "use the release that the nodes run")
	d.installExecutable(executable, stagedName, "terminal")
	d.waitForLogText(fmt.Sprintf("speaks protocol %d, expected %d", version.Protocol, upgrade.NextProtocol), "terminal")
	d.installExecutable(nextExecutable, stagedName, slices.Concat(replicaNames[1:], []string{"north-worker", observerName, "carrier", "customs", "forwarder"})...)
	d.runCommand("change propose review.json %s %s --allow-pause", adminFlags, protocolFlag)
	d.waitUntil(func() error {
		expected := fmt.Sprintf("4 of 5 active members have staged protocol %d. Servers that have not: %s.", upgrade.NextProtocol, replicaNames[0])
		if output := d.runCommand("change show review.json %s", adminFlags); !strings.Contains(output, expected) {
			return fmt.Errorf("change show printed %q, expected %q", output, expected)
		}
		return nil
	})

	// The refusals of a replica that was upgraded too early make no other node switch.
	d.killNodes("west-1")
	d.nodes["west-1"].Command[0] = nextExecutable
	d.startNodes("west-1")
	d.waitForLogText("has found no change", "west-2")
	d.waitForBlocks(2)
	if log := d.readFile("west-2/log"); strings.Contains(log, "switching to the next protocol") {
		d.Fatalf("west-2 has switched without a change:\n%s", log)
	}

	// A member and a replica are down during the switch. Another of each has no executable.
	d.killNodes("forwarder", "north-1")
	height := d.saveChange(protocolFlag + " --allow-pause")
	d.waitForHeight(height + 2)
	d.Logf("the switch took %v between two blocks", d.getBlock(height+1).Time.Sub(d.getBlock(height).Time))
	d.startNodes("forwarder", "north-1")
	d.requireSuccess(os.Remove(d.getPath("terminal/bin/" + stagedName)))
	d.installExecutable(nextExecutable, stagedName, "terminal", replicaNames[0])
	d.waitForAllNodes()

	// A supervisor still starts the earlier executable. The worker has no disk for a marker.
	restartedNames := []string{"carrier", "north-2", "north-worker"}
	d.killNodes(restartedNames...)
	d.startNodes(restartedNames...)
	d.waitForAllNodes()
	d.saveEntry("forwarder", "after the switch", "terminal")
	d.expectInbox("terminal", "forwarder: after the switch")
	d.checkLedger()

	d.executable = nextExecutable
	d.runCommand("store backup --genesis genesis.json carrier/data carrier/backup")
	d.stopNodes("carrier")
	d.requireSuccess(os.Remove(d.getPath("carrier/bin/" + stagedName)))
	d.executable = d.getPath("carrier/bin/meridian")
	if output := d.expectExitCode(1, "member --config carrier/settings.toml"); !strings.Contains(output, "install its release, or stage it again") {
		d.Errorf("the earlier executable printed %q, expected the remedy", output)
	}
	d.executable = nextExecutable
}
