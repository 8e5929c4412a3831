package cli

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestBlockedSenderIsReportedWithoutAnAlarm(parent *testing.T) {
	t := newMemberTest(parent)
	sender := t.cluster.StartNode(1).Client
	expectCountAfterOneRecord := func(expected string) {
		t.Helper()
		must.Get(sender.Submit(t.Context(), client.Submission{Payload: []byte("offer"), Recipients: []string{"member-0"}}))
		t.cluster.SaveQueuedEntries()
		testutil.RequireEqual(t, "count", t.runCommand("inbox --count"), expected)
	}
	expectCountAfterOneRecord("1\n")
	if senders := decodeOutputLines[client.SenderList](t, t.runCommand("inbox senders --json"))[0].Senders; len(senders) != 1 || senders[0].RecordCount != 1 || senders[0].Size < 1024 {
		t.Errorf("senders are %+v, expected member-1 with one record of at least one entry", senders)
	}
	t.expectText(t.runCommand("inbox block"), "No sender is blocked")
	t.expectText(t.runCommand("inbox block member-1"), "member-1 is blocked from height")
	expectCountAfterOneRecord("1\n")
	t.expectText(t.standardError.String(), "has blocked member-1")
	t.expectText(t.runCommand("inbox block member-1 --purge"), "from height 1 on")
	expectCountAfterOneRecord("0\n")
	t.expectText(t.runCommand("inbox unblock member-1"), "No sender is blocked")
	expectCountAfterOneRecord("1\n")
	t.expectText(t.standardError.String(), "had blocked member-1")
	for line, expected := range map[string]string{"member-0": "this member", "nobody": "nobody", "--purge": "NAME is missing"} {
		t.expectExitCode(exitCodeInvalidInput, "inbox block "+line, expected)
	}
}
