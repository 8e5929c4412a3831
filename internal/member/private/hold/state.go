package hold

import (
	"cmp"
	"slices"
)

// Debts are in fifths of a round.
const (
	badRoundDebt    = 5
	goodRoundCredit = 3
	maxDebt         = 2160 * badRoundDebt
)

const (
	// maxFailoverRounds is the longest outage that can count as a failover.
	maxFailoverRounds = 2
	// ageWeight multiplies the bad rounds since an entry's submission. With a weight of 1,
	// the first round after a 60 s pause at peak overflows (journal/hold-rule.md).
	ageWeight = 4
	// reconnectRounds is the number of an entry's missed rounds that have a weight of 1:
	// a record that is submitted while the member reconnects is not a backlog.
	reconnectRounds = 3
)

// cause is the reason for which a round was bad.
type cause uint8

const (
	causeVoid    cause = iota // no block, or a block without a table
	causeSpoiled              // an overflowed or damaged table
	causeMissed               // a block without this member's share
)

// State is the durable part of a Rule. An older State counts more rounds as missed, so
// it need not be synced. While no entry is queued it need not be stored.
type State struct {
	_ struct{} `cbor:",toarray"`
	// Height and Round are the latest block and round whose outcome is counted.
	Height, Round uint64
	// LedgerDebt is the debt of an entry that has always been queued, except that missed
	// rounds raise it only to that of a failover.
	LedgerDebt uint32
	// Debts excludes Outage. It is ascending in LastRound and descending in Debt.
	Debts  []debtStep
	Outage outage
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
	// RoundCount counts used rounds, and is 0 if there is no outage.
	RoundCount  uint32
	StrideShift uint8
	// Cause is that of LastRound.
	Cause cause
	// IsFailover means that the outage is short, isolated and has no spoiled table.
	IsFailover bool
}

// countRoundsSince returns the number of the outage's used rounds from round on.
func (o *outage) countRoundsSince(round uint64) uint32 {
	if round > o.LastRound {
		return 0
	}
	return uint32(min(uint64(o.RoundCount), (o.LastRound-round)>>o.StrideShift+1))
}

// getEarlierDebt returns the debt, without the current outage, of an entry submitted for round.
func (s *State) getEarlierDebt(round uint64) uint32 {
	index, _ := slices.BinarySearchFunc(s.Debts, round, func(step debtStep, round uint64) int { return cmp.Compare(step.LastRound, round) })
	if index == len(s.Debts) {
		return 0
	}
	return s.Debts[index].Debt
}

// getDebt returns the debt of an entry submitted for round.
func (s *State) getDebt(round uint64) uint32 {
	debt, age := s.getEarlierDebt(round), s.Outage.countRoundsSince(round)
	if debt == 0 && s.Outage.IsFailover {
		return 0
	}
	weightedAge := age * ageWeight
	if s.Outage.Cause == causeMissed {
		weightedAge -= min(age, reconnectRounds) * (ageWeight - 1)
	}
	return min(maxDebt, debt+min(weightedAge, s.Outage.RoundCount)*badRoundDebt)
}

// countBadRounds counts the used rounds up to lastRound as bad, and reports whether there are any.
func (s *State) countBadRounds(lastRound uint64, strideShift uint8, reason cause) bool {
	if lastRound <= s.Round {
		return false
	}
	count := uint32(min((lastRound-s.Round-1)>>strideShift+1, maxDebt))
	o := &s.Outage
	isIsolated := o.IsFailover || o.RoundCount == 0 && s.LedgerDebt == 0
	o.LastRound, o.RoundCount, o.StrideShift, o.Cause = lastRound, min(o.RoundCount+count, maxDebt), strideShift, reason
	o.IsFailover = isIsolated && o.RoundCount <= maxFailoverRounds && reason != causeSpoiled

	limit := uint32(maxDebt)
	if reason == causeMissed {
		limit = max(s.LedgerDebt, maxFailoverRounds*badRoundDebt)
	}
	s.Round, s.LedgerDebt = lastRound, min(limit, s.LedgerDebt+count*badRoundDebt)
	return true
}

// countGoodRound ends the outage and lowers all debts. submissionRounds lists, in
// ascending order, the rounds whose debts are still needed.
func (s *State) countGoodRound(round uint64, submissionRounds []uint64) {
	var debts []debtStep // a new slice, since copies of s share the old one
	for _, submissionRound := range submissionRounds {
		debt := s.getDebt(submissionRound)
		if debt <= goodRoundCredit {
			break
		}
		debt -= goodRoundCredit
		if len(debts) > 0 && debts[len(debts)-1].Debt == debt {
			debts = debts[:len(debts)-1]
		}
		debts = append(debts, debtStep{LastRound: submissionRound, Debt: debt})
	}
	s.Round, s.Debts, s.Outage = round, debts, outage{}
	s.LedgerDebt -= min(s.LedgerDebt, goodRoundCredit)
}
