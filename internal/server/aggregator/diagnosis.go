package aggregator

import (
	"fmt"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// checkStall raises an alarm if r, an expired round, was left unfinished after its audit, and
// that persists. A group can learn of an overflow, or read a table, and then withhold the result.
func (a *Aggregator) checkStall(r *round) {
	if r.audit == nil {
		return
	}
	a.stallHistory <<= 1
	reason, _ := a.DiagnoseRound(r.number)
	if reason != telemetry.VoidMissingSelection && reason != telemetry.VoidMissingSum {
		return
	}
	a.stallHistory |= 1
	// The awaited group may itself be waiting for the third one, so the alarm names neither.
	if count := bits.OnesCount16(a.stallHistory); count >= alarmStallCount {
		a.Recorder.RaiseAlarm(telemetry.AlarmFailedPadding, telemetry.UnknownGroup, fmt.Sprintf(
			"%d of the 16 rounds up to %d are void because another group withheld or lost a message after the audit: %s", count, r.number, reason))
	}
}

// DiagnoseRound returns the step at which round number stopped, and the group
// that the step was waiting for.
func (a *Aggregator) DiagnoseRound(number uint64) (reason telemetry.VoidReason, group uint8) {
	r := a.rounds[number]
	switch {
	case r == nil || r.bundles[a.Self] == nil:
		for group := range uint8(ledger.GroupCount) {
			if _, isElected := a.GetAggregator(group, number); !isElected {
				return telemetry.VoidMissingBundle, group
			}
		}
		return telemetry.VoidMissingLists, a.Self.Group
	case r.audit == nil:
		peers := a.listPeers(r.committee)
		if r.bundles[peers[0]] == nil {
			return telemetry.VoidMissingBundle, peers[0].Group
		}
		return telemetry.VoidMissingBundle, peers[1].Group
	case r.failure != "":
		return r.failure, r.suspect
	case r.isEndorsed:
		return telemetry.VoidNotOrdered, telemetry.UnknownGroup
	case len(r.missingCounts) > 0 || r.tables != nil:
		return telemetry.VoidMissingTable, a.Self.Group
	case !r.sessions[r.committee].hasSelected:
		return telemetry.VoidMissingSelection, telemetry.UnknownGroup
	}
	return telemetry.VoidMissingSum, r.sessions[r.committee].ListAwaitedGroups()[0]
}

// ListAwaitedServers returns the servers whose message the step of DiagnoseRound lacks, if they are known.
func (a *Aggregator) ListAwaitedServers(number uint64) []ledger.ServerID {
	r := a.rounds[number]
	switch {
	case r == nil || r.failure != "" || r.isEndorsed:
		return nil
	case r.bundles[a.Self] == nil:
		return slices.DeleteFunc(a.Configuration.ListServers(a.Self.Group), func(worker ledger.ServerID) bool {
			_, hasList := r.lists[worker.Index]
			return hasList || !a.IsReady(worker)
		})
	case r.audit == nil:
		return slices.DeleteFunc(a.listPeers(r.committee), func(peer ledger.ServerID) bool { return r.bundles[peer] != nil })
	case len(r.missingCounts) > 0:
		return r.missingCounts
	case r.tables != nil:
		return r.tables.ListMissingWorkers()
	}
	groups := r.sessions[r.committee].ListAwaitedGroups()
	return slices.DeleteFunc(a.listPeers(r.committee), func(peer ledger.ServerID) bool { return !slices.Contains(groups, peer.Group) })
}

// HasEndorsed reports whether this replica has signed the table of round number.
func (a *Aggregator) HasEndorsed(number uint64) bool {
	r := a.rounds[number]
	return r != nil && r.isEndorsed
}

// IsLostByServers reports whether round number cannot succeed for another reason than absent members.
// previous had the latest block. After a change of committee, workers do not list the members that name its keys.
func (a *Aggregator) IsLostByServers(number uint64, previous protocol.Committee, hasFailed func(ledger.ServerID) bool) bool {
	switch r := a.rounds[number]; {
	case r == nil || r.audit == nil:
		return false
	case r.failure == telemetry.VoidDifferentKeys:
		return true
	case r.failure == telemetry.VoidTooFewParticipants:
		return r.committee != previous || slices.Max(r.audit.listedCounts[:]) >= a.Configuration.MinParticipants()
	}
	return slices.ContainsFunc(a.ListAwaitedServers(number), hasFailed)
}

// findShortGroup returns the group that listed the fewest members, if only some groups
// listed fewer than requiredCount.
func (r *auditResult) findShortGroup(requiredCount int) uint8 {
	counts := r.listedCounts[:]
	if slices.Max(counts) < requiredCount || slices.Min(counts) >= requiredCount {
		return telemetry.UnknownGroup
	}
	return uint8(slices.Index(counts, slices.Min(counts)))
}

// alarmStallCount is the number of stalled rounds, of the last 16, that raises an alarm. A failover causes one, and
// two demote this aggregator.
const alarmStallCount = 2
