package api_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

var errLossUnreported = errors.New("the list of the outbox lacks the omission lost_outbox")

func checkLossReported(t *testing.T, node *apitest.Node) error {
	page, err := node.Client.ReadOutbox(t.Context(), client.RecordQuery{})
	if err == nil && !slices.ContainsFunc(page.Omissions, func(o client.Omission) bool { return o.Kind == client.OmissionLostOutbox }) {
		return errLossUnreported
	}
	return err
}

func TestReportOfALostOutboxOutlastsTheSentArchive(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	saveInitials(t, cluster, intact, "A", "")
	backup := intact.Clone()
	testutil.RequireSuccess(t, vfs.WriteFile(backup.OutboxDisk, datadir.AcknowledgedName, nil))
	saveInitials(t, cluster, intact, "BC", "")
	restored := cluster.RestoreNode(0, backup)
	saveInitials(t, cluster, restored, "DEF", "")
	expectLists(t, restored, client.RecordFilter{}, "", "ADEF lost_outbox", "ADEF lost_outbox")

	rebuilt := cluster.RestoreNode(0, apitest.Disks{OutboxDisk: restored.Clone().OutboxDisk})
	expectLists(t, rebuilt, client.RecordFilter{}, "", "ADEF lost_outbox", "ADEF lost_outbox")
	testutil.RequireSuccess(t, rebuilt.Client.DismissOutboxLoss(t.Context()))
	expectLists(t, cluster.RestoreNode(0, apitest.Disks{OutboxDisk: rebuilt.Clone().OutboxDisk}), client.RecordFilter{}, "", "ADEF", "ADEF")
}

func TestRestoredOutboxIsReportedUntilItIsDismissed(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	saveInitials(t, cluster, intact, "A", "")
	backup := intact.Clone()
	testutil.RequireSuccess(t, vfs.WriteFile(backup.OutboxDisk, datadir.AcknowledgedName, nil))
	saveInitials(t, cluster, intact, "BC", "")
	restored := cluster.RestoreNode(0, backup)
	expectLists(t, restored, client.RecordFilter{}, "", "A lost_outbox", "A lost_outbox")
	queued := must.Get(restored.Client.ReadOutbox(t.Context(), client.RecordQuery{Filter: client.RecordFilter{State: client.StateQueued}}))
	testutil.RequireEqual(t, "omission count of the queued submissions", len(queued.Omissions), 1)
	saveInitials(t, cluster, restored, "DEF", "")
	testutil.RequireSuccess(t, restored.Client.DismissOutboxLoss(t.Context()))
	stopped := restored.Clone()
	cluster.PublishBlock(cluster.Chain.AppendBlock())
	expectLists(t, cluster.RestoreNode(0, stopped), client.RecordFilter{}, "", "ADEF", "ADEF")

	cluster.Checkpoint = must.Get(intact.Client.GetCheckpoint(t.Context()))
	restored = cluster.RestoreNode(0, backup)
	cluster.PublishBlock(cluster.Chain.CommitBlock(ledgertest.BuildBlock(cluster.Chain.Tip, cluster.Chain.Tip.Round+10, nil, nil)))
	testutil.RequireSuccess(t, checkLossReported(t, restored))
}

func TestKnownIssueSnapshotHidesLostPublicEntries(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	saveInitials(t, cluster, intact, "A", "")
	snapshot := intact.Clone()
	saveInitials(t, cluster, intact, "BCDE", "")
	restored := cluster.RestoreNode(0, snapshot)
	passBarrier(t, cluster, restored)
	testutil.ExpectFailure(t, errLossUnreported, checkLossReported(t, restored))
}

func TestEarlyDiskLossIsReported(t *testing.T) {
	cluster := newCluster(t)
	intact := startNode(t, cluster, 0)
	must.Get(intact.Client.Submit(t.Context(), client.Submission{Payload: []byte("notice"), IsPublic: true}))
	for range 5 {
		block := ledgertest.BuildBlock(cluster.Chain.Tip, cluster.Chain.Tip.Round+1, intact.ListQueuedEntries(), nil)
		block.Header.ParticipantCount--
		cluster.PublishBlock(cluster.Chain.CommitBlock(block))
	}
	testutil.RequireSuccess(t, checkLossReported(t, startNode(t, cluster, 0)))
}

func TestKnownIssueLostDiskLosesUnsavedSubmissions(t *testing.T) {
	errSubmissionLost := errors.New("an acknowledged submission is unknown")
	cluster := newCluster(t)
	id := submitRecord(t, startNode(t, cluster, 0), "queued", "member-1")
	_, err := startNode(t, cluster, 0).Client.GetEntry(t.Context(), id, 0)
	if client.GetStatusCode(err) == http.StatusNotFound {
		err = errSubmissionLost
	}
	testutil.ExpectFailure(t, errSubmissionLost, err)
}

// passBarrier publishes blocks of rounds that node attends, without a report of another node.
func passBarrier(t *testing.T, cluster *apitest.Cluster, node *apitest.Node) {
	for range 20 {
		cluster.PublishBlock(cluster.Chain.AppendBlock())
		tip := cluster.Chain.Tip
		testutil.RequireSuccess(t, node.Writer().Advance(mailbox.View{Tip: tip, BarrierRound: 1, AttendedRounds: []uint64{tip.Round}}))
	}
}
