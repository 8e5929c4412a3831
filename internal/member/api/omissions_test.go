package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/api"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// saveInitials saves one keyed submission per letter, each in its own block: a public entry for
// an upper-case letter, and otherwise a record to recipient.
func saveInitials(t *testing.T, cluster *apitest.Cluster, author *apitest.Node, initials, recipient string) {
	for initial := range strings.SplitSeq(initials, "") {
		submission := client.Submission{Payload: []byte(initial + " TSTU 410023-7"), IdempotencyKey: initial, IsPublic: initial < "a"}
		if !submission.IsPublic {
			submission.Recipients = []string{recipient}
		}
		must.Get(author.Client.Submit(t.Context(), submission))
		cluster.SaveQueuedEntries()
	}
}

// expectLists compares the inbox, the outbox and the timeline, each as its initials and the kinds of its omissions.
func expectLists(t *testing.T, node *apitest.Node, filter client.RecordFilter, expected ...string) {
	t.Helper()
	var actual []string
	for _, readPage := range []pageReader{node.Client.ReadInbox, node.Client.ReadOutbox, node.Client.ReadTimeline} {
		parts := []string{listInitials(t, readPage, filter)}
		for _, omission := range must.Get(readPage(t.Context(), client.RecordQuery{Filter: filter})).Omissions {
			parts = append(parts, string(omission.Kind))
		}
		actual = append(actual, strings.Join(slices.Compact(parts), " "))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("%+v: inbox, outbox and timeline are %q, expected %q", filter, actual, expected)
	}
}

var containerFilter = client.RecordFilter{Text: "TSTU4100237"}

func TestListsAgreeAfterTheLossOfTheOutbox(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	saveInitials(t, cluster, intact, "aB", "member-1")
	backup := intact.Clone()
	saveInitials(t, cluster, intact, "cDeF", "member-1")
	recipientFilter := client.RecordFilter{Counterparty: "member-1"}
	for _, node := range []*apitest.Node{intact, cluster.RestoreNode(0, apitest.Disks{OutboxDisk: intact.OutboxDisk})} {
		expectLists(t, node, client.RecordFilter{}, "", "aBcDeF", "aBcDeF")
		expectLists(t, node, recipientFilter, "", "ace", "ace")
	}

	emptied, restored := startNode(t, cluster, 0), cluster.RestoreNode(0, backup)
	expectLists(t, emptied, client.RecordFilter{}, "", "ace lost_outbox", "ace lost_outbox")
	expectLists(t, restored, client.RecordFilter{}, "", "aBce lost_outbox", "aBce lost_outbox")
	expectLists(t, restored, recipientFilter, "", "a unknown_recipients lost_outbox", "a unknown_recipients")
	saveInitials(t, cluster, emptied, "BDF", "")
	for _, filter := range []client.RecordFilter{{}, containerFilter} {
		expectLists(t, emptied, filter, "", "aceBDF lost_outbox", "aBcDeF lost_outbox")
	}
	saveInitials(t, cluster, emptied, "ace", "member-1")
	// Only the outbox lists unsaved submissions, which the ledger cannot restore.
	expectLists(t, emptied, recipientFilter, "", "ace lost_outbox", "ace")
}

func TestParticipationRevealsALostOutboxOfPublicEntries(t *testing.T) {
	cluster := newCluster(t)
	saveInitials(t, cluster, startNode(t, cluster, 0), "ABCD", "")
	expectLists(t, startNode(t, cluster, 0), client.RecordFilter{}, "", " lost_outbox", " lost_outbox")
}

func TestDismissalOfALostOutboxIsDurableAndHidesNoLaterLoss(t *testing.T) {
	cluster := newCluster(t)
	saveInitials(t, cluster, startNode(t, cluster, 0), "aB", "member-1")
	emptied := startNode(t, cluster, 0)
	saveInitials(t, cluster, emptied, "cde", "member-1")
	testutil.RequireSuccess(t, emptied.Client.DismissOutboxLoss(t.Context()))
	backup := emptied.Clone()
	expectLists(t, cluster.RestoreNode(0, backup), client.RecordFilter{}, "", "acde", "acde")
	saveInitials(t, cluster, emptied, "f", "member-1")
	expectLists(t, cluster.RestoreNode(0, backup), client.RecordFilter{}, "", "acdef lost_outbox", "acdef lost_outbox")
}

func TestAnswersReportTheBlocksThatLostArchivesCovered(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	intact, partner := startNode(t, cluster, 0), startNode(t, cluster, 1)
	saveInitials(t, cluster, partner, "a", "member-0")
	saveInitials(t, cluster, intact, "bC", "member-1")
	cluster.Checkpoint = must.Get(intact.Client.GetCheckpoint(ctx))
	must.Get(intact.Writer().ReleaseBlocks(3))
	node := cluster.RestoreNode(0, apitest.Disks{OutboxDisk: intact.OutboxDisk})
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	requireStatusCode(t, node.Client.DiscloseRecords(ctx, new(bytes.Buffer), containerFilter), http.StatusGone)
	saveInitials(t, cluster, partner, "d", "member-0")
	expectLists(t, node, containerFilter, "d unscanned_blocks", "bC unscanned_blocks", "bCd unscanned_blocks")
	expectLists(t, node, client.RecordFilter{Counterparty: "member-1"}, "d unscanned_blocks", "b unscanned_blocks", "bd unscanned_blocks")
	expectLists(t, node, client.RecordFilter{Since: cluster.Chain.Tips[3].GetTime()}, "d", "", "d")
	for cursor, expected := range map[string]uint64{"": 1, "5-0": 0} {
		testutil.RequireEqual(t, "missed height after cursor "+cursor, must.Get(node.Client.ReadInbox(ctx, client.InboxQuery{After: cursor})).MissedHeight, expected)
	}
	testutil.RequireEqual(t, "alarm", must.Get(node.Client.GetHealth(ctx)).Alarms[0].Kind, "inbox_gap")

	var file bytes.Buffer
	incomplete, ok := errors.AsType[*client.IncompleteError](node.Client.DiscloseRecords(ctx, &file, containerFilter))
	if !ok || !slices.ContainsFunc(incomplete.Omissions, func(o client.Omission) bool { return o.Kind == client.OmissionUnprovableRecords && o.Count == 1 }) {
		t.Fatalf("error is %v, expected one unprovable record", incomplete)
	}
	testutil.RequireEqual(t, "disclosed records", len(verifyDisclosure(cluster, &file)), 1)
}

func TestStaleListSaysThatItIsBehind(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	node.Client.AllowsStaleReads = true
	expectLists(t, node, client.RecordFilter{}, "", "", "")
	node.EditHealth(func(health *public.Health) { health.IsCatchingUp = true })
	expectLists(t, node, client.RecordFilter{}, " behind", " behind", " behind")
}

func TestMisspelledNameIsRefused(t *testing.T) {
	node := startNode(t, newCluster(t), 0)
	for _, target := range []string{"inbox?author", "outbox?to", "records?counterparty", "disclosure?counterparty"} {
		testutil.RequireEqual(t, "status of "+target, serveRequest(t, node, newRequest("GET /v1/"+target+"=membr-1", "")).Code, http.StatusBadRequest)
	}
}

func TestSearchFindsAnIDAndLocatesText(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 0)
	saveInitials(t, cluster, node, "abc", "member-0")
	second := must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{Filter: containerFilter})).Records[1]
	testutil.RequireEqual(t, "matches", fmt.Sprint(second.Matches), "[{2 15}]")
	expectLists(t, node, client.RecordFilter{Text: submitRecord(t, node, "d corrects "+second.ID.String(), "member-1").String()}, "", "d", "")
	cluster.SaveQueuedEntries()
	expectLists(t, node, client.RecordFilter{Text: strings.ToUpper(second.ID.String())}, "b", "bd", "bd")
	file := serveRequest(t, node, newRequest("GET /v1/disclosure?query=TSTU4100237&through="+second.Cursor, "")).Body
	testutil.RequireEqual(t, "disclosed records", len(verifyDisclosure(cluster, file)), 2)
}

func TestRecordWithALostBodyIsAnError(t *testing.T) {
	ctx, cluster := t.Context(), newCluster(t)
	intact := startNode(t, cluster, 0)
	id := submitRecord(t, intact, "bill of lading", "member-1")
	cluster.SaveQueuedEntries()
	must.Get(intact.Writer().ReleaseBlocks(1))
	// The first commit of a process compacts the outbox, which drops the bodies that are archived.
	restarted := cluster.RestoreNode(0, apitest.Disks{OutboxDisk: intact.OutboxDisk})
	expectLists(t, restarted, client.RecordFilter{}, "", "b", "b")
	submitRecord(t, restarted, "later", "member-1")

	cluster.Checkpoint = must.Get(intact.Client.GetCheckpoint(ctx))
	_, err := cluster.RestoreNode(0, apitest.Disks{OutboxDisk: restarted.OutboxDisk}).Client.GetRecord(ctx, id)
	requireStatusCode(t, err, http.StatusGone)
	_, err = startNode(t, cluster, 1).Client.GetRecord(ctx, id)
	testutil.RequireErrorContains(t, err, "may be saved in blocks 1 to 1")
}

func TestSentListsReportTheBlocksOfALostKey(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	saveInitials(t, cluster, intact, "a", "member-1")
	expectLists(t, intact, client.RecordFilter{}, "", "a", "a")
	backup := intact.Clone()
	saveInitials(t, cluster, intact, "bc", "member-1")
	member, _ := cluster.Chain.NewMember("member-0", 1)
	// The rotation must follow the wall time of the submissions.
	current := ledgertest.BuildBlock(cluster.Chain.Tip, cluster.Chain.Tip.Configuration.RoundAt(time.Now())+10, nil, nil)
	cluster.PublishBlock(cluster.Chain.CommitBlock(current))
	cluster.PublishBlock(cluster.Chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{member}}))
	restored := cluster.RestoreNode(0, backup, func(options *api.Options) {
		keyring := options.Keyring
		keyring.SigningKeys, keyring.SealKeys, keyring.EntrySecret = keyring.SigningKeys[1:], keyring.SealKeys[1:], [32]byte{1}
	})
	expectLists(t, restored, client.RecordFilter{}, " missing_key", "a missing_key", "a missing_key")
}
