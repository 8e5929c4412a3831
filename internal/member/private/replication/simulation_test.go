package replication

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

var seedCount = flag.Uint64("seed-count", 150, "number of seeds for each number of machines")

const stepDuration = 10 * time.Millisecond

// listDelta has the values from index First on.
type listDelta struct {
	First  int
	Values []uint64
}

// listState is a durable list, whose indexes stand for the sequences of an outbox.
type listState struct {
	world  *world
	disk   *memfs.FS
	values []uint64
}

func (s *listState) Summarize() ([]byte, error) { return codec.Marshal(len(s.values)), nil }

func (s *listState) Export(summary []byte) ([]byte, bool, error) {
	var count int
	must.Succeed(codec.Unmarshal(summary, &count))
	first := min(count, len(s.values))
	end := min(first+20, len(s.values))
	return codec.Marshal(listDelta{first, s.values[first:end]}), end == len(s.values), nil
}

// CheckIncludes must refuse only a machine that has run by itself.
func (s *listState) CheckIncludes(summary, pendingDelta []byte) error {
	var count int
	var pending listDelta
	if must.Succeed(codec.Unmarshal(summary, &count)); len(pendingDelta) > 0 {
		must.Succeed(codec.Unmarshal(pendingDelta, &pending))
	}
	if count <= max(len(s.values), pending.First+len(pending.Values)) {
		return nil
	} else if !s.world.hasDivergedMachine {
		s.world.fail("a follower has %d values, and the leader %d and %v", count, len(s.values), pending)
	}
	return errors.New("diverged")
}

func (s *listState) Merge(encoded []byte) error {
	var delta listDelta
	must.Succeed(codec.Unmarshal(encoded, &delta))
	knownCount := min(len(delta.Values), len(s.values)-delta.First)
	if knownCount < 0 || !slices.Equal(s.values[delta.First:][:knownCount], delta.Values[:knownCount]) {
		s.world.fail("the delta %v does not continue %v", delta, s.values)
		return errors.New("conflict")
	}
	next := slices.Concat(s.values, delta.Values[knownCount:])
	if err := vfs.ReplaceFile(s.disk, "list", codec.Marshal(next)); err != nil {
		if _, isConsistent := s.world.load(s.disk, next); !isConsistent { // As an outbox does, it removes a refused change.
			s.disk.SetInjector(nil)
			must.Succeed(vfs.ReplaceFile(s.disk, "list", codec.Marshal(s.values)))
		}
		return err
	}
	s.values = next
	return nil
}

type machine struct {
	index int
	disk  *memfs.FS
	// identity changes when the disk is replaced by a recognizable copy.
	identity string
	backups  []*memfs.FS
	// replica is nil while the machine is down.
	replica  *Replica
	state    *listState
	streams  []*Stream
	sessions []uint64
	isFrozen bool
	// chosenUntil lets a machine believe for some time that it is chosen although it is not.
	chosenUntil time.Duration

	// proposal is nil, or the delta that was proposed in proposalEpoch.
	proposal      *listDelta
	proposalEpoch uint64
	proposalTime  time.Duration
	// barriers maps a token to the number of values that had been acknowledged at its request.
	barriers map[uint64]int
}

type datagram struct {
	from, to    int
	arrivalTime time.Duration
	data        []byte
}

type world struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	machines  []*machine
	datagrams []datagram
	isCut     [MaxMachineCount][MaxMachineCount]bool
	lossRate  float64
	chosen    int
	// acknowledged is the longest list that a leader has applied and finished.
	acknowledged []uint64
	lastValue    uint64
	// recovering is the machine whose disk was replaced, until it is up to date. No other fault occurs meanwhile.
	recovering *machine
	failure    string
	// hasDivergedMachine means that a machine has values of its own.
	hasDivergedMachine bool
}

func (w *world) fail(format string, arguments ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)
	}
}

func (w *world) load(disk *memfs.FS, refused []uint64) (values []uint64, isConsistent bool) {
	disk.SetInjector(nil)
	data, err := vfs.ReadFile(disk, "list")
	if !errors.Is(err, fs.ErrNotExist) {
		must.Succeed(codec.Unmarshal(data, &values))
	}
	return values, !slices.Equal(values, refused)
}

func newWorld(t *testing.T, seed uint64, machineCount int) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, uint64(machineCount)))}
	for index := range machineCount {
		w.machines = append(w.machines, &machine{index: index, disk: memfs.New(seed + uint64(index))})
	}
	for _, m := range w.machines {
		w.startMachine(m)
	}
	return w
}

func (w *world) startMachine(m *machine) {
	values, _ := w.load(m.disk, nil)
	m.state, m.streams, m.sessions = &listState{w, m.disk, values}, nil, make([]uint64, len(w.machines))
	m.isFrozen, m.proposal, m.barriers = false, nil, map[uint64]int{}
	for range w.machines {
		m.streams = append(m.streams, NewStream(w.random))
	}
	m.replica = must.Get(Open(Options{
		Index: m.index, MachineCount: len(w.machines), Directory: m.disk, State: m.state, Now: func() time.Duration { return w.now },
		ReadFileIdentity: func(string) (string, error) { return m.identity, nil },
		Send: func(peer int, message *Message) {
			m.streams[peer].WriteMessage(m.sessions[peer], codec.Marshal(message))
		},
	}))
}

func (w *world) stopMachine(m *machine, losesPower bool) {
	m.replica = nil
	m.disk.SetInjector(nil)
	if m.disk.CloseFiles(); losesPower {
		m.disk.LosePower()
	}
}

func (w *world) runSteps(duration time.Duration, isLoaded bool) {
	for end := w.now + duration; w.now < end && w.failure == ""; w.now += stepDuration {
		w.datagrams = slices.DeleteFunc(w.datagrams, func(d datagram) bool {
			if m := w.machines[d.to]; d.arrivalTime <= w.now && m.replica != nil && !m.isFrozen && !w.isCut[d.from][d.to] {
				m.streams[d.from].HandleDatagram(d.data, w.now)
			}
			return d.arrivalTime <= w.now
		})
		for _, m := range w.machines {
			if m.replica != nil && !m.isFrozen {
				w.stepMachine(m, isLoaded)
			}
		}
		if m := w.recovering; m != nil && m.replica.isCurrent {
			w.recovering = nil
		}
	}
}

func (w *world) stepMachine(m *machine, isLoaded bool) {
	for peer, stream := range m.streams {
		if session := stream.GetSession(); session != m.sessions[peer] {
			m.sessions[peer] = session
			m.replica.SetConnected(peer, session != 0)
		}
		// Some messages wait for the next step, so that faults fall between any two.
		for w.random.IntN(8) > 0 {
			data := stream.ReadMessage(m.sessions[peer])
			if data == nil {
				break
			}
			var message Message
			must.Succeed(codec.Unmarshal(data, &message))
			m.replica.HandleMessage(peer, &message)
		}
	}
	m.replica.Tick(w.chosen == m.index || w.now < m.chosenUntil)
	w.runClient(m, isLoaded)
	for peer, stream := range m.streams {
		buffer := make([]byte, 200)
		if size := stream.FillDatagram(buffer, w.now); size > 0 && peer != m.index && w.random.Float64() >= w.lossRate {
			sent := datagram{m.index, peer, w.now + time.Duration(w.random.Float64()*w.lossRate*float64(200*time.Millisecond)), buffer[:size]}
			if w.datagrams = append(w.datagrams, sent); w.random.IntN(500) == 0 { // a replay
				sent.arrivalTime += time.Duration(w.random.IntN(10_000)) * time.Millisecond
				w.datagrams = append(w.datagrams, sent)
			}
		}
	}
}

func (w *world) runClient(m *machine, isLoaded bool) {
	status := m.replica.GetStatus()
	for token, count := range m.barriers {
		if token <= status.ConfirmedToken {
			if delete(m.barriers, token); len(m.state.values) < count {
				w.fail("machine %d has passed a barrier with %d of %d values", m.index, len(m.state.values), count)
			}
		}
	}
	if w.random.IntN(20) == 0 && len(m.barriers) < 5 {
		m.barriers[m.replica.RequestBarrier()] = len(w.acknowledged)
	} else if w.random.IntN(100) == 0 {
		clear(m.barriers)
	}
	switch {
	case status.LeaderIndex != m.index || m.proposal != nil && m.proposalEpoch != status.Epoch:
		m.proposal = nil
	case m.proposal == nil && isLoaded && w.random.IntN(5) == 0:
		w.lastValue++
		delta := &listDelta{len(m.state.values), []uint64{w.lastValue}}
		if m.replica.Propose(codec.Marshal(delta)) == nil {
			m.proposal, m.proposalEpoch, m.proposalTime = delta, status.Epoch, w.now
		}
	case m.proposal != nil && status.IsAccepted:
		err := m.state.Merge(codec.Marshal(m.proposal))
		if m.replica.Finish(err == nil); err == nil {
			w.checkAcknowledged(m, min(len(w.acknowledged), len(m.state.values)))
			if len(m.state.values) > len(w.acknowledged) {
				w.acknowledged = m.state.values
			}
		}
		m.proposal = nil
	case m.proposal != nil && (!status.HasSecondCopy || w.now > m.proposalTime+time.Second):
		m.replica.Finish(false)
		m.proposal = nil
	}
}

func (w *world) checkAcknowledged(m *machine, count int) {
	if len(m.state.values) < count || !slices.Equal(m.state.values[:count], w.acknowledged[:count]) {
		w.fail("machine %d has %v, and %v is acknowledged", m.index, m.state.values, w.acknowledged)
	}
}

func (w *world) healFaults() {
	w.isCut, w.lossRate = [MaxMachineCount][MaxMachineCount]bool{}, 0
	for _, m := range w.machines {
		m.disk.SetInjector(nil)
		if m.isFrozen = false; m.replica == nil {
			w.startMachine(m)
		}
	}
}

// replaceDisk is the one fault that the other machines must not share.
func (w *world) replaceDisk(m *machine) {
	w.healFaults()
	if w.runSteps(6*time.Second, true); slices.ContainsFunc(w.machines, func(other *machine) bool { return !other.replica.isCurrent }) {
		return
	}
	if w.random.IntN(2) == 0 { // The third machine falls behind, so that only two have the latest values.
		behind := w.random.IntN(len(w.machines))
		for index := range w.machines {
			w.isCut[index][behind] = true
		}
		w.runSteps(time.Second, true)
		w.healFaults()
	}
	w.stopMachine(m, false)
	if m.disk = memfs.New(w.random.Uint64()); len(m.backups) > 0 && w.random.IntN(3) > 0 {
		m.disk = m.backups[w.random.IntN(len(m.backups))].Clone()
	}
	if w.random.IntN(2) == 0 {
		m.identity = fmt.Sprint(w.now)
	}
	w.startMachine(m)
	if w.recovering = m; w.random.IntN(2) == 0 {
		w.chosen = m.index
	}
}

func (w *world) injectFault() {
	m, other := w.machines[w.random.IntN(len(w.machines))], w.random.IntN(len(w.machines))
	switch kind := w.random.IntN(16); {
	case w.recovering != nil:
	case kind < 2 && m.replica != nil:
		w.stopMachine(m, kind == 0)
	case kind < 5 && m.replica == nil:
		w.startMachine(m)
	case kind < 5:
		m.isFrozen = !m.isFrozen
	case kind < 7:
		w.isCut[m.index][other], w.isCut[other][m.index] = true, kind == 5
	case kind < 10:
		w.machines[w.chosen].chosenUntil, w.chosen = w.now+time.Duration(w.random.IntN(5000))*time.Millisecond, m.index
	case kind == 10:
		w.lossRate = w.random.Float64() / 4
	case kind == 11 && m.replica != nil:
		m.disk.FailCall(w.random.IntN(10), memfs.FaultLost+memfs.Fault(w.random.IntN(3)))
	case kind == 12:
		m.backups = append(m.backups, m.disk.Clone())
	case kind == 13:
		w.replaceDisk(m)
	case kind == 14:
		w.healFaults()
	case kind == 15 && w.random.IntN(3) == 0:
		for _, m := range w.machines {
			w.stopMachine(m, true)
		}
	}
}

// runHistory returns the first violation, or "".
func runHistory(t *testing.T, seed uint64, machineCount int) string {
	w := newWorld(t, seed, machineCount)
	for range 40 {
		w.runSteps(time.Duration(w.random.IntN(3000))*time.Millisecond, true)
		w.injectFault()
	}
	w.healFaults()
	w.runSteps(15*time.Second, true)
	count := len(w.acknowledged)
	w.runSteps(time.Second, true)
	if w.runSteps(time.Second, false); len(w.acknowledged) == count {
		w.fail("no value is acknowledged after the faults")
	}
	for _, m := range w.machines {
		w.checkAcknowledged(m, len(w.acknowledged))
	}
	return w.failure
}

func TestRandomFaultsLoseNoAcknowledgedValue(t *testing.T) {
	count := *seedCount
	if testing.Short() {
		count = 10
	}
	for machineCount := MinMachineCount; machineCount <= MaxMachineCount; machineCount++ {
		for seed := range count {
			t.Run(fmt.Sprintf("machines=%d/seed=%d", machineCount, seed), func(t *testing.T) {
				t.Parallel()
				testutil.RequireEqual(t, "violation", runHistory(t, seed, machineCount), "")
			})
		}
	}
}

func newRunningWorld(t *testing.T, machineCount int) *world {
	w := newWorld(t, 1, machineCount)
	w.runSteps(2*time.Second, true)
	testutil.RequireEqual(t, "values are acknowledged", len(w.acknowledged) > 0, true)
	return w
}

func TestSurvivorOfTwoLeadsAndRefusesProposals(t *testing.T) {
	w := newRunningWorld(t, 2)
	w.stopMachine(w.machines[0], true)
	w.chosen = 1
	w.runSteps(4*time.Second, false)
	survivor := w.machines[1]
	testutil.RequireEqual(t, "leader", survivor.replica.GetStatus().LeaderIndex, 1)
	testutil.RequireEqual(t, "refusal", survivor.replica.Propose([]byte{1}), ErrNoFollower)
	w.checkAcknowledged(survivor, len(w.acknowledged))
	testutil.RequireEqual(t, "violation", w.failure, "")
}

func TestEmptyDiskIsNoPartOfAQuorum(t *testing.T) {
	w := newRunningWorld(t, 3)
	w.stopMachine(w.machines[0], false)
	w.stopMachine(w.machines[1], false)
	w.machines[1].disk, w.chosen = memfs.New(9), 2
	w.startMachine(w.machines[1])
	w.runSteps(20*time.Second, true)
	testutil.RequireEqual(t, "leader", w.machines[2].replica.GetStatus().LeaderIndex, NoMachine)
	w.startMachine(w.machines[0])
	w.runSteps(time.Second, false)
	testutil.RequireEqual(t, "leader", w.machines[1].replica.GetStatus().LeaderIndex, 2)
}

func TestRetiredReplicaKeepsItsSlot(t *testing.T) {
	w := newRunningWorld(t, 2)
	for count := len(w.acknowledged); len(w.acknowledged) == count; {
		w.runSteps(stepDuration, true)
	}
	follower := w.machines[1]
	testutil.RequireEqual(t, "applied values", len(follower.state.values), len(w.acknowledged)-1)
	w.stopMachine(follower, true)
	testutil.RequireSuccess(t, Retire(follower.disk, follower.state.Merge))
	testutil.RequireEqual(t, "values", len(follower.state.values), len(w.acknowledged))
	testutil.RequireEqual(t, "the file remains", slices.Contains(must.Get(follower.disk.List()), FileName), false)
}

// The new leader is not yet established when the other machine fetches its state.
func TestMachineThatRanByItselfIsNoSecondCopy(t *testing.T) {
	w := newRunningWorld(t, 3)
	w.runSteps(time.Second, false)
	for _, m := range w.machines {
		w.stopMachine(m, false)
	}
	rejoined := w.machines[2]
	testutil.RequireSuccess(t, Retire(rejoined.disk, rejoined.state.Merge))
	testutil.RequireSuccess(t, rejoined.state.Merge(codec.Marshal(listDelta{len(rejoined.state.values), make([]uint64, 1000)})))
	w.hasDivergedMachine = true
	w.healFaults()
	count := len(w.acknowledged)
	for range 1000 {
		w.runSteps(stepDuration, true)
		testutil.RequireEqual(t, "the rejoined machine follows", rejoined.replica.isSynchronized, false)
	}
	testutil.RequireErrorContains(t, rejoined.replica.GetStatus().Err, "diverged")
	testutil.RequireEqual(t, "the others acknowledge values", len(w.acknowledged) > count, true)
	testutil.RequireEqual(t, "violation", w.failure, "")
}
