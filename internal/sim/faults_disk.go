package sim

import (
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// backupInterval is the time between two backups of random machines.
const backupInterval = 400 * time.Millisecond

// backup is an earlier state of a disk.
type backup struct {
	disk              *memfs.FS
	acknowledgedCount int
	acknowledgedCalls [][]ledger.Hash
	// checkpoint is the machine's setting.
	checkpoint *ledger.Checkpoint
}

func (m *machine) takeBackup() *backup {
	return &backup{disk: m.disk.Clone(), acknowledgedCount: m.client.acknowledgedCount, acknowledgedCalls: slices.Clip(m.acknowledgedCalls), checkpoint: m.checkpoint}
}

func (s *simulation) scheduleBackups() {
	if s.now < s.faults.endTime {
		m := drawItem(s, s.listByRole(storageRoles...))
		m.backup = m.takeBackup()
		s.scheduleAfter(backupInterval, s.scheduleBackups)
	}
}

// armDiskFault makes inject select the outcome of one of the next maxCallCount
// disk calls that satisfy isEligible.
func (m *machine) armDiskFault(name string, maxCallCount int, isEligible func(memfs.Call) bool, inject func() memfs.Fault) bool {
	skipCount := m.sim.random.IntN(maxCallCount)
	m.diskFault = func(call memfs.Call) memfs.Fault {
		if !isEligible(call) {
			return memfs.FaultNone
		}
		if skipCount--; skipCount >= 0 {
			return memfs.FaultNone
		}
		m.diskFault = nil
		fault := inject()
		m.sim.logf("FAULT %s: %s at %s of %s, outcome %d", name, m.name, call.Operation, call.Path, fault)
		m.sim.countEvent("disk/" + name + "/" + string(call.Operation) + "/" + string(m.role))
		return fault
	}
	return true
}

func isAnyCall(memfs.Call) bool { return true }

func injectPowerLossAtCall(m *machine, _ time.Duration) bool {
	isEligible, maxCallCount := isAnyCall, 20
	if m.sim.drawBool(0.3) {
		isEligible, maxCallCount = isSyncCall, 2
	}
	return m.armDiskFault("power loss", maxCallCount, isEligible, func() memfs.Fault {
		m.process.isDead = true
		return drawItem(m.sim, []memfs.Fault{memfs.FaultLost, memfs.FaultApplied})
	})
}

func injectFailedCall(m *machine, _ time.Duration) bool {
	return m.armDiskFault("error", 20, isAnyCall, func() memfs.Fault {
		return drawItem(m.sim, []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultNoDescriptors})
	})
}

func injectFailedSync(m *machine, _ time.Duration) bool {
	return m.armDiskFault("error", 3, isSyncCall, func() memfs.Fault {
		return drawItem(m.sim, []memfs.Fault{memfs.FaultLost, memfs.FaultApplied, memfs.FaultWriteback})
	})
}

func injectHangingSync(m *machine, _ time.Duration) bool {
	return m.armDiskFault("hang", 3, isSyncCall, func() memfs.Fault {
		m.process.blockOnDisk(m.sim.drawFaultEnd())
		return memfs.FaultNone
	})
}

func injectFullDisk(m *machine, endTime time.Duration) bool {
	s, disk := m.sim, m.disk
	if m.process == nil || s.now <= m.diskFullUntil {
		return false
	}
	m.diskFullUntil, m.process.hasDiskError = endTime, true
	disk.SetCapacity(disk.GetUsage().ByteCount + s.random.Int64N(2000))
	s.scheduleAt(endTime, func() { disk.SetCapacity(memfs.Unlimited) })
	return true
}

// permitDataLoss reports whether m may lose synced data now, and if so records
// the loss. Consensus is safe only while some group has no such replica. After a
// rollback of a quorum, the disks of members are needed too.
func (m *machine) permitDataLoss() bool {
	if isRolledBack := m.sim.isRolledBack(); isRolledBack || m.role != RoleReplica {
		return !isRolledBack
	}
	var isAffected [ledger.GroupCount]bool
	for _, other := range m.sim.machines {
		if p := other.process; other.restoreHeight != 0 && p != nil && p.checkedHeight >= other.restoreHeight && p.server.GetStatus().IsReady && m.sim.chain.findDamage(other) == nil {
			other.restoreHeight = 0
		}
		isAffected[other.group] = isAffected[other.group] || other.restoreHeight != 0 || other == m
	}
	if !slices.Contains(isAffected[:], false) {
		return false
	}
	m.recordDataLoss()
	return true
}

func (m *machine) recordDataLoss() {
	if m.role == RoleReplica {
		m.restoreHeight, m.synced = m.sim.chain.getTip().Height+2, position{}
	}
}

// replaceDisk restarts m on a copy of restored. Its client then repeats the
// requests that the copy has not acknowledged.
func (m *machine) replaceDisk(restored *backup, endTime time.Duration) bool {
	if restored == nil || !m.permitDataLoss() {
		return false
	}
	m.restoreBackup(restored, endTime)
	if m.application != nil {
		m.application.recordOutboxLoss(m, false)
	}
	return true
}

func (m *machine) restoreBackup(restored *backup, startTime time.Duration) {
	m.killProcess(startTime)
	m.disk, m.client.acknowledgedCount, m.acknowledgedCalls = restored.disk.Clone(), restored.acknowledgedCount, restored.acknowledgedCalls
	m.checkpoint = restored.checkpoint
	m.disk.SetCapacity(memfs.Unlimited)
	m.disk.LosePower()
	m.hasLostVotes = m.hasLostDisk()
}

func injectEmptyDisk(m *machine, endTime time.Duration) bool {
	empty := &backup{disk: memfs.New(m.sim.random.Uint64())}
	if m.retainBlocks > 0 && m.sim.drawBool(0.4) {
		empty.checkpoint = m.sim.fetchCheckpoint()
	}
	return m.replaceDisk(empty, endTime)
}

func injectOldDisk(m *machine, endTime time.Duration) bool { return m.replaceDisk(m.backup, endTime) }

func injectEmptyGroupDisks(m *machine, endTime time.Duration) bool {
	return injectEach(m.sim.listByGroup(m.group, RoleReplica), endTime, injectEmptyDisk)
}

// injectTornTail cuts the power and removes the last bytes of a ledger file, even
// if they were synced.
func injectTornTail(m *machine, endTime time.Duration) bool {
	const prefix = "ledger/"
	m.cutPower(endTime)
	path := drawItem(m.sim, slices.DeleteFunc(m.disk.ListPaths(), func(path string) bool {
		return !strings.HasPrefix(path, prefix) || strings.Count(path, "/") > 1
	}))
	if path == "" || !m.permitDataLoss() {
		return false
	}
	m.sim.logf("%s: truncate %s", m.name, path)
	file := must.Get(must.Get(m.disk.Sub("ledger")).OpenOrCreate(path[len(prefix):]))
	must.Succeed(file.Truncate(max(0, must.Get(file.Size())-1-m.sim.random.Int64N(1500))))
	must.Succeed(file.Sync())
	must.Succeed(file.Close())
	return true
}

func injectFlippedBit(m *machine, endTime time.Duration) bool {
	// Only a node with all blocks can rebuild an archive.
	if m.retainBlocks > 0 && m.application != nil || !m.permitDataLoss() {
		return false
	}
	if m.sim.drawBool(0.5) {
		m.killProcess(endTime)
	}
	// The outbox keeps two copies of each item, so it tolerates one flipped bit.
	// A clone has the same random source, and shows which file is next.
	if strings.HasPrefix(m.disk.Clone().FlipRandomBit(), "outbox/") {
		if m.hasOutboxDamage {
			return false
		}
		m.hasOutboxDamage = true
		m.sim.countEvent("disk/flipped bit in an outbox")
	}
	path := m.disk.FlipRandomBit()
	m.sim.logf("%s: flip a bit of %s", m.name, path)
	m.hasLostVotes = m.hasLostVotes || path == consensusPath && m.hasLostDisk()
	return path != ""
}
