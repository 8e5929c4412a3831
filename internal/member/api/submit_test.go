package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// callBefore starts call, gives it time to block, runs event and returns call's result.
func callBefore[T any](event func(), call func() (T, error)) T {
	result := make(chan T)
	go func() { result <- must.Get(call()) }()
	time.Sleep(20 * time.Millisecond)
	event()
	return <-result
}

func rotateKeys(cluster *apitest.Cluster, name string) {
	rotated, _ := cluster.Chain.NewMember(name, 1)
	cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{rotated}}))
}

func TestEntryIsSavedAndProved(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	author, other := startNode(t, cluster, 0), startNode(t, cluster, 1)
	submission := client.Submission{Payload: generateBytes(1024), IsPublic: true, IdempotencyKey: "schlüssel 1", OrderingKey: "TSTU0000001"}
	id := must.Get(author.Client.Submit(ctx, submission)).ID
	if repeated := must.Get(author.Client.SubmitBatch(ctx, []client.Submission{submission})); repeated[0].ID != id {
		t.Errorf("repeated submission has ID %s, expected %s", repeated[0].ID, id)
	}
	_, err := author.Client.Submit(ctx, client.Submission{Payload: []byte("other"), IsPublic: true, IdempotencyKey: submission.IdempotencyKey})
	requireStatusCode(t, err, http.StatusConflict)
	_, err = author.Client.GetReceipt(ctx, id)
	requireStatusCode(t, err, http.StatusConflict)
	if status := must.Get(author.Client.GetEntry(ctx, id, time.Millisecond)); status.State != client.StateQueued {
		t.Errorf("state after a timeout is %s", status.State)
	}

	status := callBefore(func() {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
		cluster.PublishBlock(cluster.Chain.AppendBlock(ledgertest.NewEntry("first"), author.ListQueuedEntries()[0]))
	}, func() (client.EntryStatus, error) { return author.Client.GetEntry(ctx, id, client.MaxWait) })
	if status.State != client.StateSaved || status.Height != 2 || status.Index != 1 {
		t.Fatalf("status is %+v, expected saved at height 2, index 1", status)
	}
	if entry := must.Get(other.Client.GetBlock(ctx, 2)).Entries[1]; entry.ID != id || !bytes.Equal(entry.Payload, submission.Payload) {
		t.Errorf("another member reads entry %s", entry.ID)
	}

	rotateKeys(cluster, "member-0")
	if receipt := must.Get(other.Client.GetReceipt(ctx, id)); receipt.Verify(cluster.Chain.Genesis) != nil || receipt.EntryID != id {
		t.Errorf("receipt %+v does not prove the entry", receipt)
	}
	line := "GET /v1/entries/" + id.String() + "/receipt"
	if serveRequest(t, author, newRequest(line, "")).Body.String() != serveRequest(t, other, newRequest(line, "")).Body.String() {
		t.Error("the author's receipt differs from another member's")
	}
	proof := must.Get(author.Client.ProveAuthorship(ctx, id, "claim <17>"))
	if err := proof.Verify(cluster.Chain.Genesis); err != nil || proof.Authorship.MemberName != "member-0" || proof.Authorship.Statement != "claim <17>" {
		t.Errorf("authorship is %+v: %v", proof.Authorship, err)
	}
	_, err = other.Client.ProveAuthorship(ctx, id, "")
	requireStatusCode(t, err, http.StatusNotFound)
}

func TestBatchIsAllOrNothing(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	node := startNode(t, cluster, 0)
	items := make([]client.Submission, client.MaxBatchItemCount)
	for index := range items {
		items[index] = client.Submission{Payload: fmt.Append(nil, "line ", index), IsPublic: true, OrderingKey: fmt.Sprint(index % 7)}
	}
	items[3].Recipients, items[3].IsPublic = []string{"member-0"}, false
	var ids []ledger.Hash
	for _, status := range must.Get(node.Client.SubmitBatch(ctx, items)) {
		ids = append(ids, status.ID)
	}
	_, err := node.Client.SubmitBatch(ctx, items)
	requireStatusCode(t, err, http.StatusTooManyRequests)
	if !slices.EqualFunc(node.ListQueuedEntries(), slices.Concat(ids[:3], ids[4:]), func(entry ledger.Entry, id ledger.Hash) bool { return entry.ID() == id }) ||
		must.Get(node.Client.GetStatus(ctx)).QueuedCount != len(items) {
		t.Fatal("the outbox does not hold exactly the first batch, in order")
	}
	ids[0] = ledger.Hash{}
	statuses := callBefore(cluster.SaveQueuedEntries, func() ([]client.EntryStatus, error) { return node.Client.GetEntries(ctx, ids, client.MaxWait) })
	for index, id := range ids {
		if status := statuses[index]; status.ID != id || (status.State == client.StateSaved) != (index > 0) || statuses[0].State != client.StateUnknown {
			t.Fatalf("status %d is %+v", index, status)
		}
	}
	if records := must.Get(node.Client.ReadInbox(ctx, client.InboxQuery{})).Records; len(records) != 1 || string(records[0].Body) != "line 3" {
		t.Errorf("inbox is %+v, expected line 3", records)
	}
	withByteOrderMark := newRequest("POST /v1/batch", "\ufeff{\"items\":\r\n\r\n[{\"payload\":\"eA==\",\"public\":true}]}\r\n")
	if node.Service.ServeHTTP(httptest.NewRecorder(), withByteOrderMark); node.Writer().GetQueuedCount() != 1 {
		t.Error("a batch with a byte order mark and CRLF is not queued")
	}
}

func TestRecordReachesOnlyItsRecipients(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	var pauseCount atomic.Int64
	defer gate.Register(func() { pauseCount.Add(1) })()
	port := startNode(t, cluster, 0)
	carrier, rival := startNode(t, cluster, 1), startNode(t, cluster, 3)
	body := generateBytes(client.MaxRecordSize)
	status := must.Get(port.Client.Submit(ctx, client.Submission{Payload: body, Recipients: []string{"member-1", "member-2"}}))
	pauseCount.Store(0)
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	entries := port.TakeSealedEntries()
	if count := pauseCount.Load(); count < 160 {
		t.Errorf("Pause was called %d times for 160 key agreements", count)
	}
	cluster.PublishBlock(cluster.Chain.AppendBlock(entries...))
	if page := must.Get(carrier.Client.ReadInbox(ctx, client.InboxQuery{})); len(page.Records) > 0 || page.ScannedHeight != 2 ||
		must.Get(port.Client.GetEntry(ctx, status.ID, 0)).State == client.StateSaved {
		t.Fatal("an incomplete record is delivered or saved")
	}
	page := callBefore(cluster.SaveQueuedEntries, func() (client.InboxPage, error) {
		return carrier.Client.ReadInbox(ctx, client.InboxQuery{Wait: client.MaxWait})
	})
	insurer := startNode(t, cluster, 2)
	for _, records := range [][]client.Record{page.Records, must.Get(insurer.Client.ReadInbox(ctx, client.InboxQuery{Limit: 1})).Records} {
		if len(records) != 1 || records[0].ID != status.ID || records[0].Author != "member-0" || !bytes.Equal(records[0].Body, body) {
			t.Fatalf("a recipient has %d records, expected exactly the sent one", len(records))
		}
	}
	if next := must.Get(carrier.Client.ReadInbox(ctx, client.InboxQuery{After: page.Cursor})); len(next.Records) > 0 || next.Cursor != page.Cursor {
		t.Errorf("page after the last record has %d records and cursor %s", len(next.Records), next.Cursor)
	}
	if len(must.Get(rival.Client.ReadInbox(ctx, client.InboxQuery{})).Records) > 0 {
		t.Error("a third member reads the record")
	}
	for _, node := range []*apitest.Node{port, insurer} {
		if !slices.EqualFunc(must.Get(node.Client.GetRecordReceipts(ctx, status.ID)), must.Get(port.Client.GetEntry(ctx, status.ID, 0)).EntryIDs, func(receipt *ledger.Receipt, id ledger.Hash) bool {
			return receipt.EntryID == id && receipt.Verify(cluster.Chain.Genesis) == nil
		}) {
			t.Error("the receipts do not prove every entry of the record")
		}
	}
}

func TestRepeatedRecordKeepsItsID(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	node := startNode(t, cluster, 0)
	submitTo := func(node *apitest.Node, key string, recipients ...string) (client.EntryStatus, error) {
		return node.Client.Submit(ctx, client.Submission{Payload: []byte("x"), IdempotencyKey: key, Recipients: recipients})
	}
	id := must.Get(submitTo(node, "a", "member-1", "member-2")).ID
	checkRepetition := func(situation string, node *apitest.Node) {
		if status, err := submitTo(node, "a", "member-2", "member-1", "member-2"); err != nil || status.ID != id {
			t.Errorf("%s: ID is %s (%v), expected %s", situation, status.ID, err, id)
		}
	}
	checkRepetition("lost disk", startNode(t, cluster, 0))
	_, err := submitTo(node, "a", "member-1")
	requireStatusCode(t, err, http.StatusConflict)
	rotateKeys(cluster, "member-0")
	rotateKeys(cluster, "member-1")
	checkRepetition("rotated keys", node)

	node = startNode(t, cluster, 3)
	id = must.Get(submitTo(node, "a", "member-1", "member-2")).ID
	cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Revoke: []string{"member-2"}}))
	checkRepetition("revoked recipient", node)
	_, err = submitTo(node, "b", "member-2")
	requireStatusCode(t, err, http.StatusBadRequest)
}

func TestInboxFailureRaisesAlarmAndRecovers(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	node := startNode(t, cluster, 0)
	disk := node.InboxDisk
	disk.SetCapacity(disk.GetUsage().ByteCount)
	must.Get(node.Client.Submit(ctx, client.Submission{Payload: []byte("x"), Recipients: []string{"member-0"}}))
	cluster.SaveQueuedEntries()
	page, err := node.Client.ReadInbox(ctx, client.InboxQuery{})
	requireStatusCode(t, err, http.StatusServiceUnavailable)
	if alarms := must.Get(node.Client.GetHealth(ctx)).Alarms; len(alarms) != 1 || alarms[0].Kind != "inbox_stalled" {
		t.Errorf("alarms are %v, expected inbox_stalled", alarms)
	}
	for disk.SetCapacity(memfs.Unlimited); client.GetStatusCode(err) == http.StatusServiceUnavailable; time.Sleep(10 * time.Millisecond) {
		page, err = node.Client.ReadInbox(ctx, client.InboxQuery{})
	}
	if len(page.Records) != 1 || len(must.Get(node.Client.GetHealth(ctx)).Alarms) > 0 {
		t.Errorf("inbox has %d records (%v), expected 1 and no alarm", len(page.Records), err)
	}
}
