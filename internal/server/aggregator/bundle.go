package aggregator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// isForOtherConfiguration reports whether the signer of list is a change behind or
// ahead of this replica, which is no reason for an alarm.
func (a *Aggregator) isForOtherConfiguration(list protocol.AuditList) bool {
	return list.ConfigurationSequence != a.Configuration.Sequence
}

// HandleList adds the audit list of a worker of this group.
func (a *Aggregator) HandleList(list *protocol.AuditList) error {
	r := a.getRound(list.Round)
	if r == nil || r.bundles[a.Self] != nil || a.isForOtherConfiguration(*list) {
		return nil
	}
	if err := list.Verify(a.LedgerID, a.Configuration, a.Self); err != nil {
		return err
	}
	if len(r.lists) == 0 {
		r.firstListTime = a.Clock.Now()
	}
	r.lists[list.Worker] = *list
	a.exchangeBundles(r)
	return nil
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
	a.exchangeBundles(r)
	return nil
}

// hasEnoughLists reports whether every ready worker has sent its list, or the
// missing ones are overdue or ejected, and the round can succeed without them.
func (a *Aggregator) hasEnoughLists(r *round) bool {
	itemCount, isComplete, lacksOnlyEjected := 0, true, true
	for _, worker := range a.Configuration.ListServers(a.Self.Group) {
		list, ok := r.lists[worker.Index]
		itemCount += list.CountItems()
		if !ok && a.IsReady(worker) {
			isComplete, lacksOnlyEjected = false, lacksOnlyEjected && a.IsEjected(worker)
		}
	}
	parameters := a.Configuration.Parameters
	// After a failover, each worker sends its list when it notices the change, which can be after the deadline.
	now := a.Clock.Now()
	waitDuration := min(now.Sub(a.Configuration.RoundStart(r.number))-parameters.SubmissionDeadline, now.Sub(r.firstListTime))
	return len(r.lists) > 0 && isComplete || itemCount >= a.Configuration.MinParticipants() && (lacksOnlyEjected || waitDuration > parameters.RoundDuration/4)
}

// exchangeBundles sends the group's bundle to the elected aggregators, and ends the audit
// once theirs are here. Until then an aggregator can be replaced without voiding the round:
// no share has left a worker.
func (a *Aggregator) exchangeBundles(r *round) {
	if r.audit != nil || r.bundles[a.Self] == nil && !a.hasEnoughLists(r) {
		return
	}
	committee, isMember := a.getCommittee(r.number)
	if a.canKeepFirstCommittee(r) {
		committee = r.firstCommittee
	} else if !isMember {
		return
	}
	r.isDropped = r.isDropped || r.bundles[a.Self] == nil && a.hasCongestedRound(committee)
	if r.isDropped {
		return
	}
	r.committee = committee
	if r.bundles[a.Self] == nil {
		lists := slices.SortedFunc(maps.Values(r.lists), func(a, b protocol.AuditList) int { return cmp.Compare(a.Worker, b.Worker) })
		r.bundles[a.Self], r.firstCommittee = &protocol.AuditBundle{Round: r.number, Lists: lists}, committee
	}
	a.getSession(r, committee)
	recipients := slices.DeleteFunc(a.listPeers(committee), func(peer ledger.ServerID) bool { return slices.Contains(r.bundleRecipients, peer) })
	r.bundleRecipients = append(r.bundleRecipients, recipients...)
	a.Send(&protocol.Message{AuditBundle: r.bundles[a.Self]}, recipients...)

	var bundles [ledger.GroupCount]*protocol.AuditBundle
	for group, index := range committee {
		bundles[group] = r.bundles[ledger.ServerID{Group: uint8(group), Index: index}]
	}
	if slices.Contains(bundles[:], nil) {
		return
	}
	// For the start-up barrier, an odd round whose header has no stride proves that none is in force.
	r.isDropped = a.IsRoundUnused != nil && a.IsRoundUnused(r.number) && a.classifyLoad(bundles) != admission.LoadExcessive
	if !r.isDropped {
		a.sendVerdicts(r, bundles)
	}
}

// hasCongestedRound reports whether committee still exchanges a round's tables over congested
// links. With those of a second round in the same queues, both would expire.
func (a *Aggregator) hasCongestedRound(committee protocol.Committee) bool {
	for _, r := range a.rounds {
		hasLostHolder := slices.ContainsFunc(r.holders, func(worker ledger.ServerID) bool { return !a.IsReady(worker) })
		if r.audit != nil && r.failure == "" && !r.isEndorsed && r.committee == committee && !hasLostHolder {
			// Without a delay just now, the round has more likely lost a message, and will not finish.
			return a.WasCongested != nil && a.WasCongested(time.Second)
		}
	}
	return false
}

// canKeepFirstCommittee reports whether the first committee of r can still end its audit. Its
// other aggregators may have done so, and then a mere demotion must not void the round.
func (a *Aggregator) canKeepFirstCommittee(r *round) bool {
	return r.bundles[a.Self] != nil && !slices.ContainsFunc(a.listPeers(r.firstCommittee), func(peer ledger.ServerID) bool {
		return r.bundles[peer] == nil || !a.IsReady(peer)
	})
}

func (a *Aggregator) sendVerdicts(r *round, bundles [ledger.GroupCount]*protocol.AuditBundle) {
	r.audit = computeAudit(bundles, len(a.Configuration.Members))
	r.audit.listDecoys(submission.ListSuppliers(submission.Round{LedgerID: a.LedgerID, Configuration: a.Configuration, Number: r.number}))
	switch {
	case r.audit.acceptedCount < a.Configuration.MinParticipants():
		a.voidRound(r, telemetry.VoidTooFewParticipants, r.audit.findShortGroup(a.Configuration.MinParticipants()))
	case len(r.audit.decoys) < 2*a.Configuration.Parameters.GetAttemptCount():
		a.voidRound(r, telemetry.VoidTooFewDecoys, telemetry.UnknownGroup)
	}
	isVoid := r.failure != ""
	for index, list := range bundles[a.Self.Group].Lists {
		worker, outcomes := ledger.ServerID{Group: a.Self.Group, Index: list.Worker}, r.audit.outcomes[a.Self.Group][index]
		a.Send(&protocol.Message{Verdict: &protocol.Verdict{Round: r.number, ListSignature: list.Signature, IsVoid: isVoid, AcceptedHash: r.audit.acceptedHash, Outcomes: outcomes}}, worker)
		if !isVoid && slices.Contains(outcomes, byte(protocol.OutcomeAccepted)) {
			r.holders = append(r.holders, worker)
		}
	}
	r.missingCounts = slices.Clone(r.holders)
	a.Recorder.RecordStage(telemetry.StageAudit, a.Configuration, r.number)
	a.checkExclusion(r)
	r.load = a.classifyLoad(bundles)
	a.recordPresence(r, bundles)
}
