package aggregator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// sessionLeadRounds is how many rounds before a round opens its session starts. The preparation
// of the decoys takes eleven one-way delays.
const sessionLeadRounds = 1

// session is a round's combine.Session with one committee. Only that of the final committee gets an input.
type session struct {
	// Session is nil if err is not.
	*combine.Session
	err error
	// hellos has the first message for each group that has not sent its own yet.
	hellos      [ledger.GroupCount]*protocol.Message
	hasSelected bool
}

func (s *session) erase() {
	if s.Session != nil {
		s.Erase()
	}
	s.Session, s.hellos = nil, [ledger.GroupCount]*protocol.Message{}
}

// prepareSessions starts the sessions of the coming used rounds, which takes the decoys and the
// garbled circuit off the critical path.
func (a *Aggregator) prepareSessions(now time.Time) {
	for number := a.Configuration.RoundAt(now) + 1; number <= protocol.GetOpenRound(a.Configuration, now)+sessionLeadRounds; number++ {
		if committee, isMember := a.getCommittee(number); isMember && a.GetSchedule().IsUsed(number) {
			if r := a.getRoundAhead(number, sessionLeadRounds); r != nil {
				a.getSession(r, committee)
			}
		}
	}
}

// getSession returns the session of r with committee. Before the end of the audit it starts
// one if necessary; afterwards the result may be nil.
func (a *Aggregator) getSession(r *round, committee protocol.Committee) *session {
	if s := r.sessions[committee]; s != nil || r.audit != nil {
		return s
	}
	s, parameters := &session{}, a.Configuration.Parameters
	if a.plan == nil {
		a.plan, s.err = combine.NewPlan(submission.GetCellGeometry(parameters), parameters.GetAttemptCount(), len(a.Configuration.Members)*count.MaxAllowance)
	}
	if s.err == nil {
		s.Session, s.err = combine.NewSession(combine.Options{Plan: a.plan, Round: a.getRoundID(r.number), Committee: committee, Group: a.Self.Group, Random: a.Random})
	}
	r.sessions[committee] = s
	a.stepSession(r, committee, func(*combine.Session) error { return nil })
	return s
}

// HandleSessionStep passes a message of sender, a replica, to its session, and erases it.
func (a *Aggregator) HandleSessionStep(sender ledger.ServerID, step *protocol.SessionStep) error {
	defer clear(step.Message.Body)
	// The sender's clock may be ahead.
	r := a.getRoundAhead(step.Round, sessionLeadRounds+1)
	if r == nil || step.ConfigurationSequence != a.Configuration.Sequence {
		return nil
	}
	peers := a.listPeers(step.Committee)
	if step.Committee[a.Self.Group] != a.Self.Index || !slices.Contains(peers, sender) || !a.Configuration.IsReplica(peers[0]) || !a.Configuration.IsReplica(peers[1]) {
		return fmt.Errorf("session step for round %d names the committee %v, expected three replicas that include its sender and recipient", step.Round, step.Committee)
	}
	wasStarted := r.sessions[step.Committee] != nil
	s := a.getSession(r, step.Committee)
	if s == nil {
		return nil
	}
	// A peer that had not yet started, or applied the configuration, has dropped the first hello.
	if hello := s.hellos[sender.Group]; hello != nil && wasStarted {
		a.Send(hello, sender)
	}
	s.hellos[sender.Group] = nil
	a.stepSession(r, step.Committee, func(s *combine.Session) error { return s.Handle(sender.Group, &step.Message) })
	return nil
}

// HandleCountSum adds the count shares of a worker of this group.
func (a *Aggregator) HandleCountSum(sender ledger.ServerID, sum *protocol.CountSum) {
	r := a.rounds[sum.Round]
	if r == nil || r.audit == nil || sum.AcceptedHash != r.audit.acceptedHash || !removeServer(&r.missingCounts, sender) {
		return
	}
	if !r.audit.isMuted {
		r.countSum.Merge(&sum.Sum)
	}
	sum.Sum = count.Sum{}
	if len(r.missingCounts) == 0 {
		a.stepSession(r, r.committee, func(s *combine.Session) error {
			return s.SetAccepted(combine.Accepted{Hash: r.audit.acceptedHash, Sum: r.countSum, Keys: r.audit.keys, ListDigests: r.audit.listDigests}, a.keys.store)
		})
	}
}

// stepSession applies step to a session that has not failed, sends its messages, and acts
// on its result once it has its input.
func (a *Aggregator) stepSession(r *round, committee protocol.Committee, step func(*combine.Session) error) {
	s := r.sessions[committee]
	if s.err == nil {
		s.err = step(s.Session)
	}
	if s.err != nil {
		s.erase()
		if r.audit != nil && committee == r.committee {
			a.abortSession(r, s.err)
		}
		return
	}
	for _, outgoing := range s.TakeMessages() {
		message := &protocol.Message{SessionStep: &protocol.SessionStep{
			Round: r.number, ConfigurationSequence: a.Configuration.Sequence, Committee: committee, Message: *outgoing.Message,
		}}
		if outgoing.Message.Step == combine.StepHello {
			s.hellos[outgoing.Group] = message
		}
		a.Send(message, ledger.ServerID{Group: outgoing.Group, Index: committee[outgoing.Group]})
	}
	if !s.hasSelected && s.HasSelection() {
		s.hasSelected = true
		a.Recorder.RecordStage(telemetry.StageSelect, a.Configuration, r.number)
	}
	if result, isFinished := s.GetResult(); isFinished {
		a.sendEndorsement(r, result)
		r.eraseSecrets()
	}
}

func (a *Aggregator) abortSession(r *round, cause error) {
	suspect := telemetry.UnknownGroup
	if abort, ok := errors.AsType[*combine.AbortError](cause); ok && abort.Suspect != combine.UnknownSuspect {
		suspect = uint8(abort.Suspect)
	}
	a.Recorder.RaiseAlarm(telemetry.AlarmFailedPadding, suspect, fmt.Sprintf(
		"round %d is void because an aggregator restarted or deviated from the protocol: %v", r.number, cause))
	r.setVoid(telemetry.VoidFailedCheck, suspect)
}

// setVoid ends r without a candidate.
func (r *round) setVoid(reason telemetry.VoidReason, suspect uint8) {
	r.failure, r.suspect = reason, suspect
	r.eraseSecrets()
}
