package aggregator

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// checkExclusion raises an alarm if more than max(2, 5%) of the members that this
// group listed were not accepted.
func (a *Aggregator) checkExclusion(r *round) {
	listedCount := r.audit.listedCounts[a.Self.Group]
	excludedCount := listedCount - r.audit.acceptedCount
	if excludedCount <= max(2, listedCount/20) {
		return
	}
	for _, other := range a.listOtherAggregators(r) {
		if blameCount := r.audit.blameCounts[a.Self.Group][other.Group]; 2*blameCount >= excludedCount {
			a.Recorder.RaiseAlarm(telemetry.AlarmExclusion, other.Group, fmt.Sprintf(
				"in round %d, %d of the %d members that this group listed were missing at group %s or failed the audit",
				r.number, blameCount, listedCount, a.Configuration.Groups[other.Group].Name))
		}
	}
}

// DiagnoseRound returns the step at which round number stopped, and the group
// that the step was waiting for.
func (a *Aggregator) DiagnoseRound(number uint64) (reason telemetry.VoidReason, group uint8) {
	r := a.rounds[number]
	switch {
	case r == nil || r.aggregators == nil:
		for group := range uint8(ledger.GroupCount) {
			if _, isElected := a.GetAggregator(group); !isElected {
				return telemetry.VoidMissingBundle, group
			}
		}
		return telemetry.VoidMissingLists, a.Self.Group
	case r.audit == nil:
		return telemetry.VoidMissingBundle, uint8(slices.IndexFunc(r.aggregators, func(id ledger.ServerID) bool { return r.bundles[id] == nil }))
	case r.audit.acceptedCount < a.Configuration.MinParticipants():
		counts := r.audit.listedCounts[:]
		if required := a.Configuration.MinParticipants(); slices.Max(counts) < required || slices.Min(counts) >= required {
			return telemetry.VoidTooFewParticipants, telemetry.UnknownGroup
		}
		return telemetry.VoidTooFewParticipants, uint8(slices.Index(counts, slices.Min(counts)))
	case len(r.missingTables) > 0:
		return telemetry.VoidMissingTable, a.Self.Group
	case len(r.missingSums) > 0:
		return telemetry.VoidMissingSum, r.missingSums[0].Group
	default:
		return telemetry.VoidNotOrdered, telemetry.UnknownGroup
	}
}
