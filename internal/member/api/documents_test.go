package api_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	files "meridian.example/meridian/document"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestInvalidFilesAndSharesAreRefused(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	const binary = "application/octet-stream"
	for _, test := range []struct {
		target, contentType, body string
		statusCode                int
		expectedError             string
	}{
		{"documents?to=member-1", binary, "x", 400, "expected a file name"},
		{"documents?to=member-1&name=..", binary, "x", 400, "expected a file name"},
		{"documents?to=member-1&name=a%E2%80%AEfdp.exe", binary, "x", 400, "control characters"},
		{"documents?to=member-1&name=a&media_type=pdf", binary, "x", 400, "a type and a subtype"},
		{"documents?to=member-1&name=a", "multipart/form-data; boundary=b", "x", 400, "--data-binary"},
		{"documents?to=member-1&name=a", binary, "", 400, "is empty"},
		{"documents?to=nobody&name=a", binary, "x", 400, "is not a member"},
		{"documents?to=member-1&name=a", binary, strings.Repeat("x", files.MaxSize+1), 413, "/v1/file-hashes"},
		{"records?to=member-1", binary, strings.Repeat("x", client.MaxRecordSize+1), 413, "/v1/documents"},
		{"file-hashes?to=member-1&name=a", "application/json", `{"size":1}`, 400, "sha256 is missing"},
		{"batch", "application/json", `{"items":[{"payload":"eA==","to":["member-1"],"kind":"chunk"}]}`, 400, "only the node sets it"},
		{"shares?to=member-1", binary, "", 400, "no filter is set"},
		{"shares?to=member-1,nobody&query=a&dry_run=true", binary, "", 400, "is not a member"},
	} {
		response := serveRequest(t, node, newRequest("POST /v1/"+test.target, test.body, "Content-Type: "+test.contentType))
		if response.Code != test.statusCode || !strings.Contains(response.Body.String(), test.expectedError) {
			t.Errorf("%s: response is %d %s, expected %d and %q", test.target, response.Code, response.Body, test.statusCode, test.expectedError)
		}
	}
	testutil.RequireEqual(t, "queued requests", node.Writer().GetQueuedCount(), 0)
}

// The fixture also compares each exchange with openapi.yaml.
func TestDocumentIsSharedOnlyUpToTheConfirmedCount(t *testing.T) {
	cluster := newCluster(t)
	author, surveyor := startNode(t, cluster, 0), startNode(t, cluster, 2)
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	content := strings.Repeat("cargo ", 10_000)
	response := serveRequest(t, author, newRequest("POST /v1/documents?to=member-1&name=bill.pdf", content, "Content-Type: application/octet-stream"))
	testutil.RequireEqual(t, "status of the upload", response.Code, http.StatusAccepted)
	pending := must.Get(author.Client.ReadOutbox(t.Context(), client.RecordQuery{})).Records[0]
	testutil.RequireEqual(t, "size in the progress", pending.Progress.Size, int64(len(content)))
	must.Get(author.Client.SubmitFileHash(t.Context(), client.Submission{Recipients: []string{"member-1"}}, files.Manifest{Name: "bill.tif", Size: 1, SHA256: pending.ID}))
	cluster.SaveQueuedEntries()

	response = serveRequest(t, author, newRequest("POST /v1/shares?to=member-2&query=bill&max_record_count=1", ""))
	testutil.RequireEqual(t, "status of a share with more records", response.Code, http.StatusConflict)
	share := client.Share{Recipients: []string{"member-2"}, Filter: client.RecordFilter{Text: "bill"}}
	testutil.RequireEqual(t, "shared records", must.Get(author.Client.ShareRecords(t.Context(), share)).RecordCount, 2)
	cluster.SaveQueuedEntries()
	testutil.RequireEqual(t, "senders", must.Get(surveyor.Client.ListSenders(t.Context())).Senders[0].RecordCount, 2)
	var received bytes.Buffer
	record := must.Get(surveyor.Client.GetRecord(t.Context(), pending.ID))
	testutil.RequireSuccess(t, surveyor.Client.WriteContent(t.Context(), &received, record))
	testutil.RequireEqual(t, "content is equal", received.String() == content, true)
	testutil.RequireEqual(t, "sharer and media type", record.SharedBy+" "+record.File.MediaType, "member-0 application/pdf")
}
