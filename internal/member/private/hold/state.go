package hold

import (
	"slices"
	"sort"

	"meridian.example/meridian/ledger"
)

// Debts are in fifths of a round duration.
const (
	badRoundDebt = 5
	maxDebt      = 2160 * badRoundDebt
	// A good round lowers debts by one of these credits, and carries that much of the backlog.
	// Less fits beside the arrivals of two rounds, or beside the retries of a damaged table.
	goodRoundCredit = 3
	reducedCredit   = 1
)

const (
	// maxFailoverRounds is the longest outage that can count as a failover.
	maxFailoverRounds = 2
	// The retries of a failover double the load, and a group can imitate one. A token bucket
	// therefore allows failoverBurstRounds such rounds, and one more per failoverRefillRounds.
	failoverBurstRounds  = 4
	failoverRefillRounds = 300
)

// cause is the reason for which a round was bad.
type cause uint8

const (
	causeVoid    cause = iota // no block, or a block without a table
	causeSpoiled              // an overflowed or damaged table
	causeMissed               // a block without this member's share
	causeStale                // a block with a share that could carry no attempt
)

// State is the durable part of a Rule. An older State counts more rounds as missed, so
// it need not be synced. While no entry is queued it need not be stored.
type State struct {
	_ struct{} `cbor:",toarray"`
	// Height and Round are the latest block and round whose outcome is counted.
	Height, Round uint64
	// LedgerDebt is the debt of an entry that has always been queued at a member that misses no round.
	LedgerDebt uint32
	// AbsenceDebt is the debt of a member that missed every round in which a tenth of
	// PeakParticipantCount was absent. That peak falls by one member per block.
	AbsenceDebt, PeakParticipantCount uint32
	// RefillRounds is the number of good rounds until the token bucket of failovers is full.
	RefillRounds uint32
	// Reserved keeps the stored layout.
	Reserved [3]uint8
	// Debts excludes Outage. It is ascending in LastRound and descending in Debt.
	Debts  []debtStep
	Outage outage

	// The remaining fields are not stored.
	period backlogPeriod
	// namedRounds has bit i set if the header at Height names Round+1+i. isPaced tells whether the latest one leaves out rounds.
	namedRounds uint32
	isPaced     bool
	fifo        fifoSchedule
	// hasSmallTable is true if round_capacity is below minDrainCapacity.
	hasSmallTable bool
}

// debtStep is the debt of the entries submitted after the preceding step, up to LastRound.
type debtStep struct {
	_         struct{} `cbor:",toarray"`
	LastRound uint64
	Debt      uint32
}

// outage is a run of consecutive bad rounds.
type outage struct {
	_         struct{} `cbor:",toarray"`
	LastRound uint64
	// RoundCount includes unused rounds, and is 0 if there is no outage.
	RoundCount uint32
	// CountShift is the base-2 logarithm of the unit of RoundCount in the state of an earlier release. NewRule applies it.
	CountShift uint8
	// Cause is that of LastRound.
	Cause cause
	// IsFailover means that the outage is short, rare, and has no spoiled table or gap.
	IsFailover bool
	// partialRoundCount counts the rounds whose damaged tables held entries. It is not stored.
	partialRoundCount uint32
}

// countRoundsSince returns the number of the outage's rounds from round on.
func (o *outage) countRoundsSince(round uint64) uint32 {
	if round > o.LastRound {
		return 0
	}
	return uint32(min(uint64(o.RoundCount), o.LastRound-round+1))
}

// getDebt returns the debt that the outage adds to an entry that was queued throughout.
func (o *outage) getDebt() uint32 { return min(maxDebt, o.RoundCount*badRoundDebt) }

// getEarlierDebt returns the debt, without the current outage, of an entry submitted for round.
func (s *State) getEarlierDebt(round uint64) uint32 { return findDebt(s.Debts, round) }

func findDebt(debts []debtStep, round uint64) uint32 {
	index := sort.Search(len(debts), func(index int) bool { return debts[index].LastRound >= round })
	if index == len(debts) {
		return 0
	}
	return debts[index].Debt
}

// getDebt returns the debt of an entry submitted for round.
func (s *State) getDebt(round uint64) uint32 {
	debt, age := s.getEarlierDebt(round), s.Outage.countRoundsSince(round)
	if debt == 0 && s.Outage.IsFailover {
		return 0
	}
	return min(maxDebt, debt+age*badRoundDebt)
}

// getLastIndebtedRound returns the latest submission round that has a debt, if any has.
func (s *State) getLastIndebtedRound() (round uint64, hasDebt bool) {
	switch {
	case s.Outage.RoundCount > 0 && !s.Outage.IsFailover:
		return s.Outage.LastRound, true
	case len(s.Debts) > 0:
		return s.Debts[len(s.Debts)-1].LastRound, true
	}
	return 0, false
}

// addHeader updates the fields that do not depend on this member's participation.
func (s *State) addHeader(header *ledger.Header) {
	s.Height, s.namedRounds = header.Height, header.NamedRounds
	s.PeakParticipantCount = max(s.PeakParticipantCount, header.ParticipantCount+1) - 1
	if 10*header.ParticipantCount < 9*s.PeakParticipantCount {
		s.AbsenceDebt = min(maxDebt, s.AbsenceDebt+badRoundDebt)
	} else {
		s.AbsenceDebt -= min(s.AbsenceDebt, goodRoundCredit)
	}
}

// countBadRounds counts the rounds up to lastRound as bad, and reports whether there are any.
func (s *State) countBadRounds(lastRound uint64, reason cause, allowsFailover bool) bool {
	if lastRound <= s.Round {
		return false
	}
	count := uint32(min(lastRound-s.Round, maxDebt))
	o := &s.Outage
	isIsolated := o.IsFailover || o.RoundCount == 0 && s.LedgerDebt == 0
	o.LastRound, o.RoundCount, o.Cause = lastRound, min(o.RoundCount+count, maxDebt), reason
	hasTokens := s.RefillRounds+o.RoundCount*failoverRefillRounds <= failoverBurstRounds*failoverRefillRounds
	o.IsFailover = allowsFailover && isIsolated && hasTokens && o.RoundCount <= maxFailoverRounds && reason != causeSpoiled && !s.isPaced
	s.Round, s.namedRounds = lastRound, s.namedRounds>>(lastRound-s.Round)
	if reason != causeMissed {
		s.LedgerDebt = min(maxDebt, s.LedgerDebt+count*badRoundDebt)
	}
	return true
}

// countGoodRound ends the outage and lowers all debts by credit. submissionRounds lists, in
// ascending order, the rounds whose debts are still needed.
func (s *State) countGoodRound(round uint64, credit uint32, submissionRounds []uint64) {
	debts := listDebtSteps(submissionRounds, func(submissionRound uint64) uint32 { return max(s.getDebt(submissionRound), credit) - credit })
	s.RefillRounds -= min(s.RefillRounds, 1)
	if s.Outage.IsFailover {
		s.RefillRounds += s.Outage.RoundCount * failoverRefillRounds
	}
	s.Round, s.Debts, s.Outage = round, debts, outage{}
	s.LedgerDebt -= min(s.LedgerDebt, credit)
}

// listDebtSteps returns a new slice, since copies of a State share the old one. getDebt must
// not increase along submissionRounds.
func listDebtSteps(submissionRounds []uint64, getDebt func(round uint64) uint32) []debtStep {
	debts := slices.Grow([]debtStep(nil), len(submissionRounds))
	for _, submissionRound := range submissionRounds {
		debt := getDebt(submissionRound)
		if debt == 0 {
			break
		}
		if len(debts) > 0 && debts[len(debts)-1].Debt == debt {
			debts = debts[:len(debts)-1]
		}
		debts = append(debts, debtStep{LastRound: submissionRound, Debt: debt})
	}
	return debts
}
