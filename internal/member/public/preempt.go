package public

import (
	"slices"

	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/protocol"
)

// answeredRoundCount is the number of latest submissions of which the servers must have answered one.
const answeredRoundCount = 3

// getMachineFlags tells how the servers treat this process. The caller holds the mutex.
func (l *links) getMachineFlags() (flags machines.Flags) {
	latest := l.history.listLatest(answeredRoundCount)
	if l.history.isDuplicateUnknown() || !slices.ContainsFunc(latest, submittedRound.isAnswered) {
		return 0
	}
	if !l.duplicate.isStandingDown() && slices.ContainsFunc(latest, func(s submittedRound) bool { return s.isAnswered() && s.sequence != protocol.ProbeSequence }) {
		flags = machines.FlagChosen
	}
	return flags | machines.FlagReachesServers
}

// GetMachineFlags returns what this machine tells the member's others. It takes no lock.
func (n *Node) GetMachineFlags() machines.Flags { return n.links.state.Load().machineFlags }

// SetChosenPeer tells whether the process for which this one stands down is another machine of the member.
// That raises no alarm.
func (n *Node) SetChosenPeer(hasChosenPeer bool) { n.links.hasChosenPeer.Store(hasChosenPeer) }

// Preempt ends the standing down, and gives the next shares precedence over those of every other process. The
// writer still waits until the leases of those processes have ended.
func (n *Node) Preempt() {
	l := n.links
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.duplicate = duplicateDetector{isPreempting: true}
	l.publishState()
}

// takePreemption reports whether the shares of round are the first after Preempt.
func (l *links) takePreemption(round uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFirst := l.duplicate.isPreempting
	if isFirst {
		l.duplicate.isPreempting, l.duplicate.preemptedRound = false, round
	}
	return isFirst
}

// selectIncarnation returns the incarnation of the submission for round.
func (n *Node) selectIncarnation(state *chainState, round uint64, isProbe bool) protocol.Incarnation {
	run := &n.sender.run
	if !isProbe && n.links.takePreemption(round) {
		*run = shareRun{startTime: state.tip.Configuration.RoundStart(round), isPreempting: true}
	}
	startTime := run.recordSubmission(state.tip.Configuration, n.links.getSchedule(), round, isProbe, n.links.findAnsweredRound())
	if run.isPreempting {
		return protocol.NewPreemptingIncarnation(startTime, n.sender.incarnation)
	}
	return protocol.NewIncarnation(startTime, n.sender.incarnation)
}
