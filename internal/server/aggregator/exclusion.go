package aggregator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// failoverAuditCount is the number of audits in which the members of a failed server may be missing.
const failoverAuditCount = 5

// exclusionMonitor tells a failover from an exclusion. Each raises an alarm with the number of
// missing members, so a group hides nothing by pretending that a server has failed.
type exclusionMonitor struct {
	// absenceCounts has the number of consecutive audits without each server's list.
	absenceCounts map[ledger.ServerID]int
	// maxListedCount is the most members that this group has listed in one audit. It is 0 only before the first.
	maxListedCount int
	// undecided are the losses that a failure of a server may yet explain.
	undecided []memberLoss
}

// memberLoss is a round in which group lacked many members.
type memberLoss struct {
	round       uint64
	group       uint8
	description string
	// newlyAbsent are the servers of group whose lists have recently stopped.
	newlyAbsent []ledger.ServerID
}

// checkExclusion raises an alarm if more than max(2, 5%) of the members that this
// group listed were not accepted. A round that this group alone would void blames nobody.
func (a *Aggregator) checkExclusion(r *round) {
	listedCount := r.audit.listedCounts[a.Self.Group]
	excludedCount := listedCount - r.audit.acceptedCount
	// A member that is just starting has not reached all groups yet.
	joinedCount := max(0, listedCount-cmp.Or(a.exclusions.maxListedCount, listedCount))
	a.exclusions.maxListedCount = max(a.exclusions.maxListedCount, listedCount, 1)
	isExcessive := excludedCount-joinedCount > max(2, listedCount/20) && listedCount >= a.Configuration.MinParticipants()
	for _, other := range a.listPeers(r.committee) {
		newlyAbsent := a.recordAbsentServers(other.Group, r.bundles[other])
		if blameCount := r.audit.blameCounts[a.Self.Group][other.Group]; isExcessive && 2*blameCount >= excludedCount {
			a.exclusions.undecided = append(a.exclusions.undecided, memberLoss{r.number, other.Group, fmt.Sprintf(
				"in round %d, %d of the %d members that this group listed were missing at group %s or failed the audit",
				r.number, blameCount, listedCount, a.Configuration.Groups[other.Group].Name), newlyAbsent})
		}
	}
	a.reportLosses()
}

// recordAbsentServers returns the servers of group that bundle lacks, if few earlier ones have.
func (a *Aggregator) recordAbsentServers(group uint8, bundle *protocol.AuditBundle) (newlyAbsent []ledger.ServerID) {
	counts := a.exclusions.absenceCounts
	for _, id := range a.Configuration.ListServers(group) {
		counts[id]++
		if slices.ContainsFunc(bundle.Lists, func(list protocol.AuditList) bool { return list.Worker == id.Index }) {
			delete(counts, id)
		} else if counts[id] <= failoverAuditCount {
			newlyAbsent = append(newlyAbsent, id)
		}
	}
	return newlyAbsent
}

// reportLosses raises the alarms that are decided. This replica can notice a failure later than the
// server's own group, so a server whose list is absent has until the round's expiry to turn out failed.
func (a *Aggregator) reportLosses() {
	a.exclusions.undecided = slices.DeleteFunc(a.exclusions.undecided, func(loss memberLoss) bool {
		switch failed := slices.DeleteFunc(slices.Clone(loss.newlyAbsent), a.IsReady); {
		case len(loss.newlyAbsent) == 0:
			a.Recorder.RaiseAlarm(telemetry.AlarmExclusion, loss.group, loss.description)
		case len(failed) > 0:
			a.Recorder.RaiseAlarm(telemetry.AlarmFailover, loss.group, fmt.Sprintf("%s stopped taking part: %s", a.joinNames(failed), loss.description))
		case a.rounds[loss.round] == nil:
			a.Recorder.RaiseAlarm(telemetry.AlarmExclusion, loss.group, fmt.Sprintf("%s; the group sent no list of %s, which is running", loss.description, a.joinNames(loss.newlyAbsent)))
		default:
			return false
		}
		return true
	})
}

func (a *Aggregator) joinNames(ids []ledger.ServerID) string {
	return strings.Join(protocol.ListServerNames(a.Configuration, ids...), " and ")
}
