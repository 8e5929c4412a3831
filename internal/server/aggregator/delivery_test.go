package aggregator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

type constantClock struct{ wallTime time.Time }

func (constantClock) Now() time.Duration    { return 0 }
func (c constantClock) WallTime() time.Time { return c.wallTime }

// Group 1 can finish its audit and send its sum while the bundle of group 2 is
// still in transit to group 0.
func TestSumBeforeLastBundle(t *testing.T) {
	const roundNumber = 1
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, ledgerID := fixture.Genesis.Configuration, fixture.Genesis.LedgerID()
	ids := [ledger.GroupCount]ledger.ServerID{{Group: 0}, {Group: 1}, {Group: 2}}
	var bundles [ledger.GroupCount]*protocol.AuditBundle
	for group, id := range ids {
		list := protocol.AuditList{Round: roundNumber}
		for member := range configuration.Members {
			list.AppendItem(protocol.AuditItem{Member: uint32(member), Digest: [32]byte{1}})
		}
		list.Signature = ledger.Sign(fixture.GetServerKey(id), list.ComputeHash(ledgerID, configuration, id))
		bundles[group] = &protocol.AuditBundle{Round: roundNumber, Lists: []protocol.AuditList{list}}
	}
	emptyTable := &protocol.Table{
		Round: roundNumber, AcceptedHash: computeAudit(bundles, len(configuration.Members)).acceptedHash,
		Cells: make([]byte, table.NewGeometry(configuration.Parameters).TableSize()),
	}
	ledgerClock := clock.New(constantClock{configuration.RoundStart(roundNumber)})
	var sent []*protocol.Message
	a := New(Options{
		Identity: &protocol.Identity{LedgerID: ledgerID, Configuration: configuration, Self: ids[0], Key: fixture.GetServerKey(ids[0])},
		Clock:    ledgerClock, Recorder: telemetry.NewRecorder(slog.New(slog.DiscardHandler), ledgerClock),
		Send:          func(message *protocol.Message, _ ...ledger.ServerID) { sent = append(sent, message) },
		GetAggregator: func(group uint8) (ledger.ServerID, bool) { return ids[group], true },
		IsReady:       func(id ledger.ServerID) bool { return id.Index == 0 },
	})
	for index, err := range []error{
		a.HandleList(&bundles[0].Lists[0]),
		a.HandleBundle(ids[1], bundles[1]),
		a.HandleGroupSum(ids[1], emptyTable),
		a.HandleBundle(ids[2], bundles[2]),
		a.HandleWorkerTable(ids[0], emptyTable),
		a.HandleGroupSum(ids[2], emptyTable),
	} {
		if err != nil {
			t.Fatalf("message %d: %v", index, err)
		}
	}
	if !slices.ContainsFunc(sent, func(m *protocol.Message) bool { return m.Endorsement != nil }) {
		reason, group := a.DiagnoseRound(roundNumber)
		t.Fatalf("round has no endorsement: reason %s, group %d", reason, group)
	}
}
