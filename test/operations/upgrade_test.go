package operations

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	// The last group of an earlier release decides a block with uncertifiedPayload, logs
	// that payload, and does not sign.
	uncertifiedPayload = "decided but uncertified"
	blockBuilding      = "block, keys = r.buildBlock(h)\n"
	signatureRefusal   = `for _, entry := range block.Entries {
		if r.identity.Self.Group == 2 && string(entry.Payload) == "` + uncertifiedPayload + `" { println(string(entry.Payload)); h.block = block; return }
	}
`
)

// release is an earlier version of the program.
type release struct {
	commit string
	// certifyPath is the source file with blockBuilding.
	certifyPath string
	// refusalText is what its member shows, at logLevel, when current servers refuse it.
	logLevel, refusalText string
	// hasLargeTable is true if its default table ignores the size of the roster.
	hasLargeTable bool
	// hasPacks is true if it packs and cancels records, and ordersRecords if it orders those without an ordering key.
	hasPacks, ordersRecords bool
}

const upgradeAdvice = "upgrade the older of the two programs"

var releases = []release{
	{"edd0bbd", "internal/replica/certify.go", "debug", "tls: no application protocol", true, false, false},
	{"1436264", "internal/server/replica/certify.go", "info", upgradeAdvice, false, true, true},
	{"359ac9d", "internal/server/replica/certify.go", "info", upgradeAdvice, false, true, false},
	{"b02b658", "internal/server/replica/certify.go", "info", upgradeAdvice, false, true, true},
}

// buildProgram builds the release from the repository's history.
func (r release) buildProgram(t *testing.T) string {
	directory := t.TempDir()
	archive, program := filepath.Join(directory, "source.tar"), filepath.Join(directory, "meridian")
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, r.commit).CombinedOutput()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the source of commit %s is unavailable: %v: %s", r.commit, err, output)
	} else if err != nil {
		t.Fatalf("git archive %s: %v: %s", r.commit, err, output)
	}
	testutil.RequireSuccess(t, exec.CommandContext(t.Context(), "tar", "-xf", archive, "-C", directory).Run())
	path := filepath.Join(directory, r.certifyPath)
	testutil.RequireSuccess(t, os.WriteFile(path, []byte(strings.Replace(testutil.ReadFile(t, path), blockBuilding, blockBuilding+signatureRefusal, 1)), 0o600))
	testutil.RunGo(t, "build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", program, "./cmd/meridian")
	return program
}

func (d *deployment) installProgram(program string, names ...string) {
	for _, name := range names {
		d.nodes[name].Command[0] = program
	}
}

func (d *deployment) waitForLogText(text string, names ...string) {
	d.Helper()
	for _, name := range names {
		d.waitUntil(func() error {
			if !strings.Contains(d.readFile(name+"/log"), text) {
				return fmt.Errorf("the log of %s lacks %q", name, text)
			}
			return nil
		})
	}
}

func (d *deployment) hashDataFiles(name string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	d.requireSuccess(fs.WalkDir(os.DirFS(d.directory), name+"/data", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = sha256.Sum256([]byte(d.readFile(path)))
		}
		return err
	}))
	return hashes
}

// expectDisclosure has member disclose a record, and verifies the file offline.
func (d *deployment) expectDisclosure(member string, id ledger.Hash, author, body string) {
	d.Helper()
	path := fmt.Sprintf("%s/%s.json", member, rand.Text())
	d.runCommand("disclose %s --config %s/settings.toml -o %s", id, member, path)
	var proved disclosure.Record
	d.decodeJSON(d.runCommand("verify --genesis genesis.json --json %s", path), &proved)
	record, err := d.nodes[member].client.GetRecord(d.Context(), id)
	d.requireSuccess(err)
	if expected := d.getBlock(record.Height).Time; proved.Author != author || string(proved.Body) != body || !proved.Time.Equal(expected) {
		d.Errorf("the disclosure by %s proves %+v, expected author %s, time %s and body %q", member, proved, author, expected, body)
	}
}

func TestUpgradeContinuesTheChain(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, earlier := range releases {
		t.Run(earlier.commit, earlier.checkUpgrade)
	}
}

func (r release) checkUpgrade(t *testing.T) {
	t.Parallel()
	previous := r.buildProgram(t)
	d, replicas := createDeploymentWith(t, previous, 2*roundDuration), listReplicaNames(groupNames...)
	d.addSettings("terminal", "log_level = '"+r.logLevel+"'")
	d.startFoundingNodes()
	var longBody string
	for len(longBody) < 3*ledger.MaxPayloadSize {
		longBody += rand.Text()
	}
	record := d.saveEntry("carrier", longBody, "customs", "terminal")
	d.runCommand("key rotate customs/node.key")
	d.stopNodes("customs")
	d.startNodes("customs")
	d.applyChange("--update customs/node.pub")
	entry := d.saveEntry(observerName, "before the upgrade")
	receipt, err := d.nodes[observerName].fetchText("/v1/entries/" + entry.ID.String() + "/receipt")
	d.requireSuccess(err)
	d.writeFile("old-receipt.json", receipt)
	d.expectInbox("customs", "carrier: "+longBody)
	oldPage, err := d.nodes["customs"].client.ReadInbox(t.Context(), client.InboxQuery{})
	d.requireSuccess(err)

	var stored *storedOutbox
	if r.hasPacks {
		stored = d.fillOutbox()
	}
	uncertified := d.submitEntry("carrier", uncertifiedPayload)
	lastBodies := d.submitUntilLogged(uncertifiedPayload, "west-1", stored)
	d.waitForLogText(uncertifiedPayload, listReplicaNames("west")...)
	d.waitForLastBlock(replicas...)
	if r.hasPacks {
		stored.requirePartlySaved()
	}
	oldTip := d.getBlock(d.getHeight())
	queued := d.submitEntry("carrier", "queued record", "customs")
	d.submitEntry("forwarder", "queued entry")

	// The member forwarder is upgraded before the servers.
	d.stopNodes("forwarder")
	d.installProgram(executable, "forwarder")
	d.startNodes("forwarder")
	d.waitForLogText(upgradeAdvice, "forwarder")
	d.waitUntil(func() error {
		_, err := d.nodes["forwarder"].fetchStatus()
		return err
	})
	d.runCommand("store backup --genesis genesis.json customs/data customs/backup")

	// The member terminal misses the upgrade.
	upgraded := slices.Concat(replicas, foundingMemberNames[:4])
	d.stopNodes(upgraded...)
	d.executable = executable
	d.runCommand("store restore --genesis genesis.json customs/backup customs/restored")
	for _, name := range upgraded {
		d.runCommand("store check --genesis genesis.json %s/data", name)
	}
	d.installProgram(executable, upgraded...)
	d.startNodes(upgraded...)
	d.waitForHeight(oldTip.Height + 1)
	next := d.getBlock(oldTip.Height + 1)
	testutil.RequireEqual(t, "previous hash of the first new block", next.PreviousHash, oldTip.Hash)
	testutil.RequireEqual(t, "it has the decided entry", slices.ContainsFunc(next.Entries, func(e client.Entry) bool { return e.ID == uncertified.ID }), true)

	r.checkOutdatedMember(d)
	d.stopNodes("terminal")
	d.installProgram(executable, "terminal")
	d.startNodes("terminal")
	d.waitForAllNodes()
	if r.hasLargeTable {
		d.applyChange("")
	}
	if actual, limit := d.getBlock(d.getHeight()).EntryCount, sizing.WithDefaultTable(ledger.DefaultParameters(), len(foundingMemberNames)).GetAttemptCount(); actual > limit {
		t.Errorf("a block after a change without flags has %d entries, expected at most the default of %d", actual, limit)
	}
	for _, name := range foundingMemberNames {
		d.waitForEmptyOutbox(name)
		_, err := d.nodes[name].client.GetBlock(t.Context(), 1)
		d.requireSuccess(err)
	}
	d.expectDecidedRecords(lastBodies, next.Height)
	if r.hasPacks {
		stored.checkUpgraded(r.ordersRecords)
	}
	payloads := slices.DeleteFunc(d.listPayloads(), func(payload string) bool { return len(payload) == ledger.MaxPayloadSize })
	slices.Sort(payloads)
	testutil.RequireEqual(t, "public entries", strings.Join(payloads, ","), "before the upgrade,"+uncertifiedPayload+",queued by an earlier program,queued entry")
	d.expectInbox("customs", "carrier: "+longBody, "carrier: queued record")
	queued, err = d.nodes["carrier"].client.GetEntry(t.Context(), queued.ID, 0)
	d.requireSuccess(err)
	page, err := d.nodes["customs"].client.ReadInbox(t.Context(), client.InboxQuery{After: oldPage.Cursor})
	if err != nil || len(page.Records) != 1 || page.Records[0].ID != getRecordID(queued) {
		t.Errorf("the page after the old cursor is %+v (%v), expected only record %s", page, err, getRecordID(queued))
	}
	d.runCommand("verify --genesis genesis.json old-receipt.json")
	d.verifyReceipt("forwarder", entry.ID, "before the upgrade")
	for _, name := range []string{"carrier", "customs", "terminal"} {
		d.expectDisclosure(name, record.ID, "carrier", longBody)
	}
	d.expectDisclosure("carrier", queued.ID, "carrier", "queued record")

	d.expectRefusedDowngrade(previous, "carrier")
	d.expectRefusedDowngrade(previous, "east-1")
	d.waitForAllNodes()
	d.expectDisclosure("carrier", record.ID, "carrier", longBody)
	d.checkLedger()
}

// checkOutdatedMember submits an entry at terminal, which runs the release among current servers.
func (r release) checkOutdatedMember(d *deployment) {
	d.waitForParticipants(len(foundingMemberNames) - 1)
	d.waitForAlarm("disconnected", true, "terminal")
	d.waitUntil(func() error {
		health, err := d.nodes["terminal"].fetchText("/v1/health")
		if err == nil && !strings.Contains(health+d.readFile("terminal/log"), r.refusalText) {
			return fmt.Errorf("the health and the log of terminal lack %q", r.refusalText)
		}
		return err
	})
	d.submitEntry("terminal", "queued by an earlier program")
	testutil.RequireEqual(d, "servers count version mismatches", d.sumSeries("meridian_version_mismatches_total", listReplicaNames(groupNames...)) > 0, true)
}

// expectRefusedDowngrade requires that program exits on a node's directory and alters no file.
func (d *deployment) expectRefusedDowngrade(program, name string) {
	d.stopNodes(name)
	expected := d.hashDataFiles(name)
	d.executable = program
	output := d.expectExitCode(1, "%s --config %s/settings.toml", d.nodes[name].Command[1], name)
	d.executable = executable
	if !strings.Contains(output, "version") {
		d.Errorf("the previous release printed %q for %s, expected an unknown format version", output, name)
	}
	actual := d.hashDataFiles(name)
	for path, hash := range expected {
		testutil.RequireEqual(d, "hash of "+path, actual[path], hash)
	}
	d.startNodes(name)
}
