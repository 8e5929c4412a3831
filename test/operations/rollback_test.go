package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

func listReplicasWithNumber(number string) (names []string) {
	for _, group := range groupNames {
		names = append(names, group+"-"+number)
	}
	return names
}

// takeSnapshots copies data directories as a hypervisor does, with the consensus state.
func (d *deployment) takeSnapshots(names ...string) {
	d.controlNodes((*devnet.Process).Pause, names...)
	d.controlNodes((*devnet.Process).PauseAndWait, names...)
	for _, name := range names {
		d.requireSuccess(exec.CommandContext(d.Context(), "cp", "-a", d.getPath(name+"/data"), d.getPath(name+"/snapshot")).Run())
	}
	d.controlNodes((*devnet.Process).Resume, names...)
}

func (d *deployment) restoreSnapshots(names ...string) {
	d.destroyDisks(names...)
	for _, name := range names {
		d.requireSuccess(os.Rename(d.getPath(name+"/snapshot"), d.getPath(name+"/data")))
	}
}

// waitForAlarm waits until every named node has an alarm of kind, or until none has.
func (d *deployment) waitForAlarm(kind string, isExpected bool, names ...string) {
	d.Helper()
	for _, name := range names {
		path := "/v1/status"
		if d.nodes[name].client != nil {
			path = "/v1/health"
		}
		d.waitUntil(func() error {
			text, err := d.nodes[name].fetchText(path)
			if err == nil && strings.Contains(text, `"kind":"`+kind+`"`) != isExpected {
				return fmt.Errorf("%s of %s is %s, expected the alarm %s: %t", path, name, text, kind, isExpected)
			}
			return err
		})
	}
}

// expectSameChain calls injectFault after saving an entry, and requires a later entry on the same chain.
func (d *deployment) expectSameChain(name string, injectFault func()) {
	d.Helper()
	saved := d.getBlock(d.saveEntry("carrier", "before "+name).Height)
	injectFault()
	d.saveEntry("carrier", "after "+name)
	testutil.RequireEqual(d, "hash of the saved block", d.getBlock(saved.Height).Hash, saved.Hash)
}

func TestRolledBackReplicasLoseNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d, replicas := startDeployment(t), listReplicaNames(groupNames...)
	d.startLoad(observerName, "customs")

	frozen, rolledBack, killed := listReplicasWithNumber("1"), listReplicasWithNumber("2"), listReplicasWithNumber("3")
	d.takeSnapshots(rolledBack...)
	d.killNodes(killed...)
	d.expectSameChain("the rollback of one replica per group", func() {
		d.restoreSnapshots(rolledBack...)
		// No member protects a block that a replica freezes with before its release.
		d.waitForRounds(2)
		d.waitForLastBlock(frozen...)
		d.controlNodes((*devnet.Process).Pause, frozen...)
		d.startNodes(slices.Concat(rolledBack, killed)...)
	})
	d.controlNodes((*devnet.Process).Resume, frozen...)
	d.waitForAllNodes()

	d.takeSnapshots(replicas...)
	for _, name := range replicas {
		d.runCommand("store backup --genesis genesis.json %[1]s/data %[1]s/backup", name)
	}
	d.expectSameChain("the rollback of all replicas", func() {
		d.stopNodes(replicas...)
		d.restoreSnapshots(replicas...)
		d.startNodes(replicas...)
	})
	d.expectSameChain("the restore of all backups", func() {
		d.stopNodes(replicas...)
		d.destroyDisks(replicas...)
		for _, name := range replicas {
			d.runCommand("store restore --genesis genesis.json %[1]s/backup %[1]s/data", name)
		}
		d.startNodes(replicas...)
	})
	d.waitForAllNodes()
	testutil.RequireEqual(t, "has raised missing_blocks", d.sumSeries(`meridian_alarms_total{group="unknown",kind="missing_blocks"}`, replicas) > 0, true)
	d.checkLedger()
}

func TestChangeIsSavedWithoutEnoughParticipants(t *testing.T) {
	t.Parallel()
	d, replicas, offline := startDeployment(t), listReplicaNames(groupNames...), foundingMemberNames[2:]
	d.killNodes(offline...)
	d.waitForAlarm("too_few_participants", true, replicas...)
	d.applyChange("--revoke " + offline[0] + " --revoke " + offline[1])
	d.waitForAlarm("too_few_participants", false, replicas...)
	d.saveEntry("carrier", "after the revocation")
}

// retireForkEvidence runs steps 2 and 3 of the fork procedure, and starts the named nodes.
func (d *deployment) retireForkEvidence(names ...string) {
	replicas := listReplicaNames(groupNames...)
	for _, name := range replicas {
		paths, err := filepath.Glob(d.getPath(name + "/data/fork-*.json"))
		d.requireSuccess(err)
		testutil.RequireEqual(d, "evidence file count of "+name, len(paths), 1)
		d.requireSuccess(os.Rename(paths[0], paths[0]+".accepted"))
	}
	d.runCommand("key rotate east-1/node.key")
	d.runCommand("key rotate east-2/node.key")
	d.startNodes(names...)
	d.waitForAlarm("fork", false, replicas...)
	d.runCommand("change propose change.json --allow-pause --update east-1/node.pub --update east-2/node.pub %s", d.getAdminFlags("east"))
	for _, group := range groupNames {
		d.runCommand("change sign change.json --allow-pause --key %s/operator.key %s", group, d.getAdminFlags(group))
	}
	d.runCommand("change submit change.json --timeout %v %s", timeoutRounds*roundDuration, d.getAdminFlags("east"))
}

// The only node that is not rolled back is offline until its heights have other blocks.
func TestForkStopsNodesUntilOperatorsResolveIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d, replicas, witness := startDeployment(t), listReplicaNames(groupNames...), foundingMemberNames[4]
	others, all := slices.Concat(replicas, foundingMemberNames[:4]), slices.Concat(replicas, foundingMemberNames)
	d.takeSnapshots(others...)
	lost := d.saveEntry(witness, "on the abandoned branch")
	d.stopNodes(witness)
	d.waitForBlocks(1)
	height := d.getHeight()
	d.restoreSnapshots(others...)
	d.startNodes(others...)
	d.waitForHeight(height + 1)
	d.startNodes(witness)
	d.waitForAlarm("fork", true, all...)
	_, err := d.nodes[witness].newClient().GetEntry(d.Context(), lost.ID, 0)
	testutil.RequireEqual(t, "status of the entry's request", client.GetStatusCode(err), http.StatusServiceUnavailable)

	d.stopNodes(all...)
	d.startNodes("east-1")
	d.waitForAlarm("fork", true, "east-1")
	_, err = d.nodes["east-1"].fetchText("/readyz")
	testutil.RequireErrorContains(t, err, "has the certified hashes")
	d.stopNodes("east-1")

	d.retireForkEvidence(all...)
	d.waitForAlarm("fork", false, others...)
	d.waitForAlarm("fork", true, witness)
	d.saveEntry("carrier", "after the fork")

	d.stopNodes(witness)
	d.requireSuccess(os.Rename(d.getPath(witness+"/data/ledger"), d.getPath(witness+"/discarded")))
	d.startNodes(witness)
	d.waitUntil(func() error {
		status, err := d.nodes[witness].client.GetEntry(d.Context(), lost.ID, 0)
		if status.State == client.StateSaved {
			t.Error("the entry of the discarded branch is reported as saved")
		}
		page, listErr := d.nodes[witness].client.ReadOutbox(d.Context(), client.RecordQuery{Filter: client.RecordFilter{State: client.StateFailed}})
		if len(page.Records) == 1 {
			return nil
		}
		return errors.Join(fmt.Errorf("%d submissions have failed, expected 1", len(page.Records)), err, listErr)
	})
	testutil.RequireEqual(t, "the repetition is saved later", d.saveEntry(witness, "on the abandoned branch").Height > height, true)
}

func TestForkIsResolvedToABranchThatOnlyAMemberHolds(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const extraBlockCount = 60
	d, replicas, holder := startDeployment(t), listReplicaNames(groupNames...), foundingMemberNames[4]
	others := slices.Concat(replicas, foundingMemberNames[:4])
	d.takeSnapshots(others...)
	saved := d.saveEntry(holder, "on the longer branch")
	d.waitForBlocks(extraBlockCount)
	d.stopNodes(holder)
	d.restoreSnapshots(others...)
	d.startNodes(others...)
	d.waitUntil(func() error { return d.checkReadiness(d.nodes[replicas[0]], saved.Height) })
	// Without members the shorter branch ends here.
	d.controlNodes((*devnet.Process).KillWithChildren, foundingMemberNames[:4]...)
	d.startNodes(holder)
	d.waitForAlarm("fork", true, replicas...)

	d.stopNodes(append(replicas, holder)...)
	for _, name := range others {
		d.requireSuccess(os.Rename(d.getPath(name+"/data/ledger"), d.getPath(name+"/discarded")))
	}
	d.requireSuccess(os.CopyFS(d.getPath("copy/ledger"), os.DirFS(d.getPath(holder+"/data/ledger"))))
	for _, name := range replicas {
		d.runCommand("store import --genesis genesis.json copy %s/data", name)
	}
	d.retireForkEvidence(append(others, holder)...)
	d.waitForAlarm("fork", false, foundingMemberNames...)
	d.saveEntry("carrier", "after the fork")
	testutil.RequireEqual(t, "the longer branch's entry is in the ledger", slices.Contains(d.listPayloads(), "on the longer branch"), true)
}

func TestRollbackAcrossARotationOfAllReplicaKeys(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d, replicas := startDeployment(t), listReplicaNames(groupNames...)
	flags := "--allow-pause"
	for _, name := range replicas {
		d.runCommand("store backup --genesis genesis.json %[1]s/data %[1]s/backup", name)
		d.runCommand("key rotate %s/node.key", name)
		d.copyFile(name+"/node.key", name+"/both.key")
		flags += " --update " + name + "/node.pub"
	}
	d.waitForLogText("takes effect only when this node restarts", replicas...)
	d.stopNodes(replicas...)
	d.startNodes(replicas...)
	d.waitForAllNodes()
	d.applyChange(flags)
	d.waitForLogText("erased retired keys", replicas...)

	// The backup of a key file may still have the retired key.
	for _, keyFile := range []string{"node.key", "both.key"} {
		d.expectSameChain("the restore with "+keyFile, func() {
			d.stopNodes(replicas...)
			d.destroyDisks(replicas...)
			for _, name := range replicas {
				d.runCommand("store restore --genesis genesis.json %[1]s/backup %[1]s/data", name)
				d.copyFile(name+"/"+keyFile, name+"/node.key")
			}
			d.startNodes(replicas...)
			d.waitForAlarm("missing_blocks", true, replicas...)
			for _, name := range replicas {
				d.stopNodes(name)
				d.runCommand("store import --genesis genesis.json %s/data %s/data", observerName, name)
				d.startNodes(name)
			}
			d.waitForAllNodes()
			d.waitForAlarm("missing_blocks", false, replicas...)
		})
	}
	d.checkLedger()
}
