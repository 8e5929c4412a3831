package writer

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// acceptSuccession replaces group 0 in the next round, and restarts the member on disk with the setting.
func (h *harness) acceptSuccession(disk vfs.FS) {
	chain, round := h.chain, h.view.NextRound
	change := &ledger.Change{LastHash: chain.Tip.Hash, Groups: [ledger.GroupCount]*ledger.Group{chain.Tip.Configuration.Groups[0].Clone()}}
	block := ledgertest.BuildBlock(chain.Tip, round, nil, nil)
	block.Change = chain.SignChange(chain.Tip.Configuration, change)
	block.Header.ChangeHash, block.Header.NextConfigurationHash = change.Hash(), must.Get(chain.Tip.Configuration.PreviewChange(change, round)).Hash()
	chain.Genesis = chain.Genesis.WithSuccessions(block.Header.Hash())
	chain.Tip.Configuration = chain.Genesis.Configuration
	chain.CommitBlock(block)
	h.requireSuccess(h.store.Close())
	h.store = must.Get(store.Open(h.storeDisk, store.Options{Genesis: chain.Genesis, IndexEntries: true}))
	h.view.NextRound++
	h.restartMember(disk)
}

// Members accept a succession one by one, so servers that decrypted the replaced round would link a recurring
// entry to the member that has just joined. An outbox without the attempt is that of a power loss, or of a follower.
func TestEntryOfAReplacedRoundNeverRecurs(t *testing.T) {
	for _, isAttemptLogged := range []bool{true, false} {
		t.Run(fmt.Sprint("isAttemptLogged=", isAttemptLogged), func(t *testing.T) {
			h := newArchiveHarness(t)
			record := newRecord("record", "member-1")
			record.OrderingKey = "records"
			ids := h.submitAll(newPublic("decrypted", ""))
			ids = append(append(ids, h.submitAll(newPublic("successor", ""))...), h.submitAll(record)...)
			disk := h.backUpOutbox()
			decrypted := h.sendRound()
			testutil.RequireEqual(t, "entry count of the replaced round", len(decrypted), 2)
			h.view.NextRound += 20
			h.advanceWriter()
			if isAttemptLogged {
				ids = append(ids, h.submitEntry("submitted in the pause", "other"))
				disk = h.backUpOutbox()
			}
			h.acceptSuccession(disk)
			h.restartMember(h.backUpOutbox())
			h.drainQueue()

			for _, block := range h.chain.Blocks {
				for _, saved := range block.Entries {
					if saved.PublicKey == decrypted[0].PublicKey || saved.PublicKey == decrypted[1].PublicKey {
						t.Fatalf("block %d repeats a one-time key of the replaced round", block.Header.Height)
					}
				}
			}
			h.expectState(ids[0], StateFailed, ReasonRoundReplaced)
			for _, id := range ids[1:] {
				h.expectState(id, StateSaved, "")
			}
			h.expectInbox(h.chain.Members[1], record)
		})
	}
}

func TestTombstoneOfAReplacedRoundNeverRecurs(t *testing.T) {
	h := newArchiveHarness(t)
	id := h.submitEntry("cancelled", "")
	must.Get(h.writer.Cancel(id))
	testutil.RequireEqual(t, "entry count of the replaced round", len(h.sendRound()), 1)
	h.acceptSuccession(h.backUpOutbox())
	testutil.RequireEqual(t, "entry count after the succession", h.runRounds(10), 0)
	h.expectState(id, StateCancelled, "")
}
