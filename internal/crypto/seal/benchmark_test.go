package seal

import (
	"crypto/ecdh"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

func BenchmarkTrialDecryption(b *testing.B) {
	entry := must.Get(EncryptRecord(newRequest([]byte("x"), 9), skipPause))[0].Entry
	var keys []*ecdh.PrivateKey
	for _, member := range fixture.Members[:3] {
		keys = append(keys, member.SealKey)
		b.Run(fmt.Sprintf("keys=%d", len(keys)), func(b *testing.B) {
			for b.Loop() {
				if _, ok := OpenEntry(ledger.Hash{1}, keys, entry); ok {
					b.Fatal("opened another member's entry")
				}
			}
		})
	}
}

// BenchmarkEncryptRecord also reports the mean of each call's longest slice of work.
func BenchmarkEncryptRecord(b *testing.B) {
	for name, request := range map[string]Request{
		"text=2KiB/recipients=2":    newRequest(generateDocument(2<<10), 1, 2),
		"text=64KiB/recipients=2":   newRequest(generateDocument(client.MaxRecordSize), 1, 2),
		"random=64KiB/recipients=8": newRequest(generateBytes(1, client.MaxRecordSize), 1, 2, 3, 4, 5, 6, 7, 8),
	} {
		b.Run(name, func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				longest, previous := time.Duration(0), time.Now()
				must.Get(EncryptRecord(request, func() { longest, previous = max(longest, time.Since(previous)), time.Now() }))
				total += longest
			}
			b.ReportMetric(float64(total.Microseconds())/float64(b.N), "us/longest-slice")
		})
	}
}
