// Package combine is the protocol by which the three aggregators of a round pad their table to K
// attempts and open it, where no group learns n, the number of real attempts.
//
// A [Session] is a state machine without I/O or clocks. One deviating group, with any members, can
// abort it or add an offset of its choice to the table. It cannot recognize a decoy, and learns
// only whether n > K. No check depends on n. Two groups learn n.
//
// # Protocol
//
// Hash is ledger.ComputeHash with the label "combine/" + label. Each message names a context,
// which is a hash of all that the groups must agree on by then. Groups 0 and 1 garble, and group 2
// evaluates.
//
//	Step        From, to    Body                                               Context adds
//	hello       all, all    a nonce, and the sender's half of the pair's seed  round, committee, plan
//	decoys + i  see decoy   step i of package decoy                            the three nonces
//	setup       all, all    the commitment to the mask that the recipient      nothing
//	                        lacks; for group 2 also the labels of the pair's
//	                        input, and the garbled tables or their digest
//	opening     all, all    the group's count sum plus its mask                accepted set, keys, count commitments
//	labels      0 and 1, 2  the labels of the garblers' input                  nothing
//	output      2, 0 and 1  the authenticated output of the circuit            nothing
//	commitment  all, all    BLAKE3 of context, group, salt and padded sum      the output
//	sum         all, all    the salt and the padded sum                        nothing
//
// A group sends a step only after it has verified the previous one. The steps up to setup need no
// input, and run ahead of the round. docs/padding.md specifies the masks and openings.
//
// A group's sum leaves its session only after the decoys are verified, the circuit has found n <= K,
// the decoys are added, and the other two groups have committed. By then the session has retired
// its decryption key, so no other table is ever opened under that key.
package combine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/ledger"
)

const (
	groupCount = ledger.GroupCount
	// Groups 0 and 1 garble. One sends the tables, and the other their digest.
	tablesGroup    = 0
	digestGroup    = 1
	evaluatorGroup = 2

	hashSize   = len(ledger.Hash{})
	secretSize = 32

	// UnknownSuspect is the AbortError.Suspect of a failure that does not identify one group.
	UnknownSuspect = -1
)

var (
	// ErrErased means that Session.Erase has been called.
	ErrErased = errors.New("session is erased")
	// ErrDifferentKeys means that an audit list names other session keys than this aggregator.
	ErrDifferentKeys = errors.New("an audit list names other session keys")
)

// AbortError ends a session, and voids its round. It holds no secret.
type AbortError struct {
	// Suspect is the group that deviated, provided that only one did, or UnknownSuspect.
	Suspect int
	Err     error
}

func (e *AbortError) Error() string {
	if e.Suspect == UnknownSuspect {
		return fmt.Sprintf("combine: %v", e.Err)
	}
	return fmt.Sprintf("combine: group %d deviated: %v", e.Suspect, e.Err)
}

func (e *AbortError) Unwrap() error { return e.Err }

func newAbortError(suspect int, format string, arguments ...any) error {
	return &AbortError{Suspect: suspect, Err: fmt.Errorf(format, arguments...)}
}

// Plan holds the circuits that all sessions of one configuration share. It is immutable.
type Plan struct {
	geometry cell.Geometry
	decoys   *decoy.Plan
	circuit  *selection.Circuit
	// encoded is the arguments of NewPlan, big-endian in 8 bytes each.
	encoded []byte
}

// NewPlan returns the plan for K = attemptCount. maxTotal is at least the largest total that the
// accepted members can prove.
func NewPlan(g cell.Geometry, attemptCount, maxTotal int) (*Plan, error) {
	decoys, decoysErr := decoy.NewPlan(g, attemptCount)
	circuit, circuitErr := selection.NewBundleCircuit(attemptCount, maxTotal)
	if err := errors.Join(decoysErr, circuitErr); err != nil {
		return nil, fmt.Errorf("combine: %w", err)
	}
	p := &Plan{geometry: g, decoys: decoys, circuit: circuit}
	for _, value := range []int{g.ProjectionCount, g.CellCount, attemptCount, maxTotal} {
		p.encoded = binary.BigEndian.AppendUint64(p.encoded, uint64(value))
	}
	return p, nil
}

// listPeers returns the other two groups, indexed by decoy.Side.
func listPeers(group uint8) [decoy.SideCount]uint8 {
	return [...]uint8{decoy.Previous: (group + groupCount - 1) % groupCount, decoy.Next: (group + 1) % groupCount}
}
