package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestModificationTimeNeverMakesARequestNewer(parent *testing.T) {
	t := newMemberTest(parent)
	statedTimes := make(chan time.Time, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request client.BatchRequest
		body := must.Get(io.ReadAll(r.Body))
		if json.Unmarshal(body, &request) == nil && len(request.Items) > 0 {
			statedTimes <- request.Items[0].FirstSubmissionTime
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(must.Get(url.Parse(t.node.Server.URL))).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	t.writeFile("copy.txt", "gate in")
	for age, isStated := range map[time.Duration]bool{-time.Hour: false, time.Second: false, 23 * time.Hour: false, 25 * time.Hour: true} {
		modificationTime, expected := time.Now().Add(-age).Truncate(time.Second), time.Time{}
		if isStated {
			expected = modificationTime
		}
		t.requireSuccess(os.Chtimes("copy.txt", modificationTime, modificationTime))
		t.runCommand("submit --url %s --token-file api.token --to member-1 copy.txt", proxy.URL)
		if stated := <-statedTimes; !stated.Equal(expected) {
			t.Errorf("first_submission_time of a file of age %v is %v, expected %v", age, stated, expected)
		}
	}
}

func TestRefusalOfAnUnknownPastNamesItsRemedy(parent *testing.T) {
	t := newMemberTest(parent)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			httputil.NewSingleHostReverseProxy(must.Get(url.Parse(t.node.Server.URL))).ServeHTTP(w, r)
			return
		}
		http.Error(w, `{"error": "the first copy may be pruned"}`, http.StatusConflict)
	}))
	defer proxy.Close()
	t.writeFile("copy.txt", "gate in")
	line := "submit --url " + proxy.URL + " --token-file api.token --to member-1 copy.txt"
	for flags, expected := range map[string]string{"": "pass --first-submitted now", "--first-submitted now": "over a minute after the time that the error names"} {
		t.standardError.Reset()
		t.expectExitCode(exitCodeRefused, line+" "+flags, "may be pruned")
		t.expectText(t.standardError.String(), expected)
	}
}

func TestRepetitionOfARecordWithAPendingCancellationIsNoSuccess(parent *testing.T) {
	t := newMemberTest(parent)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.WriteHeader(http.StatusAccepted)
		must.Succeed(json.NewEncoder(w).Encode(client.BatchResponse{Statuses: []client.EntryStatus{
			{State: client.StateQueued, Reason: "paused"}, {State: client.StateSubmitted, Reason: "cancelling"},
		}}))
	}))
	defer node.Close()
	t.writeFile("events.jsonl", "1\n2\n")
	t.expectExitCode(exitCodeIncomplete, "submit --url "+node.URL+" --token-file api.token --public events.jsonl", "events.jsonl:2 is being cancelled")
}

func TestJSONOutputHasEntryIDsOfPackedRecords(parent *testing.T) {
	t := newMemberTest(parent)
	t.standardInput = "1\n2\n"
	const command = "submit --to member-1 --jsonl --json --batch-id first"
	t.runCommand(command)
	t.cluster.SaveQueuedEntries()
	t.standardInput = "1\n2\n"
	results := decodeOutputLines[submitOutput](t, t.runCommand(command))
	if len(results) != 2 || len(results[0].EntryIDs) == 0 || len(results[1].EntryIDs) == 0 {
		t.Fatalf("results are %+v, expected 2 with entry IDs", results)
	}
	t.expectText(t.runCommand("status --json --wait %s", results[0].ID), results[0].EntryIDs[0].String())
}

func TestDryRunShowsWhatSubmitPosts(parent *testing.T) {
	t := newMemberTest(parent)
	t.writeFile("list.csv", "Vessel:;NORD STAR\r\nNo.;kg\r\nTSTU4100237;21450\r\nTSTU4100242;3900\r\nTotal;25350\r\n")
	const ambiguousLine = "submit --to member-0 --split csv --ordering-field No. list.csv"
	const line = ambiguousLine + " --header-line 2 --summary-rows omit"
	for flags, expected := range map[string]string{
		"": "--header-line 2", "--dry-run": "--header-line 2", "--header-line 2": "--summary-rows omit", "--header-line 0": "needs --columns",
		"--header-line -1": "a line number", "--header-line 9": "no records", "--columns a,a": "unique names", "--columns=": "unique names", "--envelope keep": "needs --split json",
		"--header-line 2 --record-lines 1": "--record-lines has 1", "--record-lines 3 a.csv b.csv": "applies to one file",
	} {
		t.expectExitCode(exitCodeInvalidInput, ambiguousLine+" "+flags, expected)
	}
	previews := decodeOutputLines[previewOutput](t, t.runCommand(line+" --dry-run --json"))
	testutil.RequireEqual(t, "entry count after a dry run", t.node.Writer().GetQueuedCount(), 0)
	t.runCommand(line)
	t.cluster.SaveQueuedEntries()
	records := decodeOutputLines[client.Record](t, t.runCommand("inbox --json"))
	if len(records) != 2 || len(previews) != 2 || !bytes.Equal(records[1].Body, previews[1].Body) || previews[1].OrderingKey != "TSTU4100242" {
		t.Errorf("records are %+v and previews are %+v, expected the same 2", records, previews)
	}
	t.Setenv(configVariable, "")
	t.expectText(t.runCommand(line+" --dry-run"), `list.csv:3 {"No.":"TSTU4100237","kg":"21450"}`)
}
