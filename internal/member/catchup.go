package member

import (
	"slices"

	"meridian.example/meridian/ledger"
)

// recordClaim notes that a worker claims a certified height.
func (l *links) recordClaim(height uint64) {
	if blockHeight := l.chain.getState().blockHeight; height > blockHeight && l.claimedHeight <= blockHeight {
		l.claimedHeight, l.claimTime = height, l.host.Now()
	}
}

// expireClaim ends the wait for the block at height if its payload frame did not hold it.
func (l *links) expireClaim(height uint64) {
	if height > l.chain.getState().blockHeight {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.claimedHeight, l.claimTime = height, l.host.Now()-l.getRoundDuration()
	}
}

// takeCatchUpSignal reports whether the member should ask a replica for blocks:
// because a claimed block has not arrived, or because a group is unreachable and
// the configuration may have changed.
func (l *links) takeCatchUpSignal(state *chainState) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.host.Now()
	if l.claimedHeight > state.blockHeight && now-l.claimTime > l.getRoundDuration()*2/3 {
		l.claimedHeight = 0
		if state.tip.Height > state.blockHeight {
			l.payloadShift++
			l.payloadShiftUntil = now + payloadShiftRounds*l.getRoundDuration()
		}
		return true
	}
	return l.health.cutOffRounds > alarmRounds || l.health.cutOffRounds > 0 && !l.hasNewestKey() || l.isRefusedByAllGroups()
}

// isRefusedByAllGroups reports whether the member has no key to dial with, or no
// connection and a failed one in every group. That is the state of a member that
// has missed its own admission or key rotation.
func (l *links) isRefusedByAllGroups() bool {
	return l.key == nil || l.health.cutOffRounds > 1 && !slices.ContainsFunc(l.workers[:], func(workers []*workerRecord) bool {
		return slices.ContainsFunc(workers, (*workerRecord).isReady) || !slices.ContainsFunc(workers, func(w *workerRecord) bool { return w.failureCount > 0 })
	})
}

// listResponsiveReplicas returns the connected replicas that have answered every
// submission whose round has ended.
func (l *links) listResponsiveReplicas() (replicas []ledger.Server) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for group, workers := range l.workers {
		for _, w := range workers {
			if c := w.connection; w.isReady() && (c.unansweredCount == 0 || l.host.Now()-c.waitTime < l.getRoundDuration()) &&
				slices.Contains(l.configuration.Groups[group].Replicas, w.server) {
				replicas = append(replicas, w.server)
			}
		}
	}
	return replicas
}

// isAwaitingRosterChange reports whether the known roster lacks the member's newest key.
func (l *links) isAwaitingRosterChange() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.hasNewestKey()
}

func (l *links) hasNewestKey() bool { return l.key.Equal(l.keys[len(l.keys)-1]) }
