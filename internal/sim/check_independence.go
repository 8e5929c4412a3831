package sim

// Two runs that differ only in their records must have the same member frames. That needs a second source of
// randomness for everything that the records can influence, and an environment that is otherwise the same.

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// independentFaultNames omits the faults of disks, whose outcomes depend on the order of all calls.
var independentFaultNames = []string{
	"kill", "pause", "outage of a group", "isolation", "partition", "one-way partition", "slow group", "connection stall", "connection reset",
}

// observedFrame is what an observer of the network sees of a member's frame.
type observedFrame struct {
	time             time.Duration
	sender, receiver string
	kind             node.Kind
	size             int
}

// independence is the state of one of the two runs.
type independence struct {
	// privateRandom replaces simulation.random while the private half or an application runs.
	privateRandom *rand.Rand
	frames        []observedFrame
}

// RunIndependence runs one schedule of faults with and without sealed records, and compares the members' frames.
func RunIndependence(options Options) Result {
	idleResult, idleFrames := observeFrames(options, false)
	if idleResult.Violation != nil {
		return idleResult
	}
	result, frames := observeFrames(options, true)
	index := 0
	for index < min(len(frames), len(idleFrames)) && frames[index] == idleFrames[index] {
		index++
	}
	if result.Coverage["records/compared frame"] = index; result.Violation == nil && index < max(len(frames), len(idleFrames)) {
		frame, idleFrame := append(frames, observedFrame{})[index], append(idleFrames, observedFrame{})[index]
		result.Violation = &Violation{Property: PropertyIndependence, Time: frame.time, Detail: fmt.Sprintf("frame %d is %+v with records, and %+v without", index, frame, idleFrame)}
	}
	return result
}

func observeFrames(options Options, hasRecords bool) (Result, []observedFrame) {
	state := &independence{privateRandom: rand.New(rand.NewPCG(options.Seed, 1))}
	result := runSchedule(options, func(s *simulation) {
		s.independence = state
		// All members together cannot overflow this table, which would be public.
		parameters := s.drawTable(ledger.DefaultParameters())
		parameters.WriteCount, parameters.RoundCapacity, parameters.CellCount = 5, 20, 64
		s.buildCluster(ledgertest.Options{Seed: options.Seed, MemberCount: 3, Parameters: parameters})
		for _, m := range s.machines {
			m.declaredRate = 0 // Pacing would make instants depend on the sizes of blocks, which collisions vary.
		}
		s.addApplications()
		s.faults.endTime = 20 * time.Second
		s.faults.enabled = selectFaultKinds(independentFaultNames)
		s.scheduleMemberFaults()
		if hasRecords {
			s.runPrivately(func() {
				s.workload = s.drawWorkload()
				s.scheduleCalls()
				s.scheduleApplications()
			})
		}
		s.runUntil(s.faults.endTime + 10*time.Second)
	})
	return result, state.frames
}

func (s *simulation) recordMemberFrame(c *socket, kind node.Kind, size int) {
	if sender := c.owner.machine; s.independence != nil && sender.role == RoleMember {
		s.independence.frames = append(s.independence.frames, observedFrame{c.owner.getTime(), sender.name, c.remote.name, kind, size})
	}
}

// runPrivately runs action, which may depend on an outbox, without a draw from the environment's randomness.
func (s *simulation) runPrivately(action func()) {
	if s.independence != nil {
		previous := s.random
		s.random = s.independence.privateRandom
		defer func() { s.random = previous }()
	}
	action()
}

// isPrivate reports whether runPrivately has replaced the environment's randomness.
func (s *simulation) isPrivate() bool {
	return s.independence != nil && s.random == s.independence.privateRandom
}

// schedulePrivately is scheduleAfter for an action of runPrivately.
func (s *simulation) schedulePrivately(delay time.Duration, action func()) {
	s.scheduleAfter(delay, func() { s.runPrivately(action) })
}

// memberRandom gives the public half of a member the same bytes, whatever the private half reads.
type memberRandom struct {
	sim             *simulation
	public, private io.Reader
}

// Read implements io.Reader.
func (r memberRandom) Read(data []byte) (int, error) {
	if r.sim.isPrivate() {
		return r.private.Read(data)
	}
	return r.public.Read(data)
}

func selectFaultKinds(names []string) []faultKind {
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !slices.Contains(names, kind.name) })
}
