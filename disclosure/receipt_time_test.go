package disclosure_test

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The record is complete in block 1. The receipt adds an entry of block 3, and needs only public data.
func TestUnrelatedEntryDoesNotPostdateAReceipt(t *testing.T) {
	l := inboxtest.NewLedger()
	record := l.SealOldRecord(0, 1, []byte("gate in"))
	l.RotateKeys(2, 1, ledgertest.NewEntry("decoy"), record.Entries[0])
	inclusion, expectedTime := includeBlock(l.Blocks[0], 1), l.Tip().GetTime()
	l.RotateKeys(2, 2)
	unrelated := includeBlock(l.AppendBlock(ledgertest.NewEntry("unrelated")), 0)
	inclusion.Headers, inclusion.Entries = append(inclusion.Headers, unrelated.Headers...), append(inclusion.Entries, unrelated.Entries...)
	receipt := ledger.NewRecordReceipt(l.Tip().LedgerID, l.GetTransitions(3), inclusion, nil)
	testutil.RequireEqual(t, "ID of the receipt", receipt.EntryID, record.IDs[0])
	testutil.RequireSuccess(t, receipt.Verify(l.Genesis))

	testutil.RequireEqual(t, "time", receipt.GetTime(l.Genesis), expectedTime)
	checkpoint, index := receipt.GetProvedPosition()
	testutil.RequireEqual(t, "height", must.Get(checkpoint.Verify(l.Genesis)).Height, 1)
	testutil.RequireEqual(t, "index", index, 1)
	testutil.RequireEqual(t, "configuration", checkpoint.GetCertification(l.Genesis).Sequence, 0)
}
