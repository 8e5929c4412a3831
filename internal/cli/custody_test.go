package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestEvidenceOfAHandoverIncludesItsAcknowledgementAndItsRetraction(parent *testing.T) {
	t := newMemberTest(parent)
	trucker := t.cluster.StartNode(1).Client
	handoverID := t.submitText("gate out of TSTU 410023-7", "--to member-1 --subject TSTU4100237 --hands-to member-1")
	t.cluster.SaveQueuedEntries()
	t.expectText(t.runCommand("custody tstu4100237"), "held by member-0", "From member-0 to member-1", "unacknowledged")

	reply := client.Submission{Payload: []byte("accepted"), Recipients: []string{"member-0"}, Fields: client.Fields{Corrects: must.Get(ledger.ParseHash(handoverID))}}
	_, err := trucker.Submit(t.Context(), reply)
	testutil.RequireErrorContains(t, err, "only its author can correct")
	reply.Fields = client.Fields{Acknowledges: reply.Corrects}
	replyID := must.Get(trucker.Submit(t.Context(), reply)).ID.String()
	t.cluster.SaveQueuedEntries()
	acceptedTime := t.cluster.Chain.Tip.GetTime().Format(time.RFC3339Nano)
	retractionID := t.submitText("wrong truck", "--to member-1 --corrects "+handoverID)
	t.submitText("unrelated", "--to member-1 --subject TSTU4100238")
	t.cluster.SaveQueuedEntries()

	t.expectText(t.runCommand("custody TSTU4100237 --at %s", acceptedTime), "held by member-1", "Acknowledged by record "+replyID)
	t.expectText(t.runCommand("custody TSTU4100237"), "No hand-over", "Corrected by record "+retractionID)
	links := []string{"Subject: TSTU4100237", "Acknowledged by member-1 in record " + replyID, "corrected by its author in record " + retractionID, "Corrects record " + handoverID}
	for _, filter := range []string{"--query TSTU4100237", "--subject TSTU410023-7", "--query " + handoverID} {
		t.expectText(t.runCommand("search %s", filter), links...)
		for line, expected := range map[string]string{"search": "3\n", "search --counterparty member-1": "3\n", "search --direction sent": "2\n", "inbox": "1\n"} {
			testutil.RequireEqual(t, line+" "+filter, t.runCommand("%s %s --count", line, filter), expected)
		}
		t.standardInput = t.runCommand("disclose %s", filter)
		t.expectText(t.runCommand("verify --genesis genesis.json -"), append(links, "Records: 3")...)
	}
	t.expectExitCode(exitCodeAlarm, "disclose --subject TSTU4100237 --until "+acceptedTime, "the first is "+retractionID)
	t.runCommand("disclose %s", handoverID)
	t.expectText(t.standardError.String(), "corrected this record in "+retractionID)
}

func TestOneTextAcknowledgesSeveralRecords(parent *testing.T) {
	t := newMemberTest(parent)
	for _, subject := range []string{"TSTU0000001", "TSTU0000002"} {
		id := t.submitText("gate out", "--to member-1 --subject "+subject)
		replyID := t.submitText("Seal intact", "--to member-1 --acknowledges "+id)
		testutil.RequireEqual(t, "ID of a repetition", t.submitText("Seal intact", "--to member-1 --acknowledges "+id), replyID)
	}
	testutil.RequireEqual(t, "submissions", t.runCommand("outbox --count"), "4\n")
}

func TestBrokenEventIsPostedWithANotice(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("event.json", `{"eventID":"e1","equipmentReference":"TSTU0000001",}`)
	t.runCommand("submit --to member-1 event.json")
	t.expectText(t.standardError.String(), "event.json is not valid JSON")
}

func TestInvalidFieldsPostNothing(parent *testing.T) {
	t := newMemberTest(parent)
	publicID := t.submitText("notice", "--public")
	t.standardInput = "text"
	for flags, expected := range map[string]string{
		"--to member-1 --acknowledges " + ledger.Hash{1}.String(): "acknowledges is invalid",
		"--to member-1 --corrects " + publicID:                    "expected a sealed record",
		"--to member-1 --corrects=":                               "expected 64 hexadecimal digits",
		"--to member-1 --subject=":                                "--subject is empty",
		"--to member-1 --subject " + strings.Repeat("x", 257):     "subject has 257 bytes",
		"--to member-1 --subject-field container":                 "of a file without --split",
		"--to member-1 --hands-to member-1":                       "needs a subject",
		"--to member-1 --subject x --hands-to member-2":           "among the recipients",
		"--public --subject x":                                    "[public subject]",
	} {
		t.expectFailure("submit "+flags, expected)
	}
	testutil.RequireEqual(t, "submissions", t.runCommand("outbox --count"), "1\n")
}

func TestSubmitLinksTheRetractionsOfEvents(parent *testing.T) {
	t := newMemberTest(parent)
	t.submitText(`{"eventID":"e1","eventType":"EQUIPMENT","equipmentReference":"TSTU0000001"}`, "--to member-1")
	t.cluster.SaveQueuedEntries()
	const epcisEvent = `{"eventID":"urn:uuid:2","eventTime":"2026-01-01T00:00:00Z","epcList":["urn:epc:id:sscc:1.2"]%s}`
	t.writeFile("events.jsonl", strings.Join([]string{
		`{"metadata":{"eventID":"e3","retractedEventID":"e1"}}`,
		fmt.Sprintf(epcisEvent, ""),
		`{"type":"EPCISDocument","epcisBody":{"eventList":[` + fmt.Sprintf(epcisEvent, `,"errorDeclaration":{"reason":"did_not_occur"}`) + `]}}`,
		`{"eventID":"e4","retractedEventID":"e9"}`,
		`{"eventID":"e5","eventTime":"2026-01-01T00:00:00Z","epcList":["a","b"]}`,
		`{"documentID":"no event"}`,
	}, "\n"))
	for range 2 { // The second run is a repetition.
		t.runCommand("submit --to member-1 events.jsonl")
		t.cluster.SaveQueuedEntries()
	}
	t.expectText(t.standardError.String(), `events.jsonl:4 retracts the event "e9"`)
	records := decodeOutputLines[client.Record](t, t.runCommand("outbox --json"))
	testutil.RequireEqual(t, "record count", len(records), 7)
	for index, expected := range []client.Fields{
		{Subject: "TSTU0000001"}, {Corrects: records[0].ID}, {Subject: "urn:epc:id:sscc:1.2"}, {Subject: "urn:epc:id:sscc:1.2", Corrects: records[2].ID}, {}, {}, {},
	} {
		testutil.RequireEqual(t, fmt.Sprint("fields of record ", index), records[index].Fields, expected)
	}
}
