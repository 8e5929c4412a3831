package public

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// catchUpInterval is the grid on which consecutive catch-up requests leave.
const catchUpInterval = 25 * time.Millisecond

// stripeTimeoutRounds is the time after which a source that has announced a block without its stripe is replaced.
const stripeTimeoutRounds = 4

// maxQueuedCount is the number of blocks by which a source that delivers may keep the member behind.
const maxQueuedCount = 4

// heightClaim is a height above the member's blocks that a worker has claimed since time.
type heightClaim struct {
	height uint64
	time   time.Duration
}

func (c *heightClaim) recordHeight(height uint64, state *chainState, now time.Duration) {
	if height > state.tip.Height && c.height <= state.tip.Height {
		*c = heightClaim{height, now}
	}
}

// takeCatchUpSignal reports whether the member should ask a replica for blocks:
// because a claimed block has not arrived, or because a group is unreachable and
// the configuration may have changed.
func (l *links) takeCatchUpSignal(state *chainState) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, roundDuration := l.host.Now(), l.pool.getRoundDuration()
	interval := time.Duration(state.getInterval())
	timeout, isAnnounced := roundDuration*2/3, l.announcedHeight.Load() > state.tip.Height
	if l.isContentDue(state.tip.Height + 1) {
		// The stripe is queued at a busy link, which a second copy would only load further.
		timeout = 2*interval*timeout + l.getOverloadTimeout()
	}
	waitTime := l.claim.time
	if max(l.claim.height, l.announcedHeight.Load()) <= state.tip.Height+maxQueuedCount {
		// A source that still delivers is slow, and so is every other one when the servers are overloaded.
		waitTime = max(waitTime, time.Duration(l.receiver.blockTime.Load()))
	}
	if l.claim.height > state.tip.Height && now-waitTime > timeout {
		// Another group serves the member only after its own, so one overdue content is no reason to change.
		isLasting := now-time.Duration(l.receiver.blockTime.Load()) > max(stripeTimeoutRounds, 2*interval)*roundDuration
		if isAnnounced && isLasting || l.isOnlySourceBelow(l.claim.height) {
			l.stripes.recordTimeout(now, roundDuration)
		}
		l.claim = heightClaim{}
		return true
	}
	// All groups refuse a member that has missed its own admission or key rotation.
	roundCount := l.monitor.disconnectedRounds
	if l.pool.identity.membership == mailbox.MembershipRevoked {
		return false
	}
	return l.pool.identity.key == nil || roundCount > alarmRounds || roundCount > 0 && !l.pool.identity.isNewestKey || roundCount > 1 && l.pool.hasOnlyFailures()
}

// isContentDue reports whether a source of stripes has announced the block at height, or may have
// that announcement in transit behind a stripe. Sources keep the order, so a later block ends the wait.
func (l *links) isContentDue(height uint64) bool {
	return l.receiver.completeHeight.Load() <= height && slices.ContainsFunc(l.stripes.requested.sources[:], func(c *connection) bool {
		return c != nil && c.isOpen() && c.firstHeight != 0 && c.firstHeight <= height
	})
}

// isOnlySourceBelow reports whether the member takes whole blocks from a worker that says it lacks height.
func (l *links) isOnlySourceBelow(height uint64) bool {
	request := l.stripes.requested
	return request.count == 1 && request.sources[0].workerHeight < height
}

func (l *links) listResponsiveReplicas() []ledger.Server {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pool.listResponsiveReplicas(l.host.Now())
}

// pollCatchUp starts, continues or ends the transfer of missing blocks.
func (n *Node) pollCatchUp(state *chainState, needsBlocks bool) {
	n.fetcher.Poll(state.tip.Configuration, n.selectRequest(state, needsBlocks))
	n.sender.catchUpTime = n.sender.maintenanceTime
	if hasGap := n.backfiller.Poll(state.tip.Configuration, state.identity.getFetchKey()); hasGap || n.fetcher.IsActive() {
		n.sender.catchUpTime = n.options.Host.Now().Truncate(catchUpInterval) + catchUpInterval
	}
}

// selectRequest returns the request for blocks above the tip, else that for damaged blocks, or nil.
func (n *Node) selectRequest(state *chainState, needsBlocks bool) *protocol.BlockRequest {
	var request *protocol.BlockRequest
	if c := n.chain; c.repairResponse.Load() == nil && c.storageErr.Load() == nil {
		request = c.repairer.GetRequest()
	}
	if needsBlocks || n.fetcher.GetSourceHeight() > state.tip.Height || request == nil && n.fetcher.NeedsRetry(state.tip.Configuration) {
		request = &protocol.BlockRequest{FromHeight: state.tip.Height + 1, AllowsCheckpoint: true, RequiresCheckpoint: n.chain.isAwaitingAdmission()}
		if n.chain.mismatchedState.Load() == state && n.chain.witness.GetFork() == nil {
			// A checkpoint omits the transitions below FromHeight, one of which may prove a fork.
			request.FromHeight, request.RequiresCheckpoint = 1, true
		}
	}
	return request
}
