package server

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// witnessRounds is the number of rounds, and the least number of seconds, in which every
// running member replaces a dead connection and presents its tip. A gap adds its unused rounds.
const witnessRounds = 5

// SubmitChange verifies a signed configuration change and hands it to all
// replicas, which hold it in memory until a block includes it.
func (s *Server) SubmitChange(change *ledger.Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.aggregator == nil {
		return errors.New("this server is not a replica of the current configuration")
	}
	if err := s.replica.AddChange(change); err != nil {
		return err
	}
	s.send(&protocol.Message{Change: change}, s.tip.Configuration.ListReplicas()...)
	return nil
}

// endorseChange runs after a void verdict for round and at its report deadline. If a change waits and
// rounds give no block, an aggregator signs a candidate without a table. No participant vouches for that
// candidate's height, so the aggregator first serves members for witnessRounds.
func (s *Server) endorseChange(round uint64) {
	// Workers send the block of an unused round to no member.
	if s.replica == nil || !s.replica.HasChange() || !s.worker.IsRoundUsed(round) || !s.isAggregator() || s.isSuspended() || !s.hasWaitedForWitnesses() {
		return
	}
	candidate := &protocol.Candidate{Round: round, WitnessedHeight: s.tip.Height, Table: ledger.TableAbsent}
	for group := range uint8(ledger.GroupCount) {
		aggregator, isElected := s.detector.GetAggregator(group, round)
		if !isElected {
			return
		}
		candidate.Aggregators[group] = aggregator.Index
	}
	s.identity.EndorseCandidate(candidate, s.send)
}

// hasWaitedForWitnesses reports whether the server has served members at its tip for witnessRounds.
func (s *Server) hasWaitedForWitnesses() bool {
	return s.hasWitnessDelayPassed(s.supervision.stallTime)
}

// hasWitnessDelayPassed reports whether witnessRounds have passed since the monotonic startTime.
func (s *Server) hasWitnessDelayPassed(startTime time.Duration) bool {
	configuration := s.tip.Configuration
	current := configuration.RoundAt(s.clock.Now())
	distance := time.Duration(s.worker.GetSchedule().FindNextRound(current) - s.worker.GetSchedule().FindPreviousRound(current+1))
	delay := (witnessRounds - 1 + distance) * max(configuration.Parameters.RoundDuration, time.Second)
	return s.options.Host.Now()-startTime >= delay
}

// getExpiredRound returns the highest round that the server has erased.
func (s *Server) getExpiredRound() uint64 {
	return s.worker.GetSchedule().GetExpiredRound(s.tip.Configuration, s.clock.Now())
}
