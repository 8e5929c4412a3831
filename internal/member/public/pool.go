package public

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/ledger"
)

const (
	// connectionTimeout is the least time after which a connection is closed if it
	// has no welcome, or no answer to a submission.
	connectionTimeout = 2500 * time.Millisecond
	// busyTimeoutFactor extends that for a peer that may only be busy. Under overload, the
	// handshakes of new connections would take the time that the rounds need.
	busyTimeoutFactor = 6
	// standbySpreadRounds is the least number of rounds over which the members of a failed
	// worker dial a new standby. With one round per membersPerSpreadRound members of a worker,
	// their handshakes add about 2% to its load.
	standbySpreadRounds, membersPerSpreadRound = 8, 64
)

// workerPool keeps an active and a standby connection to each group.
type workerPool struct {
	identity *identity
	// workers[g] are the workers of group g in order of preference.
	workers [ledger.GroupCount][]*workerRecord
	// standbyDialTimes[g] is when a lost connection to group g is replaced.
	standbyDialTimes [ledger.GroupCount]time.Duration
	// hasLostIdleConnection is true from the failure of a standby at its first use until maintenance.
	hasLostIdleConnection bool
	votes                 ejectionVotes
}

func (p *workerPool) getRoundDuration() time.Duration {
	return p.identity.configuration.Parameters.RoundDuration
}

// configure adopts next. Connections whose keys and address are unchanged stay open.
func (p *workerPool) configure(next *identity) {
	if next == p.identity {
		return
	}
	hasSameKey := p.identity != nil && next.key.Equal(p.identity.key)
	// A change can move a server to another index.
	p.identity, p.votes = next, ejectionVotes{}
	for group, previous := range p.workers {
		p.workers[group] = nil
		servers := next.configuration.ListServers(uint8(group))
		for _, index := range protocol.OrderServers(next.index, next.configuration, uint8(group)) {
			server, _ := next.configuration.GetServer(servers[index])
			if known := slices.IndexFunc(previous, func(w *workerRecord) bool { return w.server == server }); known >= 0 && hasSameKey {
				previous[known].id = servers[index]
				p.workers[group] = append(p.workers[group], previous[known])
			} else if next.key != nil {
				p.workers[group] = append(p.workers[group], &workerRecord{id: servers[index], server: server, jitter: int(ledger.GetPublicKey(next.key)[0])})
			}
		}
		closeOthers(previous, p.workers[group])
	}
}

// closeOthers ends the connections of the workers that are not in kept.
func closeOthers(workers, kept []*workerRecord) {
	for _, w := range workers {
		if w.connection != nil && !slices.Contains(kept, w) {
			w.connection.Close()
			w.connection = nil
			w.closeSpare()
		}
	}
}

// closeSuspectStandbys ends all idle connections once one has turned out to be half-open.
// They probably share its cause, and each would otherwise cost a round at its first use.
func (p *workerPool) closeSuspectStandbys(now time.Duration) {
	if !p.hasLostIdleConnection {
		return
	}
	p.hasLostIdleConnection = false
	for _, workers := range p.workers {
		closeOthers(workers, slices.DeleteFunc(slices.Clone(workers), func(w *workerRecord) bool {
			return w.isConnected() && w.connection.unansweredCount == 0 && p.isIdleAt(w.connection, now)
		}))
	}
}

// isIdleAt reports whether c is ready and has had no answer in the two rounds before instant.
func (p *workerPool) isIdleAt(c *connection, instant time.Duration) bool {
	return c.isWelcomed && instant-c.answerTime > 2*p.getRoundDuration()
}

// closeIfSilent ends the connection of w if a welcome or a report is overdue.
func (p *workerPool) closeIfSilent(w *workerRecord, now time.Duration) {
	c, timeout := w.connection, max(connectionTimeout, 2*p.getRoundDuration())
	if c == nil || c.isWelcomed && c.unansweredCount == 0 || now-c.waitTime <= timeout {
		return
	}
	if p.mayBeBusy(c, now) {
		timeout *= busyTimeoutFactor
	}
	if now-c.waitTime <= timeout {
		return
	}
	c.Close()
	request := "the connection attempt"
	if c.isWelcomed {
		request = "a submission"
	}
	p.recordFailure(w, now, fmt.Errorf("no answer to %s within %v", request, timeout))
}

// mayBeBusy reports whether the machine behind the silent connection c is reachable, unless
// the member lacks only a worker of that group.
func (p *workerPool) mayBeBusy(c *connection, now time.Duration) bool {
	isServed := func(offset uint8) bool {
		return hasReadyWorker(p.workers[(c.group+offset)%ledger.GroupCount], now)
	}
	state := c.getSendState()
	isReachable := state.IsConnected && (state.PendingBytes == 0 || state.SilentDuration < connectionTimeout)
	return isReachable && (isServed(0) || !isServed(1) || !isServed(2))
}

// replaceConnections closes the connections that are silent or not needed, and dials the missing ones.
func (p *workerPool) replaceConnections(now time.Duration, dial func(*workerRecord) *connection) {
	p.closeSuspectStandbys(now)
	for group, workers := range p.workers {
		for _, w := range workers {
			p.closeIfSilent(w, now)
		}
		selected := selectConnected(workers, now)
		// A working connection is given up only once its replacement is ready, and has taken over.
		if !slices.ContainsFunc(selected, func(w *workerRecord) bool { return w.failureCount == 0 && !w.isConnected() }) {
			busy := slices.DeleteFunc(slices.Clone(workers), func(w *workerRecord) bool {
				return !w.isConnected() || w.connection.unansweredCount == 0 && p.isIdleAt(w.connection, now)
			})
			closeOthers(workers, append(busy, selected...))
		}
		isStandbyDeferred := now < p.standbyDialTimes[group] && hasReadyWorker(workers, now)
		for _, w := range selected {
			if w.connection == nil && (!isStandbyDeferred || w.failureCount > 0) {
				w.connection = dial(w)
			}
		}
	}
}

// recordClose notes the end of a connection, unless the pool itself has closed it.
func (p *workerPool) recordClose(c *connection, now time.Duration, cause error) {
	if c.worker.spare == c {
		c.worker.spare = nil
	} else if c.worker.connection == c {
		p.hasLostIdleConnection = p.hasLostIdleConnection || c.unansweredCount > 0 && p.isIdleAt(c, c.waitTime)
		p.recordFailure(c.worker, now, cause)
	}
}

// deferStandbyDial spreads over time the dials of the members that lose the same worker of group.
func (p *workerPool) deferStandbyDial(group uint8, now time.Duration) {
	spreadRounds := max(standbySpreadRounds, int(capacity.GetMemberCount(p.identity.configuration, group, 1))/membersPerSpreadRound)
	delayRounds := int(ledger.GetPublicKey(p.identity.key)[1+group]) % spreadRounds
	p.standbyDialTimes[group] = now + p.getRoundDuration()*time.Duration(delayRounds)
}

// suspectWorker calls extendSuspicion, which makes w suspect. A ready worker takes over at once, and
// the next standby is dialed only if the suspicion lasts.
func (p *workerPool) suspectWorker(w *workerRecord, now time.Duration, extendSuspicion func()) {
	if w.isConnected() && w.getSuspicionEnd(now) == now {
		p.deferStandbyDial(w.id.Group, now)
	}
	extendSuspicion()
}

func (p *workerPool) recordFailure(w *workerRecord, now time.Duration, cause error) {
	if c := w.connection; c.isWelcomed {
		p.deferStandbyDial(c.group, now)
	}
	w.redialTime = now + p.getRoundDuration()*time.Duration(min(w.failureCount, maxRedialRounds))
	w.connection, w.failure = nil, fmt.Sprintf("%s (%s): %v", w.server.Name, w.server.Address, cause)
	w.failureCount++
	w.closeSpare()
}

// selectActiveWorkers returns the worker of each group that gets the next submission, or nil.
func (p *workerPool) selectActiveWorkers(now time.Duration) (active [ledger.GroupCount]*workerRecord) {
	for group, workers := range p.workers {
		active[group] = selectActive(workers, now)
	}
	return active
}

func (p *workerPool) isReachable(group uint8) bool {
	return slices.ContainsFunc(p.workers[group], (*workerRecord).isConnected)
}

// hasOnlyFailures reports whether every group has a failed connection and no ready one.
func (p *workerPool) hasOnlyFailures() bool {
	for group := range uint8(ledger.GroupCount) {
		if p.isReachable(group) || p.describeFailures(group) == "" {
			return false
		}
	}
	return true
}

// describeFailures returns the cause for each worker of group whose latest connection has failed.
func (p *workerPool) describeFailures(group uint8) string {
	var failures []string
	for _, w := range p.workers[group] {
		if w.failureCount > 0 && len(failures) < maxConnectionsPerGroup {
			failures = append(failures, w.failure)
		}
	}
	return strings.Join(failures, "; ")
}

func (p *workerPool) getGroupHealth(group uint8, now time.Duration) GroupHealth {
	health := GroupHealth{Name: p.identity.configuration.Groups[group].Name, Failure: p.describeFailures(group)}
	if active := selectActive(p.workers[group], now); active != nil {
		health.Worker, health.IsConnected = active.server.Name, true
		health.HasStandby = slices.ContainsFunc(p.workers[group], func(w *workerRecord) bool { return w != active && w.isConnected() })
	}
	return health
}

// listResponsiveReplicas returns the ready replicas that have answered every
// submission whose round has ended.
func (p *workerPool) listResponsiveReplicas(now time.Duration) (replicas []ledger.Server) {
	for group, workers := range p.workers {
		for _, w := range workers {
			if c := w.connection; w.getState(now) == stateReady && (c.unansweredCount == 0 || now-c.waitTime < p.getRoundDuration()) &&
				slices.Contains(p.identity.configuration.Groups[group].Replicas, w.server) {
				replicas = append(replicas, w.server)
			}
		}
	}
	return replicas
}
