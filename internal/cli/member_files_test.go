package cli

import (
	"encoding/csv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func generateFileContent(size int) string {
	content := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	return string(content)
}

func TestLargeFileIsOneDocumentWithOneProof(parent *testing.T) {
	t := newMemberTest(parent)
	t.cluster.PublishBlock(t.cluster.Chain.AppendBlock())
	content := generateFileContent(client.MaxRecordSize + 1)
	t.writeFile("bill-ü.PDF", content)
	id := strings.Fields(t.runCommand("submit --to member-0 --subject TSTU0000001 bill-ü.PDF"))[0]
	t.expectText(t.standardError.String(), "Sending 66 KB takes about")
	t.expectText(t.runCommand("outbox"), "(0% saved, about ")
	t.expectFailure("show "+id+" -o early.pdf", "only a saved document")
	t.cluster.SaveQueuedEntries()
	t.expectText(t.runCommand("submit --to member-0 --subject TSTU0000001 --wait bill-ü.PDF"), id, "saved at height")

	for _, list := range []string{"inbox", "outbox", "search", "search bill-ü", "search --subject TSTU0000001"} {
		testutil.RequireEqual(t, list, t.runCommand("%s --count", list), "1\n")
	}
	t.expectText(t.runCommand("inbox --output-directory received"), "Document: bill-ü.PDF (application/pdf, 65537 bytes)")
	testutil.RequireEqual(t, "files", len(must.Get(os.ReadDir("received"))), 1)
	t.runCommand("show %s -o shown.pdf", id)
	t.runCommand("disclose %s -o proof.json", id)
	t.expectText(t.runCommand("verify --genesis genesis.json --file shown.pdf --output-directory proved proof.json"), "It is the file shown.pdf", "saved as proved/"+id)
	for _, path := range []string{filepath.Join("received", id), "shown.pdf", filepath.Join("proved", id)} {
		testutil.RequireEqual(t, path+" is equal", string(must.Get(os.ReadFile(path))) == content, true)
	}

	proof := string(must.Get(os.ReadFile("proof.json")))
	start := strings.Index(proof, ",\n\"") + len(",\n\"")
	for name, altered := range map[string]string{
		"does not match": proof[:start] + "AAAA" + proof[start+4:],
		"chunk 1":        proof[:strings.LastIndex(proof, ",\n\"")] + proof[strings.LastIndex(proof, "\n]"):],
	} {
		t.standardInput = altered
		t.expectFailure("verify --genesis genesis.json --output-directory forged -", name)
	}
	testutil.RequireEqual(t, "files of a false proof", len(must.Get(filepath.Glob("forged/*"))), 0)
}

func TestSaltedHashIsCheckedAgainstItsFile(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("scan.tif", strings.Repeat("x", document.MaxSize+1))
	t.writeFile("other.tif", strings.Repeat("x", document.MaxSize)+"y")
	t.expectExitCode(exitCodeInvalidInput, "submit --to member-1 scan.tif", "--hash-only")
	output := t.runCommand("submit --to member-1 --hash-only scan.tif")
	t.expectText(t.standardError.String(), "is observable")
	testutil.RequireEqual(t, "result of a repetition", t.runCommand("submit --to member-1 --hash-only scan.tif"), output)
	t.runCommand("submit --to member-1 --hash-only --batch-id again scan.tif")
	t.cluster.SaveQueuedEntries()
	records := decodeOutputLines[client.Record](t, t.runCommand("outbox --json"))
	if len(records) != 2 || records[0].File.SaltedSHA256 == records[1].File.SaltedSHA256 || strings.Contains(string(records[0].Body), `"sha256"`) {
		t.Fatalf("records are %+v, expected two with different salts and no plain digest", records)
	}
	t.runCommand("disclose %s -o proof.json", records[0].ID)
	t.expectText(t.runCommand("verify --genesis genesis.json proof.json"), "only the file's hash")
	t.expectText(t.runCommand("verify --genesis genesis.json --file scan.tif proof.json"), "It is the file scan.tif")
	t.expectFailure("verify --genesis genesis.json --file other.tif proof.json", "is none of the 1 files")
}

func TestInvalidFilesPostNothing(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("a.txt", "a")
	t.writeFile("empty.txt", "")
	for flags, expected := range map[string]string{
		"--to member-1 --document a.txt empty.txt":     "input is empty",
		"--to member-1 --name ../a a.txt":              "without slashes",
		"--to member-1 --name b a.txt a.txt":           "--name applies to one file",
		"--to member-1 --media-type pdf a.txt":         "a type and a subtype",
		"--to member-1 --document --subject-field x -": "posted whole",
		"--to member-1 --document --split csv a.txt":   "[document split]",
		"--public --hash-only a.txt":                   "[hash-only public]",
	} {
		t.expectExitCode(exitCodeInvalidInput, "submit "+flags, expected)
	}
	testutil.RequireEqual(t, "submissions", t.runCommand("outbox --count"), "0\n")
}

func TestSurveyorFindsSharedRecordsUnderTheirAuthor(parent *testing.T) {
	t := newMemberTest(parent)
	t.cluster.PublishBlock(t.cluster.Chain.AppendBlock())
	terminal, surveyor := t.cluster.StartNode(1).Client, t.cluster.StartNode(2).Client
	submission := client.Submission{Payload: []byte("gate out"), Recipients: []string{"member-0"}, Fields: client.Fields{Subject: "TSTU0000001", HandsTo: "member-0"}}
	handoverID := must.Get(terminal.Submit(t.Context(), submission)).ID
	t.cluster.SaveQueuedEntries()
	replyID := t.submitText("accepted", "--to member-1 --acknowledges "+handoverID.String())
	t.submitText("unrelated", "--to member-1")
	t.cluster.SaveQueuedEntries()
	originals := decodeOutputLines[client.Record](t, t.runCommand("search --subject TSTU0000001 --json"))

	for flags, expected := range map[string]string{"--to member-2": "either an ID", "--query x": "--to has 0 names", "--to member-0 --query gate": "this member", "--to member-2 --query=": "is empty"} {
		t.expectExitCode(exitCodeInvalidInput, "share "+flags, expected)
	}
	t.expectExitCode(exitCodeNotFound, "share --to member-2 --query absent", "no sealed record matches")
	t.expectText(t.runCommand("share --to member-2 --subject TSTU0000001 --dry-run"), "Records: 2")
	for range 2 { // The second run sends nothing.
		t.expectText(t.runCommand("share --to member-2 --subject TSTU0000001"), "records: 2")
		t.cluster.SaveQueuedEntries()
	}
	testutil.RequireEqual(t, "submissions", t.runCommand("outbox --count"), "3\n")
	shared := must.Get(surveyor.ReadInbox(t.Context(), client.RecordQuery{})).Records
	if !slices.EqualFunc(shared, originals, func(s, o client.Record) bool {
		return s.ID == o.ID && s.Author == o.Author && s.Time.Equal(o.Time) && s.Height == o.Height && s.Fields == o.Fields && s.SharedBy == "member-0"
	}) {
		t.Errorf("the surveyor has %+v, expected %+v", shared, originals)
	}
	custody := must.Get(surveyor.GetCustody(t.Context(), "TSTU0000001", originals[1].Time))
	testutil.RequireEqual(t, "holder", custody.Holder, "member-0")

	rows := must.Get(csv.NewReader(strings.NewReader(t.runCommand("export records --format csv --subject TSTU0000001"))).ReadAll())
	for _, test := range []struct {
		rowIndex         int
		column, expected string
	}{{1, "subject", "TSTU0000001"}, {1, "hands_to", "member-0"}, {1, "acknowledged_by", replyID}, {2, "acknowledges", handoverID.String()}, {2, "corrects", ""}} {
		testutil.RequireEqual(t, test.column, strings.TrimPrefix(rows[test.rowIndex][slices.Index(rows[0], test.column)], "'"), test.expected)
	}
}
