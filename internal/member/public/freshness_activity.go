package public

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
)

// sendTimeCount submissions span more than the time that a worker has to answer one.
const sendTimeCount = 8

// activityLog records when the send loop ran, so that a reader can tell which height bounds
// predate an interruption. Only Tick writes to it. All times are monotonic.
type activityLog struct {
	// dueTime is that of the next Tick, and resumeTime that of the latest one that was overdue.
	dueTime, resumeTime atomic.Int64
	// sendTimes is a ring of the latest submissions, and sendCount counts all of them.
	sendTimes [sendTimeCount]atomic.Int64
	sendCount int
}

// getDelayTolerance returns how overdue a Tick or a report may be without counting as an interruption.
func (s *chainState) getDelayTolerance() time.Duration {
	return max(s.tip.Configuration.Parameters.RoundDuration, time.Second) / 2
}

// recordTick ends a Tick that began at startTime and returns delay.
func (n *Node) recordTick(startTime, delay time.Duration) {
	log, now := &n.activity, n.options.Host.Now()
	log.resumeTime.Store(int64(n.getResumeTime(n.chain.getState(), now)))
	log.dueTime.Store(int64(now + delay))
	if n.HasSubmitted() {
		log.sendTimes[log.sendCount%sendTimeCount].Store(int64(startTime))
		log.sendCount++
	}
	sendSignal(n.chain.stateChanged)
}

// getResumeTime returns the end of the latest period in which the process did not run. That is
// now if the send loop is overdue, as it is for a request that has waited for a frozen process.
func (n *Node) getResumeTime(state *chainState, now time.Duration) time.Duration {
	if dueTime := time.Duration(n.activity.dueTime.Load()); dueTime != 0 && now-dueTime > state.getDelayTolerance() {
		return now
	}
	return time.Duration(n.activity.resumeTime.Load())
}

// getOverdueSendTime returns the time of the latest submission that a reachable worker has
// answered by now, even in a void round. It is 0 if there is none.
func (n *Node) getOverdueSendTime(state *chainState, now time.Duration) (latest time.Duration) {
	timeout := protocol.GetReportDeadline(state.tip.Configuration.Parameters) + 2*n.sender.getLead() + state.getDelayTolerance()
	for index := range n.activity.sendTimes {
		if sendTime := time.Duration(n.activity.sendTimes[index].Load()); now-sendTime > timeout {
			latest = max(latest, sendTime)
		}
	}
	return latest
}
