package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestCargoClaim(parent *testing.T) {
	t := newMemberTest(parent)
	const message = "EQD+CN+TSTU0000001'NAD+CN+M\xfcller'"
	t.submitText("container;event\r\nTSTU0000001;discharged\r\nTSTU0000002;unrelated\r\n", "--to member-1 --split csv --ordering-field container")
	t.cluster.SaveQueuedEntries()
	status, err := t.cluster.StartNode(2).Client.Submit(t.Context(), client.Submission{Payload: []byte(message), Recipients: []string{"member-0"}})
	t.requireSuccess(err)
	t.cluster.SaveQueuedEntries()
	savedTime := t.cluster.Chain.Tip.GetTime()
	date := savedTime.Format(time.DateOnly)
	t.expectText(t.runCommand("search tstu0000001"), "To member-1", `"event":"discharged"`, "From member-2, "+savedTime.Format(time.RFC3339))
	for _, line := range []string{"inbox", "search müller", "export", "export records --format csv", "show " + status.ID.String(), "search --newest-first --limit 1"} {
		t.expectText(t.runCommand("%s", line), `\xfcller`, date)
	}
	testutil.RequireEqual(t, "exact body", t.runCommand("show -o - %s", status.ID), message)
	for line, expected := range map[string]string{
		"search --until " + date: "3\n", "search --since 2999-01-01": "0\n", "search --direction sent": "2\n", "outbox --query unrelated": "1\n", "inbox --counterparty member-1": "0\n",
	} {
		testutil.RequireEqual(t, line, t.runCommand("%s --count", line), expected)
	}

	t.runCommand("disclose --query TSTU0000001 -o claim.json")
	t.expectText(t.runCommand("verify --genesis genesis.json claim.json"), "Records: 2", "From member-0", `M\xfcller`)
	t.standardInput = "\ufeff" + strings.ReplaceAll(t.readFile("claim.json"), "\n", "\r\n")
	records := decodeOutputLines[client.Record](t, t.runCommand("verify --genesis genesis.json --json -"))
	if len(records) != 2 || records[1].Author != "member-2" || string(records[1].Body) != message || !records[1].Time.Equal(savedTime) {
		t.Errorf("disclosed records are %+v", records)
	}
	t.standardInput = strings.TrimRight(t.readFile("claim.json"), "}\n")
	if output := t.expectFailure("verify --genesis genesis.json --json -", "invalid disclosure"); strings.Contains(output, "author") {
		t.Errorf("a truncated disclosure printed %s", output)
	}
}

func TestCancelCommand(parent *testing.T) {
	t := newMemberTest(parent)
	savedID := t.submitText("first", "--to member-1")
	t.cluster.SaveQueuedEntries()
	id := t.submitText("second", "--to member-1")
	t.expectText(t.runCommand("outbox --state queued"), id, "To member-1", "queued: ", "second")
	t.expectText(t.expectExitCode(exitCodeRefused, "cancel "+savedID+" "+id, savedID+" is not cancelled"), id+" cancelled")
	for _, line := range []string{"status --wait " + id, "receipt " + id, "submit --to member-1"} {
		t.expectExitCode(exitCodeRefused, line, "is cancelled")
	}
}

func TestNoCommandSucceedsWithTruncatedOutput(parent *testing.T) {
	t := newMemberTest(parent)
	t.submitText("gate in", "--to member-0")
	t.cluster.SaveQueuedEntries()
	t.runCommand("search")
	t.node.EditHealth(func(h *public.Health) {
		h.IsCatchingUp, h.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	for _, line := range []string{"export inbox", "export records", "export entries", "inbox", "search --count", "roster", "disclose --query gate"} {
		t.expectExitCode(exitCodeIncomplete, line+" --timeout 50ms", "has elapsed")
		t.runCommand("%s --stale", line)
	}
	t.expectExitCode(exitCodeAlarm, "outbox", "may be missing")
	t.runCommand("outbox --stale")
}

func TestExportOfEntriesReportsTheHeightsThatTheNodeLacks(parent *testing.T) {
	t := newMemberTest(parent)
	t.cluster.PublishBlock(t.cluster.Chain.AppendBlock())
	t.cluster.Checkpoint = must.Get(t.node.Client.GetCheckpoint(t.Context()))
	line := "export entries --token-file api.token --url " + t.cluster.StartNode(1).Server.URL
	t.cluster.PublishBlock(t.cluster.Chain.AppendBlock())
	t.expectExitCode(exitCodeAlarm, line, "does not retain heights 1 to 1")
	t.runCommand("%s --from-height 2", line)
}

func TestFollowedInboxWithALimitReportsOmissions(parent *testing.T) {
	t := newMemberTest(parent)
	t.submitText("skipped", "--to member-1")
	t.cluster.SaveQueuedEntries()
	t.cluster.Checkpoint = must.Get(t.node.Client.GetCheckpoint(t.Context()))
	line := "inbox --follow --limit 1 --token-file api.token --url " + t.cluster.StartNode(1).Server.URL
	t.submitText("received", "--to member-1")
	t.cluster.SaveQueuedEntries()
	t.expectExitCode(exitCodeAlarm, line, "may be missing")
}

func TestUntilInYearOneIsRefused(parent *testing.T) {
	newMemberTest(parent).expectExitCode(exitCodeLeak, "search --until 0001-01-01T00:00:00Z", "after 0001-01-01")
}

func TestProofsForATrustedCheckpoint(parent *testing.T) {
	t := newMemberTest(parent)
	t.cluster.PublishBlock(t.cluster.Chain.AppendChange(&ledger.Change{Revoke: []string{"member-5"}}))
	t.requireSuccess(config.SaveDocument("checkpoint.json", t.cluster.Chain.GetCheckpoint(1)))
	id := t.submitText("gate in", "--to member-1")
	t.cluster.SaveQueuedEntries()
	for _, line := range []string{"receipt " + id, "receipt --prove-authorship " + id, "disclose " + id, "disclose --query gate"} {
		t.standardInput = t.runCommand("%s --trusted-height 1", line)
		testutil.RequireEqual(t, line+" has a change", strings.Contains(t.standardInput, `"change"`), false)
		t.expectText(t.runCommand("verify --genesis genesis.json --trusted-checkpoint checkpoint.json -"), "is valid", "configuration 1")
		t.expectFailure("verify --genesis genesis.json -", "pass the checkpoint for which the proof was made")
	}
}

// pausingOutput calls pause before its first write.
type pausingOutput struct {
	strings.Builder
	pause func()
}

func (o *pausingOutput) Write(data []byte) (int, error) {
	if o.Len() == 0 {
		o.pause()
	}
	return o.Builder.Write(data)
}

func TestDisclosureSurvivesAReaderThatPausesUntilTheNodeDisconnects(parent *testing.T) {
	t := newMemberTest(parent)
	var lines strings.Builder
	for index := range 200 { // The disclosure exceeds the buffers of both sockets.
		fmt.Fprintf(&lines, `{"index":%d,"note":%q}`+"\n", index, strings.Repeat("berth ", 10_000))
	}
	t.submitText(lines.String(), "--to member-1 --split jsonl")
	t.cluster.SaveQueuedEntries()
	root, output := newRootCommand(), &pausingOutput{pause: t.node.Server.CloseClientConnections}
	root.SetArgs([]string{"disclose", "--query", "berth"})
	root.SetOut(output)
	t.requireSuccess(root.ExecuteContext(t.Context()))
	testutil.RequireEqual(t, "the output is complete", strings.HasSuffix(output.String(), `"record_count":200}`+"\n"), true)
}
