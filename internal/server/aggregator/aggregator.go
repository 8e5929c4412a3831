// Package aggregator turns the audit lists and tables of a group's workers into a
// signed candidate, together with the aggregators of the other two groups.
//
// A round passes through these steps in order, and any failure only voids it:
//
//  1. Gather the workers' lists and send them to the other aggregators.
//  2. Derive the accepted set from the three bundles (audit.go) and tell the workers.
//  3. Sum the workers' tables (sum.go) and send the sum to the other aggregators.
//  4. Combine the three sums, decode the batch and sign the candidate (candidate.go).
package aggregator

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// Options are the dependencies of an Aggregator.
type Options struct {
	*protocol.Identity
	Clock    *clock.Clock
	Recorder *telemetry.Recorder
	Send     protocol.SendFunc
	// GetAggregator returns the current aggregator of a group.
	GetAggregator func(group uint8) (ledger.ServerID, bool)
	// IsReady reports whether a server is expected to take part in rounds.
	IsReady func(server ledger.ServerID) bool
}

// Aggregator is the aggregation state of one replica under one configuration.
// Every replica has one, and it acts only while the replica is elected. It is not
// safe for concurrent use.
type Aggregator struct {
	Options
	rounds map[uint64]*round
}

type round struct {
	number uint64
	// lists are the lists of this group's workers, by worker index.
	lists map[uint8]protocol.AuditList
	// bundles are the verified bundles, by sender.
	bundles map[ledger.ServerID]*protocol.AuditBundle
	// aggregators has one server per group. It is fixed when the bundle is sent.
	aggregators []ledger.ServerID
	audit       *auditResult
	// sum is the XOR of the worker tables so far, and otherSums that of the other
	// groups' sums so far. Both are nil in a void or finished round.
	sum, otherSums []byte
	// missingTables and missingSums are the servers that have yet to contribute.
	missingTables, missingSums []ledger.ServerID
	// earlySums[g] is the sum of aggregators[g] if it arrived before the last bundle.
	earlySums [ledger.GroupCount]*protocol.Table
}

// New returns an aggregator without any round.
func New(options Options) *Aggregator {
	return &Aggregator{Options: options, rounds: map[uint64]*round{}}
}

// getRound returns the state of round number, or nil if the round is expired or
// not open yet.
func (a *Aggregator) getRound(number uint64) *round {
	now := a.Clock.Now()
	if number <= protocol.GetExpiredRound(a.Configuration, now) || number > protocol.GetOpenRound(a.Configuration, now) {
		return nil
	}
	if a.rounds[number] == nil {
		a.rounds[number] = &round{number: number, lists: map[uint8]protocol.AuditList{}, bundles: map[ledger.ServerID]*protocol.AuditBundle{}}
	}
	return a.rounds[number]
}

// Tick stops waiting for overdue lists and erases expired rounds, and those that
// a backward step of the clock has left in the future.
func (a *Aggregator) Tick() {
	expiredRound := protocol.GetExpiredRound(a.Configuration, a.Clock.Now())
	openRound := protocol.GetOpenRound(a.Configuration, a.Clock.Now())
	for _, number := range slices.Sorted(maps.Keys(a.rounds)) {
		if r := a.rounds[number]; number <= expiredRound || number > openRound {
			r.eraseSums()
			delete(a.rounds, number)
		} else {
			a.sendBundle(r)
		}
	}
}

// isForOtherConfiguration reports whether the signer of list is a change behind or
// ahead of this replica, which is no reason for an alarm.
func (a *Aggregator) isForOtherConfiguration(list protocol.AuditList) bool {
	return list.ConfigurationSequence != a.Configuration.Sequence
}

// HandleList adds the audit list of a worker of this group.
func (a *Aggregator) HandleList(list *protocol.AuditList) error {
	r := a.getRound(list.Round)
	if r == nil || r.aggregators != nil || a.isForOtherConfiguration(*list) {
		return nil
	}
	if err := list.Verify(a.LedgerID, a.Configuration, a.Self); err != nil {
		return err
	}
	r.lists[list.Worker] = *list
	a.sendBundle(r)
	return nil
}

// hasEnoughLists reports whether every ready worker has sent its list, or the
// missing ones are overdue and the round can succeed without them.
func (a *Aggregator) hasEnoughLists(r *round) bool {
	itemCount, isComplete := 0, true
	for _, worker := range a.Configuration.ListServers(a.Self.Group) {
		list, ok := r.lists[worker.Index]
		itemCount += list.CountItems()
		isComplete = isComplete && (ok || !a.IsReady(worker))
	}
	parameters := a.Configuration.Parameters
	deadline := a.Configuration.RoundStart(r.number).Add(parameters.SubmissionDeadline + parameters.RoundDuration/4)
	return len(r.lists) > 0 && isComplete || itemCount >= a.Configuration.MinParticipants() && a.Clock.Now().After(deadline)
}

func (a *Aggregator) sendBundle(r *round) {
	if r.aggregators != nil || !a.hasEnoughLists(r) {
		return
	}
	aggregators := make([]ledger.ServerID, ledger.GroupCount)
	for group := range uint8(ledger.GroupCount) {
		var ok bool
		if aggregators[group], ok = a.GetAggregator(group); !ok {
			return
		}
	}
	if aggregators[a.Self.Group] != a.Self {
		return
	}
	r.aggregators = aggregators
	lists := slices.SortedFunc(maps.Values(r.lists), func(a, b protocol.AuditList) int { return cmp.Compare(a.Worker, b.Worker) })
	r.bundles[a.Self] = &protocol.AuditBundle{Round: r.number, Lists: lists}
	a.Send(&protocol.Message{AuditBundle: r.bundles[a.Self]}, a.listOtherAggregators(r)...)
	a.sendVerdicts(r)
}

func (a *Aggregator) listOtherAggregators(r *round) []ledger.ServerID {
	return slices.Concat(r.aggregators[:a.Self.Group], r.aggregators[a.Self.Group+1:])
}

// HandleBundle adds the bundle of sender, a replica of another group.
func (a *Aggregator) HandleBundle(sender ledger.ServerID, bundle *protocol.AuditBundle) error {
	r := a.getRound(bundle.Round)
	if r == nil || r.bundles[sender] != nil || sender.Group == a.Self.Group || slices.ContainsFunc(bundle.Lists, a.isForOtherConfiguration) {
		return nil
	}
	if err := bundle.Verify(a.LedgerID, a.Configuration, sender); err != nil {
		return err
	}
	r.bundles[sender] = bundle
	a.sendVerdicts(r)
	return nil
}

func (a *Aggregator) sendVerdicts(r *round) {
	if r.aggregators == nil || r.audit != nil {
		return
	}
	var bundles [ledger.GroupCount]*protocol.AuditBundle
	for group, aggregator := range r.aggregators {
		if bundles[group] = r.bundles[aggregator]; bundles[group] == nil {
			return
		}
	}
	r.audit = computeAudit(bundles, len(a.Configuration.Members))
	isVoid := r.audit.acceptedCount < a.Configuration.MinParticipants()
	for index, list := range bundles[a.Self.Group].Lists {
		worker, outcomes := ledger.ServerID{Group: a.Self.Group, Index: list.Worker}, r.audit.outcomes[a.Self.Group][index]
		a.Send(&protocol.Message{Verdict: &protocol.Verdict{Round: r.number, ListSignature: list.Signature, IsVoid: isVoid, AcceptedHash: r.audit.acceptedHash, Outcomes: outcomes}}, worker)
		if !isVoid && slices.Contains(outcomes, byte(protocol.OutcomeAccepted)) {
			r.missingTables = append(r.missingTables, worker)
		}
	}
	if !isVoid {
		size := table.NewGeometry(a.Configuration.Parameters).TableSize()
		r.sum, r.otherSums, r.missingSums = make([]byte, size), make([]byte, size), a.listOtherAggregators(r)
	}
	a.Recorder.RecordStage(telemetry.StageAudit, a.Configuration, r.number)
	a.checkExclusion(r)
	a.addEarlySums(r)
}
