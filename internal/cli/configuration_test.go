package cli

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRosterGrowsThroughPendingMembers(parent *testing.T) {
	t, endpoint := newOperatorTest(parent), &mockAdminEndpoint{savedStatus: http.StatusAccepted}
	online := t.startEndpoint(endpoint)
	names := strings.Split("a b c d e f g h i j", " ")
	t.requireSuccess(os.Mkdir("members", 0o700))
	for _, name := range names {
		t.runCommand("key generate member members/%[1]s.key --name %[1]s", name)
	}
	t.proposeAndSign("admit.json", "--add members", online)
	t.runCommand("change submit admit.json %s", online)
	fingerprint := t.loadIdentity("members/a.pub").Fingerprint().String()
	t.expectText(t.runCommand("configuration show %s", online), "Configuration: 1,", "6 active, of which a round needs 4",
		"--cell-count=128", "member a "+fingerprint+" pending")

	t.expectFailure("configuration absent"+online, "does not know which members are connected")
	t.expectFailure("change propose x.json --activate a --genesis genesis.json", "pass --admin")
	endpoint.setPresence(&admin.Presence{})
	t.expectFailure("configuration absent"+online, "has configuration 0, expected 1")
	endpoint.setPresence(&admin.Presence{ConfigurationSequence: 1})
	t.expectFailure("change propose x.json --activate-connected"+online, "no pending member is connected")
	t.expectFailure("change propose x.json --activate member-0"+online, `cannot activate "member-0"`)
	t.expectFailure("change propose x.json --activate "+strings.Join(names, ",")+online, "needs 9 members and 6 are connected")

	endpoint.setPresence(&admin.Presence{Round: 7, ConfigurationSequence: 1, Absent: []string{"member-3"}, ConnectedPending: names[:9]})
	t.expectText(t.runCommand("configuration absent %s", online), "Round 7 lacked 1 of 6", "absent member-3", "pending, connected i pending, not connected j")
	t.proposeAndSign("activate.json", "--activate-connected", online)
	t.runCommand("change submit activate.json %s", online)
	t.runCommand("checkpoint export %s", online)
	const offline = "--genesis genesis.json --checkpoint checkpoint.json"
	t.expectText(t.runCommand("configuration show --json %s", offline), `"active_member_count":15`, `"cell_count":128`, `"round_capacity":140`)
	t.expectText(t.runCommand("configuration history %s", offline), "Changes up to height 2: 2", "+ member a "+fingerprint,
		"Saved at: height 2, 2026-01-01T00:00:01Z", "Active members: 6 to 15", "+ activation i", "--round-capacity=140")
	t.expectFailure("configuration show --genesis genesis.json", "[admin checkpoint]")
	t.expectFailure("configuration show --genesis genesis.json --admin=", "--admin is empty")
}

func TestOneMemberIsActiveAtOnceIfRoundsDoNotDependOnIt(parent *testing.T) {
	t, endpoint := newOperatorTest(parent), &mockAdminEndpoint{savedStatus: http.StatusAccepted}
	online := t.startEndpoint(endpoint)
	t.runCommand("key generate member insurer.key --name insurer")
	endpoint.setPresence(&admin.Presence{Absent: []string{"member-0"}})
	t.expectText(t.runCommand("change propose 1.json --add insurer.pub %s", online), "Active members: 6 to 7")
	t.expectText(t.runCommand("change propose 2.json --add insurer.pub --pending %s", online), "Active members: 6 to 6")
	endpoint.setPresence(&admin.Presence{Absent: []string{"member-0", "member-1"}})
	t.expectText(t.runCommand("change propose 3.json --add insurer.pub %s", online), "Active members: 6 to 6", "--activate-connected")
	t.expectFailure("change propose 4.json --revoke member-2,member-3"+online, "needs 3 members and 2 are connected")

	t.proposeAndSign("table.json", "--cell-count 128", online)
	t.runCommand("change submit table.json %s", online)
	if output := t.runCommand("change propose 5.json --add insurer.pub %s", online); strings.Contains(output, "parameters") {
		t.Errorf("a table that the operators chose was replaced:\n%s", output)
	}
}

func TestKeyPruneErasesOnlyReplacedKeys(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	t.runCommand("key export operator operator-0.key --name group-0")
	t.runCommand("key rotate operator-0.key")
	expected := t.loadIdentity("operator-0.pub").PublicKey
	t.expectText(t.runCommand("key prune operator-0.key %s", online), "Erased keys: 0")
	t.proposeAndSign("rotate.json", "--update operator-0.pub", online)
	t.runCommand("change submit rotate.json %s", online)
	t.runCommand("key rotate operator-0.key")
	t.expectText(t.runCommand("key prune operator-0.key %s", online), "Erased keys: 1")
	keyring, err := config.LoadKeyring("operator-0.key")
	t.requireSuccess(err)
	testutil.RequireEqual(t, "key count", len(keyring.SigningKeys), 2)
	testutil.RequireEqual(t, "oldest key", ledger.GetPublicKey(keyring.SigningKeys[0]), expected)

	t.runCommand("key generate member port.key --name port")
	t.expectFailure("key prune port.key"+online, "a member's key file")
	t.requireSuccess(os.Chmod("port.key", 0o644))
	t.expectFailure("key rotate port.key", "mode 0644, which gives every user access")
	t.requireSuccess(os.Chmod("port.key", 0o640))
	t.runCommand("key rotate port.key")
}

func TestRetiredKeyCannotReturn(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	for _, name := range []string{"retired", "current"} {
		t.runCommand("key generate group %s.key --name group-0", name)
		t.proposeAndSign(name+".json", "--update "+name+".pub", online)
		t.runCommand("change submit %s.json %s", name, online)
	}
	t.expectFailure("change propose return.json --allow-pause --update retired.pub"+online, "used before")
}

func TestRetiredMemberKeyCannotReturn(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	for index, name := range []string{"admitted", "rotated", "current"} {
		t.runCommand("key generate member %s.key --name insurer", name)
		t.proposeAndSign(name+".json", []string{"--add ", "--update "}[min(index, 1)]+name+".pub", online)
		t.runCommand("change submit %s.json %s", name, online)
	}
	for _, name := range []string{"admitted", "rotated"} {
		t.expectFailure("change propose return.json --allow-pause --update "+name+".pub"+online, "used before")
		t.requireSuccess(os.Remove(name + ".pub"))
		t.runCommand("key export member %s.key --name other", name)
		t.expectFailure("change propose return.json --add "+name+".pub"+online, "used before")
	}
}

func TestServerNeedsANewKeyForAnotherRole(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	const identity = "extra.key --name extra --group group-0 --address 127.0.0.1:7400"
	t.runCommand("key generate replica " + identity)
	t.proposeAndSign("add.json", "--add extra.pub", online)
	t.runCommand("change submit add.json %s", online)
	t.requireSuccess(os.Remove("extra.pub"))
	t.runCommand("key export worker " + identity)
	t.expectFailure("change propose role.json --remove-server extra --add extra.pub"+online, "needs a new key")
}
