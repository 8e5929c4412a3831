package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleReplica Role = "replica"
	RoleWorker  Role = "worker"
	RoleMember  Role = "member"
)

// maxClockError bounds the error of a wall clock that has no fault.
const maxClockError = 20 * time.Millisecond

// machine is the part of a node that outlasts its processes.
type machine struct {
	// stolenPercent is what a server with a limited processor reports.
	stolenPercent uint8
	sim           *simulation
	index         int
	name          string
	role          Role
	// address and group are those of a server.
	address string
	group   uint8
	keyring config.Keyring
	disk    *memfs.FS
	backup  *backup
	client  client
	// application is nil unless the run has sealed records. acknowledgedCalls has one element for each
	// of its calls that this node has finished: the IDs that disk has acknowledged.
	application       *application
	acknowledgedCalls [][]ledger.Hash
	// unusedAddress refuses connections. The server has moved from it, or is about to move there.
	unusedAddress string
	// trustedGenesis, if not nil, is the genesis with the node's trusted checkpoint.
	trustedGenesis *ledger.Genesis
	// retainBlocks is member.Options.RetainBlocks. findDamage requires 0.
	retainBlocks uint64
	// checkpoint is member.Options.Checkpoint.
	checkpoint *ledger.Checkpoint

	// process is nil while the node is down. No process starts before startTime.
	process      *process
	startTime    time.Duration
	isPoweredOff bool
	// isRetired is true once the node is to leave the configuration.
	isRetired bool

	// The resources and the path matter only if network.hasPackets is set. The processor serves received bytes.
	egress, ingress, processor resource
	pathDelay                  time.Duration
	lossProbability            float64
	// declaredRate is the bytes per second at which a server sends stripes, or 0 for no pacing.
	declaredRate float64

	wallOffset time.Duration
	// The node reads no frame before readTime.
	readTime time.Duration
	// diskFault, if not nil, selects the outcome of each disk call.
	diskFault func(memfs.Call) memfs.Fault
	// diskFullUntil is when the disk has free space again.
	diskFullUntil   time.Duration
	hasOutboxDamage bool
	// restoreHeight is 0 unless the node may have lost synced data. It has made up
	// for the loss once it is ready at that height with an intact store.
	restoreHeight uint64
	// hasLostVotes is true from when the simulation gives a replica a disk that
	// satisfies hasLostDisk until it votes or reports an intact disk.
	hasLostVotes bool
	// synced is the consensus state that a replica's messages have implied to be on
	// its disk, since it last lost data.
	synced position
}

func (s *simulation) addMachine(role Role, name string, key ed25519.PrivateKey) *machine {
	m := &machine{
		sim: s, index: len(s.machines), name: name, role: role, disk: memfs.New(s.random.Uint64()),
		keyring:    config.Keyring{SigningKeys: []ed25519.PrivateKey{key}},
		wallOffset: s.drawDuration(-maxClockError, maxClockError),
	}
	s.machines = append(s.machines, m)
	return m
}

func (s *simulation) addServer(role Role, group uint8, identity ledger.Server) *machine {
	m := s.addMachine(role, identity.Name, s.fixture.GetSigningKey(identity.PublicKey))
	m.address, m.group = identity.Address, group
	if m.index%2 == 0 {
		m.declaredRate = fanoutRate
	}
	if role == RoleReplica {
		m.keyring.GroupKeys, m.hasLostVotes = s.operator.groupKeys[group], true
	}
	return m
}

func (s *simulation) addMember(name string, keys ledgertest.MemberKeys) *machine {
	m := s.addMachine(RoleMember, name, keys.SigningKey)
	m.keyring.EntrySecret = keys.EntrySecret
	return m
}

// getMemberName returns the name in the roster, which two nodes can share.
func (m *machine) getMemberName() string {
	if m.application != nil {
		return m.application.name
	}
	return m.name
}

// hasSecondNode reports whether another machine has had the keys of m.
func (m *machine) hasSecondNode() bool { return m.application != nil && len(m.application.nodes) > 1 }

// listMachines returns the machines that are not retired and satisfy predicate.
func (s *simulation) listMachines(predicate func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.isRetired || !predicate(m) })
}

func (s *simulation) listByRole(roles ...Role) []*machine {
	return s.listMachines(func(m *machine) bool { return slices.Contains(roles, m.role) })
}

func (s *simulation) listByGroup(group uint8, roles ...Role) []*machine {
	return s.listMachines(func(m *machine) bool { return m.group == group && slices.Contains(roles, m.role) })
}

func (s *simulation) listByIndex(index int) (replicas []*machine) {
	for group := range uint8(ledger.GroupCount) {
		replicas = append(replicas, s.listByGroup(group, RoleReplica)[index])
	}
	return replicas
}

func (m *machine) initializeDisk() {
	storage := must.Get(replica.OpenStorage(m.disk, m.sim.fixture.Genesis))
	must.Succeed(storage.Initialize())
	must.Succeed(storage.Close())
	m.hasLostVotes = false
}

// scheduleStart keeps a node that is down from starting before startTime, and
// starts it then unless another call has named a later time.
func (m *machine) scheduleStart(startTime time.Duration) {
	m.startTime = max(m.startTime, startTime)
	m.sim.scheduleAt(startTime, func() {
		if m.process == nil && m.sim.now >= m.startTime {
			m.startProcess()
		}
	})
}

// killProcess ends the process, if any, until startTime. Unsynced writes stay in
// the page cache.
func (m *machine) killProcess(startTime time.Duration) {
	m.sim.logf("%s: down until %v", m.name, startTime)
	if p := m.process; p != nil {
		p.isDead, m.process = true, nil
		for _, c := range p.sockets {
			c.abort()
		}
		m.disk.SetInjector(nil)
		m.disk.CloseFiles()
	}
	m.scheduleStart(startTime)
}

// cutPower ends the process without closing its connections, and loses a random
// part of the unsynced writes.
func (m *machine) cutPower(startTime time.Duration) {
	m.isPoweredOff = true
	m.killProcess(startTime)
	m.disk.LosePower()
}
