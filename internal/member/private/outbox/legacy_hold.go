package outbox

import "meridian.example/meridian/internal/member/private/release"

// legacyHoldState is the state of the hold rule of the releases up to format version 4.
type legacyHoldState struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	// Debts are in fifths of a round.
	LedgerDebt, AbsenceDebt, PeakParticipantCount, RefillRounds uint32
	Reserved                                                    [3]uint8
	// Debts descends, and excludes Outage.
	Debts []struct {
		_         struct{} `cbor:",toarray"`
		LastRound uint64
		Debt      uint32
	}
	// Outage has lasted RoundCount << CountShift rounds.
	Outage struct {
		_                 struct{} `cbor:",toarray"`
		LastRound         uint64
		RoundCount        uint32
		CountShift, Cause uint8
		IsFailover        bool
	}
}

// convertState holds as many rounds as the oldest entry had to wait for.
func (s *legacyHoldState) convertState() release.State {
	heldCount := uint64(s.Outage.RoundCount) << s.Outage.CountShift
	if len(s.Debts) > 0 {
		heldCount += uint64(s.Debts[0].Debt) / 5
	}
	return release.State{CarriedRound: s.Round - min(s.Round, heldCount)}
}
