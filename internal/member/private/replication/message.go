package replication

import "cmp"

// position orders all proposals. The low bits of Epoch are the index of its leader.
type position struct {
	_              struct{} `cbor:",toarray"`
	Epoch, Counter uint64
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Counter, other.Counter))
}

// slot is a proposal. Delta is empty if its holder has applied it, or its leader has abandoned it.
type slot struct {
	_        struct{} `cbor:",toarray"`
	Position position
	Delta    []byte
}

// Message has the sender's epoch and one other field. Except for a Status, it is ignored in any other epoch.
type Message struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Status follows every change, and begins every session. That of a candidate asks for a Promise.
	Status  *peerStatus `cbor:"2,keyasint,omitempty"`
	Promise *promise    `cbor:"3,keyasint,omitempty"`
	// Fetch asks for a Part: a candidate asks its voters, and a follower its leader.
	Fetch *fetch `cbor:"4,keyasint,omitempty"`
	Part  *part  `cbor:"5,keyasint,omitempty"`
	// A follower answers a Proposal with Accept, and applies it at Commit.
	Proposal *slot     `cbor:"6,keyasint,omitempty"`
	Accept   *position `cbor:"7,keyasint,omitempty"`
	Commit   *position `cbor:"8,keyasint,omitempty"`
	// Ping and Pong carry the token of a barrier.
	Ping       uint64 `cbor:"9,keyasint,omitempty"`
	Pong       uint64 `cbor:"10,keyasint,omitempty"`
	Annotation []byte `cbor:"11,keyasint,omitempty"`
	// Leave ends the stream of proposals, from either side. The follower must then fetch again.
	Leave bool `cbor:"12,keyasint,omitempty"`
}

type peerStatus struct {
	_        struct{} `cbor:",toarray"`
	Epoch    uint64
	Role     role
	IsChosen bool
}

// trust tells whether a machine still has all that it has ever stored.
type trust uint8

const (
	// trustNone is that of an empty, restored or copied disk.
	trustNone trust = iota
	// trustRestarted is that of a disk which looks intact, as one that a snapshot has rolled back does too.
	trustRestarted
	trustCurrent
)

type promise struct {
	_     struct{} `cbor:",toarray"`
	Slot  slot
	Trust trust
}

type fetch struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64
	Summary []byte
}

// part is a result of State.Export. The last one of a leader also has its slot, as a proposal.
type part struct {
	_ struct{} `cbor:",toarray"`
	// Number is that of the fetch.
	Number     uint64
	Delta      []byte
	IsComplete bool
	Slot       slot
	// Failure is the exporter's error, or empty.
	Failure string
}
