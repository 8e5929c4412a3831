package protocol

import (
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// Timestamp is a reading of one process's monotonic clock.
type Timestamp struct {
	_ struct{} `cbor:",toarray"`
	// Incarnation is random for each process start.
	Incarnation uint64
	Time        time.Duration
}

// Heartbeat drives failure detection, aggregator election and clock agreement.
type Heartbeat struct {
	_    struct{} `cbor:",toarray"`
	Sent Timestamp
	// Echo is the Sent field of the recipient's latest heartbeat, which arrived
	// EchoDelay before this one left.
	Echo      Timestamp
	EchoDelay time.Duration
	// LedgerTime is the sender's ledger time in Unix nanoseconds.
	LedgerTime int64
	Status     ServerStatus
	Load       ServerLoad
}

// ServerStatus is what a server reports about itself in heartbeats.
type ServerStatus struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	// DecidedHeight is the highest height whose block the sender, a replica, may have signed.
	DecidedHeight uint64
	// SignedHeight is the highest height whose block is on the disk of the sender, a replica.
	SignedHeight uint64
	// IsReady is true if the server has finished start-up and reaches enough
	// replicas to take part in rounds.
	IsReady bool
	// TrustedReplicas has bit i set if the sender, a replica, accepts replica i
	// of its group as the aggregator.
	TrustedReplicas uint8
	// HasHeardWitnesses is false while the sender, since its start, could be far behind without knowing.
	HasHeardWitnesses bool
	// ListedCount is the number of members in the sender's latest audit list.
	ListedCount uint32
	// GroupsWithoutQuorum has bit g set if the sender, a replica, reaches no majority of group g.
	GroupsWithoutQuorum uint8
	// Ejected has the servers of its own group that the sender, a replica, votes to eject, and those
	// that the other groups have ejected.
	Ejected ServerSet
	// HasResigned is true while the sender, a replica, is stopping or does not reach the aggregator of a lower group.
	HasResigned bool
	// Nomination is the vote of the sender, a replica, for the aggregator of its group.
	Nomination Nomination
	// Lag is the part of a round by which the sender's transfers or computations for its members are too slow.
	Lag time.Duration
	// ListDelay is how long after its round's start the sender's latest list has just left, or is still unsent, or 0.
	ListDelay time.Duration
}

// Nomination names the replica Index as the aggregator from FirstRound on, and PreviousIndex before
// that. The zero value names nobody.
type Nomination struct {
	_                    struct{} `cbor:",toarray"`
	FirstRound           uint64
	Index, PreviousIndex uint8
}

// GetIndex returns the nominee for round.
func (n Nomination) GetIndex(round uint64) uint8 {
	if round < n.FirstRound {
		return n.PreviousIndex
	}
	return n.Index
}

// Candidate is the result of one round before ordering and decryption.
type Candidate struct {
	_                struct{} `cbor:",toarray"`
	Round            uint64
	ParticipantCount uint32
	// Aggregators and Workers are the indices, per group, of the aggregator and
	// of the workers whose lists it included. They let a group check its own
	// aggregator against what the other two groups signed.
	Aggregators [ledger.GroupCount]uint8
	Workers     [ledger.GroupCount][]uint8
	// Ciphertexts are attempts under Keys, which are the session keys of Aggregators.
	Ciphertexts [][]byte
	Keys        [ledger.GroupCount]attempt.SessionKey
	// WitnessedHeight is the highest verified tip of a participant. The candidate
	// may only be ordered above it.
	WitnessedHeight uint64
	// Table is copied into the header. It is ledger.TableAbsent in a candidate that only
	// carries a configuration change, or closes a void round.
	Table ledger.TableState
	// Requests are the groups' requests, whose median decides the rounds that the header names.
	Requests [ledger.GroupCount]admission.Request
}

// ComputeCandidateHash returns the digest that aggregators sign for an encoded
// Candidate.
func ComputeCandidateHash(ledgerID ledger.Hash, configuration *ledger.Configuration, candidate []byte) ledger.Hash {
	configurationHash := configuration.Hash()
	return ledger.ComputeHash("candidate", ledgerID[:], configurationHash[:], candidate)
}

// Endorsement is an aggregator's signature of a candidate.
type Endorsement struct {
	_         struct{} `cbor:",toarray"`
	Round     uint64
	Hash      ledger.Hash
	Signature ledger.Signature
	// Candidate is the encoded Candidate. Only replicas of the aggregator's own
	// group get it.
	Candidate []byte
}

// EndorseCandidate signs candidate as an aggregator, and sends that to all replicas.
func (i *Identity) EndorseCandidate(candidate *Candidate, send SendFunc) {
	encoded := codec.Marshal(candidate)
	hash := ComputeCandidateHash(i.LedgerID, i.Configuration, encoded)
	signature := ledger.Sign(i.Key, hash)
	for group := range uint8(ledger.GroupCount) {
		endorsement := &Endorsement{Round: candidate.Round, Hash: hash, Signature: signature}
		if group == i.Self.Group {
			endorsement.Candidate = encoded
		}
		send(&Message{Endorsement: endorsement}, i.ListGroupReplicas(group)...)
	}
}

// Proposal is the value that replicas order.
type Proposal struct {
	_         struct{} `cbor:",toarray"`
	Candidate []byte
	// Signatures are those of the candidate's Aggregators.
	Signatures [ledger.GroupCount]ledger.Signature
	Change     *ledger.Change
}

// ProposalReference is a Proposal with the hash of its candidate, which the recipient gets from its own group.
type ProposalReference struct {
	_             struct{} `cbor:",toarray"`
	CandidateHash ledger.Hash
	Signatures    [ledger.GroupCount]ledger.Signature
	Change        *ledger.Change
}

// HeightMessage is a step toward the certified block at Height.
type HeightMessage struct {
	_         struct{} `cbor:",toarray"`
	Height    uint64
	Consensus *consensus.Message
	// Reference, unless nil, stands for Consensus.Proposal.
	Reference *ProposalReference
	// Shares are the decryption shares of the sender's group for the decided batch.
	Shares []byte
	// Signature is the sender's signature of the block.
	Signature *ledger.Signature
}

// RecoveryRequest asks a replica for its durable consensus state.
type RecoveryRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
}
