package cli

import (
	"net/http"
	"os"
	"testing"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/ledger"
)

func (t *operatorTest) loadIdentity(path string) ceremony.Identity {
	t.Helper()
	identity, err := ceremony.LoadIdentity(path)
	t.requireSuccess(err)
	return identity
}

func TestEveryKindOfChange(parent *testing.T) {
	t, endpoint := newOperatorTest(parent), &mockAdminEndpoint{savedStatus: http.StatusAccepted}
	online := t.startEndpoint(endpoint)
	expected := endpoint.getConfiguration().Clone()
	generateServer := func(role, name, group string) ledger.Server {
		t.runCommand("key generate %s %[2]s.key --name %[2]s --address %[2]s.example:7000 --group %s", role, name, group)
		return ledger.Server{Name: name, Address: name + ".example:7000", PublicKey: t.loadIdentity(name + ".pub").PublicKey}
	}
	loadInsurer := func() ledger.Member {
		identity := t.loadIdentity("insurer.pub")
		return ledger.Member{Name: "insurer", PublicKey: identity.PublicKey, SealKey: identity.SealKey}
	}
	checkConfiguration := func() {
		t.Helper()
		expected.Sequence++
		if actual := endpoint.getConfiguration(); actual.Hash() != expected.Clone().Hash() {
			t.Fatalf("configuration is %+v, expected %+v", actual, expected)
		}
	}

	t.runCommand("key generate member insurer.key --name insurer")
	t.runCommand("key export operator operator-1.key --name group-1")
	t.runCommand("key rotate operator-1.key")
	expected.Members = append(expected.Members, loadInsurer())
	expected.Members[1].Revoked = true
	expected.Groups[1].OperatorKey = t.loadIdentity("operator-1.pub").PublicKey
	expected.Groups[1].Replicas = append(expected.Groups[1].Replicas, generateServer("replica", "fourth", "group-1"))
	expected.Groups[2].Workers = append(expected.Groups[2].Workers, generateServer("worker", "second", "group-2"))
	expected.Parameters.CellCount = 128
	t.proposeAndSign("first.json", "--add insurer.pub --revoke member-1 --update operator-1.pub --add fourth.pub --add second.pub --cell-count 128", online)
	t.expectText(t.runCommand("change show first.json %s", online), "Missing signatures: (none)", "+ member insurer", "- member member-1",
		"- operator group-1", "+ operator group-1", "+ replica fourth group-1", "+ worker second group-2", "--cell-count=181", "--cell-count=128")
	t.expectText(t.runCommand("change submit first.json %s", online), "saved at height 1")
	checkConfiguration()

	t.runCommand("checkpoint export %s", online)
	t.runCommand("key rotate insurer.key")
	t.runCommand("key generate group group.key --name group-2")
	expected.Members[6] = loadInsurer()
	expected.Groups[0].Workers = nil
	expected.Groups[0].Replicas[0] = generateServer("replica", "replacement", "group-0")
	expected.Groups[1].Replicas = expected.Groups[1].Replicas[1:]
	expected.Groups[2].Replicas[1] = generateServer("replica", "server-2-1", "group-2")
	expected.Groups[2].EncryptionKey = t.loadIdentity("group.pub").EncryptionKey
	expected.Parameters.ProjectionCount = 3
	t.proposeAndSign("second.json", "--update insurer.pub --update group.pub --update server-2-1.pub --projection-count 3 "+
		"--remove-server server-0-3,server-0-0,server-1-0 --add replacement.pub", "--genesis genesis.json --checkpoint checkpoint.json")
	t.expectFailure("change show second.json --genesis genesis.json", "current --checkpoint")
	t.expectText(t.runCommand("change submit second.json --json %s", online), `"height":2`)
	t.expectText(t.runCommand("change submit first.json %s", online), "saved at height 1")
	t.expectText(t.runCommand("checkpoint export %s", online), "height 2, configuration 2")
	checkConfiguration()

	t.requireSuccess(config.SaveGenesis("genesis.json", ledgertest.New(ledgertest.Options{Seed: 1}).Genesis))
	t.expectFailure("checkpoint export"+online, "does not match the genesis")
}

func TestInvalidProposalsWriteNothing(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(new(mockAdminEndpoint))
	t.runCommand("key generate replica a.key --name a --group group-0 --address a.example:1")
	t.runCommand("key generate replica b.key --name b --group group-0 --address b.example:1")
	t.runCommand("key generate worker c.key --name c --group west --address c.example:1")
	t.runCommand("key export operator operator-0.key --name group-0")
	t.requireSuccess(os.Mkdir("members", 0o700))
	t.expectFailure("change propose change.json --add members"+online, "no *.pub file")
	for index := range 6 {
		t.runCommand("key generate member members/%[1]d.key --name member-%[1]d", index)
	}
	for flags, expectedText := range map[string]string{
		"--projection-count 2 --cell-count 181 --round-capacity 80": "no effect",
		"--revoke absent":                     `cannot revoke "absent"`,
		"--remove-server absent":              `cannot remove "absent"`,
		"--remove-server server-0-0":          "replica count is 2",
		"--update a.pub":                      `cannot update replica "a"`,
		"--update operator-0.pub":             "already matches",
		"--add operator-0.pub":                "can only be updated",
		"--add c.pub":                         `group "west"`,
		"--cell-count 4096":                   "cell_count is 8192",
		"--cell-count 130":                    "expected a multiple of 8",
		"--member-rate 20":                    "needs --peak-rate",
		"--peak-rate 5 --member-rate 6":       "member rate <= peak rate",
		"--peak-rate 400 --round-duration 1s": "needs more than 640 attempts",
		"--update members":                    "a round needs 4 members",
		"--round-duration 1ms":                "round_duration is 1ms",
		"--remove-server server-0-0,server-0-1 --add a.pub --add b.pub": "keeps 1 unchanged",
	} {
		t.expectFailure("change propose change.json "+flags+online, expectedText)
	}
	t.expectText(t.runCommand("change propose change.json --update members --allow-pause %s", online), "Warning")
	t.expectFailure("change sign change.json --key operator-0.key"+online, "--allow-pause")
	t.expectFailure("change sign change.json --allow-pause --key a.key"+online, "no operator key")
	t.expectText(t.runCommand("change show change.json --json %s", online), `"missing_signatures":["group-0","group-1","group-2"]`)
	t.expectFailure("change propose a.key --revoke member-0"+online, "already exists")
	t.expectFailure("checkpoint export -o a.key"+online, "is not a checkpoint")
	t.expectFailure("checkpoint export"+online, "has no checkpoint")
}

func TestChangeThatExceedsCapacitySaysSo(parent *testing.T) {
	t, endpoint := newOperatorTest(parent), &mockAdminEndpoint{savedStatus: http.StatusAccepted}
	endpoint.servers.Servers = []server.Report{
		{Name: "server-1-2", Load: &protocol.ServerLoad{LinkRate: 1e6 / 8, ResourceUse: protocol.ResourceUse{CoreCount: 4}}},
		{Name: "server-2-0", Load: &protocol.ServerLoad{ResourceUse: protocol.ResourceUse{CoreCount: 2, BusyMillicores: 1399}}},
	}
	online := t.startEndpoint(endpoint)
	warnings := []string{"exceeds capacity", "of the 1 Mbit/s link of server-1-2", "of the 2 cores of server-2-0"}
	t.expectText(t.runCommand("change propose faster.json --round-duration 500ms --projection-count 2 --cell-count 181 --round-capacity 80 %s", online), warnings...)
	for index := range ledger.GroupCount {
		t.expectText(t.runCommand("change sign faster.json --key operator-%d.key %s", index, online), warnings...)
	}
	t.runCommand("change submit faster.json %s", online)
	t.expectText(t.standardError.String(), warnings...)
	t.expectText(t.runCommand("change propose slower.json --round-duration 600ms --projection-count 2 --cell-count 181 --round-capacity 80 --json %s", online), `"capacity_risks":[]`)
}

func TestChangeSubmitMergesSignaturesAndRetries(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{
		discardStatuses: []int{http.StatusBadRequest, http.StatusAccepted, http.StatusServiceUnavailable},
		savedStatus:     http.StatusBadRequest, // as if an earlier post had just been saved
	})
	for index := range ledger.GroupCount {
		t.runCommand("change propose %d.json --revoke member-0 %s", index, online)
		t.runCommand("change sign %[1]d.json --key operator-%[1]d.key %s", index, online)
	}
	t.proposeAndSign("other.json", "--revoke member-1", online)
	t.expectFailure("change submit 0.json 2.json"+online, `operator of group "group-1"`)
	t.expectFailure("change submit 0.json other.json"+online, "different changes")
	t.expectFailure("change submit 0.json 1.json 2.json"+online, "injected failure")
	t.expectText(t.runCommand("change submit 0.json 1.json 2.json %s", online), "saved at height 1")
	t.expectFailure("change submit other.json"+online, "another change was saved at height 1")
}

func TestChangeSubmitTimesOutWithoutBlock(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{discardStatuses: []int{http.StatusAccepted, http.StatusAccepted}})
	t.proposeAndSign("change.json", "--revoke member-1", online)
	t.expectFailure("change submit change.json --timeout 100ms"+online, "submitting it again is safe")
}
