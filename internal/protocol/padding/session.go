// Package padding is the protocol by which the three aggregators of a round
// select K - n decoys, where no group learns n, the number of real attempts.
//
// A Session is a state machine without I/O or clocks. One deviating group can
// abort it, but cannot change its result or learn more than whether n > K.
// docs/padding.md specifies the protocol.
package padding

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/crypto/count"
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
)

// Options configure a Session. All but Group and Random are equal in all groups.
type Options struct {
	// Binding is a hash of the ledger, configuration, round and three aggregators.
	Binding [32]byte
	Group   uint8
	// AttemptCount is K.
	AttemptCount int
	// MaxTotal is at least the largest total that the accepted members can prove.
	MaxTotal int
	// Random must be a CSPRNG. Only NewSession reads it.
	Random io.Reader
}

// Result is one group's output. Its slices have one element for each of the 2K positions.
type Result struct {
	// IsOverflow is n > K. Then no decoy is selected.
	IsOverflow bool
	// Decoys holds distinct indices below decoyCount, equal in all groups.
	Decoys []uint32
	// AddsOwnKey and AddsNextKey say whether group g adds key g, and key (g+1) mod 3,
	// of the position's decoy. They are secret, and timing must not depend on them.
	AddsOwnKey, AddsNextKey []bool
	// Transcript covers the binding, nonces, accepted set and coin. It is equal in all honest groups.
	Transcript [32]byte
}

// Session is one aggregator's state for one round. It is not safe for
// concurrent use. Every error of Handle and SetAccepted is an *AbortError,
// erases the session, and is returned by all later calls.
type Session struct {
	group   uint8
	circuit *selection.Circuit
	// stageIndex is the number of stages that have run.
	stageIndex int
	// contexts[step] is set before step is sent or its received messages are used.
	contexts [stepCount][32]byte
	received [stepCount][groupCount]*Message
	outgoing []Outgoing

	coin [secretSize]byte
	// pairs is indexed by the other group of the pair.
	pairs  [groupCount]pair
	nonces [groupCount]ledger.Hash
	// maskCommitments[g] belongs to the mask that g opens with: that of g and g+1.
	maskCommitments [groupCount]count.MaskCommitment
	garbling        *selection.Garbling
	evaluation      *selection.Evaluation
	accepted        *acceptedSet
	decoys          []uint32

	result *Result
	err    error
}

type acceptedSet struct {
	hash       [32]byte
	sum        count.Sum
	decoyCount int
}

// NewSession starts a session and queues its first messages.
func NewSession(options Options) (*Session, error) {
	if options.Group >= groupCount {
		return nil, fmt.Errorf("padding: Group is %d, expected 0 to %d", options.Group, groupCount-1)
	}
	if options.Random == nil {
		return nil, errors.New("padding: Random is nil")
	}
	circuit, err := selection.NewCircuit(options.AttemptCount, options.MaxTotal)
	if err != nil {
		return nil, fmt.Errorf("padding: %w", err)
	}
	entropy := make([]byte, secretSize)
	defer clear(entropy)
	if _, err := io.ReadFull(options.Random, entropy); err != nil {
		return nil, fmt.Errorf("padding: read %d random bytes: %w", len(entropy), err)
	}

	s := &Session{group: options.Group, circuit: circuit}
	context := ledger.ComputeHash("padding/hello", options.Binding[:], encodeInteger(options.AttemptCount), encodeInteger(options.MaxTotal))
	s.contexts[StepHello] = context
	s.coin = ledger.ComputeHash("padding/coin", entropy, context[:], []byte{s.group})
	s.nonces[s.group] = s.computeNonce(s.group, s.coin[:])
	for _, peer := range s.listPeers() {
		s.pairs[peer].contribution = ledger.ComputeHash("padding/contribution", entropy, context[:], []byte{s.group, peer})
		s.sendStep(peer, StepHello, s.nonces[s.group][:], s.pairs[peer].contribution[:])
	}
	return s, nil
}

// Handle processes a message from the aggregator of group sender. Messages may
// arrive in any order, and an exact repeat is ignored. It does not retain message.
func (s *Session) Handle(sender uint8, message *Message) error {
	return s.applyInput(func() error { return s.storeMessage(sender, message) })
}

// SetAccepted supplies, once, the result of the audit. acceptedHash covers the
// accepted submissions and suppliers, sum is this group's Sum over them, and
// decoyCount is the number of accepted decoys.
func (s *Session) SetAccepted(acceptedHash [32]byte, sum count.Sum, decoyCount int) error {
	return s.applyInput(func() error {
		if s.accepted != nil {
			return newAbortError(UnknownSuspect, "SetAccepted is called twice")
		}
		if expected := s.circuit.GetPositionCount(); decoyCount < expected {
			return newAbortError(UnknownSuspect, "%w: %d, expected at least %d", ErrTooFewDecoys, decoyCount, expected)
		}
		s.accepted = &acceptedSet{hash: acceptedHash, sum: sum, decoyCount: decoyCount}
		return nil
	})
}

// TakeMessages returns the messages queued since the last call. The caller owns them.
func (s *Session) TakeMessages() []Outgoing {
	messages := s.outgoing
	s.outgoing = nil
	return messages
}

// Result returns the result once it is known, unless the session is aborted or erased.
func (s *Session) Result() (*Result, bool) { return s.result, s.result != nil }

// Erase overwrites the session's secrets, including the bits of its Result.
func (s *Session) Erase() {
	if s.err == nil {
		s.abortSession(&AbortError{Suspect: UnknownSuspect, Err: ErrErased})
	}
}

func (s *Session) applyInput(storeInput func() error) error {
	if s.err != nil {
		return s.err
	}
	err := storeInput()
	if err == nil {
		err = s.runReadyStages()
	}
	if err != nil {
		s.abortSession(err)
	}
	return err
}

func (s *Session) storeMessage(sender uint8, message *Message) error {
	if sender >= groupCount || sender == s.group {
		return newAbortError(UnknownSuspect, "sender %d is not a peer of group %d", sender, s.group)
	}
	if message == nil {
		return newAbortError(int(sender), "message is nil")
	}
	expectedSize := s.getBodySize(message.Step, sender)
	if expectedSize == 0 {
		return newAbortError(int(sender), "%s is not a valid message for group %d", message.Step, s.group)
	}
	if len(message.Body) != expectedSize {
		return newAbortError(int(sender), "%s has %d bytes, expected %d", message.Step, len(message.Body), expectedSize)
	}
	previous := s.received[message.Step][sender]
	if previous == nil {
		s.received[message.Step][sender] = &Message{Step: message.Step, Context: message.Context, Body: bytes.Clone(message.Body)}
	} else if previous.Context != message.Context || subtle.ConstantTimeCompare(previous.Body, message.Body) != 1 {
		return newAbortError(int(sender), "%s is repeated with different content", message.Step)
	}
	return nil
}

func (s *Session) sendStep(peer uint8, step Step, parts ...[]byte) {
	s.outgoing = append(s.outgoing, Outgoing{peer, &Message{Step: step, Context: s.contexts[step], Body: bytes.Join(parts, nil)}})
}

// abortSession erases everything but err.
func (s *Session) abortSession(err error) {
	for _, messages := range s.received {
		for _, message := range messages {
			if message != nil {
				clear(message.Body)
			}
		}
	}
	for _, item := range s.outgoing {
		clear(item.Message.Body)
	}
	for peer := range s.pairs {
		clear(s.pairs[peer].input.Pad)
	}
	if s.garbling != nil {
		s.garbling.Erase()
	}
	if s.evaluation != nil {
		s.evaluation.Erase()
	}
	if s.accepted != nil {
		*s.accepted = acceptedSet{}
	}
	if s.result != nil {
		clear(s.result.AddsOwnKey)
		clear(s.result.AddsNextKey)
	}
	*s = Session{err: err}
}

// listPeers returns the next group, then the previous one.
func (s *Session) listPeers() [2]uint8 {
	return [2]uint8{(s.group + 1) % groupCount, (s.group + 2) % groupCount}
}

// computeNonce returns the nonce of group, which is also the commitment to its coin.
func (s *Session) computeNonce(group uint8, coin []byte) ledger.Hash {
	return ledger.ComputeHash("padding/nonce", s.contexts[StepHello][:], []byte{group}, coin)
}

func encodeInteger(value int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }
