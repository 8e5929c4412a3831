package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/tools/devnet"
)

// restoreAheadOfLedger returns a cut-off node whose archives have one record in each of blocks 1 and 2,
// and whose ledger copy ends with block 1. If isForked, that block is one of another branch.
func restoreAheadOfLedger(t *testing.T, isForked bool) (_ *apitest.Node, ids []string) {
	original, shorter := newCluster(t), newCluster(t)
	recipient, author := startNode(t, original, 0), startNode(t, original, 1)
	for _, body := range []string{"gate in", "gate out"} {
		ids = append(ids, submitRecord(t, author, body, "member-0").String())
		original.SaveQueuedEntries()
	}
	must.Get(recipient.Client.ReadTimeline(t.Context(), client.RecordQuery{}))
	if isForked {
		shorter.Chain.AppendBlock()
	} else {
		shorter.Chain.AppendBlock(original.Chain.Blocks[0].Entries...)
	}
	node := shorter.RestoreNode(0, recipient.Disks)
	// A node that is cut off does not wait for its scanners to compare an archive that is not ahead.
	for _, scanner := range []*inbox.Scanner{node.Received(), node.Sent()} {
		must.Succeed(devnet.WaitUntil(t.Context(), func() bool {
			progress := scanner.GetProgress()
			return !progress.IsBranchUnverified || progress.Height > shorter.Chain.Tip.Height
		}))
	}
	node.EditHealth(func(h *public.Health) {
		h.IsCatchingUp, h.Alarms = true, []public.Alarm{{Kind: public.AlarmDisconnected}}
	})
	return node, ids
}

func TestCutOffNodeServesTheVerifiedPrefixOfItsArchives(t *testing.T) {
	for isForked, prefixCode := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		node, ids := restoreAheadOfLedger(t, isForked)
		for target, expected := range map[string]int{
			"/v1/blocks/1": 200, "/v1/inbox?limit=1": prefixCode, "/v1/inbox?limit=2": 503, "/v1/inbox?limit=2&stale=true": 200,
			"/v1/records/" + ids[0]: prefixCode, "/v1/records/" + ids[0] + "/disclosure": prefixCode, "/v1/entries/" + ids[0] + "/receipt": prefixCode,
			"/v1/records/" + ids[1]: 503, "/v1/records/" + ids[1] + "/disclosure": 503, "/v1/entries/" + ids[1] + "/receipt": 503, "/v1/records/" + ids[1] + "/receipts": 503,
		} {
			checkResponseContains(t, node, newRequest("GET "+target, ""), expected, "")
		}
	}
}
