package server

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/aggregator"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// checkRole returns an error if the server's settings do not fit identity.
func (s *Server) checkRole(identity *protocol.Identity) error {
	if identity == nil {
		return nil
	}
	switch isReplica := identity.Configuration.IsReplica(identity.Self); {
	case isReplica && s.options.Storage == nil:
		return errors.New("the configuration names this server as a replica, which needs data_dir")
	case isReplica && len(s.options.Keyring.GroupKeys) == 0:
		return errors.New("the configuration names this server as a replica, which needs the group's key in key_files")
	case !isReplica && s.options.Storage != nil:
		return errors.New("the configuration names this server as a stand-alone worker, which takes no data_dir")
	}
	return nil
}

// applyConfiguration takes the role that the tip's configuration gives the server.
// Rounds in progress are void: their shares name the previous configuration.
func (s *Server) applyConfiguration() {
	previous := s.identity
	s.identity = protocol.FindIdentity(s.tip, s.options.Keyring.SigningKeys)
	if err := s.checkRole(s.identity); err != nil {
		s.recorder.Logger.Error("the server cannot take its role", "error", err)
		s.identity = nil
	}
	s.aggregator, s.loopback = nil, nil
	if s.replica != nil {
		s.replica.SetIdentity(s.identity)
	}
	s.recorder.Configure(s.tip.Configuration, s.identity)
	s.configureLinks(previous)
	s.recorder.Logger.Info("configuration is in force", "sequence", s.tip.Configuration.Sequence, "height", s.tip.Height+1, "names_this_server", s.identity != nil)
	if s.isServing {
		s.worker.Configure(s.identity, s.tip.Height)
	}
	if s.identity == nil {
		s.isServing, s.hasJoinedRounds, s.isReady = false, false, false
		return
	}
	s.detector.Configure(s.identity)
	s.elector.Configure()
	if s.options.Storage != nil {
		var groupSecret []byte
		if key := s.options.Keyring.FindGroupKey(s.tip.Configuration.Groups[s.identity.Self.Group].EncryptionKey); key != nil {
			groupSecret = must.Get(key.MarshalBinary())
		}
		s.aggregator = aggregator.New(aggregator.Options{
			Identity: s.identity, Clock: s.clock, Random: s.options.Random, Recorder: s.recorder, Send: s.send,
			GetAggregator: s.detector.GetAggregator, IsReady: s.detector.IsReady, IsEjected: s.detector.IsEjected, IsDrained: s.detector.IsDrained,
			GetSchedule: s.worker.GetSchedule, IsOverloaded: s.worker.IsOverloaded, GroupSecret: groupSecret,
		})
	}
}

func (s *Server) setTip(tip ledger.Tip) {
	isChanged := tip.Configuration.Sequence != s.tip.Configuration.Sequence
	s.tip, s.supervision.stallTime = tip, s.options.Host.Now()
	if s.replica != nil {
		s.replica.SetSuspended(s.isSuspended())
	}
	if isChanged {
		// Certificates above the change could not be verified until now.
		s.evidence.hasHeardWitnesses, s.evidence.changeHeight = false, tip.Height
		s.supervision.servingTime = s.supervision.stallTime
		s.evidence.isChangeRestored = s.acceptsGuests.Load() && s.restoration.wasActive
		s.recorder.ClearAlarm(telemetry.AlarmMissingBlocks)
		s.recorder.ClearAlarm(telemetry.AlarmMissingKey)
		s.applyConfiguration()
	}
	s.publishStatus()
}

// applyBlock passes the next certified block on to members and stand-alone workers.
func (s *Server) applyBlock(block *ledger.Block, tip ledger.Tip) {
	s.monitor.Advance(tip, witness.NewCertifiedHeader(block))
	s.recorder.RecordBlock(&block.Header)
	s.updateReportedState(tip.Height)
	hadEntries := s.worker.AddBlock(block)
	s.checkGap(s.decidedCandidate)
	s.checkTable(&block.Header)
	if s.isServing {
		if s.clock.Now().Sub(s.tip.Configuration.RoundStart(tip.Round)) < s.options.Host.Now()-s.supervision.startTime {
			// The round began after this process, so rounds have resumed.
			s.acceptsGuests.Store(false)
		}
		if block.Header.IsClosing() {
			s.addDiagnosis(tip.Round)
		} else {
			s.elector.RecordBlock()
			s.removeDiagnosis(tip.Round)
		}
		switch {
		case s.replica == nil:
		case hadEntries: // The other workers have got the same messages as this server's own.
			s.send(&protocol.Message{BlockHeader: &ledger.Summary{Header: block.Header, Certificate: block.Certificate}}, s.listAssignedWorkers()...)
		default:
			s.send(&protocol.Message{Block: block}, s.listAssignedWorkers()...)
		}
	}
	s.setTip(tip)
}

// listAssignedWorkers returns this replica's part of the group's stand-alone
// workers, which the ready replicas divide among themselves. The aggregator takes part only
// if it would leave them to one replica, because it is then sending the candidate to the others.
func (s *Server) listAssignedWorkers() []ledger.ServerID {
	self, replicas := s.identity.Self, s.identity.ListGroupReplicas(s.identity.Self.Group)
	suppliers := slices.DeleteFunc(slices.Clone(replicas), func(id ledger.ServerID) bool { return id != self && !s.detector.IsAvailable(id) })
	if aggregator, isElected := s.detector.GetCurrentAggregator(self.Group); isElected && len(suppliers) > 2 {
		suppliers = slices.DeleteFunc(suppliers, func(id ledger.ServerID) bool { return id == aggregator })
	}
	return slices.DeleteFunc(s.tip.Configuration.ListServers(self.Group)[len(replicas):], func(id ledger.ServerID) bool {
		return suppliers[int(id.Index)%len(suppliers)] != self
	})
}

// addBlock verifies and applies a block from another server.
func (s *Server) addBlock(block *ledger.Block) error {
	s.monitor.CheckHeader(witness.NewCertifiedHeader(block))
	if block.Header.Height != s.tip.Height+1 {
		if s.repairer != nil {
			return s.repairer.RepairBlock(block)
		}
		return nil
	}
	tip, err := s.tip.Extend(block)
	if err == nil && (s.replica == nil || s.replica.CommitBlock(block, tip)) {
		s.applyBlock(block, tip)
	}
	return err
}

// addBlockHeader is addBlock for the entries that this worker has. If it has none, or those of another
// candidate, it gets the block by catch-up.
func (s *Server) addBlockHeader(summary *ledger.Summary) {
	if block := s.worker.CompleteBlock(summary); block != nil {
		if err := s.addBlock(block); err != nil {
			s.recorder.Logger.Debug("entries do not complete the header", "height", summary.Header.Height, "error", err)
		}
	}
}

// maySkipHistory reports whether the replica has no block, and an archive that can fetch the earlier ones later.
func (s *Server) maySkipHistory() bool { return s.options.Archive != nil && s.tip.Height == 0 }

// applyResponse applies the result of catch-up.
func (s *Server) applyResponse(response *protocol.BlockResponse) error {
	if response.Checkpoint != nil {
		tip, err := response.Checkpoint.Verify(s.options.Genesis)
		if err != nil {
			return err
		}
		return s.runLocked(func() error {
			if tip.Height > s.tip.Height && (s.replica == nil || s.maySkipHistory() && s.replica.SkipTo(response.Checkpoint)) {
				s.monitor.SkipTo(tip, response.Checkpoint)
				s.worker.SkipTo(&response.Checkpoint.Header)
				s.setTip(tip)
			}
			return nil
		})
	}
	return response.ForEachBlock(func(block *ledger.Block) error {
		return s.runLocked(func() error { return s.addBlock(block) })
	})
}
