package operations

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// getAdminFlags selects the replica of group that no test removes.
func (d *deployment) getAdminFlags(group string) string {
	return "--genesis genesis.json --admin " + d.nodes[group+"-3"].httpAddress
}

// saveChange proposes a change, and returns the result of saveProposal.
func (d *deployment) saveChange(flags string) uint64 {
	d.Helper()
	d.sequence++
	proposal := fmt.Sprintf("change-%d.json", d.sequence)
	d.runCommand("change propose %s %s %s", proposal, d.getAdminFlags("north"), flags)
	return d.saveProposal(proposal, strings.Contains(flags, "--allow-pause"))
}

// saveProposal has each operator sign a copy against its own replica, and submits the copies.
// It returns the height of the change.
func (d *deployment) saveProposal(proposal string, isPauseAllowed bool) uint64 {
	d.Helper()
	var copies []string
	for _, group := range groupNames {
		if len(copies) == len(groupNames)-1 {
			if output := d.expectExitCode(1, "change submit %s %s", strings.Join(copies, " "), d.getAdminFlags(group)); !strings.Contains(output, "signature") {
				d.Fatalf("submission with 2 signatures printed %q, expected a missing signature", output)
			}
		}
		signedCopy := group + "/" + proposal
		d.copyFile(proposal, signedCopy)
		d.runCommand("change sign %s --key %s/operator.key --allow-pause=%t %s", signedCopy, group, isPauseAllowed, d.getAdminFlags(group))
		copies = append(copies, signedCopy)
	}
	var result struct{ Height uint64 }
	d.decodeJSON(d.runCommand("change submit %s --json --timeout %v %s", strings.Join(copies, " "), timeoutRounds*roundDuration, d.getAdminFlags("west")), &result)
	return result.Height
}

// applyChange saves a change, stops the nodes that it removes, and waits until all
// others take part under the new configuration.
func (d *deployment) applyChange(flags string, removedNodes ...string) {
	d.Helper()
	height := d.saveChange(flags)
	d.waitForHeight(height + 2)
	d.stopNodes(removedNodes...)
	d.waitForAllNodes()
	d.logVoidRounds(flags, height-1)
}

// verifyReceipt checks member's receipt for an entry offline, and an altered copy.
func (d *deployment) verifyReceipt(member string, id ledger.Hash, payload string) {
	d.Helper()
	receipt, err := d.nodes[member].fetchText("/v1/entries/" + id.String() + "/receipt")
	d.requireSuccess(err)
	d.writeFile("receipt.json", receipt)
	d.runCommand("verify --genesis genesis.json receipt.json")
	encode := base64.StdEncoding.EncodeToString
	d.writeFile("receipt.json", strings.Replace(receipt, encode([]byte(payload)), encode([]byte(strings.ToUpper(payload))), 1))
	d.expectExitCode(1, "verify --genesis genesis.json receipt.json")
}

func TestMemberAndParameterChanges(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(observerName, "carrier", "customs", "terminal")
	first := d.saveEntry(observerName, "before all changes")
	d.saveEntry(observerName, "old key", "carrier")
	d.killNodes("terminal")

	d.createMember("insurer")
	d.startNodes("insurer")
	d.applyChange("--add insurer/node.pub")
	d.saveEntry("insurer", "admitted", "terminal")

	height := d.saveChange("--revoke forwarder")
	// The node accepts entries until it has the change's block, but saves none.
	d.waitUntil(func() error {
		_, err := d.nodes["forwarder"].client.Submit(d.Context(), client.Submission{Payload: []byte("revoked"), IsPublic: true})
		if code := client.GetStatusCode(err); code != http.StatusForbidden {
			return fmt.Errorf("the entry of a revoked member has error status %d, expected %d", code, http.StatusForbidden)
		}
		return nil
	})
	d.waitForParticipants(4)
	d.waitForBlocks(4)
	d.logVoidRounds("--revoke forwarder", height-1)
	d.stopNodes("forwarder")

	d.runCommand("key rotate carrier/node.key")
	d.restartNodes("carrier")
	d.applyChange("--update carrier/node.pub")
	d.saveEntry(observerName, "new key", "carrier")
	d.saveEntry("carrier", "rotated", "terminal")
	d.expectInbox("carrier", "port: old key", "port: new key")

	d.copyFile("north/operator.key", "retired.key")
	d.runCommand("key rotate north/operator.key")
	d.applyChange("--update north/operator.pub")
	d.runCommand("change propose unsigned.json --round-capacity 30 %s", d.getAdminFlags("north"))
	d.expectExitCode(1, "change sign unsigned.json --key retired.key %s", d.getAdminFlags("north"))

	if output := d.expectExitCode(1, "change propose large.json --projection-count 3 --cell-count 1024 --round-capacity 120 %s", d.getAdminFlags("north")); !strings.Contains(output, "projection_count * cell_count is 3072") {
		t.Errorf("a table beyond the limits printed %q, expected the limit", output)
	}
	d.applyChange("--projection-count 3 --cell-count 64 --round-capacity 40")
	d.applyChange("--projection-count 2 --cell-count 64 --write-count 2 --round-capacity 20")
	d.applyChange(fmt.Sprint("--round-duration ", 2*roundDuration))
	d.applyChange(fmt.Sprint("--round-duration ", roundDuration*4/5))

	last := d.saveEntry(observerName, "after all changes")
	d.startNodes("terminal")
	d.waitForAllNodes()
	d.expectInbox("terminal", "insurer: admitted", "carrier: rotated")
	d.verifyReceipt("terminal", first.ID, "before all changes")
	d.verifyReceipt("terminal", last.ID, "after all changes")
	d.checkLedger()
	if slices.Contains(d.listPayloads(), "revoked") {
		t.Error("the ledger has an entry that a member submitted after its revocation")
	}
}

// checkUnusedKeyIsKept rotates a server's key twice, and applies the two changes in reverse order.
func (d *deployment) checkUnusedKeyIsKept(name string) {
	keyPath := name + "/node.key"
	d.runCommand("key rotate %s", keyPath)
	d.copyFile(name+"/node.pub", name+"/middle.pub")
	d.runCommand("key rotate %s", keyPath)
	d.restartNodes(name)
	for index, publicName := range []string{"node.pub", "middle.pub"} {
		d.applyChange("--update " + name + "/" + publicName)
		d.waitUntil(func() error {
			keyring, err := config.LoadKeyring(d.getPath(keyPath))
			if expected := 2 - index; err == nil && len(keyring.SigningKeys) != expected {
				err = fmt.Errorf("%s has %d keys after the change to %s, expected %d", keyPath, len(keyring.SigningKeys), publicName, expected)
			}
			return err
		})
	}
	d.restartNodes(name)
}

func TestServerChanges(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(foundingMemberNames...)
	d.waitForBlocks(2)
	d.killNodes("terminal")
	startServer := func(role, name string) string {
		d.createServer(role, name)
		d.startNodes(name)
		return "--add " + name + "/node.pub"
	}

	d.applyChange(startServer("worker", "west-worker1"))
	d.applyChange(startServer("worker", "west-worker2")+" --remove-server west-worker1", "west-worker1")
	d.checkUnusedKeyIsKept("west-worker2")
	d.createServer("worker", "west-offline")
	d.applyChange("--add west-offline/node.pub")
	d.applyChange("--remove-server west-worker2", "west-worker2")
	d.applyChange("--remove-server west-offline")

	// The first replica of a group is its aggregator.
	d.applyChange(startServer("replica", "north-4"))
	d.applyChange("--remove-server north-1", "north-1")
	d.applyChange(startServer("replica", "east-4")+" --remove-server east-1", "east-1")
	d.killNodes("east-2")
	d.waitForAllNodes()
	d.applyChange(startServer("replica", "east-5") + " --remove-server east-2")
	d.createServer("replica", "north-offline")
	d.applyChange("--add north-offline/node.pub")
	d.applyChange("--remove-server north-offline")

	d.runCommand("key rotate west-1/node.key")
	d.runCommand("key rotate west/group.key")
	d.restartNodes(listReplicaNames("west")...)
	d.applyChange("--update west-1/node.pub")
	d.applyChange("--update west/group.pub")
	d.waitUntil(func() error {
		keyring, err := config.LoadKeyring(d.getPath("west-1/node.key"), d.getPath("west/group.key"))
		if err == nil && (len(keyring.SigningKeys) != 1 || len(keyring.GroupKeys) != 1) {
			err = fmt.Errorf("west-1 has %d signing keys and %d group keys, expected only those in force", len(keyring.SigningKeys), len(keyring.GroupKeys))
		}
		return err
	})
	d.restartNodes("west-1")

	last := d.saveEntry(observerName, "after all changes")
	d.startNodes("terminal")
	d.waitForAllNodes()
	d.verifyReceipt("terminal", last.ID, "after all changes")
	d.checkLedger()
	d.runCommand("store check --genesis genesis.json east-5/data")
}

func TestBootstrapAfterAllReplicasMoved(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(foundingMemberNames...)
	d.waitForBlocks(2)
	d.killNodes("terminal")
	for _, suffix := range []string{"-1", "-2", "-3"} {
		var names, flags []string
		for _, group := range groupNames {
			name, address := group+suffix, d.reserveAddress()
			d.runCommand("key export replica %[1]s/node.key --name %[1]s --group %s --address %s", name, group, address)
			d.writeFile(name+"/settings.toml", strings.Replace(d.readFile(name+"/settings.toml"), d.nodes[name].listenAddress, address, 1))
			d.nodes[name].listenAddress = address
			names, flags = append(names, name), append(flags, "--update "+name+"/node.pub")
		}
		height := d.saveChange(strings.Join(flags, " "))
		d.stopNodes(names...)
		d.startNodes(names...)
		d.waitForAllNodes()
		d.logVoidRounds(fmt.Sprint("move of ", names), height-1)
	}
	d.addSettings("terminal", "bootstrap_addresses = ['"+d.nodes["west-1"].listenAddress+"']")
	d.startNodes("terminal")
	d.waitForAllNodes()
	d.checkLedger()
}
