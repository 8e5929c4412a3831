package api_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// absenceRequests can claim that the record or entry ID does not exist.
var absenceRequests = []string{"GET /v1/inbox", "GET /v1/inbox?before=end", "GET /v1/entries/ID/receipt", "GET /v1/records/ID/receipts"}

func TestCatchingUpNodeClaimsNoAbsence(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	checkRequests := func(health member.Health, expectsRefusal bool) {
		t.Helper()
		node.SetHealth(health)
		for _, line := range absenceRequests {
			request := newRequest(strings.Replace(line, "ID", ledger.Hash{}.String(), 1), "")
			if expectsRefusal {
				request = request.WithContext(expired)
			}
			if code := serveRequest(t, node, request).Code; (code == http.StatusServiceUnavailable) != expectsRefusal {
				t.Errorf("%s: status is %d, expectsRefusal is %t", line, code, expectsRefusal)
			}
		}
	}
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	checkRequests(member.Health{}, false)
	checkRequests(member.Health{IsCatchingUp: true}, true)
}

func TestReadWaitsForReleasedBlock(t *testing.T) {
	for _, line := range absenceRequests {
		cluster := newCluster(t)
		author, recipient := startNode(t, cluster, 0), startNode(t, cluster, 1)
		id := must.Get(author.Client.Submit(t.Context(), client.Submission{Payload: []byte("a"), Recipients: []string{"member-1"}})).ID.String()
		block := cluster.Chain.AppendBlock(author.ListQueuedEntries()...)
		recipient.SetHealth(member.Health{IsWritable: true, ReleasedRound: block.Header.Round})
		var delivery sync.WaitGroup
		delivery.Go(func() {
			time.Sleep(20 * time.Millisecond)
			cluster.PublishBlock(block)
		})
		response := serveRequest(t, recipient, newRequest(strings.Replace(line, "ID", id, 1), ""))
		delivery.Wait()
		if response.Code != http.StatusOK || !strings.Contains(response.Body.String(), id) {
			t.Errorf("%s: response is %d %s, expected record %s", line, response.Code, response.Body, id)
		}
	}
}

func TestOutdatedRosterSealsNoRecord(t *testing.T) {
	const roundAfterAnHour = 3600
	node := startNode(t, newCluster(t), 0)
	for _, scenario := range []struct {
		health   member.Health
		expected int
	}{
		{member.Health{Round: roundAfterAnHour}, http.StatusServiceUnavailable},
		{member.Health{Round: roundAfterAnHour, IsWritable: true, MayLackBlocks: true}, http.StatusServiceUnavailable},
		{member.Health{Round: roundAfterAnHour, IsWritable: true}, http.StatusAccepted},
		{member.Health{Round: 1, IsWritable: true, MayLackBlocks: true}, http.StatusAccepted},
		{member.Health{Round: 1, IsWritable: true, MayLackBlocks: true, SuspendedDuration: time.Hour}, http.StatusServiceUnavailable},
	} {
		node.SetHealth(scenario.health)
		request := newRequest("POST /v1/records?to=member-1", "a")
		request.Header.Set("Content-Type", "application/octet-stream")
		if code := serveRequest(t, node, request).Code; code != scenario.expected {
			t.Errorf("status is %d with health %+v, expected %d", code, scenario.health, scenario.expected)
		}
	}
}

func TestRecordIsSealedWithAVerifiedRosterThatIsNotStoredYet(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	base := node.Store().Tip().Configuration
	change := cluster.Chain.SignChange(base, &ledger.Change{Revoke: []string{"member-1"}})
	node.SetHealth(member.Health{IsWritable: true, MayLackBlocks: true, Configuration: must.Get(base.Apply(change, 1))})
	request := newRequest("POST /v1/records?to=member-1", "a")
	request.Header.Set("Content-Type", "application/octet-stream")
	if response := serveRequest(t, node, request); !strings.Contains(response.Body.String(), "revoked") {
		t.Errorf("status is %d with body %s, expected an error about the revoked recipient", response.Code, response.Body)
	}
}
