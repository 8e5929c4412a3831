package server

// An author repeats an attempt only when a block proves that it will never be decrypted. The block of
// the next round comes after that round's submissions, so a void round would cost two rounds, and
// distant members three. An empty closing block gives the proof in time for the next round.

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// maxStallDuration is how long a round waits for a server that may resume. A block that is
// a second late costs distant members less than a retry.
const maxStallDuration = 1500 * time.Millisecond

// closeVoidRound endorses the closing candidate of the latest used round, if this replica knows that the
// round is void or another signer has done so. Each of them could void the round anyway.
func (s *Server) closeVoidRound() {
	if s.aggregator == nil || !s.isReady || s.supervision.isQuorumLost {
		return
	}
	configuration, schedule := s.tip.Configuration, s.worker.GetSchedule()
	// Workers send a block only to the members that have submitted.
	round := schedule.FindPreviousRound(configuration.RoundAt(s.clock.Now().Add(-configuration.Parameters.SubmissionDeadline/2)) + 1)
	// No participant vouches for the height. This process has seen the tip decided within the attempt window, so it is no restored one.
	hasDecidedTip := s.decidedCandidate != nil && s.decidedCandidate.Round == s.tip.Round && s.evidence.changeHeight != s.tip.Height
	if round <= s.tip.Round || round >= schedule.GetLastNamedRound() || !hasDecidedTip || s.isSuspended() || s.aggregator.HasEndorsed(round) {
		return
	}
	signers, hasFailedAggregator, isElected := s.selectClosingSigners(round)
	if !isElected || signers[s.identity.Self.Group] != s.identity.Self {
		return
	}
	candidate := &protocol.Candidate{Round: round, Table: ledger.TableAbsent}
	for group, signer := range signers {
		candidate.Aggregators[group] = signer.Index
	}
	hash := protocol.ComputeCandidateHash(s.identity.LedgerID, configuration, codec.Marshal(candidate))
	isRequested := slices.ContainsFunc(signers[:], func(signer ledger.ServerID) bool { return s.replica.HasEndorsement(round, signer, hash) })
	if hash != s.supervision.closingHash && (isRequested || hasFailedAggregator || s.aggregator.IsLostByServers(round, s.decidedCandidate.Aggregators, s.hasFailed)) {
		s.supervision.closingHash = hash
		s.recorder.Logger.Debug("closing block is endorsed", "round", round, "requested", isRequested, "failed_aggregator", hasFailedAggregator)
		s.identity.EndorseCandidate(candidate, s.send)
	}
}

// selectClosingSigners returns the aggregators of round, with the successors of those that are not available.
func (s *Server) selectClosingSigners(round uint64) (signers [ledger.GroupCount]ledger.ServerID, hasFailedAggregator, isElected bool) {
	for group := range uint8(ledger.GroupCount) {
		aggregator, isFound := s.detector.GetAggregator(group, round)
		if signers[group] = aggregator; isFound && !s.detector.IsAvailable(aggregator) {
			signers[group], isFound = s.detector.GetNextAggregator(group)
			hasFailedAggregator = hasFailedAggregator || s.hasFailed(aggregator)
		}
		if !isFound {
			return signers, false, false
		}
	}
	return signers, hasFailedAggregator, true
}

// hasFailed reports whether waiting for server id is futile.
func (s *Server) hasFailed(id ledger.ServerID) bool {
	l := s.findLink(id)
	isLasting := l != nil && s.options.Host.Now()-l.progressTime >= maxStallDuration
	if s.detector.IsReady(id) {
		return isLasting && s.detector.IsEjected(id)
	}
	return isLasting || !s.detector.IsStalled(id)
}
