package aggregator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/padding"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// session is a round's padding protocol with one committee. Only that of the final
// committee gets an input, so no mask or garbling is used for two accepted sets.
type session struct {
	// Session is nil if err is not.
	*padding.Session
	err error
}

func (s *session) erase() {
	if s.Session != nil {
		s.Erase()
	}
	s.Session = nil
}

// prepareSession starts the session of the next round a quarter of a round ahead, which
// takes the seeds and the garbled circuit off the critical path.
func (a *Aggregator) prepareSession(now time.Time) {
	number := a.Configuration.RoundAt(now.Add(a.Configuration.Parameters.RoundDuration / 4))
	committee, isMember := a.getCommittee(number)
	if !isMember {
		return
	}
	if r := a.getRound(number); r != nil {
		a.getSession(r, committee)
	}
}

// getSession returns the session of r with committee. Before the end of the audit it starts
// one if necessary; afterwards the result may be nil.
func (a *Aggregator) getSession(r *round, committee protocol.Committee) *session {
	if s := r.sessions[committee]; s != nil || r.audit != nil {
		return s
	}
	configurationHash, s := a.Configuration.Hash(), &session{}
	s.Session, s.err = padding.NewSession(padding.Options{
		Binding:      ledger.ComputeHash("padding-session", a.LedgerID[:], configurationHash[:], binary.BigEndian.AppendUint64(nil, r.number), committee[:]),
		Group:        a.Self.Group,
		AttemptCount: a.Configuration.Parameters.GetAttemptCount(),
		MaxTotal:     len(a.Configuration.Members) * count.MaxAllowance,
		Random:       a.Random,
	})
	r.sessions[committee] = s
	a.stepSession(r, committee, func(*padding.Session) error { return nil })
	return s
}

// HandlePaddingStep passes a message of sender, a replica, to its session.
func (a *Aggregator) HandlePaddingStep(sender ledger.ServerID, step *protocol.PaddingStep) error {
	r := a.getRound(step.Round)
	if r == nil || step.ConfigurationSequence != a.Configuration.Sequence {
		return nil
	}
	peers := a.listPeers(step.Committee)
	if step.Committee[a.Self.Group] != a.Self.Index || !slices.Contains(peers, sender) || !a.Configuration.IsReplica(peers[0]) || !a.Configuration.IsReplica(peers[1]) {
		return fmt.Errorf("padding step for round %d names the committee %v, expected three replicas that include its sender and recipient", step.Round, step.Committee)
	}
	if a.getSession(r, step.Committee) != nil {
		a.stepSession(r, step.Committee, func(s *padding.Session) error { return s.Handle(sender.Group, &step.Message) })
	}
	return nil
}

// HandleCountSum adds the count shares of a worker of this group.
func (a *Aggregator) HandleCountSum(sender ledger.ServerID, sum *protocol.CountSum) {
	r := a.rounds[sum.Round]
	if r == nil || r.audit == nil || sum.AcceptedHash != r.audit.acceptedHash || !removeServer(&r.missingCounts, sender) {
		return
	}
	r.countSum.Merge(&sum.Sum)
	sum.Sum = count.Sum{}
	if len(r.missingCounts) == 0 {
		a.stepSession(r, r.committee, func(s *padding.Session) error {
			return s.SetAccepted(r.audit.acceptedHash, r.countSum, len(r.audit.decoys))
		})
	}
}

// stepSession applies step to a session that has not failed, sends its messages, and acts
// on its result once it has its input.
func (a *Aggregator) stepSession(r *round, committee protocol.Committee, step func(*padding.Session) error) {
	s := r.sessions[committee]
	if s.err == nil {
		s.err = step(s.Session)
	}
	if s.err != nil {
		s.erase()
		if r.audit != nil && committee == r.committee {
			a.abortPadding(r, s.err)
		}
		return
	}
	for _, outgoing := range s.TakeMessages() {
		message := &protocol.PaddingStep{Round: r.number, ConfigurationSequence: a.Configuration.Sequence, Committee: committee, Message: *outgoing.Message}
		a.Send(&protocol.Message{PaddingStep: message}, ledger.ServerID{Group: outgoing.Group, Index: committee[outgoing.Group]})
	}
	if result, isFinished := s.Result(); isFinished {
		a.sendSelections(r, result)
	}
}

func (a *Aggregator) abortPadding(r *round, cause error) {
	suspect := telemetry.UnknownGroup
	if abort, ok := errors.AsType[*padding.AbortError](cause); ok && abort.Suspect != padding.UnknownSuspect {
		suspect = uint8(abort.Suspect)
	}
	a.Recorder.RaiseAlarm(telemetry.AlarmFailedPadding, suspect, fmt.Sprintf(
		"round %d is void because an aggregator restarted or deviated from the protocol: %v", r.number, cause))
	a.voidRound(r, telemetry.VoidFailedCheck, suspect)
}

// voidRound ends r without a candidate.
func (a *Aggregator) voidRound(r *round, reason telemetry.VoidReason, suspect uint8) {
	r.failure, r.suspect = reason, suspect
	a.discardTables(r)
}

// discardTables erases the secrets of r here and in the group's workers.
func (a *Aggregator) discardTables(r *round) {
	a.Send(&protocol.Message{Selection: &protocol.Selection{Round: r.number, AcceptedHash: r.audit.acceptedHash, IsVoid: true}}, r.holders...)
	r.eraseSecrets()
}

// sendSelections asks the workers for their tables, unless the round has overflowed. The
// size of each message follows from the public coin alone.
func (a *Aggregator) sendSelections(r *round, result *padding.Result) {
	a.Recorder.RecordStage(telemetry.StageSelect, a.Configuration, r.number)
	if result.IsOverflow {
		a.discardTables(r)
		a.sendEndorsement(r, ledger.TableOverflowed, nil)
		return
	}
	terms := map[uint8][]submission.DecoyTerm{}
	for position, index := range result.Decoys {
		term := r.audit.decoys[index]
		term.AddsOwnKey, term.AddsNextKey = result.AddsOwnKey[position], result.AddsNextKey[position]
		worker := r.audit.members[term.Member].workers[a.Self.Group]
		terms[worker] = append(terms[worker], term)
	}
	for _, worker := range r.holders {
		a.Send(&protocol.Message{Selection: &protocol.Selection{Round: r.number, AcceptedHash: r.audit.acceptedHash, Terms: terms[worker.Index]}}, worker)
	}
	sums := a.newSumExchange(r, result.Transcript)
	r.eraseSecrets()
	r.sums = sums
}
