package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

const (
	operatorInterval = 500 * time.Millisecond
	// resubmitInterval is the time between two submissions of a change, which
	// replicas hold only in memory.
	resubmitInterval = 3 * time.Second
	// maxMachineCount keeps machine indices within a machineSet.
	maxMachineCount = 64
	// never is the start time of a machine that stays down.
	never = time.Duration(math.MaxInt64)
)

// operator stands for the three operators. They make one change at a time, as
// docs/operators.md describes.
type operator struct {
	// groupKeys[g] holds every key of group g, newest last.
	groupKeys [ledger.GroupCount][]*envelope.SecretKey
	// kinds are the changes that it makes. The default is changeKinds.
	kinds []changeKind
	// changeProbability is the chance of a new change in one operatorInterval.
	changeProbability float64
	// change is signed and not in the chain yet, or nil.
	change       *ledger.Change
	changeName   string
	resubmitTime time.Duration
	// changeCount makes the names and keys of each change unique.
	changeCount int
	// isSuspended is true while the resumption of rounds is timed.
	isSuspended bool
}

// changeKind is a kind of configuration change. build prepares the machines and
// fills in the edit. It reports whether the change is applicable.
type changeKind struct {
	name  string
	build func(e *edit) bool
}

// edit is a change under construction. group is a copy of a random group.
type edit struct {
	ledger.Change
	sim        *simulation
	parameters ledger.Parameters
	groupIndex uint8
	group      *ledger.Group
}

var changeKinds = []changeKind{
	{"admit member", (*edit).admitMember},
	{"revoke member", (*edit).revokeMember},
	{"rotate member key", (*edit).rotateMemberKey},
	{"add replica", func(e *edit) bool { return len(e.group.Replicas) < ledger.MaxReplicaCount && e.addServer(RoleReplica) }},
	{"remove replica", func(e *edit) bool {
		return len(e.group.Replicas) > ledger.MinReplicaCount && e.removeServer(RoleReplica) != nil
	}},
	{"replace replica", func(e *edit) bool { return e.replaceServer(RoleReplica) != nil }},
	{"replace offline replica", (*edit).replaceOfflineReplica},
	{"add worker", func(e *edit) bool { return e.addServer(RoleWorker) }},
	{"remove worker", func(e *edit) bool { return e.removeServer(RoleWorker) != nil }},
	{"replace worker", func(e *edit) bool { return e.replaceServer(RoleWorker) != nil }},
	{"rotate server key", (*edit).rotateServerKey},
	{"rotate group key", (*edit).rotateGroupKey},
	{"resize table", (*edit).resizeTable},
	{"change round duration", (*edit).changeRoundDuration},
}

func (s *simulation) runOperator() {
	o, configuration := &s.operator, s.chain.getTip().Configuration
	if s.now == 0 {
		o.changeProbability = drawItem(s, []float64{0, 0, 0.05, 0.1, 0.4})
	}
	s.scheduleAfter(operatorInterval, s.runOperator)
	if o.change != nil && o.change.BaseHash != configuration.Hash() {
		s.countEvent("change/" + o.changeName)
		o.change = nil
	}
	switch {
	case o.isSuspended || s.isRolledBack():
	case o.change != nil:
		s.submitChange()
	case s.now < s.faults.endTime && len(s.machines) < maxMachineCount && s.drawBool(o.changeProbability):
		s.proposeChange(configuration)
	case s.isConfigurationSettled():
		for _, m := range s.machines {
			if m.isRetired && m.startTime != never && s.drawBool(0.3) {
				m.cutPower(never)
			}
		}
	}
}

// isConfigurationSettled reports whether no change is pending and the current
// configuration has certified a block, so that no retired machine is needed.
func (s *simulation) isConfigurationSettled() bool {
	tip := s.chain.getTip()
	return s.operator.change == nil && (tip.Height == 0 || s.chain.tips[tip.Height-1].Configuration == tip.Configuration)
}

func (s *simulation) proposeChange(configuration *ledger.Configuration) {
	o, kind, group := &s.operator, drawItem(s, s.operator.kinds), uint8(s.random.IntN(ledger.GroupCount))
	o.changeCount++
	e := &edit{sim: s, parameters: configuration.Parameters, groupIndex: group, group: configuration.Groups[group].Clone()}
	if kind.build(e) {
		s.logf("CHANGE %s, group %d", kind.name, group)
		o.change, o.changeName = s.fixture.SignChange(configuration, &e.Change), kind.name
	}
}

// submitChange restarts one node that runs without its newest keys. If there is
// none, it hands the change to a random replica.
func (s *simulation) submitChange() {
	for _, m := range s.machines {
		if p := m.process; p != nil && len(p.keyring.SigningKeys)+len(p.keyring.GroupKeys) < len(m.keyring.SigningKeys)+len(m.keyring.GroupKeys) {
			m.killProcess(s.now)
			return
		}
	}
	if p, change := drawItem(s, s.listByRole(RoleReplica)).process, s.operator.change; p != nil && s.now >= s.operator.resubmitTime {
		s.operator.resubmitTime = s.now + resubmitInterval
		p.scheduleStep(0, func() error {
			s.countEventIf(p.server.SubmitChange(change) != nil, "change/refused")
			return nil
		})
	}
}

// scheduleFirstStart starts a new machine before or after its change is saved.
func (m *machine) scheduleFirstStart() bool {
	m.scheduleStart(m.sim.drawFaultEnd())
	return true
}

func (e *edit) admitMember() bool {
	identity, keys := e.sim.fixture.NewMember(fmt.Sprintf("member-new%d", e.sim.operator.changeCount), 0)
	e.Admit = []ledger.Member{identity}
	return e.sim.addMember(identity.Name, keys).scheduleFirstStart()
}

func (e *edit) revokeMember() bool {
	members := e.sim.listByRole(RoleMember)
	if len(members) <= 2 {
		return false
	}
	m := drawItem(e.sim, members)
	m.isRetired, e.Revoke = true, []string{m.name}
	return true
}

func (e *edit) rotateMemberKey() bool {
	m := drawItem(e.sim, e.sim.listByRole(RoleMember))
	identity, keys := e.sim.fixture.NewMember(m.name, len(m.keyring.SigningKeys))
	m.keyring.SigningKeys, e.Rotate = append(m.keyring.SigningKeys, keys.SigningKey), []ledger.Member{identity}
	return true
}

// editServers adds the group to the change and returns its servers with role.
func (e *edit) editServers(role Role) *[]ledger.Server {
	e.Groups[e.groupIndex] = e.group
	if role == RoleReplica {
		return &e.group.Replicas
	}
	return &e.group.Workers
}

func (e *edit) addServer(role Role) bool {
	identity, _ := e.sim.fixture.NewServer(fmt.Sprintf("server-%d-new%d", e.groupIndex, e.sim.operator.changeCount))
	servers := e.editServers(role)
	*servers = append(*servers, identity)
	return e.sim.addServer(role, e.groupIndex, identity).scheduleFirstStart()
}

// removeServer retires and returns a random server with role, or nil if there is none.
func (e *edit) removeServer(role Role) *machine {
	m := drawItem(e.sim, e.sim.listByGroup(e.groupIndex, role))
	if m != nil {
		e.sim.logf("%s: retired", m.name)
		servers := e.editServers(role)
		m.isRetired, *servers = true, slices.DeleteFunc(*servers, func(identity ledger.Server) bool { return identity.Name == m.name })
	}
	return m
}

func (e *edit) replaceServer(role Role) *machine {
	m := e.removeServer(role)
	if m != nil {
		e.addServer(role)
	}
	return m
}

// replaceOfflineReplica destroys a replica and its disk, and then replaces it.
func (e *edit) replaceOfflineReplica() bool {
	// The group counts as having lost data until one of its replicas is two blocks further.
	if !e.sim.isConfigurationSettled() || !e.sim.listByGroup(e.groupIndex, RoleReplica)[0].permitDataLoss() {
		return false
	}
	e.replaceServer(RoleReplica).cutPower(never)
	return true
}

func (e *edit) rotateServerKey() bool {
	e.rotateKeyOf(drawItem(e.sim, e.sim.listByGroup(e.groupIndex, serverRoles...)))
	return true
}

func (e *edit) rotateKeyOf(m *machine) {
	key := e.sim.fixture.DeriveSigningKey(fmt.Sprintf("rotation/%d", e.sim.operator.changeCount))
	m.keyring.SigningKeys = append(m.keyring.SigningKeys, key)
	servers := *e.editServers(m.role)
	servers[slices.IndexFunc(servers, func(identity ledger.Server) bool { return identity.Name == m.name })].PublicKey = ledger.GetPublicKey(key)
}

func (e *edit) rotateGroupKey() bool {
	key := e.sim.fixture.DeriveGroupKey(fmt.Sprintf("rotation/%d", e.sim.operator.changeCount))
	keys := &e.sim.operator.groupKeys[e.groupIndex]
	*keys = append(*keys, key)
	for _, m := range e.sim.listByGroup(e.groupIndex, RoleReplica) {
		m.keyring.GroupKeys = *keys
	}
	e.group.EncryptionKey, e.Groups[e.groupIndex] = key.PublicKey(), e.group
	return true
}

func (e *edit) resizeTable() bool {
	e.Parameters = new(e.sim.drawTable(e.parameters))
	return *e.Parameters != e.parameters
}

func (e *edit) changeRoundDuration() bool {
	e.Parameters = new(e.parameters.WithRoundDuration(drawItem(e.sim, []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second})))
	return *e.Parameters != e.parameters
}
