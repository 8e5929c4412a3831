//go:build linux

package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/inject"
)

// fault is one injection. Its methods return when the fault has ended.
type fault struct {
	*harness
	name     string
	targets  []*node
	duration time.Duration
	random   *rand.Rand
}

func (f *fault) recordStart() {
	var names []string
	for _, n := range f.targets {
		names = append(names, n.Name)
	}
	f.history.Append(history.Event{Kind: history.KindFault, Node: strings.Join(names, ","), Fault: f.name, Duration: f.duration})
}

// lockTargets waits for the targets' other process and disk faults. Targets are
// always in the order of harness.nodes, so this cannot deadlock.
func (f *fault) lockTargets() (unlockTargets func()) {
	for _, n := range f.targets {
		n.faultMutex.Lock()
	}
	f.recordStart()
	return func() {
		for _, n := range f.targets {
			n.faultMutex.Unlock()
		}
	}
}

// restartTargets ends all targets with stop, calls whileStopped, and starts them.
func (f *fault) restartTargets(stop func(*node) error, whileStopped func()) {
	for _, n := range f.targets {
		n.startMutex.Lock()
		f.reportError(stop(n))
	}
	whileStopped()
	for _, n := range f.targets {
		f.startNode(n)
		n.startMutex.Unlock()
	}
}

func (f *fault) sleepDuration() { time.Sleep(f.duration) }

func (f *fault) killTargets() {
	defer f.lockTargets()()
	f.restartTargets((*node).Kill, f.sleepDuration)
}

func (f *fault) restartImmediately() {
	defer f.lockTargets()()
	f.restartTargets((*node).Kill, func() {})
}

func (f *fault) terminateTargets() {
	defer f.lockTargets()()
	f.restartTargets((*node).Stop, f.sleepDuration)
}

func (f *fault) pauseTargets() {
	defer f.lockTargets()()
	for _, n := range f.targets {
		defer f.network.recorders[n.sourceAddress].beginDisturbance()()
		// A node that an earlier fault made exit needs no pause.
		if n.Pause() == nil {
			defer func() { _ = n.Resume() }()
		}
	}
	f.sleepDuration()
}

// permitExit lets the only target exit until its first start after endFault.
func (f *fault) permitExit() (endFault func()) {
	setFatalFault := func(isActive bool) {
		n := f.targets[0]
		n.startMutex.Lock()
		defer n.startMutex.Unlock()
		f.checkPrivateExits(n)
		n.hasFatalFault, n.mayExit = isActive, true
	}
	setFatalFault(true)
	return func() { setFatalFault(false) }
}

// applyState returns a fault that holds its only target in state. A third of
// them restart the target meanwhile, so that start-up meets the fault too.
func applyState(state inject.State) func(*fault) {
	return func(f *fault) {
		defer f.lockTargets()()
		isRestarted := f.random.IntN(3) == 0
		// A running member outlasts these faults.
		if (state.IsDiskFull || state.IsSyncFailing) && (isRestarted || f.targets[0].server != nil || !f.targets[0].IsRunning()) {
			defer f.permitExit()()
		}
		f.reportError(devnet.WriteJSON(f.targets[0].controlFile, state))
		if isRestarted {
			time.Sleep(f.duration / 2)
			f.restartTargets((*node).Kill, func() {})
		}
		f.sleepDuration()
		f.reportError(devnet.WriteJSON(f.targets[0].controlFile, inject.State{}))
	}
}

// exhaustDescriptors denies its target new descriptors while connections reset.
func (f *fault) exhaustDescriptors() {
	defer f.lockTargets()()
	defer f.permitExit()()
	var limit unix.Rlimit
	pid := f.targets[0].GetPID()
	exchangeLimit := func(next, previous *unix.Rlimit) {
		if n := f.targets[0]; n.IsRunning() && n.GetPID() == pid {
			for _, target := range n.ListPIDs() {
				if err := unix.Prlimit(target, unix.RLIMIT_NOFILE, next, previous); !errors.Is(err, unix.ESRCH) {
					f.reportError(err)
				}
			}
		}
	}
	exchangeLimit(nil, &limit)
	exchangeLimit(&unix.Rlimit{Cur: 3, Max: limit.Max}, nil)
	f.holdRules(outbound|inbound, impairment{resetProbability: 0.03})
	exchangeLimit(&limit, nil)
}

// The directions of traffic between a fault's targets and all other nodes.
const (
	outbound = 1 << iota
	inbound
)

func (f *fault) holdRules(directions int, effect impairment) {
	others := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return slices.Contains(f.targets, n) })
	if directions&outbound != 0 {
		defer f.network.addRules(&linkRule{effect, f.targets, others})()
	}
	if directions&inbound != 0 {
		defer f.network.addRules(&linkRule{effect, others, f.targets})()
	}
	f.sleepDuration()
}

func impairLinks(directions int, effect impairment) func(*fault) {
	return func(f *fault) {
		f.recordStart()
		f.holdRules(directions, effect)
	}
}

// stallEventStream requests the whole ledger from a member's API and reads nothing.
func (f *fault) stallEventStream() {
	defer f.lockTargets()()
	member := f.cluster.Members[slices.Index(f.members, f.targets[0])]
	// An earlier fault may have left the API down, in which case nothing is sent.
	if connection, err := net.Dial("tcp", f.cluster.Addresses.MemberAPIs[member.Index]); err == nil {
		defer connection.Close()
		fmt.Fprintf(connection, "GET /v1/events?from=1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", member.APIToken)
	}
	f.sleepDuration()
}
