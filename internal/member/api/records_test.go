package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

type pageReader func(context.Context, client.RecordQuery) (client.RecordPage, error)

// listInitials returns the first byte of every selected body, or ? for a missing one, after it has
// compared the pages of both directions and the counts.
func listInitials(t *testing.T, readPage pageReader, filter client.RecordFilter) string {
	var ascending, descending []byte
	for initials, query := range map[*[]byte]client.RecordQuery{&ascending: {}, &descending: {Before: client.InboxEnd}} {
		query.Filter, query.Limit, query.ShouldCount = filter, 2, true
		for page := must.Get(readPage(t.Context(), query)); len(page.Records) > 0; page = must.Get(readPage(t.Context(), query)) {
			for _, record := range page.Records {
				*initials = append(*initials, append(record.Body, '?')[0])
			}
			olderCount := len(*initials) - len(page.Records)
			if query.Before == "" {
				query.After = page.Cursor
			} else {
				query.Before, olderCount = page.Cursor, *page.Count-len(*initials)
			}
			if *page.OlderCount != olderCount {
				t.Errorf("%+v: older_count of the preceding page is %d, expected %d", query, *page.OlderCount, olderCount)
			}
		}
	}
	slices.Reverse(descending)
	count := must.Get(readPage(t.Context(), client.RecordQuery{Filter: filter, Limit: 1, ShouldCount: true})).Count
	if !bytes.Equal(ascending, descending) || *count != len(ascending) {
		t.Errorf("%+v: records are %q forwards and %q backwards, and the count is %d", filter, ascending, descending, *count)
	}
	return string(ascending)
}

func verifyDisclosure(cluster *apitest.Cluster, file *bytes.Buffer) (records []disclosure.Record) {
	must.Get(disclosure.Verify(cluster.Chain.Genesis, file, func(record disclosure.Record) error {
		records = append(records, record)
		return nil
	}))
	return records
}

func TestFilters(t *testing.T) {
	cluster := newCluster(t)
	nodes := []*apitest.Node{startNode(t, cluster, 0), startNode(t, cluster, 1), startNode(t, cluster, 2)}
	var times []time.Time
	for _, record := range []struct {
		author           int
		body, recipients string
	}{
		{1, "a TSTU0000001", "member-0"}, {0, "b TSTU0000001", "member-1 member-2"}, {2, "c TSTU0000002 M\xfcller", "member-0"},
		{0, "d TSTU0000002", "member-2"}, {1, "e tstu0000001", "member-0"}, {1, "f TSTU0000001", "member-2"},
	} {
		submitRecord(t, nodes[record.author], record.body, strings.Fields(record.recipients)...)
		cluster.SaveQueuedEntries()
		times = append(times, cluster.Chain.Tip.GetTime())
	}
	submitRecord(t, nodes[0], "g TSTU0000001", "member-1")
	c := nodes[0].Client
	for filter, expected := range map[client.RecordFilter][3]string{
		{}:                                 {"ace", "bdg", "abcde"},
		{Text: "Tstu0000001"}:              {"ae", "bg", "abe"},
		{Text: "MÜLLER"}:                   {"c", "", "c"},
		{Counterparty: "member-1"}:         {"ae", "bg", "abe"},
		{Text: "absent"}:                   {},
		{Counterparty: "member-2"}:         {"c", "bd", "bcd"},
		{Since: times[1], Until: times[2]}: {"c", "b", "bc"},
		{Text: "0001", Counterparty: "member-1", Until: times[3]}: {"a", "b", "ab"},
	} {
		actual := [3]string{listInitials(t, c.ReadInbox, filter), listInitials(t, c.ReadOutbox, filter), listInitials(t, c.ReadTimeline, filter)}
		if actual != expected {
			t.Errorf("%+v: inbox, outbox and timeline are %q, expected %q", filter, actual, expected)
		}
		var file bytes.Buffer
		switch err := c.DiscloseRecords(t.Context(), &file, filter); {
		case filter == client.RecordFilter{}:
			requireStatusCode(t, err, http.StatusBadRequest)
		case expected[2] == "":
			requireStatusCode(t, err, http.StatusNotFound)
		case !slices.EqualFunc(verifyDisclosure(cluster, &file), []byte(expected[2]), func(r disclosure.Record, initial byte) bool { return r.Body[0] == initial }):
			t.Errorf("%+v: the disclosure does not have exactly the records %q", filter, expected[2])
		}
	}
	if page := must.Get(c.ReadInbox(t.Context(), client.RecordQuery{Before: "0-0"})); len(page.Records) > 0 {
		t.Errorf("%d records precede the cursor of an empty inbox", len(page.Records))
	}
	sent, queued := listInitials(t, c.ReadTimeline, client.RecordFilter{Direction: client.DirectionSent}), listInitials(t, c.ReadOutbox, client.RecordFilter{State: client.StateQueued})
	if sent != "bd" || queued != "g" {
		t.Errorf("sent records are %q and queued ones %q, expected bd and g", sent, queued)
	}
}

func TestEveryInterfaceAgreesOnARecord(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	author, recipient, rival := startNode(t, cluster, 0), startNode(t, cluster, 1), startNode(t, cluster, 2)
	long := generateBytes(3000)
	bodies := map[ledger.Hash][]byte{submitRecord(t, author, string(long), "member-1"): long}
	cluster.PublishBlock(cluster.Chain.AppendBlock(author.TakeSealedEntries()[0]))
	parameters := cluster.Chain.Tip.Configuration.Parameters.WithRoundDuration(3 * time.Second)
	cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Parameters: &parameters}))
	var batch []client.Submission
	for index := range 3 {
		batch = append(batch, client.Submission{Payload: fmt.Append(nil, "event ", index), Recipients: []string{"member-1"}})
	}
	bodies[must.Get(author.Client.SubmitBatch(ctx, batch))[1].ID] = batch[1].Payload
	cluster.SaveQueuedEntries()
	expected := fmt.Sprint(3, cluster.Chain.Tip.GetTime())
	for id, body := range bodies {
		status, block := must.Get(author.Client.GetEntry(ctx, id, 0)), must.Get(rival.Client.GetBlock(ctx, 3))
		locations := []string{fmt.Sprint(status.Height, status.Time), fmt.Sprint(block.Height, block.Time)}
		for _, node := range []*apitest.Node{author, recipient} {
			var file bytes.Buffer
			must.Succeed(node.Client.DiscloseRecord(ctx, &file, id))
			disclosed, record, receipt := verifyDisclosure(cluster, &file), must.Get(node.Client.GetRecord(ctx, id)), must.Get(node.Client.GetReceipt(ctx, id))
			must.Succeed(receipt.Verify(cluster.Chain.Genesis))
			if len(disclosed) != 1 || !bytes.Equal(disclosed[0].Body, body) || !bytes.Equal(record.Body, body) || disclosed[0].Author+record.Author != "member-0member-0" {
				t.Fatalf("record %s is %+v, and its disclosure has %+v", id, record, disclosed)
			}
			locations = append(locations, fmt.Sprint(record.Height, record.Time), fmt.Sprint(disclosed[0].Height, disclosed[0].Time),
				fmt.Sprint(receipt.Checkpoint.Header.Height, receipt.Checkpoint.GetTime(cluster.Chain.Genesis)))
		}
		if !slices.Equal(slices.Compact(locations), []string{expected}) {
			t.Errorf("heights and times of %s are %q, expected %s", id, locations, expected)
		}
		proof := must.Get(author.Client.ProveAuthorship(ctx, id, "claim"))
		must.Succeed(proof.Verify(cluster.Chain.Genesis))
		if proof.Authorship.MemberName != "member-0" || proof.Checkpoint.Header.Height != 3 || !slices.Contains(status.EntryIDs, proof.EntryID) {
			t.Errorf("the proof of authorship of %s names %s and entry %s, expected member-0 and one of its entries", id, proof.Authorship.MemberName, proof.EntryID)
		}
		_, err := recipient.Client.ProveAuthorship(ctx, id, "claim")
		requireStatusCode(t, err, http.StatusNotFound)
		requireStatusCode(t, rival.Client.DiscloseRecord(ctx, new(bytes.Buffer), id), http.StatusNotFound)
	}
}

func TestCancelledSubmissionIsNeverSaved(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	node := startNode(t, cluster, 0)
	cancelledID, savedID := submitRecord(t, node, "a", "member-0"), submitRecord(t, node, "b", "member-0")
	if record := must.Get(node.Client.GetRecord(ctx, cancelledID)); record.Detail == "" || !slices.Equal(record.Recipients, []string{"member-0"}) || record.SubmissionTime.IsZero() {
		t.Errorf("queued record %+v lacks its reason, recipient or time", record)
	}
	for range 2 {
		if status := must.Get(node.Client.CancelEntry(ctx, cancelledID)); status.State != client.StateCancelled {
			t.Errorf("state is %s, expected cancelled", status.State)
		}
	}
	cluster.SaveQueuedEntries()
	_, err := node.Client.CancelEntry(ctx, savedID)
	requireStatusCode(t, err, http.StatusConflict)
	if _, err := node.Client.WaitUntilSaved(ctx, cancelledID); !errors.Is(err, client.ErrNotSaved) {
		t.Errorf("error is %v, expected %v", err, client.ErrNotSaved)
	}
	received, cancelled := listInitials(t, node.Client.ReadInbox, client.RecordFilter{}), listInitials(t, node.Client.ReadOutbox, client.RecordFilter{State: client.StateCancelled})
	if received != "b" || cancelled != "a" {
		t.Errorf("received records are %q and cancelled ones %q, expected b and a", received, cancelled)
	}
}

func TestFirstSubmissionTimePreventsADuplicate(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	submission := client.Submission{Payload: []byte("x"), IsPublic: true, IdempotencyKey: "a", FirstSubmissionTime: cluster.Chain.Genesis.Configuration.StartTime}
	intact := startNode(t, cluster, 0)
	id := must.Get(intact.Client.Submit(ctx, submission)).ID
	cluster.SaveQueuedEntries()
	if status := must.Get(startNode(t, cluster, 0).Client.Submit(ctx, submission)); status.ID != id || status.State != client.StateSaved {
		t.Errorf("status on a new disk with all blocks is %+v, expected %s to be saved", status, id)
	}
	cluster.Checkpoint = must.Get(intact.Client.GetCheckpoint(ctx))
	restored := startNode(t, cluster, 0)
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	_, err := restored.Client.Submit(ctx, submission)
	requireStatusCode(t, err, http.StatusConflict)
	_, err = restored.Client.SubmitBatch(ctx, []client.Submission{submission})
	requireStatusCode(t, err, http.StatusConflict)
}

func TestSavedRecordKeepsItsStateAfterALostDisk(t *testing.T) {
	cluster := newCluster(t)
	id := submitRecord(t, startNode(t, cluster, 0), "a", "member-1")
	cluster.SaveQueuedEntries()
	node := startNode(t, cluster, 0)
	if status := must.Get(node.Client.GetEntry(t.Context(), id, 0)); status.State != client.StateSaved || status.Height != 1 {
		t.Errorf("status is %+v, expected saved at height 1", status)
	}
	_, err := node.Client.CancelEntry(t.Context(), id)
	requireStatusCode(t, err, http.StatusConflict)
}

func TestTimelineOfAFrequentRecipient(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	for _, body := range []string{"a", "b", "c"} {
		must.Get(node.Client.SubmitBatch(t.Context(), slices.Repeat([]client.Submission{{Payload: []byte(body), Recipients: []string{"member-1"}}}, 700)))
		cluster.SaveQueuedEntries()
	}
	submitRecord(t, node, "d", "member-2")
	cluster.SaveQueuedEntries()
	query := client.RecordQuery{Filter: client.RecordFilter{Counterparty: "member-1"}, Before: client.InboxEnd, ShouldCount: true}
	if page := must.Get(node.Client.ReadTimeline(t.Context(), query)); *page.Count != 2100 || string(page.Records[0].Body) != "c" {
		t.Errorf("count is %d and the newest body %q, expected 2100 and c", *page.Count, page.Records[0].Body)
	}
}
