package consensus

import (
	"time"

	"meridian.example/meridian/ledger"
)

// lockBarrier is the second phase of start-up recovery.
//
// A precommit that this replica has forgotten can still become part of a quorum
// after its peers have sent their recovery replies, so those replies need not show
// the forgotten lock. The replica therefore votes only after it has adopted the
// locks that its peers hold in State.FirstVotingView or later, when they can no
// longer precommit in a view of its forgotten votes.
type lockBarrier struct {
	reports map[ledger.ServerID]lockReport
	// deadline ends the wait for the remaining reports. It is 0 without a quorum.
	deadline time.Duration
}

type lockReport struct {
	lockRank    uint64
	hasLostDisk bool
}

// checkBarrier removes the barrier once every replica has reported, or BaseTimeout
// after a quorum has reported that includes half of some group with their disks.
func (i *Instance) checkBarrier() {
	barrier, configuration := i.barrier, i.options.Configuration
	if barrier == nil || i.isAbstaining() {
		return
	}
	barrier.reports[i.options.Self] = lockReport{hasLostDisk: i.state.HasLostDisk}
	isAdopted := func(id ledger.ServerID) bool {
		report, ok := barrier.reports[id]
		return ok && report.lockRank <= i.state.getLockRank()
	}
	isWitness := func(id ledger.ServerID) bool { return isAdopted(id) && !barrier.reports[id].hasLostDisk }
	if barrier.deadline == 0 && configuration.HasQuorum(isAdopted) && countIntersectingGroups(configuration, 1, isWitness) > 0 {
		barrier.deadline = i.now + i.options.BaseTimeout
	}
	if includesAllReplicas(configuration, isAdopted) || barrier.deadline != 0 && i.now >= barrier.deadline {
		i.isStateChanged = i.isStateChanged || i.state.HasLostDisk
		i.barrier, i.state.HasLostDisk = nil, false
	}
}
