package writer

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestSplitRecordCountsTheAttemptsAndCollisionsOfAllItsPacks(t *testing.T) {
	t.Parallel()
	for collisionCount := range 2 {
		h := newPortHarness(t, 20)
		id := h.submitAll(newPortList(40, 20)...)[0]
		var collided []ledger.Entry
		if collisionCount == 1 {
			entries := h.sendRound()
			collided = entries[:1]
			h.certifyRound(entries[1:]...)
		}
		h.drainQueue()
		firstCopy, lastCopy := h.readInbox(newKeyring(h.chain.Members[1]))[0], h.readInbox(newKeyring(h.chain.Members[3]))[0]
		if firstCopy.ID != id || lastCopy.ID != id || len(firstCopy.EntryIDs) < 2 {
			t.Fatalf("the copies are %+v and %+v, expected record %s with at least 2 entries in the first", firstCopy, lastCopy, id)
		}
		for _, lost := range collided {
			testutil.RequireEqual(t, "the first copy has the collided entry", slices.Contains(firstCopy.EntryIDs, lost.ID()), true)
		}
		status := h.expectStatus(id, StateSaved, len(firstCopy.EntryIDs)+len(lastCopy.EntryIDs)+collisionCount, collisionCount)
		testutil.RequireEqual(t, "entry IDs of the status", len(status.EntryIDs), 1)
		t.Logf("%d attempts, %d collisions", status.Attempts, status.Collisions)
	}
}
