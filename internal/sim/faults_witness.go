package sim

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// snapshot is the disks of some replicas at one instant.
type snapshot struct {
	machines []*machine
	backups  []*backup
	// height is the lowest height on those disks.
	height uint64
}

// syncLedger reports whether m runs and has its blocks intact and durable.
func (m *machine) syncLedger() (isSynced bool) {
	if p := m.process; p != nil && p.blocks != nil && !p.hasDiskError {
		p.inspect(func() { isSynced = p.blocks.Sync() == nil && m.sim.chain.findDamage(m) == nil })
	}
	return isSynced
}

// takeSnapshot returns nil unless syncLedger succeeds on all machines.
func (s *simulation) takeSnapshot(machines []*machine) *snapshot {
	taken := &snapshot{machines: machines, height: s.chain.getTip().Height}
	for _, m := range machines {
		if !m.syncLedger() {
			return nil
		}
		taken.backups = append(taken.backups, m.takeBackup())
		taken.height = min(taken.height, m.process.getTip().Height)
	}
	return taken
}

// removeVotes turns the snapshot into what the backup command writes.
func (t *snapshot) removeVotes() {
	for _, b := range t.backups {
		must.Succeed(errors.Join(vfs.IgnoreNotExist(b.disk.Remove(consensusPath)), b.disk.Sync()))
	}
}

// restoreSnapshot restarts the snapshot's machines on its disks.
func (s *simulation) restoreSnapshot(taken *snapshot, startTime time.Duration) {
	s.faults.rollbackHeight = s.chain.getTip().Height
	s.logf("FAULT rollback from height %d to %d", s.faults.rollbackHeight, taken.height)
	s.countEventIf(taken.height < s.faults.rollbackHeight, "witness/rollback of certified blocks")
	s.countEventIf(s.chain.tips[taken.height].Configuration != s.chain.getTip().Configuration, "witness/rollback of a change")
	for index, m := range taken.machines {
		m.recordDataLoss()
		m.restoreBackup(taken.backups[index], startTime)
	}
}

// canRollBack reports whether witnesses protect the blocks above height: most members have
// them, all keys are unchanged, and no replica has voted for the next one.
func (s *simulation) canRollBack(height uint64) bool {
	tip := s.chain.getTip()
	hasOtherKeys := func(c *ledger.Configuration) bool {
		return !reflect.DeepEqual(c.Groups, tip.Configuration.Groups) || !reflect.DeepEqual(c.Members, tip.Configuration.Members)
	}
	if s.isRolledBack() || s.votes.highestHeight > tip.Height || tip.Height == 0 || !s.isConfigurationSettled() ||
		slices.ContainsFunc(s.chain.configurations[s.chain.tips[height].Configuration.Sequence:], hasOtherKeys) {
		return false
	}
	holders := s.listMachines(func(m *machine) bool {
		return m.role == RoleMember && m.syncLedger() && m.process.getTip().Height == tip.Height
	})
	return len(holders) >= tip.Configuration.MinParticipants()
}

// isRolledBack reports whether some replica has yet to recover from the latest rollback.
func (s *simulation) isRolledBack() bool {
	isRecovering := func(m *machine) bool { return m.findUnfinishedWork(s.faults.rollbackHeight) != nil }
	if s.faults.rollbackHeight != 0 && !slices.ContainsFunc(s.listByRole(RoleReplica), isRecovering) {
		s.faults.rollbackHeight = 0
	}
	return s.faults.rollbackHeight != 0
}

// injectRollback takes a snapshot of a quorum, or of all replicas, and later restores it.
// Any other replica is silent meanwhile.
func injectRollback(m *machine, _ time.Duration) bool {
	s, machines := m.sim, m.sim.listByRole(RoleReplica)
	var silent []*machine
	if s.drawBool(0.3) {
		for group := range uint8(ledger.GroupCount) {
			silent = append(silent, drawItem(s, s.listByGroup(group, RoleReplica)))
		}
	}
	taken := s.takeSnapshot(slices.DeleteFunc(machines, func(m *machine) bool { return slices.Contains(silent, m) }))
	if taken == nil {
		return false
	}
	if s.drawBool(0.3) {
		taken.removeVotes()
	}
	var tryRollback func()
	tryRollback = func() {
		switch {
		case s.now >= s.faults.endTime:
		case taken.height < s.chain.getTip().Height && s.canRollBack(taken.height):
			s.restoreSnapshot(taken, s.drawFaultEnd())
			injectEach(silent, s.faults.endTime, injectPause)
		default:
			s.scheduleAfter(backupInterval, tryRollback)
		}
	}
	s.scheduleAt(s.drawDuration(s.now, s.faults.endTime), tryRollback)
	return true
}

// scheduleForgeries runs when the first replica has stored the change after previous. If that
// retires a replica's key, nodes get evidence signed with it, before and after they learn so.
func (s *simulation) scheduleForgeries(previous ledger.Tip) {
	fork := s.forgeFork(previous)
	isRetired := slices.ContainsFunc(fork.First.Certificate, func(signature ledger.ReplicaSignature) bool {
		signer, _ := previous.Configuration.GetServer(signature.Replica)
		_, isFound := s.chain.getTip().Configuration.FindServer(signer.PublicKey)
		return !isFound
	})
	if !isRetired || s.now >= s.faults.endTime || s.drawBool(0.5) {
		return
	}
	frames := []node.Frame{witness.NewFrame(witness.KindFork, fork), witness.NewFrame(witness.KindProof, witness.Proof{fork.First})}
	for _, sendTime := range []time.Duration{s.now, s.drawFaultEnd(), s.drawFaultEnd()} {
		s.scheduleAt(sendTime, func() { drawItem(s, s.listByRole(allRoles...)).deliverFrame(drawItem(s, frames)) })
	}
}

// forgeFork returns two headers far above tip that the keys of its configuration have signed.
func (s *simulation) forgeFork(tip ledger.Tip) *witness.Fork {
	tip.Height += 1000
	certifyRound := func(round uint64) witness.CertifiedHeader {
		header := ledgertest.BuildBlock(tip, round, nil, nil).Header
		return witness.CertifiedHeader{Header: header, Certificate: s.fixture.CertifyDigest(tip.Configuration, header.Hash())}
	}
	return &witness.Fork{First: certifyRound(tip.Round + 1000), Second: certifyRound(tip.Round + 1001)}
}

// deliverFrame passes frame to a random open connection of m that takes it, if there is one.
func (m *machine) deliverFrame(frame node.Frame) {
	s, p := m.sim, m.process
	if p == nil {
		return
	}
	c := drawItem(s, slices.DeleteFunc(slices.Clone(p.sockets), func(c *socket) bool {
		return c.isClosed || c.peer == nil || c.handler.GetFrameLimit(frame.Kind) < len(frame.Body)
	}))
	if c == nil {
		return
	}
	s.faults.hasForgery = true
	s.countEvent("witness/forged evidence")
	s.logf("%s: gets a forged frame of kind %d", m.name, frame.Kind)
	p.scheduleStep(0, func() error {
		if !c.isClosed && c.handler.HandleFrame(frame.Kind, append(node.AcquireBuffer(len(frame.Body))[:0], frame.Body...)) != nil {
			c.closeWithCause(errReset)
		}
		return nil
	})
}
