package public

// A share hides other members' entries only if its own writer could have filled it. Everybody who sees a member's
// frames knows when that is not so: before its barrier, outside its attempt window, and without a lease. Such a
// share is marked as muted. It keeps a paused ledger going and earns a lease, but is no part of an anonymity set.

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/protocol"
)

// writerReadiness follows the published views, and never the outbox. It errs toward a muted writer,
// whose own rule is in writer.presence.
type writerReadiness struct {
	// leaseEnd is the last round of this process's lease, and takeoverRound that of the latest one that another may hold.
	leaseEnd, takeoverRound uint64
	// The blocks up to unleasedHeight preceded the barrier, and give no lease.
	unleasedHeight uint64
	// All views since the monotonic readyTime have allowed attempts in readyRound. That is 0 if the latest does not.
	readyRound uint64
	readyTime  time.Duration
}

// observeView takes the headers from which view was built.
func (w *writerReadiness) observeView(view *mailbox.View, headers *headerHistory, now time.Duration) {
	if w.trackLeases(view, headers); !view.AllowsAttempts() || view.NextRound > w.leaseEnd || view.Tip.Round < w.takeoverRound {
		w.readyRound = 0
	} else if w.readyRound != view.NextRound {
		w.readyRound, w.readyTime = view.NextRound, now
	}
}

// trackLeases takes the headers in ascending order, so that a later lease hides no absence.
func (w *writerReadiness) trackLeases(view *mailbox.View, headers *headerHistory) {
	getWindowEnd := func(round uint64, namedRounds uint32) uint64 {
		return protocol.GetAttemptWindowEnd(view.Tip.Configuration.Parameters.RoundDuration, round, namedRounds)
	}
	if w.leaseEnd == 0 && view.BarrierRound != 0 {
		w.leaseEnd = getWindowEnd(view.BarrierRound, 0)
	}
	if view.Membership == mailbox.MembershipUnknown || view.Membership == mailbox.MembershipPending {
		w.leaseEnd = max(w.leaseEnd, view.GetWindowEnd())
	}
	if w.leaseEnd == 0 {
		w.unleasedHeight = view.Tip.Height
	}
	if view.IsDuplicate {
		w.takeoverRound = max(w.takeoverRound, view.GetWindowEnd())
	}
	for index, header := range slices.Backward(headers.latest[:]) {
		_, isAttended := slices.BinarySearch(view.AttendedRounds, header.round)
		// The writer takes blocks that the member has skipped for an absence.
		if followsGap := index+1 < len(headers.latest) && headers.latest[index+1].height+1 < header.height; followsGap && w.leaseEnd > 0 && header.round >= w.leaseEnd {
			w.takeoverRound = max(w.takeoverRound, view.GetWindowEnd())
		}
		switch isAhead := header.height > view.Tip.Height; {
		case w.leaseEnd == 0, header.height == 0, header.isClosing, isAhead && header.round > w.leaseEnd:
		case isAttended && header.height <= w.unleasedHeight:
		case isAttended && isAhead && index > 0:
			w.leaseEnd = max(w.leaseEnd, getWindowEnd(header.round, 0))
		case isAttended:
			w.leaseEnd = max(w.leaseEnd, getWindowEnd(header.round, header.namedRounds))
		case header.height < view.Tip.Height && header.round >= w.leaseEnd:
			w.takeoverRound = max(w.takeoverRound, getWindowEnd(header.round, header.namedRounds))
		}
	}
}

// isWriterMuted reports whether the writer may have had no time to offer attempts for round, which is about to be taken.
func (n *Node) isWriterMuted(state *chainState, round uint64) bool {
	n.viewMutex.Lock()
	readyRound, readyTime := n.readiness.readyRound, n.readiness.readyTime
	n.viewMutex.Unlock()
	// An offer takes about 2 ms. A longer margin would cost a round whenever most members get a pause's first block within it.
	readyDuration, minDuration := n.options.Host.Now()-readyTime, getPrepareLead(state.tip.Configuration)
	// A member dials once a round, which can cover only the time after a late header or outcome.
	isLate := readyDuration < state.tip.Configuration.Parameters.RoundDuration*3/4
	return readyRound != round || isLate && (readyDuration < minDuration || n.dials.mayHavePausedSince(readyTime, 2*minDuration))
}
