package writer

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestUnverifiableSubmissionsAreSavedOnceTheirBlocksReturn(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t)
	ids := h.submitSingly(mixedBatch[0], mixedBatch[2], newRecord("resealed", "member-2"), newRecord("cancelled", "member-3"))
	backup := h.backUpOutbox()
	must.Get(h.writer.Cancel(ids[3]))
	rotated, _ := h.chain.NewMember("member-2", 1)
	h.sendRound()
	h.certifyChange(&ledger.Change{Rotate: []ledger.Member{rotated}})
	since := h.getTime()
	h.runRounds(10)
	original := h.expectState(ids[2], StateSaved, "")
	h.loseDerivedData(h.chain.GetCheckpoint(h.chain.Tip.Height))
	h.restartMember(backup)
	h.expectList(Filter{State: StateUnverifiable}, ids...)
	h.requireSuccess(h.writer.Close())
	h.loseDerivedData(nil)
	h.restartMember(h.disk)

	h.expectList(Filter{}, ids...)
	h.expectList(Filter{State: StateSaved}, ids[:3]...)
	h.expectList(Filter{Since: since}, ids[:3]...)
	h.expectList(Filter{State: StateSaved, Query: "resealed"}, ids[2])
	h.expectList(Filter{State: StateSaved, Recipient: "member-2"}, ids[2])
	h.expectList(Filter{State: StateUnverifiable}, ids[3])
	resolved := h.expectState(ids[2], StateSaved, "")
	testutil.RequireEqual(t, "record ID", resolved.RecordID, original.RecordID)
	testutil.RequireEqual(t, "location", resolved.Location, original.Location)
	h.expectFinalRepetition(mixedBatch[2], StateSaved)
	h.expectNotCancellable(ids[1], "it is in block")
}
