package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

const exitCodeDamagedStore = 2

func (d *deployment) destroyDisks(names ...string) {
	d.controlNodes((*devnet.Process).KillWithChildren, names...)
	for _, name := range names {
		d.requireSuccess(os.RemoveAll(d.getPath(name + "/data")))
	}
}

// damageBlock overwrites bytes of the first block in a node's data directory.
func (d *deployment) damageBlock(name string) {
	const offset = 100
	segments, err := filepath.Glob(d.getPath(name + "/data/ledger/*.blocks"))
	d.requireSuccess(err)
	file, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
	d.requireSuccess(err)
	_, err = file.WriteAt([]byte("damaged"), offset)
	d.requireSuccess(errors.Join(err, file.Close()))
}

// waitUntilPruned waits until member no longer has the block at height.
func (d *deployment) waitUntilPruned(member string, height uint64) {
	d.Helper()
	d.waitUntil(func() error {
		_, err := d.nodes[member].client.GetBlock(d.Context(), height)
		if code := client.GetStatusCode(err); code != http.StatusGone {
			return fmt.Errorf("block %d of %s has error status %d, expected %d", height, member, code, http.StatusGone)
		}
		return nil
	})
}

func TestRollingRestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(foundingMemberNames...)
	height := d.getHeight()
	replicas := listReplicaNames(groupNames...)
	for index, name := range replicas {
		// Each replica gets SIGTERM at another phase of a round.
		time.Sleep(roundDuration * time.Duration(index) / time.Duration(len(replicas)))
		d.stopNodes(name)
		d.waitForBlocks(2)
		d.startNodes(name)
		d.waitForAllNodes()
	}
	d.logVoidRounds("restart of 9 replicas", height)
	height = d.getHeight()
	d.restartNodes(foundingMemberNames[1:]...)
	d.logVoidRounds("restart of 4 members", height)
	d.checkLedger()
}

func TestDiskLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(foundingMemberNames...)
	d.saveEntry(observerName, "before the backup", "carrier")
	// A backup cannot hold the requests that are accepted after it.
	d.stopLoad("carrier")
	restored := []string{"carrier", "east-1"}
	for _, name := range restored {
		d.runCommand("store backup --genesis genesis.json %[1]s/data %[1]s/backup", name)
	}
	d.applyChange("--cell-count 128 --round-capacity 60")
	d.saveEntry(observerName, "after the backup", "carrier")
	d.destroyDisks(restored...)
	for _, name := range restored {
		d.runCommand("store restore --genesis genesis.json %[1]s/backup %[1]s/data", name)
	}

	d.damageBlock("east-1")
	d.expectExitCode(exitCodeDamagedStore, "store check --genesis genesis.json east-1/data")

	d.startNodes(restored...)
	d.startLoad("carrier")
	d.waitForAllNodes()
	d.expectInbox("carrier", "port: before the backup", "port: after the backup")

	lostGroup := listReplicaNames("north")
	height := d.getHeight()
	d.destroyDisks(lostGroup...)
	d.startNodes(lostGroup...)
	d.waitForAllNodes()
	d.logVoidRounds("loss of every disk of a group", height)
	for _, name := range append(restored, lostGroup...) {
		d.runCommand("store check --genesis genesis.json %s/data", name)
	}
	d.checkLedger()
}

func TestCheckpointAndRetention(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// offlineBlockCount is several segments of a member with retain_blocks = 1.
	const offlineBlockCount = 40
	d := createDeployment(t)
	d.addSettings("terminal", "retain_blocks = 1")
	d.startFoundingNodes()
	d.startLoad(foundingMemberNames...)
	d.waitForBlocks(2)
	d.killNodes("terminal")
	record := d.saveEntry(observerName, "sent while offline", "terminal")

	d.createMember("insurer")
	d.applyChange("--add insurer/node.pub")
	d.runCommand("checkpoint export -o insurer/checkpoint.json %s", d.getAdminFlags("east"))
	d.addSettings("insurer", "checkpoint = 'checkpoint.json'")
	d.saveEntry(observerName, "after the checkpoint", "insurer")
	d.startNodes("insurer")
	d.waitForAllNodes()
	d.waitUntilPruned("insurer", record.Height)
	d.expectInbox("insurer", "port: after the checkpoint")
	d.verifyReceipt("insurer", d.saveEntry("insurer", "joined").ID, "joined")

	// The member catches up with entries in its outbox and a record to receive.
	d.waitForHeight(record.Height + offlineBlockCount)
	d.startNodes("terminal")
	d.waitUntilPruned("terminal", record.Height)
	d.killNodes("terminal")
	d.startNodes("terminal")
	d.waitForAllNodes()
	d.expectInbox("terminal", "port: sent while offline")
	health, err := d.nodes["terminal"].client.GetHealth(d.Context())
	d.requireSuccess(err)
	for _, alarm := range health.Alarms {
		if alarm.Kind == "inbox_gap" {
			t.Error(alarm.Message)
		}
	}

	d.stopNodes("terminal", "customs")
	d.writeFile("terminal/settings.toml", strings.Replace(d.readFile("terminal/settings.toml"), "retain_blocks = 1", "retain_blocks = 0", 1))
	d.addSettings("customs", "retain_blocks = 16")
	d.startNodes("terminal", "customs")
	d.waitUntilPruned("customs", record.Height)
	d.waitUntil(func() error {
		_, err := d.nodes["terminal"].client.GetBlock(d.Context(), 1)
		return err
	})
	d.runCommand("store check --genesis genesis.json terminal/data")
	d.checkLedger()
	d.expectReplacedToken("carrier")
}
