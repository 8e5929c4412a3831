package api_test

import (
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestInvalidFieldHeadersAreRefused(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	for _, test := range []struct{ target, header, expectedError string }{
		{"records?to=member-1", "Record-Corrects: ", "64 hexadecimal digits"},
		{"records?to=member-1", "Record-Corrects: " + strings.Repeat("0", 64), "64 hexadecimal digits"},
		{"records?to=member-1", "Record-Acknowledges: " + strings.Repeat("1", 64), "acknowledges is invalid"},
		{"records?to=member-1", "Record-Subject: a\tb", "control characters"},
		{"records?to=member-1", "Record-Hands-To: member-1", "needs a subject"},
		{"entries", "Record-Subject: a", "a public entry has no subject"},
	} {
		response := serveRequest(t, node, newRequest("POST /v1/"+test.target, "x", "Content-Type: application/octet-stream", test.header))
		if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), test.expectedError) {
			t.Errorf("%s: response is %d %s, expected 400 and %q", test.header, response.Code, response.Body, test.expectedError)
		}
	}
	for _, path := range []string{"disclosure?subject=&query=a", "records?subject=%20", "custody", "custody?subject=a&at=noon"} {
		testutil.RequireEqual(t, path, serveRequest(t, node, newRequest("GET /v1/"+path, "")).Code, http.StatusBadRequest)
	}
}

func TestCorrectionByAnotherMemberIsNeitherFollowedNorShownAsOne(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 1)
	submission := client.Submission{Payload: []byte("gate out"), Recipients: []string{"member-0"}, Fields: client.Fields{Subject: "Müller 1", HandsTo: "member-0"}}
	id := must.Get(node.Client.Submit(t.Context(), submission)).ID
	cluster.SaveQueuedEntries()
	forgedID := publishRecord(cluster, seal.Order{}, seal.Fields{Corrects: id})
	records := must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{Filter: client.RecordFilter{Subject: "MÜLLER 1"}})).Records
	if len(records) != 1 || records[0].Fields != submission.Fields || len(records[0].CorrectedBy) > 0 {
		t.Errorf("records of the subject are %+v, expected only %s, without a correction", records, id)
	}
	if forged := must.Get(node.Client.GetRecord(t.Context(), forgedID)); forged.Fields != (client.Fields{}) || forged.InvalidCorrection != id {
		t.Errorf("the other member's record is %+v, expected an invalid correction", forged)
	}
	response := serveRequest(t, node, newRequest("GET /v1/custody?subject=m%C3%BCller+1", ""))
	testutil.RequireEqual(t, "the hand-over is in effect", strings.Contains(response.Body.String(), `"state":"unacknowledged"`), true)
}
