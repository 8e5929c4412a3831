package aggregator

import (
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// BenchmarkAudit times the two steps between the arrival of the bundles and the verdicts, for 10,000 members on 25 workers per group.
func BenchmarkAudit(b *testing.B) {
	const memberCount, workerCount = 10000, 25
	fixture := ledgertest.New(ledgertest.Options{MemberCount: memberCount, WorkerCount: workerCount})
	tip := fixture.Genesis.Tip()
	var bundles [ledger.GroupCount]*protocol.AuditBundle
	for group := range uint8(ledger.GroupCount) {
		bundles[group] = &protocol.AuditBundle{}
		for worker := range uint8(workerCount) {
			list := protocol.AuditList{Worker: worker, Keys: attempt.ComputeDigest(attempt.Round{}, [ledger.GroupCount]attempt.PublicKey{})}
			for member := uint32(worker); member < memberCount; member += workerCount {
				list.AppendItem(protocol.AuditItem{Member: member, Digest: [32]byte{1}, Tag: [16]byte{1 + group}})
			}
			key := fixture.GetServerKey(ledger.ServerID{Group: group, Index: worker})
			list.Signature = ledger.Sign(key, list.ComputeHash(tip.LedgerID, tip.Configuration, ledger.ServerID{Group: group}))
			bundles[group].Lists = append(bundles[group].Lists, list)
		}
	}
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			for group := uint8(1); group < ledger.GroupCount; group++ {
				testutil.RequireSuccess(b, bundles[group].Verify(tip.LedgerID, tip.Configuration, ledger.ServerID{Group: group}))
			}
		}
	})
	b.Run("compute", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			testutil.RequireEqual(b, "accepted members", computeAudit(attempt.Round{}, bundles, memberCount).acceptedCount, memberCount)
		}
	})
}
