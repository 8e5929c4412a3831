package writer

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// restoreBeforeVersion1Record restores a backup from after the last version 1 header. It lacks the returned
// record, which the first release accepted 5 minutes later, and which was saved after the upgrade.
func restoreBeforeVersion1Record(t *testing.T, retainBlocks uint64) (*harness, SubmissionInput, ledger.Hash) {
	h := newArchiveHarness(t)
	h.chain, h.retainBlocks = h.chain.NewChain(), retainBlocks
	h.chain.Version1Height = 1000
	h.chain.AppendBlock()
	h.loseDerivedData(nil)
	h.disk = memfs.New(1)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	h.saveAll(mixedBatch[0])
	h.submitAll(mixedBatch[1]) // stores the cursor
	backup := h.backUpOutbox()
	h.chain.Version1Height, h.chain.Version2Height = h.chain.Tip.Height, h.chain.Tip.Height+1
	h.view.NextRound += 300
	h.updateTime()
	record := stateTime(mixedBatch[2], h.getTime())
	p, draft := h.prepareVersion2Record(record)
	p.AuthorSecret = [32]byte{}
	sealed := must.Get(p.EncryptRecord(draft))[0]
	h.appendBlock(h.view.NextRound, sealed.Entry)
	h.view.NextRound++
	h.requireSuccess(h.sent.Close())
	h.restartMember(backup)
	h.drainQueue()
	return h, record, sealed.ID()
}

func TestVersion1RecordInALaterBlockIsSavedOnce(t *testing.T) {
	t.Parallel()
	for _, retainBlocks := range []uint64{0, 2} {
		h, record, id := restoreBeforeVersion1Record(t, retainBlocks)
		if retainBlocks > 0 {
			h.pruneBlocks()
			h.restartMember(h.disk)
		}
		h.expectRepetition([]ledger.Hash{id}, record)
	}
}

func TestVersion1RecordInAnExpiredLaterBlockIsRefused(t *testing.T) {
	t.Parallel()
	h, record, _ := restoreBeforeVersion1Record(t, 2)
	h.pruneBlocks()
	h.view.NextRound += 2 * roundsPerDay
	h.pruneBlocks()
	h.requireSuccess(h.sent.Close())
	h.restartMember(h.disk)
	h.expectRefusal(ErrUnverifiable, "pruned", record)
}

// upgradeRestoredVersion1Outbox returns a saved and pruned public entry that the outbox lacks. As after
// a conversion from format version 1, the outbox's cursor has passed that block without a gap.
func upgradeRestoredVersion1Outbox(t *testing.T) (*harness, SubmissionInput) {
	h := newArchiveHarness(t)
	h.chain, h.retainBlocks = h.chain.NewChain(), 2
	h.chain.Version1Height = 1000
	h.chain.AppendBlock()
	h.loseDerivedData(nil)
	h.disk = memfs.New(1)
	h.requireSuccess(h.openWriter())
	h.advanceWriter()
	entry := stateTime(mixedBatch[0], h.getTime())
	h.saveAll(entry)
	h.pruneBlocks()
	h.chain.Version1Height = h.chain.Tip.Height
	disk := memfs.New(2)
	converted := must.Get(outbox.Open(outbox.Options{FS: disk, LedgerID: h.chain.Genesis.LedgerID()}))
	converted.SetCursor(outbox.Cursor{Height: h.chain.Tip.Height})
	h.requireSuccess(converted.Append(0))
	h.requireSuccess(converted.Close())
	h.sentDisk = memfs.New(3)
	h.restartMember(disk)
	h.runRounds(80) // a stated time counts as a minute earlier
	return h, entry
}

func TestRepetitionFromAPrunedBlockOfVersion1IsRefused(t *testing.T) {
	t.Parallel()
	h, entry := upgradeRestoredVersion1Outbox(t)
	h.expectRefusal(ErrUnverifiable, "pruned", entry)
	h.expectRefusal(ErrUnverifiable, "pruned", mixedBatch[0])
	h.saveAll(stateTime(newPublic("new entry", ""), h.getTime()))
	h.restartMember(h.disk)
	h.view.NextRound += 2 * roundsPerDay
	h.runRounds(5)
	h.saveAll(newPublic("undated entry", ""))
	h.expectRefusal(ErrUnverifiable, "pruned", entry)
}

func TestRepetitionFromAPrunedBlockOfVersion1IsRefusedAfterALaterRelease(t *testing.T) {
	t.Parallel()
	for _, storesVersion1Time := range []bool{false, true} {
		h := newArchiveHarness(t)
		h.upgradeMember(nil)
		h.drainQueue()
		lost := stateTime(newPublic("saved after the backup", ""), h.getTime())
		backup := h.backUpOutbox()
		h.saveAll(lost)
		h.runRounds(10)
		h.retainBlocks = 2
		h.loseDerivedData(nil)
		h.restartMember(h.disk)
		h.pruneBlocks()

		// The cursor passed that block without a gap. The second and third release then stored their first gap.
		converted, height, upgradeTime := must.Get(outbox.Open(outbox.Options{FS: backup, LedgerID: h.chain.Genesis.LedgerID()})), h.chain.Tip.Height, h.getTime().UnixMilli()
		coverage := outbox.Coverage{Gaps: []outbox.Gap{{FirstHeight: height, LastHeight: height, LastTime: upgradeTime}}, ReleasedHeight: height}
		if storesVersion1Time {
			coverage.Version1Time = upgradeTime
		}
		converted.SetCursor(outbox.Cursor{Height: height, Coverage: coverage})
		h.requireSuccess(converted.Append(0))
		h.requireSuccess(converted.Close())
		h.sentDisk = memfs.New(3)
		h.restartMember(backup)
		h.runRounds(80) // a stated time counts as a minute earlier
		h.expectRefusal(ErrUnverifiable, "pruned", lost)

		laterTime := h.getTime()
		h.saveAll(SubmissionInput{IsPublic: true, Body: []byte("first after the upgrade")})
		h.runRounds(80)
		old := stateTime(newPublic("two days old", ""), laterTime.Add(70*time.Second))
		h.restartMember(h.disk)
		h.expireMissedBlocks()
		h.expectRefusal(ErrUnverifiable, "pruned", lost)
		h.saveAll(newPublic("undated entry", ""))
		h.saveAll(old)
	}
}
