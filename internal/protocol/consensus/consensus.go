// Package consensus orders one value per height among the replicas of three
// groups. A quorum is a majority of every group.
//
// The voting rules are Tendermint's (Buchman, Kwon and Milosevic): propose,
// prevote, lock on a prevote quorum, precommit, decide on a precommit quorum. One
// signed timeout vote per view replaces the nil votes, and a view starts only
// with a quorum of timeout votes for the view before it. That bounds the views in
// which a restarted replica can have voted, so it can abstain from them.
//
// The package performs no I/O and has no clock. After every start of the process
// the caller must complete a [Recovery]. It then runs one [Instance] per height,
// and calls [Instance.TakeOutput] after each input. docs/consensus.md states the
// guarantees.
package consensus

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"meridian.example/meridian/ledger"
)

// Options are the fixed inputs of one height.
type Options struct {
	LedgerID      ledger.Hash
	Configuration *ledger.Configuration
	Height        uint64
	// Self must be a replica of Configuration, and Key its private key.
	Self ledger.ServerID
	Key  ed25519.PrivateKey
	// PreviousProposer proposes in view 0. If it is no longer a replica, the first
	// replica does.
	PreviousProposer ledger.ServerID
	// IsValid reports whether data may be decided. It must give the same result on
	// every replica and at every time.
	IsValid func(data []byte) bool
	// IsSuspected is the failure detector. It affects only latency.
	IsSuspected func(ledger.ServerID) bool
	// IsSlow, if not nil, reports whether a replica should not propose. Its first view is then skipped,
	// so that another replica becomes the next height's first proposer. It affects only latency.
	IsSlow func(ledger.ServerID) bool
	// IsCongested, if not nil, reports whether messages are slow. Steps then get the longest timeout.
	IsCongested func() bool
	// BaseTimeout is the timeout of each step of view 0. It must be positive.
	BaseTimeout time.Duration
}

// Value is the subject of a decision.
type Value struct {
	_ struct{} `cbor:",toarray"`
	// Proposer is the replica that first proposed Data.
	Proposer ledger.ServerID
	Data     []byte
}

func (v *Value) computeHash() ledger.Hash {
	return ledger.ComputeHash("consensus/value", []byte{v.Proposer.Group, v.Proposer.Index}, v.Data)
}

// Lock is a value with its prevote quorum.
type Lock struct {
	_        struct{} `cbor:",toarray"`
	Value    Value
	View     uint32
	Prevotes ledger.Certificate
}

// Decision is a value with its precommit quorum.
type Decision struct {
	_          struct{} `cbor:",toarray"`
	Value      Value
	View       uint32
	Precommits ledger.Certificate
}

// voteKind is the hash label of a vote.
type voteKind string

const (
	kindPrevote   voteKind = "consensus/prevote"
	kindPrecommit voteKind = "consensus/precommit"
	kindTimeout   voteKind = "consensus/timeout"
)

// computeDigest returns what a vote signs. A timeout vote has a zero valueHash.
func (o *Options) computeDigest(kind voteKind, view uint32, valueHash ledger.Hash) ledger.Hash {
	configurationHash := o.Configuration.Hash()
	position := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, o.Height), view)
	return ledger.ComputeHash(string(kind), o.LedgerID[:], configurationHash[:], position, valueHash[:])
}

func (o *Options) isCertified(kind voteKind, view uint32, valueHash ledger.Hash, certificate ledger.Certificate) bool {
	return certificate.Verify(o.Configuration, o.computeDigest(kind, view, valueHash)) == nil
}
