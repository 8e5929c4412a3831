package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// settleBlockCount is the number of blocks after the last record's in which an entry that no status shows would arrive.
const settleBlockCount = 6

// recordFaultNames are the faultKinds that cause void rounds, lost attempts, restarts and restores.
var recordFaultNames = []string{
	"kill", "pause", "power loss", "outage of a group", "outage of all", "interrupted ordering", "failover in a step",
	"isolation", "partition", "one-way partition", "slow group", "connection stall", "connection reset",
	"power loss at a disk call", "failed disk call", "failed fsync", "hanging fsync", "full disk", "empty disk", "old disk",
	"torn tail", "flipped bit", "clock jump",
}

var recordChangeKinds = []changeKind{
	{"rotate all keys of a member", (*edit).rotateApplicationKeys},
	{"revoke an author or recipient", (*edit).revokeApplication},
	{"rotate all keys of a member", (*edit).rotateApplicationKeys},
	{"resize table", (*edit).resizeTable},
}

// RunRecords is Run with sealed records, and with faults that mostly hit members. At the end every
// member loses its disk once more and repeats its calls, which must change no inbox.
func RunRecords(options Options) Result {
	return runSchedule(options, func(s *simulation) {
		s.buildRecordCluster()
		s.scheduleRecordFaults()
		s.workload = s.drawWorkload()
		s.scheduleAt(s.drawDuration(0, 6*time.Second), s.scheduleCalls)
		s.scheduleApplications()
		s.operator.kinds = recordChangeKinds
		s.runOperator()
		s.runUntil(s.faults.endTime)
		s.logf("END of the faults")
		s.retireSecondNodes()
		s.checkRecords()
		s.restoreMembers()
		s.checkRecords()
	})
}

func (s *simulation) buildRecordCluster() {
	parameters := s.drawTable(ledger.DefaultParameters())
	if s.drawBool(0.6) || s.hasBulkSeed() {
		// One author can then have the full allowance of production in flight.
		parameters.WriteCount, parameters.RoundCapacity, parameters.CellCount = 8, 20, drawItem(s, []int{16, 32})
	}
	s.buildCluster(ledgertest.Options{Seed: s.options.Seed, MemberCount: 4 + s.random.IntN(2), Parameters: parameters})
	s.addApplications()
	for _, m := range s.listByRole(RoleMember) {
		if s.options.Seed%4 == 3 && s.drawBool(0.7) {
			m.retainBlocks = 8
		}
	}
}

// hasBulkSeed selects the runs with long lists and large records. None is in the default range.
func (s *simulation) hasBulkSeed() bool { return s.options.Seed%32 == 21 }

func (s *simulation) addApplications() {
	s.records = map[string]*record{}
	for index, m := range s.listByRole(RoleMember) {
		m.keyring.SealKeys = append(m.keyring.SealKeys, s.fixture.Members[index].SealKey)
		m.application = &application{sim: s, name: m.name, nodes: []*machine{m}, activeNode: m, packs: map[seal.PackID]receivedPack{}, runs: map[uint32][]uint32{}}
		s.applications = append(s.applications, m.application)
	}
}

func (s *simulation) scheduleRecordFaults() {
	s.faults.endTime = s.drawDuration(15*time.Second, 30*time.Second)
	if s.options.Seed%2 == 1 { // A restart takes 4 rounds, and a member releases blocks for pruning only once in 32.
		s.faults.endTime *= 2
	}
	kinds := selectFaultKinds(recordFaultNames)
	s.faults.enabled = []faultKind{kinds[s.options.Seed%uint64(len(kinds))]}
	for range s.random.IntN(5) {
		s.faults.enabled = append(s.faults.enabled, drawItem(s, kinds))
	}
	if s.drawBool(0.3) {
		s.faults.enabled = append(s.faults.enabled, selectFaultKinds([]string{"old disk", "empty disk"})...)
	}
	if s.options.Seed%5 == 2 {
		s.scheduleAt(s.drawDuration(0, s.faults.endTime/2), drawItem(s, s.applications[:2]).addSecondNode)
	}
	s.scheduleMemberFaults()
	if s.options.Seed%2 == 1 {
		s.scheduleAfter(s.drawDuration(5*time.Second, 8*time.Second), s.applications[0].interruptSending)
	}
	s.scheduleMemberBackups()
}

// scheduleMemberFaults prefers the busiest members as targets.
func (s *simulation) scheduleMemberFaults() {
	maxGap := drawItem(s, []time.Duration{3 * time.Second, 6 * time.Second, 12 * time.Second})
	for startTime := s.drawDuration(3*time.Second, 8*time.Second); startTime < s.faults.endTime; startTime += s.drawDuration(0, maxGap) {
		s.scheduleAt(startTime, func() {
			s.injectFault(s.applications[s.random.IntN(1+s.random.IntN(len(s.applications)))].activeNode)
		})
	}
}

// interruptSending restarts the active node, on any disk, shortly after one of its next attempts. Its
// runs and packs are then partly saved. It repeats that until the faults end.
func (a *application) interruptSending() {
	s, m := a.sim, a.activeNode
	if s.now >= s.faults.endTime {
		return
	}
	if p := m.process; p == nil || p.attemptRound <= s.chain.getTip().Round || s.drawBool(0.8) {
		s.scheduleAfter(s.drawDuration(0, 100*time.Millisecond), a.interruptSending)
		return
	}
	name := drawItem(s, []string{"kill", "power loss", "power loss", "old disk", "empty disk", "isolation"})
	s.scheduleAfter(s.drawDuration(0, time.Second), func() {
		kind := selectFaultKinds([]string{name})[0]
		if s.now < s.faults.endTime && kind.inject(m, min(s.now+s.drawDuration(0, drawItem(s, []time.Duration{time.Second, 5 * time.Second})), s.faults.endTime)) {
			s.logf("FAULT %s after an attempt: %s", name, m.name)
			s.countEvent("records/" + name + " after an attempt")
		}
		a.interruptSending()
	})
}

// fetchCheckpoint returns the certified tip of a random replica, or nil.
func (s *simulation) fetchCheckpoint() (checkpoint *ledger.Checkpoint) {
	if p := drawItem(s, s.listByRole(RoleReplica)).process; p != nil && p.blocks != nil {
		p.inspect(func() { checkpoint, _ = p.blocks.GetCheckpoint() })
	}
	return checkpoint
}

func (s *simulation) scheduleMemberBackups() {
	if s.now < s.faults.endTime {
		m := drawItem(s, s.listByRole(RoleMember))
		m.backup = m.takeBackup()
		s.scheduleAfter(2*backupInterval, s.scheduleMemberBackups)
	}
}

// addSecondNode starts a standby with the member's keys, and schedules failovers between the two nodes.
func (a *application) addSecondNode() {
	s, first := a.sim, a.activeNode
	m := s.addMachine(RoleMember, a.name+"-second", nil)
	m.keyring, m.retainBlocks, m.application, m.isRetired = first.keyring, first.retainBlocks, a, first.isRetired
	a.nodes = append(a.nodes, m)
	m.scheduleStart(s.now)
	for range 1 + s.random.IntN(2) {
		s.scheduleAt(s.drawDuration(s.now, s.faults.endTime-1), a.changeActiveNode)
	}
}

// changeActiveNode faults the active node, and makes the client repeat its calls at the other one.
func (a *application) changeActiveNode() {
	s, previous := a.sim, a.activeNode
	drawItem(s, []func(*machine, time.Duration) bool{injectKill, injectPowerLoss, injectPause, injectIsolation})(previous, s.drawDuration(s.now, s.faults.endTime))
	a.activeNode = a.nodes[1-slices.Index(a.nodes, previous)]
	s.logf("FAULT failover from %s to %s", previous.name, a.activeNode.name)
	s.countEvent("records/failover to a second node")
	a.activeNode.acknowledgedCalls = nil
	a.recordOutboxLoss(a.activeNode, false)
	for _, r := range a.records {
		r.hasSecondCopy = r.hasSecondCopy || r.hasLostOutbox
	}
}

func (s *simulation) retireSecondNodes() {
	for _, m := range s.machines {
		if m.application != nil && m != m.application.activeNode {
			m.isRetired = true
			m.cutPower(never)
		}
	}
}

// rotateApplicationKeys does what the command "key rotate" does, on each node of a member.
func (e *edit) rotateApplicationKeys() bool {
	s := e.sim
	a := s.applications[s.random.IntN(1+s.random.IntN(len(s.applications)))]
	if a.isRevoked {
		return false
	}
	keyring := a.activeNode.keyring
	identity, keys := s.fixture.NewMember(a.name, len(keyring.SigningKeys))
	generated := &config.Keyring{EntrySecret: ledger.ComputeHash("test-secret", identity.PublicKey[:])}
	generated.SigningKeys, generated.SealKeys = append(generated.SigningKeys, keys.SigningKey), append(generated.SealKeys, keys.SealKey)
	if err := keyring.Rotate(generated); err != nil {
		panic(err)
	}
	for _, m := range a.nodes {
		m.keyring = keyring
	}
	e.Rotate = []ledger.Member{identity}
	return true
}

func (e *edit) revokeApplication() bool {
	s := e.sim
	if !s.drawBool(0.5) || slices.ContainsFunc(s.applications, func(a *application) bool { return a.isRevoked }) {
		return false
	}
	a := drawItem(s, s.applications)
	a.isRevoked, e.Revoke = true, []string{a.name}
	for _, m := range a.nodes {
		m.isRetired = true
	}
	return true
}

func (s *simulation) listActiveApplications() []*application {
	return slices.DeleteFunc(slices.Clone(s.applications), func(a *application) bool { return a.isRevoked })
}

// checkRecords waits until every record has a final state, and then checks all inboxes.
func (s *simulation) checkRecords() {
	// The timeout applies to each record, since an ordering key permits only one in flight.
	for pendingCount := len(s.records) + 1; pendingCount > 0 && s.result.Violation == nil; {
		s.waitUntil(PropertyProgress, 500*time.Millisecond, func() error {
			pending := s.listPendingRecords()
			if len(pending) >= pendingCount {
				return fmt.Errorf("%d records are pending, first %s with the status %+v", len(pending), pending[0].name, pending[0].status)
			}
			pendingCount = len(pending)
			return nil
		})
	}
	for _, a := range s.listActiveApplications() {
		s.waitUntil(PropertyProgress, 500*time.Millisecond, a.checkQueueIsEmpty)
	}
	height := s.chain.getTip().Height + settleBlockCount
	s.waitUntil(PropertyProgress, 500*time.Millisecond, func() error { return s.findUnfinishedWork(height) })
	for _, a := range s.listActiveApplications() {
		var complete inboxListing
		s.waitUntil(PropertyProgress, 500*time.Millisecond, func() error { return a.readAll(&complete, height) })
		a.checkLedgerOrder()
		a.checkInbox(&complete)
		s.countEventIf(a.activeNode.process.member.Store().FirstHeight() > 1, "records/pruned ledger")
	}
}

func (s *simulation) listPendingRecords() (pending []*record) {
	for _, a := range s.listActiveApplications() {
		acknowledged := a.listAcknowledged(a.activeNode)
		for _, r := range a.records {
			if !r.isAbandoned && (r.status.State.IsPending() || !slices.Contains(acknowledged, r)) {
				pending = append(pending, r)
			}
		}
	}
	return pending
}

// checkQueueIsEmpty fails while the node has anything to send, such as a tombstone.
func (a *application) checkQueueIsEmpty() (err error) {
	p := a.activeNode.process
	if p == nil {
		return errors.New("the process is not running")
	}
	p.inspect(func() {
		var status apiclient.Status
		if status, err = p.api.GetStatus(context.Background()); err == nil && status.QueuedCount != 0 {
			err = fmt.Errorf("%s has a queued count of %d and no pending record", a.name, status.QueuedCount)
		}
	})
	return err
}

// readAll reads every status, and the inbox up to height from its start into complete.
func (a *application) readAll(complete *inboxListing, height uint64) (err error) {
	p := a.activeNode.process
	if p == nil {
		return errors.New("the process is not running")
	}
	*complete = inboxListing{}
	p.inspect(func() {
		isAnswered := a.pollStatuses(p, func(*record) bool { return true }) && a.readInbox(p, &a.follower, apiclient.MaxPageLength) && a.readInbox(p, complete, apiclient.MaxPageLength)
		if !isAnswered || complete.scannedHeight < height {
			err = fmt.Errorf("%s does not answer, or has scanned only height %d of %d", a.name, complete.scannedHeight, height)
		} else {
			err = a.checkProofs(p, complete)
		}
	})
	return err
}

// restoreMembers gives each member an empty disk, on which it rebuilds its inbox from the whole chain, or its latest backup.
func (s *simulation) restoreMembers() {
	s.logf("FAULT restore of all members")
	for _, a := range s.listActiveApplications() {
		m, restored := a.activeNode, a.activeNode.backup
		if restored == nil || s.drawBool(0.6) {
			restored, m.retainBlocks = &backup{disk: memfs.New(s.random.Uint64())}, 0
		}
		m.restoreBackup(restored, s.now)
		a.recordOutboxLoss(m, true)
	}
}
