package inbox_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// BenchmarkScanOfAShare scans a share of one record after 200 admissions to a roster of 6,000.
func BenchmarkScanOfAShare(b *testing.B) {
	l := testLedger{Ledger: inboxtest.NewLedger()}
	l.Chain = ledgertest.New(ledgertest.Options{MemberCount: 6000}).NewChain()
	for index := range 200 {
		member, _ := l.NewMember(fmt.Sprint("admitted-", index), 0)
		l.AppendChange(&ledger.Change{Admit: []ledger.Member{member}})
	}
	l.saveEach(2, 3, l.NewRecords([]byte("gate out"))...)
	file, received := discloseAll(b, l.ScanReceived(b, 3, memfs.New(2)).Reader, archive.Query{}), l.ScanReceived(b, ownIndex, memfs.New(1))
	for b.Loop() {
		b.StopTimer()
		l.saveEach(3, ownIndex, l.newTransfer(3, document.KindShare, file)...)
		b.StartTimer()
		must.Succeed(inboxtest.ScanAllBlocks(received))
	}
	if records := listAllRecords(b, received.Reader, archive.Query{}); len(records) != 1 || records[0].SharedBy == "" {
		b.Fatalf("the inbox has %d records, expected the shared one", len(records))
	}
}
