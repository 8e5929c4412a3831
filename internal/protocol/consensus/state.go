package consensus

import (
	"math"

	"meridian.example/meridian/ledger"
)

// State is the durable state of one height. It holds at most one value. It holds
// no votes, because a restarted replica never prevotes or precommits in a view in
// which it may have done so before. The enclosing file carries the format version.
type State struct {
	Height uint64 `cbor:"1,keyasint"`
	View   uint32 `cbor:"2,keyasint,omitzero"`
	// Timeouts is the timeout quorum of View-1, or empty in view 0.
	Timeouts ledger.Certificate `cbor:"3,keyasint,omitempty"`
	// Lock is the highest known prevote quorum: Tendermint's locked value and valid
	// value in one. Lock.View <= View. It is nil once Decision is set.
	Lock     *Lock     `cbor:"4,keyasint,omitzero"`
	Decision *Decision `cbor:"5,keyasint,omitzero"`

	// FirstVotingView is above every view in which the replica may have voted
	// before it restarted. Below it, the replica signs only timeout votes.
	FirstVotingView uint64 `cbor:"6,keyasint,omitzero"`
	// MayHaveLeftHeight is true if the replica may have voted in view 0 of
	// Height+1 before it restarted.
	MayHaveLeftHeight bool `cbor:"7,keyasint,omitzero"`
	// HasLostDisk is true from a start with an empty disk until the replica has
	// passed the lock barrier or left the heights at which it may have voted.
	HasLostDisk bool `cbor:"8,keyasint,omitzero"`
}

// selectHeight returns the part of s that applies to height.
func (s *State) selectHeight(height uint64) State {
	switch {
	case s.Height == height:
		return *s
	case s.Height+1 == height && s.MayHaveLeftHeight:
		return State{Height: height, FirstVotingView: 1, HasLostDisk: s.HasLostDisk}
	}
	return State{Height: height}
}

// HasLostDiskAt reports whether the replica may have forgotten votes at height.
func (s *State) HasLostDiskAt(height uint64) bool { return s.selectHeight(height).HasLostDisk }

// getLockRank returns the value of Message.LockRank.
func (s *State) getLockRank() uint64 {
	switch {
	case s.Decision != nil:
		return math.MaxUint64
	case s.Lock != nil:
		return uint64(s.Lock.View) + 1
	}
	return 0
}

// mergeCertified adopts the decision, view and lock of the untrusted state other,
// each if it is higher and its quorum verifies. It reports whether s changed. A
// certified value needs no validity check, since honest replicas prevoted for it.
func (s *State) mergeCertified(o *Options, other *State) bool {
	if s.Decision != nil || other.Height != s.Height {
		return false
	}
	if d := other.Decision; d != nil && o.isCertified(kindPrecommit, d.View, d.Value.computeHash(), d.Precommits) {
		s.Decision, s.Lock = d, nil
		return true
	}
	isChanged := false
	if other.View > s.View && o.isCertified(kindTimeout, other.View-1, ledger.Hash{}, other.Timeouts) {
		s.View, s.Timeouts, isChanged = other.View, other.Timeouts, true
	}
	if l := other.Lock; l != nil && l.View <= s.View && uint64(l.View) >= s.getLockRank() &&
		o.isCertified(kindPrevote, l.View, l.Value.computeHash(), l.Prevotes) {
		s.Lock, isChanged = l, true
	}
	return isChanged
}
