package api_test

import (
	"errors"
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// startBranch returns the author and the recipient of one record in each block for which hasRecord is true.
// The branch ends with the rotation that resolves a fork.
func startBranch(t *testing.T, hasRecord ...bool) (author, recipient *apitest.Node) {
	cluster := newCluster(t)
	recipient, author = startNode(t, cluster, 0), startNode(t, cluster, 1)
	for _, isFilled := range hasRecord {
		if isFilled {
			submitRecord(t, author, "gate in", "member-0")
			cluster.SaveQueuedEntries()
		} else {
			cluster.PublishBlock(cluster.Chain.AppendBlock())
		}
	}
	var rotation ledger.Change
	rotation.Groups[0] = cluster.Chain.Tip.Configuration.Groups[0].Clone()
	for index, replica := range rotation.Groups[0].Replicas {
		rotation.Groups[0].Replicas[index].PublicKey = ledger.GetPublicKey(cluster.Chain.DeriveSigningKey("rotated " + replica.Name))
	}
	cluster.PublishBlock(cluster.Chain.AppendChange(&rotation))
	return author, recipient
}

// getLastCursor returns the cursor of a follower that has read all records of node.
func getLastCursor(t *testing.T, node *apitest.Node) string {
	return must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{})).Cursor
}

func TestCursorOfADiscardedBranchIsRefused(t *testing.T) {
	t.Parallel()
	_, discarded := startBranch(t, false, true)
	author, recipient := startBranch(t, true, false, true)
	cursor := getLastCursor(t, discarded)
	for _, path := range []string{"inbox?", "records?", "records?query=gate&"} {
		checkResponseContains(t, recipient, newRequest("GET /v1/"+path+"after="+cursor, ""), http.StatusBadRequest, "discarded after a fork")
	}
	for _, node := range []*apitest.Node{author, recipient} {
		for index, record := range must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{})).Records {
			page := must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{After: record.Cursor}))
			testutil.RequireEqual(t, "records after "+record.Cursor, len(page.Records), 1-index)
			checkResponseContains(t, node, newRequest("GET /v1/records?query=absent&after="+record.Cursor, ""), http.StatusOK, "")
		}
	}
}

// Both branches have a record for the member at the position of the cursor.
func TestKnownIssueCursorAtAReusedPositionSkipsRecordsAfterAFork(t *testing.T) {
	t.Parallel()
	errRecordsSkipped := errors.New("the list omits the records of the surviving branch")
	_, discarded := startBranch(t, false, true)
	_, recipient := startBranch(t, true, true, false)
	page, err := recipient.Client.ReadTimeline(t.Context(), client.RecordQuery{After: getLastCursor(t, discarded)})
	var result error
	if err == nil && len(page.Records) == 0 && len(page.Omissions) == 0 {
		result = errRecordsSkipped
	}
	testutil.ExpectFailure(t, errRecordsSkipped, result)
}
