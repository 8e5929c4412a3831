package cli

import (
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/public"
)

// memberTest runs commands against member-0, which the environment selects.
type memberTest struct {
	*operatorTest
	cluster *apitest.Cluster
	node    *apitest.Node
}

func newMemberTest(parent *testing.T) *memberTest {
	t := &memberTest{operatorTest: newOperatorTest(parent), cluster: apitest.NewCluster()}
	t.Cleanup(t.cluster.Close)
	t.node = t.cluster.StartNode(0)
	t.writeFile("api.token", "\ufeff"+apitest.Token+"\r\n")
	t.requireSuccess(config.SaveGenesis("genesis.json", t.cluster.Chain.Genesis))
	t.requireSuccess(config.SaveSettings("member.toml", config.MemberSettings{
		Genesis: "genesis.json", KeyFile: "member.key", DataDirectory: "data", APITokenFile: "api.token", APIAddress: t.node.Server.Listener.Addr().String(),
	}))
	t.Setenv(configVariable, "member.toml")
	t.Setenv(urlVariable, "")
	t.Setenv(tokenFileVariable, "")
	return t
}

func (t *memberTest) expectExitCode(expectedCode int, line, expectedText string) string {
	t.Helper()
	output, err := t.executeCommand(line)
	if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%s: error is %v (%#v), expected code %d and %q", line, err, exit, expectedCode, expectedText)
	}
	return output
}

// submitText returns the ID of the submission.
func (t *memberTest) submitText(text, flags string) string {
	t.Helper()
	t.standardInput = text
	return strings.Fields(t.runCommand("submit %s", flags))[0]
}

func decodeOutputLines[T any](t *memberTest, output string) (values []T) {
	t.Helper()
	for line := range strings.Lines(output) {
		var value T
		t.requireSuccess(json.Unmarshal([]byte(line), &value))
		values = append(values, value)
	}
	return values
}

func TestSubmittedFilesReachTheInboxOnce(parent *testing.T) {
	t := newMemberTest(parent)
	expected := []string{"\ufeff\xff\x00\r\n", `{"n":1}`, `{"n":1}`, `{"n":2}`}
	t.writeFile("scan.bin", expected[0])
	t.writeFile("batch.jsonl", "\ufeff"+strings.Join(expected[1:], "\r\n\r\n"))
	const line = "submit --to member-0,member-1 --json --wait scan.bin batch.jsonl"
	t.expectExitCode(exitCodeIncomplete, line+" --timeout 200ms", "--timeout 200ms has elapsed")
	t.runCommand(line + " --wait=false")
	t.cluster.SaveQueuedEntries()
	results := decodeOutputLines[submitOutput](t, t.runCommand(line))
	records := decodeOutputLines[client.Record](t, t.runCommand("inbox --json --output-directory received"))
	if len(results) != len(expected) || len(records) != len(expected) || results[3].Source != "batch.jsonl:5" {
		t.Fatalf("results are %+v and records are %+v, expected 4 of each", results, records)
	}
	for index, record := range records {
		if record.ID != results[index].ID || string(record.Body) != expected[index] || t.readFile("received/"+record.ID.String()) != expected[index] {
			t.Errorf("record %d is %+v, expected ID %s and body %q", index, record, results[index].ID, expected[index])
		}
	}
	next := decodeOutputLines[client.Record](t, t.runCommand("inbox --json --follow --limit 1 --after %s", records[1].Cursor))
	if len(next) != 1 || next[0].ID != records[2].ID {
		t.Errorf("records after the cursor are %+v, expected only %s", next, records[2].ID)
	}
}

func TestInvalidInputPostsNothing(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("valid.jsonl", "{}\n")
	t.writeFile("invalid.jsonl", strings.Repeat("{}\n", 1500)+"{\n")
	for line, expected := range map[string]string{
		"submit --public valid.jsonl invalid.jsonl":       "invalid.jsonl, line 1501",
		"submit --public valid.jsonl missing.json":        "no such file",
		"submit --public valid.jsonl .":                   "is a directory",
		"submit valid.jsonl --to=":                        "--to has 0 names",
		"submit valid.jsonl --to member-1,nobody":         "meridian roster",
		"submit valid.jsonl --unordered --ordering-key a": "--help",
		"submit --public --jsonl=false invalid.jsonl":     "with --to",
		"submit --public":                                 "stdin: input is empty",
		"submit valid.jsonl":                              "no audience",
		"search --since 01/02/2026":                       "such as 2026-03-01",
		"search --counterparty nobody":                    "meridian roster",
		"disclose":                                        "either an ID",
		"disclose --query= --since 2026-01-01":            "--query is empty",
		"export entries --query a":                        "does not apply",
		"status abc":                                      "64 lowercase hexadecimal digits",
		"status --unknown":                                "unknown flag",
		"inbox --after x":                                 "cursor",
		"export --format xml":                             "jsonl or csv",
		"export -o api.token":                             "exists",
		"export entries --from-height 3 --to-height 2":    "--to-height is 2",
	} {
		t.expectExitCode(exitCodeInvalidInput, line, expected)
	}
	if count := t.node.Writer().GetQueuedCount(); count > 0 {
		t.Errorf("outbox has %d submissions, expected none", count)
	}
}

func TestNodeSelectionAndStatus(parent *testing.T) {
	t := newMemberTest(parent)
	url := t.node.Server.URL
	t.expectText(t.runCommand("status --url %s --token-file api.token", url), "Queued entries: 0", "Alarms: none")
	t.expectExitCode(exitCodeInvalidInput, "status --url "+url, "--token-file")
	t.Setenv(urlVariable, url)
	t.Setenv(tokenFileVariable, "wrong.token")
	t.writeFile("wrong.token", "wrong")
	t.expectExitCode(exitCodeInvalidInput, "status", "unset one")
	t.expectText(t.runCommand("roster --config member.toml"), "member-10 member-11")
	t.Setenv(configVariable, "")
	t.expectExitCode(exitCodeNoAccess, "status", "refused the token in wrong.token")
	t.Setenv(urlVariable, "")
	t.expectExitCode(exitCodeInvalidInput, "status", "pass --config")
	t.node.EditHealth(func(h *public.Health) { h.Alarms = []public.Alarm{{Kind: "clock", Message: "offset\x1b"}} })
	t.expectText(t.expectExitCode(exitCodeAlarm, "status --config member.toml", "clock"), `ALARM clock: offset\x1b`)
	t.node.Server.Close()
	t.expectExitCode(exitCodeNoAccess, "status --config member.toml", "'meridian member' is running")
}

func TestRecipientCompletion(parent *testing.T) {
	t := newMemberTest(parent)
	output := t.runCommand("__complete submit --to member-10,member-1")
	if expected := "member-10,member-1\nmember-10,member-11\n:4\n"; output != expected {
		t.Errorf("completions are %q, expected %q", output, expected)
	}
}

func TestConfigExportIsQuoted(t *testing.T) {
	if line, expected := formatConfigExport("/a b/$it's"), `export MERIDIAN_CONFIG='/a b/$it'\''s'`; line != expected {
		t.Errorf("line is %s, expected %s", line, expected)
	}
}

func TestLedgerTextIsEscaped(parent *testing.T) {
	t := newMemberTest(parent)
	const text = "marker\x1b[2J\a\x7f\u009b\u202e"
	id := t.submitText(text, "--public")
	t.submitText(text, "--to member-0")
	t.cluster.SaveQueuedEntries()
	receiptLine := fmt.Sprintf("receipt %s --prove-authorship --statement %s", id, text)
	t.runCommand("%s -o proof.json", receiptLine)
	for _, line := range []string{
		"inbox", "inbox --json", "tail --from-height 1 --limit 1", "export", "export --format csv", "export entries", "export entries --format csv",
		receiptLine, "verify --genesis genesis.json proof.json", "verify --genesis genesis.json proof.json --json",
	} {
		if output := t.runCommand("%s", line); !strings.Contains(output, "marker") || strings.ContainsAny(output, "\x1b\a\x7f\u009b\u202e") {
			t.Errorf("%s: output %q lacks the text or has a control character", line, output)
		}
	}
}

func TestExportCommand(parent *testing.T) {
	t := newMemberTest(parent)
	id := t.submitText("=SUM(1,\"2\")\né", "--to member-0")
	for index := range 220 {
		t.submitText(fmt.Sprint(index), "--public")
		t.cluster.SaveQueuedEntries()
	}
	t.runCommand("export -o inbox.CSV")
	rows, err := csv.NewReader(strings.NewReader(t.readFile("inbox.CSV"))).ReadAll()
	t.requireSuccess(err)
	expected := []string{"member-0", "false", `'=SUM(1,"2")\né`, "PVNVTSgxLCIyIikKw6k="}
	if len(rows) != 2 || rows[0][0] != "\ufeffid" || rows[1][0] != id || !slices.Equal(rows[1][3:7], expected) {
		t.Errorf("rows are %q, expected one that ends with %q", rows, expected)
	}
	for flags, expectedCount := range map[string]int{"": 220, "--all": 221, "--from-height 2 --to-height 103": 102} {
		entries := decodeOutputLines[entryOutput](t, t.runCommand("export entries %s", flags))
		if !slices.IsSortedFunc(entries, func(a, b entryOutput) int { return int(a.Height) - int(b.Height) }) {
			t.Errorf("export entries %s is not sorted by height", flags)
		}
		if count := len(entries); count != expectedCount {
			t.Errorf("export entries %s has %d lines, expected %d", flags, count, expectedCount)
		}
	}
	t.expectExitCode(exitCodeNotFound, "export entries --to-height 999 -o partial.csv", "above the verified height")
	if _, err := os.Stat("partial.csv"); err == nil {
		t.Error("a failed export created its output file")
	}
}

func TestReceiptCommand(parent *testing.T) {
	t := newMemberTest(parent)
	body := make([]byte, 2000)
	rand.Read(body)
	id, unknownID := t.submitText(string(body), "--to member-1"), strings.Repeat("0", 64)
	for _, name := range []string{"status ", "receipt "} {
		t.expectExitCode(exitCodeIncomplete, name+id, "pass --wait")
		t.expectExitCode(exitCodeNotFound, name+unknownID+" --wait", unknownID)
	}
	t.cluster.SaveQueuedEntries()
	t.expectText(t.runCommand("status --wait %s", id), "saved at height 1")
	t.standardInput = t.runCommand("receipt --wait %s", id)
	if output := t.runCommand("verify --genesis genesis.json -"); strings.Contains(output, "Author") {
		t.Errorf("a plain receipt names its author:\n%s", output)
	}
	t.expectExitCode(exitCodeInvalidInput, "receipt --statement claim "+id, "--prove-authorship")
	paths := strings.Fields(t.runCommand("receipt %s --output-directory receipts --prove-authorship --statement claim", id))
	if len(paths) != 3 {
		t.Errorf("paths are %q, expected 3", paths)
	}
	for _, path := range paths {
		t.expectText(t.runCommand("verify --genesis genesis.json %s", path), `Author: member-0 Statement: "claim"`)
	}
}
