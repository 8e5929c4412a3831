package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Servers accept one share of a member per round. The process whose share is in a block holds a lease
// for the rounds that this block names, and makes attempts only under a lease. Every other process
// sees that block without its own share, and so knows until when somebody else can write.
//
// A term is a period of uninterrupted leases, and a request stays ready only in the term of its check.

// maxAttendedCount bounds the attended rounds that wait for their blocks.
const maxAttendedCount = 256

// presence is the part of the sender that tracks its own lease and those that other processes may hold.
type presence struct {
	// term counts the interruptions since Open.
	term uint32
	// leaseEnd is the last round of this process's lease. It is 0 until the start-up barrier is known.
	leaseEnd uint64
	// missedRounds describes the blocks without this process's share, until their leases have ended.
	missedRounds []lease
	// takeoverRound is the end of the foreign leases at the latest interruption, or 0.
	takeoverRound uint64
	// The blocks up to checkedHeight are accounted for.
	checkedHeight uint64
	// Up to exclusiveHeight, no other process has written outside the coverage's gaps.
	exclusiveHeight uint64
	// No block from overlapHeight+1 to the tip holds an attempt under a foreign lease.
	overlapHeight uint64
	// attendedRounds ascend, and outlast the view's short list. They are numbered as in epoch.
	attendedRounds []uint64
	epoch          uint64
}

// lease belongs to the process whose share is in the block of round.
type lease struct{ round, endRound uint64 }

func (s *sender) getWindowEnd(round uint64, namedRounds uint32) uint64 {
	return protocol.GetAttemptWindowEnd(s.view.Tip.Configuration.Parameters.RoundDuration, round, namedRounds)
}

func (s *sender) hasAttended(round uint64) bool {
	_, isFound := slices.BinarySearch(s.attendedRounds, round)
	return isFound
}

// mayHaveOtherWriter reports whether another process can have passed its barrier and written by round.
func (s *sender) mayHaveOtherWriter(round uint64) bool { return s.leaseEnd > 0 && round >= s.leaseEnd }

// trackPresence applies s.view to the leases, ends the term if this process's has lapsed, and raises
// the view's BarrierRound so that it allows only attempts under a lease.
func (s *sender) trackPresence() {
	v := &s.view
	latestRound := max(v.Tip.Round, v.HeaderRound)
	s.mergeAttendedRounds()
	if s.leaseEnd == 0 && v.BarrierRound != 0 {
		s.leaseEnd = s.getWindowEnd(v.BarrierRound, 0)
	}
	if v.Membership == mailbox.MembershipUnknown || v.Membership == mailbox.MembershipPending || v.Membership == mailbox.MembershipRevoked {
		s.leaseEnd, s.checkedHeight = max(s.leaseEnd, v.GetWindowEnd()), v.Tip.Height // no process can write with this key
	}
	s.checkBlocks()
	s.checkHeaders()
	if v.IsDuplicate {
		s.takeoverRound = max(s.takeoverRound, v.GetWindowEnd())
		s.endTerm()
	}
	if len(s.missedRounds) > 0 {
		s.overlapHeight = v.Tip.Height
	}
	s.missedRounds = slices.DeleteFunc(s.missedRounds, s.hasLeaseEnded)
	if !s.mayHaveOtherWriter(v.Tip.Round) {
		s.exclusiveHeight = v.Tip.Height
	}
	if v.BarrierRound == 0 {
		return
	}
	v.BarrierRound = max(v.BarrierRound, s.takeoverRound)
	// The reports that renew the lease can follow the block.
	if s.mayHaveOtherWriter(latestRound) || v.NextRound > s.leaseEnd && v.IsInAttemptWindow(v.NextRound) {
		v.BarrierRound = max(v.BarrierRound, latestRound+1)
	}
}

func (s *sender) mergeAttendedRounds() {
	if s.epoch != s.view.Epoch {
		s.epoch, s.attendedRounds = s.view.Epoch, slices.DeleteFunc(s.attendedRounds, func(round uint64) bool { return round > s.view.Tip.Round })
	}
	for _, round := range s.view.AttendedRounds {
		if index, isFound := slices.BinarySearch(s.attendedRounds, round); !isFound {
			s.attendedRounds = slices.Insert(s.attendedRounds, index, round)
		}
	}
	s.attendedRounds = s.attendedRounds[max(0, len(s.attendedRounds)-maxAttendedCount):]
	s.missedRounds = slices.DeleteFunc(s.missedRounds, func(missed lease) bool {
		if s.hasAttended(missed.round) && missed.round <= s.leaseEnd {
			s.leaseEnd = max(s.leaseEnd, missed.endRound)
		}
		return s.hasAttended(missed.round)
	})
}

// checkBlocks assigns the lease of each new block. The tip ends no term, since its reports can follow it.
func (s *sender) checkBlocks() {
	tip := s.view.Tip
	for height := s.checkedHeight + 1; height <= tip.Height; height++ {
		// Without a lease, only the last blocks matter. The first of them stands for all earlier ones.
		isSkipping := (s.leaseEnd == 0 || s.isInterrupted() || s.checkedHeight == 0) && height+maxHeaderCount < tip.Height
		if isSkipping {
			height = tip.Height - maxHeaderCount
		}
		header := s.findHeader(height)
		if header != nil && header.IsClosing() && !isSkipping { // It has no share, and so gives no process a lease.
			s.checkedHeight = height
			continue
		}
		block := lease{tip.Round, s.view.GetWindowEnd()} // These are upper bounds.
		if header != nil {
			block = s.newLease(header)
		}
		isAttended := header != nil && !isSkipping && s.hasAttended(block.round)
		switch {
		case isAttended && s.leaseEnd > 0:
			s.leaseEnd = max(s.leaseEnd, block.endRound)
		case isAttended:
		case !slices.Contains(s.missedRounds, block):
			s.missedRounds = append(s.missedRounds, block)
		}
		if !isAttended && height == tip.Height {
			return
		}
		s.checkedHeight = height
		if !isAttended && s.mayHaveOtherWriter(block.round) {
			s.takeoverRound = max(s.takeoverRound, block.endRound)
			s.endTerm()
		}
	}
}

func (s *sender) newLease(header *ledger.Header) lease {
	return lease{header.Round, s.getWindowEnd(header.Round, header.NamedRounds)}
}

// checkHeaders renews the lease by the headers whose blocks have not arrived. All used rounds up to
// the latest of them have a block, and each names at least the rounds of a header without a gap.
func (s *sender) checkHeaders() {
	v := &s.view
	for _, round := range v.AttendedRounds {
		switch {
		case round <= v.Tip.Round || round > min(v.HeaderRound, s.leaseEnd):
		case round == v.HeaderRound:
			s.leaseEnd = max(s.leaseEnd, v.GetWindowEnd())
		default:
			s.leaseEnd = max(s.leaseEnd, s.getWindowEnd(round, 0))
		}
	}
}

// hasLeaseEnded reports whether no block above the view's tip can hold an attempt under foreign.
func (s *sender) hasLeaseEnded(foreign lease) bool {
	for round := foreign.endRound; round > s.view.Tip.Round; round-- {
		if !s.hasAttended(round) {
			return s.view.Membership == mailbox.MembershipRevoked
		}
	}
	return true
}

// hasScannedOverlap reports whether a lookup finds every request of kind that was saved under a foreign lease.
// Before the barrier, the open gap covers those blocks.
func (s *sender) hasScannedOverlap(kind outbox.Kind) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.coverage.barrierHeight.Load() == 0 || s.overlapHeight == 0 ||
		len(s.missedRounds) == 0 && s.coverage.getScanStateAt(s.overlapHeight).isCompleteFor(kind)
}
