package server

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/telemetry"
)

const (
	// evidencePerRound and evidenceBurst limit the proofs on one connection of a member.
	// An honest member sends at most one a round.
	evidencePerRound, evidenceBurst = 4, 32
	// maxReadyLag is the number of certified blocks that a ready server may lack.
	maxReadyLag = 2
)

// evidenceState is what the server has concluded from the certificates of witnesses.
type evidenceState struct {
	// witnessed and fork are the monitor's results that the server has acted on.
	witnessed *witness.CertifiedHeader
	fork      *witness.Fork
	// mayLackBlocks is the result of Server.mayLackBlocks that the server has acted on.
	mayLackBlocks bool
	// settledHeight is the tip at the previous report deadline, which no peer should lack.
	settledHeight uint64
	// hasHeardWitnesses is as in protocol.ServerStatus. It stays true until the next change.
	hasHeardWitnesses bool
	// changeHeight is the tip at which this process last adopted a configuration, or 0.
	changeHeight uint64
	// isChangeRestored is true if all replicas had lost that change, or if an earlier process may have restored one.
	isChangeRestored bool
}

// handleEvidence verifies a proof or fork without the server's mutex. The result is in force
// before the connection's next frame, which is the submission that it belongs to.
func (in *inbound) handleEvidence(kind node.Kind, body []byte) error {
	s := in.server
	if in.isMember() && !in.allowEvidence() {
		// Dropping only the proof would let the round go on without this witness.
		return errors.New("the member exceeds the rate limit of proofs")
	}
	witnessed, fork := s.monitor.GetWitnessed(), s.monitor.GetFork()
	claimedHeight, err := s.monitor.HandleEvidence(kind, body)
	in.claimedHeight.Store(claimedHeight)
	if err != nil || witnessed == s.monitor.GetWitnessed() && fork == s.monitor.GetFork() {
		return err
	}
	// runLocked applies the evidence.
	return s.runLocked(s.completeSignedBlock)
}

func (in *inbound) allowEvidence() bool {
	now := time.Unix(0, 0).Add(in.server.options.Host.Now())
	limit := rate.Every(in.server.GetStatus().Tip.Configuration.Parameters.RoundDuration / evidencePerRound)
	if in.evidenceLimiter == nil || in.evidenceLimiter.Limit() != limit {
		in.evidenceLimiter = rate.NewLimiter(limit, evidenceBurst)
	}
	return in.evidenceLimiter.AllowN(now, 1)
}

// applyEvidence brings the worker and the replica up to date with the monitor. News goes to
// all peers at once, and so precedes this server's next list, endorsement or vote.
func (s *Server) applyEvidence() {
	witnessed, fork, mayLackBlocks := s.monitor.GetWitnessed(), s.monitor.GetFork(), s.mayLackBlocks()
	if witnessed == s.evidence.witnessed && fork == s.evidence.fork && mayLackBlocks == s.evidence.mayLackBlocks {
		return
	}
	s.evidence.witnessed, s.evidence.mayLackBlocks = witnessed, mayLackBlocks
	s.forwardWitnessed()
	if fork != s.evidence.fork {
		s.evidence.fork, s.supervision.nextHeartbeatTime = fork, 0
		s.recorder.ClearAlarm(telemetry.AlarmFork)
		s.sendEvidence()
	}
	var witnessedHeight uint64
	if witnessed != nil {
		witnessedHeight = witnessed.Header.Height
	}
	s.worker.SetWitnessedHeight(witnessedHeight)
	if s.replica != nil {
		s.replica.SetSuspended(s.isSuspended())
	}
}

// mayLackBlocks reports whether the tip is below the trusted checkpoint, or follows a restored
// change whose members have not had the time to reconnect and present their tips.
func (s *Server) mayLackBlocks() bool {
	return s.tip.Height < s.options.Genesis.GetTrustedHeight() || s.evidence.isChangeRestored && !s.evidence.hasHeardWitnesses
}

// isSuspended reports whether the server must not extend its chain.
func (s *Server) isSuspended() bool {
	return s.evidence.witnessed != nil || s.evidence.mayLackBlocks || s.evidence.fork != nil || isProtocolRetired(s.tip) ||
		s.options.Storage != nil && s.options.Storage.IsFenced()
}

// getCertifiedHeight returns the highest height that the chain, a witness or the trusted checkpoint proves.
func (s *Server) getCertifiedHeight() uint64 {
	return max(s.monitor.GetWitnessedHeight(), s.options.Genesis.GetTrustedHeight())
}

// completeSignedBlock commits the replica's own copy of a witnessed block, since the witness may never upload it.
func (s *Server) completeSignedBlock() error {
	if witnessed := s.evidence.witnessed; witnessed != nil && s.replica != nil && s.evidence.fork == nil {
		if block := s.replica.AttachCertificate(&witnessed.Header, witnessed.Certificate); block != nil {
			return s.addBlock(block)
		}
	}
	return nil
}

func (s *Server) forwardWitnessed() {
	if witnessed := s.evidence.witnessed; witnessed != nil {
		frame := witness.NewFrame(witness.KindProof, witness.Proof{*witnessed})
		for _, l := range s.links {
			l.sendFrames(frame)
		}
	}
}

// sendEvidence runs once per round. It sends a fork to all peers and members, and otherwise
// a proof to each live peer that has been behind for a whole round.
func (s *Server) sendEvidence() {
	s.forwardWitnessed()
	for _, l := range s.links {
		height := s.detector.GetStatus(l.id).Height
		if s.evidence.fork != nil || s.detector.IsLive(l.id) && height < s.evidence.settledHeight {
			l.sendFrames(s.monitor.GetEvidence(height)...)
		}
	}
	s.evidence.settledHeight = s.tip.Height
	if s.evidence.fork != nil {
		frame := witness.NewFrame(witness.KindFork, s.evidence.fork)
		for _, in := range s.inbound.list((*inbound).isMember) {
			in.connection.Send(frame)
		}
	}
}

// checkWitnesses reports whether the server would know by now of a block of the current configuration
// that all replicas have lost: its tip was recent, it has served members for the witness delay, or a
// live peer that has the configuration reports so.
func (s *Server) checkWitnesses() bool {
	hasPeerHeard := func(l *link) bool {
		status := s.detector.GetStatus(l.id)
		return status.HasHeardWitnesses && status.Height >= s.evidence.changeHeight
	}
	s.evidence.hasHeardWitnesses = s.evidence.hasHeardWitnesses ||
		s.isServing && (s.tip.Configuration.RoundAt(s.clock.Now()) <= s.tip.Round+maxReadyLag+1 || s.hasWaitedForWitnesses()) ||
		slices.ContainsFunc(s.links, hasPeerHeard)
	return s.evidence.hasHeardWitnesses
}

// getKnownHeight returns the value of Status.KnownHeight.
func (s *Server) getKnownHeight() uint64 {
	if s.identity == nil {
		return s.getCertifiedHeight()
	}
	return max(s.getCertifiedHeight(), s.detector.GetAttestedHeight())
}
