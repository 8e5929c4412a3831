package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// fanoutRate is low enough that a delivery to a few members overlaps the next one.
const fanoutRate = 200e3

const (
	// maxWakeDelay is the scheduling latency of a process.
	maxWakeDelay = 500 * time.Microsecond
	// maxSyncDuration is the latency of an fsync on a disk that has no fault.
	maxSyncDuration = 4 * time.Millisecond
)

// process is one incarnation of a node. It implements node.Host, and drives the
// node as package daemon does.
type process struct {
	sim     *simulation
	machine *machine
	keyring config.Keyring
	// One of server and member is set. blocks is nil on a stand-alone worker.
	server *server.Server
	member *member.Member
	blocks *store.Store
	// api is nil unless the machine has an application.
	api *apiclient.Client

	sockets     []*socket
	clockOrigin time.Duration
	// hasWrongStartClock is true from a replica's start with a wrong clock until it is ready.
	hasWrongStartClock bool
	// No step starts before resumeTime. A blocking disk call raises it during a
	// step, whose remainder then takes place at that time.
	resumeTime time.Duration
	// privateResumeTime is resumeTime for the private half of a member alone.
	privateResumeTime time.Duration
	isWorkScheduled   bool
	tickCount         int
	// isDead can become true during a step, whose remainder then has no effect.
	isDead bool
	// hasDiskError is true once a disk call may have failed, which permits an exit.
	hasDiskError bool
	// diskBeforeFault has the blocks that a store removes after a failed fsync.
	diskBeforeFault *memfs.FS
	// isInspected exempts the checks' disk calls from faults.
	isInspected   bool
	checkedHeight uint64
	// reads are those for which a member lacks a block, oldest first.
	reads []pendingRead
	// releasedHeight is the height of the latest decryption shares that were sent.
	releasedHeight uint64
	// listedRound is the round of the latest audit list that was sent.
	listedRound uint64
	// lastMessage is the latest server message that was checked.
	lastMessage []byte
	// latePartRound is the round of the latest late part, which may be a probe.
	latePartRound uint64
	// requestedStripes has bit i set if a standby has been asked for stripe i since that part.
	requestedStripes uint8
	// submission is the latest one of which a member has sent a part.
	submission, deferredSubmission *sentSubmission
	// sentRounds[g] is the latest round that a member has submitted to group g
	// under the configurations whose StartRound is startRound.
	startRound uint64
	sentRounds [ledger.GroupCount]uint64
	// sentSequence is the configuration of the latest submission.
	sentSequence uint64
	// attemptRound is the round of the latest attempt since startRound changed.
	attemptRound uint64
	// windowEnds[g] is the end of the stored chain's attempt window at the latest share to group g.
	// writableRounds[g] is the latest round sent there within an earlier window.
	windowEnds, writableRounds [ledger.GroupCount]uint64
	// startTip is the end of the chain when the process started.
	startTip ledger.Tip
}

// getTime returns the simulated time that the current step has reached.
func (p *process) getTime() time.Duration { return max(p.sim.now, p.resumeTime) }

// Now implements node.Clock.
func (p *process) Now() time.Duration { return p.getTime() - p.clockOrigin }

// WallTime implements node.Clock. The run begins a day after the genesis.
func (p *process) WallTime() time.Time {
	return p.sim.fixture.Genesis.Configuration.StartTime.Add(24*time.Hour + p.getTime() + p.machine.wallOffset)
}

func (m *machine) startProcess() {
	s := m.sim
	s.logf("%s: start", m.name)
	p := &process{sim: s, machine: m, keyring: m.keyring, clockOrigin: s.now - time.Second, hasDiskError: s.now < m.diskFullUntil}
	m.process, m.isPoweredOff = p, false
	p.startTip = s.chain.getTip()
	s.recordStartClock(p)
	m.disk.SetInjector(p.handleDiskCall)
	m.disk.SetSyncSkipped(m.role == s.options.UnsyncedRole)
	p.runStep(func() error {
		if err := p.openNode(); err != nil {
			return err
		}
		p.inspect(m.checkAcknowledgedRequests)
		p.inspect(m.checkAcknowledgedRecords)
		return p.tick()
	})
}

func (p *process) openNode() (err error) {
	m, genesis := p.machine, cmp.Or(p.machine.trustedGenesis, p.sim.fixture.Genesis)
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], p.sim.random.Uint64())
	random, logger := rand.NewChaCha8(seed), slog.New(logHandler{m})
	var addresses []string
	for _, other := range p.sim.listByRole(RoleReplica) {
		addresses = append(addresses, other.address)
	}
	if m.role == RoleMember {
		return p.openMember(member.Options{
			Genesis: genesis, Keyring: &p.keyring, Directory: m.disk, RetainBlocks: m.retainBlocks, Checkpoint: m.checkpoint,
			BootstrapAddresses: addresses, Host: p, Random: random, Logger: logger,
		})
	}
	options := server.Options{Genesis: genesis, Keyring: &p.keyring, BootstrapAddresses: addresses, Host: p, Random: random, Logger: logger}
	options.RequestStripes = func() { p.scheduleTick(0) }
	options.FanoutRate, options.GetBusyDuration = m.declaredRate, func() time.Duration { return m.processor.busyDuration }
	if m.processor.rate > 0 {
		options.MeasureResources = m.newResourceMeter()
	}
	if m.role == RoleReplica {
		if options.Storage, err = replica.OpenStorage(m.disk, genesis); err != nil {
			return err
		}
		p.blocks = options.Storage.Blocks
	}
	p.server, err = server.New(options)
	return err
}

// openMember opens the archives and the API only for a machine with an application.
func (p *process) openMember(options member.Options) error {
	if s := p.sim; s.independence != nil {
		options.Random = memberRandom{s, options.Random, rand.NewChaCha8(ledger.ComputeHash("private", binary.BigEndian.AppendUint64(nil, s.random.Uint64())))}
	}
	opened, err := member.OpenPublicHalf(options)
	if err != nil {
		return err
	}
	p.sim.runPrivately(func() {
		if p.machine.application != nil {
			opened.OpenArchives()
		}
		err = opened.OpenPrivateHalf()
	})
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	p.member, p.blocks = opened, opened.Store()
	if p.machine.application != nil {
		p.api = p.newAPIClient()
	}
	p.startRead()
	return nil
}

// scheduleStep runs action after delay, or once the process has resumed, unless it
// has died by then.
func (p *process) scheduleStep(delay time.Duration, action func() error) {
	isPrivate := p.sim.isPrivate()
	p.sim.scheduleAt(p.getTime()+delay+p.sim.drawDuration(1, maxWakeDelay), func() {
		switch {
		case p.isDead:
		case p.sim.now < p.resumeTime && isPrivate:
			p.sim.runPrivately(func() { p.scheduleStep(0, action) })
		case p.sim.now < p.resumeTime:
			p.scheduleStep(0, action)
		default:
			p.runStep(action)
		}
	})
}

// runStep runs production code. An error from action ends the process, and its
// supervisor restarts it.
func (p *process) runStep(action func() error) {
	s, m := p.sim, p.machine
	err := action()
	p.inspect(func() { s.chain.checkProcess(p) })
	if p.member != nil && !p.isDead {
		s.checkFreshness(p)
	}
	switch {
	case p.isDead:
		m.cutPower(s.drawFaultEnd())
	case err != nil && !p.hasDiskError:
		s.reportViolation(PropertyNoCrash, "%s exited without a failed disk call: %v", m.name, err)
	case err != nil:
		s.logf("%s: exit: %v", m.name, err)
		s.countEvent("exit after a disk error/" + string(m.role))
		m.killProcess(min(s.now+s.drawDuration(100*time.Millisecond, time.Second), s.faults.endTime))
	case p.member != nil && !p.isWorkScheduled && len(p.member.Work()) > 0:
		p.isWorkScheduled = true
		s.runPrivately(func() { p.scheduleStep(max(p.member.GetPauseDuration(), p.privateResumeTime-s.now), p.runPrivateHalf) })
	}
}

func (p *process) runPrivateHalf() (err error) {
	<-p.member.Work()
	p.isWorkScheduled = false
	p.sim.runPrivately(func() {
		// The blocks below a pruned copy cannot be linked to a torn one before its repair, which convergence requires.
		if processErr := p.member.Process(); !p.hasDiskError && (p.machine.application == nil || !p.machine.application.mayLackBlocks() || !errors.Is(processErr, store.ErrCorrupt)) {
			err = processErr
		}
		p.scanArchives()
	})
	return err
}

func (p *process) tick() (err error) {
	var delay time.Duration
	if p.member != nil {
		delay, err = p.member.Tick()
	} else {
		delay, err = p.server.Tick()
		delay = min(delay, p.server.SendStripes())
		p.hasWrongStartClock = p.hasWrongStartClock && !p.server.GetStatus().IsReady
	}
	p.scheduleTick(delay)
	return err
}

// scheduleTick makes the next tick take place after delay, unless an earlier one is pending.
func (p *process) scheduleTick(delay time.Duration) {
	count := p.tickCount
	p.scheduleStep(delay, func() error {
		if p.tickCount != count {
			return nil
		}
		p.tickCount++
		return p.tick()
	})
}

func (p *process) inspect(check func()) {
	p.isInspected = true
	check()
	p.isInspected = false
}

// blockOnDisk makes the current disk call last until endTime. A server holds its
// mutex meanwhile, whereas the public half of a member continues.
func (p *process) blockOnDisk(endTime time.Duration) {
	if p.machine.role == RoleMember {
		p.privateResumeTime = max(p.privateResumeTime, endTime)
	} else {
		p.resumeTime = max(p.resumeTime, endTime)
	}
}

func (p *process) handleDiskCall(call memfs.Call) memfs.Fault {
	if p.isInspected {
		return memfs.FaultNone
	}
	if p.isDead {
		return memfs.FaultLost
	}
	p.sim.recordTrace(p.machine, []byte(call.Operation), []byte(call.Path))
	// With one thread, the outbox's fsync would delay the ledger copy, which has its own in production.
	if isSyncCall(call) && (p.sim.independence == nil || p.machine.role != RoleMember) {
		p.blockOnDisk(p.getTime() + p.sim.drawDuration(0, maxSyncDuration))
	}
	if p.machine.diskFault == nil || p.sim.now >= p.sim.faults.endTime {
		return memfs.FaultNone
	}
	fault := p.machine.diskFault(call)
	if fault != memfs.FaultNone {
		p.hasDiskError, p.diskBeforeFault = true, p.machine.disk.Clone()
	}
	return fault
}

func isSyncCall(call memfs.Call) bool {
	return call.Operation == memfs.OperationSync || call.Operation == memfs.OperationSyncDirectory
}

// getTip returns the position that the node has stored, or the zero value if the
// node failed to open.
func (p *process) getTip() (tip ledger.Tip) {
	if p.blocks != nil {
		tip = p.blocks.Tip()
	} else if p.server != nil {
		tip = p.server.GetStatus().Tip
	}
	return tip
}
