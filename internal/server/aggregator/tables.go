package aggregator

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/reduction"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// requestTables sends a verdict on each of lists, which are those of this group in the audit of r.
func (a *Aggregator) requestTables(r *round, lists []protocol.AuditList) {
	outcomes, isVoid := r.audit.outcomes[a.Self.Group], r.failure != ""
	var contributors []uint8
	for index, list := range lists {
		if !isVoid && slices.Contains(outcomes[index], byte(protocol.OutcomeAccepted)) {
			contributors = append(contributors, list.Worker)
			r.missingCounts = append(r.missingCounts, ledger.ServerID{Group: a.Self.Group, Index: list.Worker})
		}
	}
	tables := reduction.NewCollector(reduction.CollectorOptions{
		Identity: a.Identity, Round: r.number, AcceptedHash: r.audit.acceptedHash, Contributors: contributors, Random: a.Random, Send: a.Send,
		CanReduce: func(id ledger.ServerID) bool {
			_, hasList := r.lists[id.Index] // A failure is detected later than a missing list.
			return hasList && a.IsReady(id) && !a.IsEjected(id)
		},
	})
	for index, list := range lists {
		verdict := &protocol.Verdict{
			Round: r.number, ListSignature: list.Signature, IsVoid: isVoid, AcceptedHash: r.audit.acceptedHash, Outcomes: outcomes[index], Route: tables.GetRoute(list.Worker),
		}
		a.Send(&protocol.Message{Verdict: verdict}, ledger.ServerID{Group: a.Self.Group, Index: list.Worker})
	}
	if !isVoid {
		tables.PrepareTable()
		r.tables = tables
	}
}

// HandleWorkerTable adds and erases a part of the table from a server of this group.
func (a *Aggregator) HandleWorkerTable(sender ledger.ServerID, part *protocol.WorkerTable) error {
	defer clear(part.Cells)
	r := a.rounds[part.Round]
	if r == nil || r.tables == nil {
		return nil
	}
	table, err := r.tables.Add(sender, part, a.Clock.Now())
	if table != nil {
		a.Recorder.RecordStage(telemetry.StageReduce, a.Configuration, r.number)
		if r.tables = nil; r.audit.isMuted {
			clear(table)
		}
		a.stepSession(r, r.committee, func(s *combine.Session) error { return s.SetTable(table) })
		if r.failure != "" {
			clear(table) // A session that had failed earlier has not taken it.
		}
	}
	return err
}
