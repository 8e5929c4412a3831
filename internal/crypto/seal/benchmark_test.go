package seal

import (
	"crypto/ecdh"
	"fmt"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// BenchmarkTrialDecryption scans a block of 128 foreign entries.
func BenchmarkTrialDecryption(b *testing.B) {
	entries := ledgertest.NewEntries("decoy", 128, ledger.MaxPayloadSize)
	measureScan := func(name string, scan func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				scan()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(entries)), "us/entry")
		})
	}
	measureScan("x25519-only", func() {
		for _, entry := range entries {
			x25519.Shared(new(x25519.Key), &x25519.Key{1: 1}, (*x25519.Key)(&entry.PublicKey))
		}
	})
	var keys []*ecdh.PrivateKey
	for _, member := range fixture.Members[:3] {
		keys = append(keys, member.SealKey)
		measureScan(fmt.Sprintf("keys=%d", len(keys)), func() { opener.OpenEntries(keys, entries) })
	}
	exchanges := ComputeExchanges(keys[:1], entries, nil)
	measureScan("exchange", func() { ComputeExchanges(keys[:1], entries, nil) })
	measureScan("old-hashes", func() { opener.OpenExchangedEntries(exchanges, entries) })
	measureScan("received-hashes", func() { reader.OpenReceived(1, exchanges, entries) })
	measureScan("sent", func() { reader.OpenSent([][32]byte{{1}}, entries) })
	measureScan("author", func() { opener.OpenOwnEntries([][32]byte{{1}}, entries) })
}

func BenchmarkEncryptRecord(b *testing.B) {
	for name, request := range map[string]testRequest{
		"text=2KiB/recipients=2":    newRequest(generateDocument(2<<10), 1, 2),
		"text=64KiB/recipients=2":   newRequest(generateDocument(MaxRecordSize), 1, 2),
		"random=64KiB/recipients=8": newRequest(generateBytes(1, MaxRecordSize), 1, 2, 3, 4, 5, 6, 7, 8),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(request.encrypt())
			}
		})
	}
}

func BenchmarkEncrypt2000Events(b *testing.B) {
	drafts := generateDrafts(0, 2000)
	for b.Loop() {
		packs := encryptAll(newRequest(nil, 1, 2).Parties, drafts)
		b.ReportMetric(float64(countPackEntries(packs)), "entries")
	}
}

func BenchmarkFitRecords(b *testing.B) {
	isolated := generateEvents(100)
	for index := range isolated {
		isolated[index].Group = 0
	}
	for name, records := range map[string][]Record{"single": isolated[:1], "isolated": isolated, "grouped": generateEvents(1024)} {
		b.Run(name, func(b *testing.B) {
			var contents Contents
			for b.Loop() {
				contents = must.Get(FitRecords(records, 8, nil))
			}
			b.ReportMetric(float64(contents.Size())/float64(contents.RecordCount), "B/record")
			b.ReportMetric(float64(contents.RecordCount), "records")
		})
	}
}
