package aggregator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// minOverloadTimeout is the least wait for the remaining lists while most workers are overloaded.
const minOverloadTimeout = time.Second

// isForOtherConfiguration reports whether the signer of list is a change behind or
// ahead of this replica, which is no reason for an alarm.
func (a *Aggregator) isForOtherConfiguration(list protocol.AuditList) bool {
	return list.ConfigurationSequence != a.Configuration.Sequence
}

// HandleList adds the audit list of a worker of this group.
func (a *Aggregator) HandleList(list *protocol.AuditList) error {
	r := a.getRound(list.Round)
	if r == nil || a.isForOtherConfiguration(*list) {
		return nil
	}
	if parameters := a.Configuration.Parameters; a.Clock.Now().Sub(a.Configuration.RoundStart(r.number)) <= parameters.SubmissionDeadline+protocol.GetListTimeout(parameters) {
		a.timelyRounds[list.Worker] = r.number
	}
	if r.bundles[a.Self] != nil {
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
// missing ones are overdue or dispensable, and the round can succeed without them.
func (a *Aggregator) hasEnoughLists(r *round) bool {
	itemCount, isComplete, lacksOnlyDispensable := 0, true, true
	for _, worker := range a.Configuration.ListServers(a.Self.Group) {
		list, ok := r.lists[worker.Index]
		itemCount += list.CountItems()
		if !ok && a.IsReady(worker) {
			isComplete, lacksOnlyDispensable = false, lacksOnlyDispensable && a.isDispensable(worker, r.number)
		}
	}
	if itemCount < a.Configuration.MinParticipants() {
		return len(r.lists) > 0 && isComplete
	}
	parameters, now := a.Configuration.Parameters, a.Clock.Now()
	if r.majorityTime.IsZero() {
		r.majorityTime = now
	}
	// After a failover, each worker sends its list when it notices the change, which can be after the deadline.
	deadline := a.Configuration.RoundStart(r.number).Add(parameters.SubmissionDeadline)
	waitDuration := min(now.Sub(deadline), now.Sub(r.firstListTime))
	timeout := protocol.GetListTimeout(parameters)
	if uint64(computeRequest(slices.Collect(maps.Values(r.lists))).LeadRounds) > protocol.GetAttemptWindow(parameters.RoundDuration) || a.GetSchedule().IsPaced() {
		// Most workers are overloaded, so the others get a multiple of their delay.
		timeout = max(minOverloadTimeout, parameters.RoundDuration, r.majorityTime.Sub(deadline)*5/2)
		if !a.GetSchedule().IsPaced() && computeRequest(slices.Collect(maps.Values(r.lists))).Gap > 0 {
			timeout = max(timeout, 2*minOverloadTimeout)
		}
	}
	return lacksOnlyDispensable || waitDuration > timeout
}

// isDispensable reports whether worker is ejected, and has lost its members or missed the timeout for its previous list.
func (a *Aggregator) isDispensable(worker ledger.ServerID, number uint64) bool {
	timelyRound := a.timelyRounds[worker.Index]
	return a.IsDrained(worker) || a.IsEjected(worker) && timelyRound != 0 && timelyRound < a.GetSchedule().FindPreviousRound(number) && !a.GetSchedule().IsPaced()
}

// exchangeBundles sends the group's bundle to the elected aggregators, and ends the audit
// once theirs are here. If an aggregator is replaced before then, no share has left a worker,
// but the lists name its key, so the audit voids the round.
func (a *Aggregator) exchangeBundles(r *round) {
	if r.audit != nil || a.keys.store == nil || r.bundles[a.Self] == nil && !a.hasEnoughLists(r) {
		return
	}
	committee, isMember := a.getCommittee(r.number)
	if a.canKeepFirstCommittee(r) {
		committee = r.firstCommittee
	} else if !isMember {
		return
	}
	r.committee = committee
	if r.bundles[a.Self] == nil {
		lists := slices.SortedFunc(maps.Values(r.lists), func(a, b protocol.AuditList) int { return cmp.Compare(a.Worker, b.Worker) })
		r.bundles[a.Self], r.firstCommittee = &protocol.AuditBundle{Round: r.number, Key: a.keys.own[r.number], Lists: lists}, committee
	}
	a.getSession(r, committee)
	recipients := slices.DeleteFunc(a.listPeers(committee), func(peer ledger.ServerID) bool { return slices.Contains(r.bundleRecipients, peer) })
	r.bundleRecipients = append(r.bundleRecipients, recipients...)
	a.Send(&protocol.Message{AuditBundle: r.bundles[a.Self]}, recipients...)

	var bundles [ledger.GroupCount]*protocol.AuditBundle
	for group, index := range committee {
		bundles[group] = r.bundles[ledger.ServerID{Group: uint8(group), Index: index}]
	}
	if !slices.Contains(bundles[:], nil) {
		a.sendVerdicts(r, bundles)
	}
}

// canKeepFirstCommittee reports whether the first committee of r can still end its audit. Its
// other aggregators may have done so, and then a mere demotion must not void the round.
func (a *Aggregator) canKeepFirstCommittee(r *round) bool {
	return r.bundles[a.Self] != nil && !slices.ContainsFunc(a.listPeers(r.firstCommittee), func(peer ledger.ServerID) bool {
		return r.bundles[peer] == nil || !a.IsReady(peer)
	})
}

func (a *Aggregator) sendVerdicts(r *round, bundles [ledger.GroupCount]*protocol.AuditBundle) {
	r.audit = computeAudit(a.getRoundID(r.number), bundles, len(a.Configuration.Members))
	switch {
	case r.audit.acceptedCount >= a.Configuration.MinParticipants():
	case r.audit.hasOtherKeys:
		r.setVoid(telemetry.VoidDifferentKeys, telemetry.UnknownGroup)
	default:
		r.setVoid(telemetry.VoidTooFewParticipants, r.audit.findShortGroup(a.Configuration.MinParticipants()))
	}
	a.requestTables(r, bundles[a.Self.Group].Lists)
	a.Recorder.RecordStage(telemetry.StageAudit, a.Configuration, r.number)
	a.checkExclusion(r)
	a.recordPresence(r, bundles)
}
