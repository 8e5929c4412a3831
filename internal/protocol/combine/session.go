package combine

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Options configure a Session. Plan, Round and Committee are equal in all groups.
type Options struct {
	Plan  *Plan
	Round attempt.Round
	// Committee holds the index of each group's aggregator.
	Committee [groupCount]uint8
	Group     uint8
	// Random must be a CSPRNG. Only NewSession reads it.
	Random io.Reader
}

// Accepted is the result of a round's audit.
type Accepted struct {
	// Hash covers the accepted submissions.
	Hash [32]byte
	// Sum is this group's sum of their counts.
	Sum count.Sum
	// Keys are the three aggregators' session keys.
	Keys [groupCount]attempt.SessionKey
	// ListDigests holds the digest that each audit list of each group names. A worker lists only
	// the members whose submissions name the same one.
	ListDigests []attempt.Digest
}

// Result is the outcome of a session. It is equal in all groups that follow the protocol and reach one.
type Result struct {
	// IsOverflow is n > K. No table has been opened then.
	IsOverflow bool
	// Content has its attempts sorted by Hash("order", the last context, attempt), which no author can predict.
	cell.Content
}

// pair holds the secrets that this group shares with one other group.
type pair struct {
	// contribution is this group's half of seed.
	contribution, seed [secretSize]byte
	mask               count.Mask
}

// Session is one aggregator's state for one round and committee. It is not safe for concurrent
// use. Every error of Handle, SetAccepted and SetTable is an *AbortError, erases the session, and
// is returned by all later calls. Once there is a result, those calls do nothing.
type Session struct {
	plan   *Plan
	round  attempt.Round
	format *cell.Format
	group  uint8
	// stages holds those that have yet to run.
	stages []stage
	// context is that of the messages that the session sends, and that its next stage reads.
	context ledger.Hash
	// received is indexed by step and sender.
	received [][groupCount]*Message
	outgoing []Outgoing

	nonce, salt ledger.Hash
	// pairs is indexed by the other group of the pair.
	pairs [groupCount]pair
	// maskCommitments[g] belongs to the mask that g opens with: that of g and g+1.
	maskCommitments [groupCount]count.MaskCommitment
	party           *decoy.Party
	decoys          *decoy.Decoys
	garbling        *selection.Garbling
	evaluation      *selection.Evaluation
	accepted        *Accepted
	maskedBundles   []byte
	table           []byte

	result *Result
	err    error
}

// NewSession starts a session and queues its first messages.
func NewSession(options Options) (*Session, error) {
	if options.Group >= groupCount {
		return nil, fmt.Errorf("combine: Group is %d, expected 0 to %d", options.Group, groupCount-1)
	}
	if options.Plan == nil || options.Random == nil {
		return nil, errors.New("combine: Plan or Random is nil")
	}
	entropy := make([]byte, secretSize)
	defer clear(entropy)
	if _, err := io.ReadFull(options.Random, entropy); err != nil {
		return nil, fmt.Errorf("combine: read %d random bytes: %w", len(entropy), err)
	}
	plan := options.Plan
	s := &Session{
		plan: plan, round: options.Round, format: must.Get(cell.NewFormat(plan.geometry, options.Round)), group: options.Group,
		stages: listStages(plan), received: make([][groupCount]*Message, plan.countSteps()),
		context: ledger.ComputeHash("combine/hello", options.Round.Encode(), options.Committee[:], plan.encoded),
	}
	s.nonce = ledger.ComputeHash("combine/nonce", entropy, s.context[:], []byte{s.group})
	s.salt = ledger.ComputeHash("combine/salt", entropy, s.context[:], []byte{s.group})
	for _, peer := range listPeers(s.group) {
		s.pairs[peer].contribution = ledger.ComputeHash("combine/contribution", entropy, s.context[:], []byte{s.group, peer})
		s.sendStep(peer, StepHello, s.nonce[:], s.pairs[peer].contribution[:])
	}
	return s, nil
}

// Handle processes a message from the aggregator of group sender. Messages may arrive in any
// order, and an exact repeat is ignored. It does not retain message.
func (s *Session) Handle(sender uint8, message *Message) error {
	return s.applyInput(func() error { return s.storeMessage(sender, message) })
}

// SetAccepted supplies the result of the audit, once. It retires this group's key in keys, so of
// all sessions that name the key, only one gets this far.
func (s *Session) SetAccepted(accepted Accepted, keys *attempt.KeyStore) error {
	return s.applyInput(func() error {
		if s.accepted != nil {
			return newAbortError(UnknownSuspect, "SetAccepted is called twice")
		}
		if err := s.checkKeys(&accepted); err != nil {
			return &AbortError{Suspect: UnknownSuspect, Err: err}
		}
		if err := keys.RetireKey(s.round, accepted.Keys[s.group]); err != nil {
			return &AbortError{Suspect: UnknownSuspect, Err: err}
		}
		s.accepted = &accepted
		return nil
	})
}

// checkKeys keeps attempts under other keys out of the table. Their authors would retry them, and
// the group that gave out the other key could read both copies.
func (s *Session) checkKeys(accepted *Accepted) error {
	context, err := attempt.NewContext(s.round, attempt.ListPublicKeys(accepted.Keys))
	if err != nil {
		return err
	}
	if len(accepted.ListDigests) < groupCount {
		return fmt.Errorf("ListDigests has %d elements, expected at least %d", len(accepted.ListDigests), groupCount)
	}
	for _, digest := range accepted.ListDigests {
		if digest != context.GetDigest() {
			return ErrDifferentKeys
		}
	}
	return nil
}

// SetTable supplies this group's sum of the accepted writes, once, before or after SetAccepted.
// The session owns table from then on, and erases it.
func (s *Session) SetTable(table []byte) error {
	isStored := false
	err := s.applyInput(func() error {
		if s.table != nil {
			return newAbortError(UnknownSuspect, "SetTable is called twice")
		}
		if expected := s.plan.geometry.GetTableSize(); len(table) != expected {
			return newAbortError(UnknownSuspect, "table has %d bytes, expected %d", len(table), expected)
		}
		s.table, isStored = table, true
		return nil
	})
	if !isStored {
		clear(table)
	}
	return err
}

// TakeMessages returns the messages queued since the last call. The caller owns them, but two of
// them may share one body.
func (s *Session) TakeMessages() []Outgoing {
	messages := s.outgoing
	s.outgoing = nil
	return messages
}

// IsPrepared reports whether the steps that can run ahead of the round have succeeded.
func (s *Session) IsPrepared() bool { return s.err == nil && len(s.stages) <= len(inputStages) }

// HasSelection reports whether the circuit has given its output.
func (s *Session) HasSelection() bool { return s.maskedBundles != nil || s.result != nil }

// ListAwaitedGroups returns the groups whose message the session needs next.
func (s *Session) ListAwaitedGroups() (groups []uint8) {
	for _, peer := range listPeers(s.group) {
		if len(s.stages) > 0 && s.lacksMessage(s.stages[0].step, peer) {
			groups = append(groups, peer)
		}
	}
	return groups
}

// GetResult returns the result once it is known, unless the session is erased.
func (s *Session) GetResult() (*Result, bool) { return s.result, s.result != nil }

// Erase overwrites the secrets of the session and its queued messages.
func (s *Session) Erase() {
	if s.err == nil {
		s.abortSession(&AbortError{Suspect: UnknownSuspect, Err: ErrErased})
	}
}

func (s *Session) applyInput(storeInput func() error) error {
	if s.err != nil || s.result != nil {
		return s.err
	}
	err := storeInput()
	if err == nil {
		err = s.runReadyStages()
	}
	if err != nil {
		s.abortSession(err)
	} else if s.result != nil {
		s.eraseSecrets()
		*s = Session{outgoing: s.outgoing, result: s.result}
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
	expectedSize := s.plan.GetBodySize(message.Step, sender, s.group)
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

// getBody returns the body of step from sender, or nil.
func (s *Session) getBody(step Step, sender uint8) []byte {
	if message := s.received[step][sender]; message != nil {
		return message.Body
	}
	return nil
}

func (s *Session) sendStep(peer uint8, step Step, parts ...[]byte) {
	s.sendBody(step, bytes.Join(parts, nil), peer)
}

func (s *Session) sendBody(step Step, body []byte, peers ...uint8) {
	for _, peer := range peers {
		s.outgoing = append(s.outgoing, Outgoing{peer, &Message{Step: step, Context: s.context, Body: body}})
	}
}

func (s *Session) broadcastStep(step Step, parts ...[]byte) {
	peers := listPeers(s.group)
	s.sendBody(step, bytes.Join(parts, nil), peers[:]...)
}

// abortSession erases everything but err.
func (s *Session) abortSession(err error) {
	for _, item := range s.outgoing {
		clear(item.Message.Body)
	}
	s.eraseSecrets()
	*s = Session{err: err}
}

// eraseSecrets overwrites the memory that s points to. The caller overwrites s itself.
func (s *Session) eraseSecrets() {
	for step := range s.received {
		for sender := range uint8(groupCount) {
			clear(s.getBody(Step(step), sender))
		}
	}
	clear(s.table)
	if s.party != nil {
		s.party.Erase()
	}
	if s.decoys != nil {
		s.decoys.Erase()
	}
	if s.garbling != nil {
		s.garbling.Erase()
	}
	if s.evaluation != nil {
		s.evaluation.Erase()
	}
	if s.accepted != nil {
		*s.accepted = Accepted{}
	}
}
