package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// publishPack publishes a block with a record of member 0 to member 1, and returns the record's ID.
func publishPack(cluster *apitest.Cluster, order seal.Order) ledger.Hash {
	return publishRecord(cluster, order, seal.Fields{})
}

func publishRecord(cluster *apitest.Cluster, order seal.Order, fields seal.Fields) ledger.Hash {
	chain := cluster.Chain
	author := seal.Author{LedgerID: chain.Tip.LedgerID, Key: chain.Members[0].SigningKey}
	record := seal.Record{Fields: fields, Body: fmt.Append(nil, "gate in ", chain.Tip.Height)}
	recipients := []seal.Recipient{{Index: 1, SealKey: chain.Tip.Configuration.Members[1].SealKey, Order: order}}
	cluster.PublishBlock(chain.AppendBlock(must.Get(author.SealPack(must.Get(seal.FitRecords([]seal.Record{record}, 1, nil)), recipients, 0, [32]byte{}))[0].Entry))
	return record.ComputeID(author.LedgerID, 0)
}

func TestNextPageIsEmptyOnlyIfItsBlockFollowsTheRequest(t *testing.T) {
	for arrivalOffset, isListed := range map[time.Duration]bool{-time.Millisecond: false, 0: true} {
		cluster := newCluster(t)
		node := startNode(t, cluster, 1)
		publishPack(cluster, seal.Order{})
		node.SetBarrierTime(cluster.Chain.Tip.Configuration.RoundStart(2).Add(arrivalOffset))
		node.EditHealth(func(h *public.Health) { h.TipHeight = 2 })
		var reads sync.WaitGroup
		for path, marker := range map[string]string{"blocks?from=2": `"entries"`, "inbox?after=1-0": `"body"`, "records?after=1-0": `"body"`} {
			reads.Go(func() {
				if response := serveRequest(t, node, newRequest("GET /v1/"+path, "")); response.Code != 200 || strings.Contains(response.Body.String(), marker) != isListed {
					t.Errorf("%s, %v from the start of the round: response is %d %s", path, arrivalOffset, response.Code, response.Body)
				}
			})
		}
		for node.GetBarrierCount() < 2*3 { // Each read takes its second barrier after the height at its arrival.
			time.Sleep(time.Millisecond)
		}
		publishPack(cluster, seal.Order{})
		reads.Wait()
	}
}

func TestHeldRecordsAreAnOmissionAndFollowersGetThem(t *testing.T) {
	cluster := newCluster(t)
	node := startNode(t, cluster, 1)
	heldID := publishPack(cluster, seal.Order{Run: 1, Position: 1})
	for range 8 { // A request waits for a more recent hold.
		cluster.PublishBlock(cluster.Chain.AppendBlock())
	}
	for path, isReported := range map[string]bool{
		"inbox": true, "records?counterparty=member-0": true, "inbox?after=1-0&query=x": true,
		"inbox?author=member-2": false, "inbox?since=2999-01-01T00:00:00Z": false, "records?direction=sent": false, "inbox?wait=1ms": false,
	} {
		body := serveRequest(t, node, newRequest("GET /v1/"+path, "")).Body.String()
		testutil.RequireEqual(t, path+" reports held records", strings.Contains(body, `"kind":"held_records"`), isReported)
	}
	firstID := publishPack(cluster, seal.Order{Run: 1})
	page := must.Get(node.Client.ReadTimeline(t.Context(), client.RecordQuery{After: "10-0", ShouldCount: true}))
	if len(page.Records) != 1 || page.Records[0].ID != heldID || page.Records[0].Height != 1 || len(page.Omissions) > 0 || *page.OlderCount != 1 {
		t.Errorf("page after record %s is %+v, expected record %s of height 1", firstID, page, heldID)
	}
}

func TestListWaitsForARecentHoldAndIgnoresALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t)
		node := startNode(t, cluster, 1)
		node.Server.Close() // A goroutine that waits for a socket would stop the fake clock.
		publishPack(cluster, seal.Order{Run: 1, Position: 1})
		var read sync.WaitGroup
		read.Go(func() {
			var page client.InboxPage
			response := serveRequest(t, node, newRequest("GET /v1/inbox", ""))
			if err := json.Unmarshal(response.Body.Bytes(), &page); err != nil || len(page.Records) != 2 || len(page.Omissions) > 0 {
				t.Errorf("response is %d %s, expected 2 records and no omission", response.Code, response.Body)
			}
		})
		time.Sleep(200 * time.Millisecond)
		publishPack(cluster, seal.Order{Run: 1, Position: 3})
		publishPack(cluster, seal.Order{Run: 1})
		read.Wait()
	})
}
