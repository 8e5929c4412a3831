package member

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

const (
	// connectionTimeout is the least time after which a connection is closed if it
	// has no welcome, or no answer to a submission.
	connectionTimeout = 2500 * time.Millisecond
	// payloadShiftRounds is how long the member takes payloads from another group
	// after it missed one.
	payloadShiftRounds = 64
	// historyRounds is the number of recent submissions that the member remembers.
	historyRounds = 120
)

// links holds the member's connections to workers and what it learns from them.
// Nothing that holds its mutex does disk I/O or verifies a signature.
type links struct {
	host    node.Host
	clock   *clock.Clock
	chain   *chain
	fetcher *catchup.Fetcher
	logger  *slog.Logger
	keys    []ed25519.PrivateKey
	state   atomic.Pointer[linkState]

	mutex         sync.Mutex
	configuration *ledger.Configuration
	// key is nil while the roster has none of keys.
	key   ed25519.PrivateKey
	index uint32
	// workers[g] are the workers of group g in order of preference.
	workers [ledger.GroupCount][]*workerRecord
	// standbyDialTimes[g] is when a lost connection to group g is replaced.
	standbyDialTimes [ledger.GroupCount]time.Duration
	timing           timing
	barrier          barrier
	// hasLostIdleConnection is true from the failure of a standby at its first use until maintenance.
	hasLostIdleConnection bool
	// history holds the latest submissions, oldest first.
	history           []submission
	payloadShift      uint32
	payloadShiftUntil time.Duration
	// payloadConnection got the latest request for a payload frame.
	payloadConnection *connection
	// claimedHeight is a height that a worker has claimed since claimTime.
	claimedHeight uint64
	claimTime     time.Duration
	health        healthRecord
}

// linkState is an immutable snapshot for the private half.
type linkState struct {
	// barrierRound is 0 while it is unknown.
	barrierRound   uint64
	acceptedRounds []uint64
}

// submission is the record of one sent round.
type submission struct {
	RoundTraffic
	// workers[g] got the share for group g, if any worker did.
	workers [ledger.GroupCount]*workerRecord
	// outcome is the union of the groups' reports.
	outcome protocol.Outcome
	// sequence is the header's ConfigurationSequence.
	sequence uint64
}

func (l *links) publishState() {
	const acceptedRoundCount = 8
	state := &linkState{barrierRound: l.barrier.round}
	for _, s := range l.history[max(0, len(l.history)-acceptedRoundCount):] {
		if s.IsAccepted {
			state.acceptedRounds = append(state.acceptedRounds, s.Round)
		}
	}
	l.state.Store(state)
}

// configure adopts configuration. Connections whose keys and address are
// unchanged stay open.
func (l *links) configure(configuration *ledger.Configuration) {
	if configuration == l.configuration {
		return
	}
	previousKey := l.key
	l.configuration, l.key = configuration, nil
	for _, key := range l.keys {
		if index, ok := configuration.FindMember(ledger.GetPublicKey(key)); ok {
			l.key, l.index = key, index
		}
	}
	for group, previous := range l.workers {
		l.workers[group] = nil
		servers := configuration.ListServers(uint8(group))
		for _, index := range orderServers(l.index, &configuration.Groups[group]) {
			server, _ := configuration.GetServer(servers[index])
			if known := slices.IndexFunc(previous, func(w *workerRecord) bool { return w.server == server }); known >= 0 && l.key.Equal(previousKey) {
				l.workers[group] = append(l.workers[group], previous[known])
			} else if l.key != nil {
				l.workers[group] = append(l.workers[group], &workerRecord{server: server, extraAvoidRounds: int(ledger.GetPublicKey(l.key)[0] % minAvoidRounds)})
			}
		}
		closeOthers(previous, l.workers[group])
	}
}

// closeOthers ends the connections of the workers that are not in kept.
func closeOthers(workers, kept []*workerRecord) {
	for _, w := range workers {
		if w.connection != nil && !slices.Contains(kept, w) {
			w.connection.Close()
			w.connection = nil
		}
	}
}

// closeSuspectStandbys ends all idle connections once one has turned out to be half-open.
// They probably share its cause, and each would otherwise cost a round at its first use.
func (l *links) closeSuspectStandbys() {
	if !l.hasLostIdleConnection {
		return
	}
	l.hasLostIdleConnection = false
	for _, workers := range l.workers {
		closeOthers(workers, slices.DeleteFunc(slices.Clone(workers), func(w *workerRecord) bool {
			return w.isReady() && w.connection.unansweredCount == 0 && w.connection.isIdleAt(l.host.Now())
		}))
	}
}

// maintain runs once per round, away from the send instant. It corrects the
// clock, replaces connections, and raises alarms. It returns the correction.
func (l *links) maintain(state *chainState) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.configure(state.tip.Configuration)
	correction := l.correctClock()
	l.closeSuspectStandbys()
	l.updateBarrier()
	now := l.host.Now()
	for group, workers := range l.workers {
		for _, w := range workers {
			if c := w.connection; c != nil && (!c.isWelcomed || c.unansweredCount > 0) && now-c.waitTime > max(connectionTimeout, 2*l.getRoundDuration()) {
				c.Close()
				l.recordFailure(w)
			}
		}
		selected := selectConnected(workers, now)
		// A working connection is given up only once its replacement is ready.
		if !slices.ContainsFunc(selected, func(w *workerRecord) bool { return w.failureCount == 0 && !w.isReady() }) {
			closeOthers(workers, selected)
		}
		isStandbyDeferred := now < l.standbyDialTimes[group] && hasHealthyConnection(workers, now)
		for _, w := range selected {
			if w.connection == nil && (!isStandbyDeferred || w.failureCount > 0) {
				w.connection = &connection{links: l, worker: w, group: uint8(group), waitTime: now}
				w.connection.Connection = l.host.Dial(node.Endpoint{Address: w.server.Address, LocalKey: l.key, RemoteKey: w.server.PublicKey, IsPeriodic: true}, w.connection)
			}
		}
	}
	l.checkHealth(state)
	return correction
}

func (l *links) getRoundDuration() time.Duration { return l.configuration.Parameters.RoundDuration }

func (l *links) recordFailure(w *workerRecord) {
	if c := w.connection; c.isWelcomed {
		delayRounds := ledger.GetPublicKey(l.key)[1+c.group] % standbySpreadRounds
		l.standbyDialTimes[c.group] = l.host.Now() + l.getRoundDuration()*time.Duration(delayRounds)
	}
	w.redialTime = l.host.Now() + l.getRoundDuration()*time.Duration(min(w.failureCount, maxRedialRounds))
	w.connection = nil
	w.failureCount++
}

// beginRound returns the member's index, whether it can submit under configuration, and
// whether it knows ledger time, without which it submits only probes.
func (l *links) beginRound(configuration *ledger.Configuration) (index uint32, canSubmit, isSynchronized bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.configure(configuration)
	return l.index, l.key != nil && slices.Contains(l.timing.hasReported[:], true), l.timing.isSynchronized
}

// sendShares sends each group its share and takes ownership of the buffers.
func (l *links) sendShares(header protocol.SubmissionHeader, shares [ledger.GroupCount][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.host.Now()
	sent := submission{RoundTraffic: RoundTraffic{Round: header.Round}, sequence: header.ConfigurationSequence}
	for group, workers := range l.workers {
		sent.workers[group] = selectActive(workers, now)
	}
	if now >= l.payloadShiftUntil {
		l.payloadShift = 0
	}
	// The division decouples the payload group from the preferred worker.
	payloadGroup := (int(l.index)/max(1, len(l.workers[0])) + int(l.payloadShift)) % ledger.GroupCount
	for range ledger.GroupCount - 1 {
		if sent.workers[payloadGroup] == nil {
			payloadGroup = (payloadGroup + 1) % ledger.GroupCount
		}
	}
	for group, w := range sent.workers {
		if w == nil {
			node.ReleaseBuffer(shares[group])
			continue
		}
		header.NeedsPayload, header.ResendHeight = group == payloadGroup, 0
		if header.NeedsPayload && w.connection != l.payloadConnection {
			l.payloadConnection, header.ResendHeight = w.connection, l.chain.getState().blockHeight+1
		}
		frame := node.Frame{Kind: protocol.KindSubmission, Prefix: protocol.EncodeHeader(header), Body: shares[group], IsPooled: true}
		sent.UploadBytes += frame.Size()
		w.connection.sendSubmission(frame, header.Round, now)
	}
	// Round numbers can restart lower after a change of the round duration.
	l.history = slices.DeleteFunc(l.history, func(s submission) bool { return s.Round >= header.Round })
	if len(l.history) == historyRounds {
		l.history = slices.Delete(l.history, 0, 1)
	}
	l.history = append(l.history, sent)
	l.health.sentRoundCount++
	l.health.uploadBytes += uint64(sent.UploadBytes)
}

// recordOutcome applies the report of the worker behind c about one round.
func (l *links) recordOutcome(c *connection, round uint64, outcome protocol.Outcome) {
	index, isFound := slices.BinarySearchFunc(l.history, round, func(s submission, round uint64) int { return cmp.Compare(s.Round, round) })
	if !isFound || l.history[index].sequence == protocol.ProbeSequence || l.history[index].workers[c.group] != c.worker {
		return
	}
	sent := &l.history[index]
	if outcome != protocol.OutcomeAccepted && sent.sequence < l.chain.getState().tip.Configuration.Sequence {
		// A change voids the rounds in progress, which is no reason to leave a worker.
		return
	}
	news := outcome &^ sent.outcome
	sent.outcome |= outcome
	// One group's claim of acceptance does not outweigh another group's blame.
	sent.IsAccepted = sent.outcome == protocol.OutcomeAccepted
	// A worker that reports two consecutive misses may be lying about the others.
	isReporterSuspect := news&protocol.OutcomeMismatch != 0 && !slices.Contains(sent.workers[:], nil) && index > 0 &&
		l.history[index-1].outcome&protocol.OutcomeMismatch != 0 && l.history[index-1].workers[c.group] == c.worker
	for group, w := range sent.workers {
		switch {
		case w == nil:
		case news.IsBlamed(uint8(group)) || w == c.worker && isReporterSuspect:
			if w.recordMiss(l.host.Now(), l.getRoundDuration()); w.missLevel >= alarmMissLevel {
				l.raiseAlarm(AlarmExcluded, fmt.Sprintf("submissions through %s were repeatedly not accepted, last in round %d", w.server.Name, round))
			}
		case news == protocol.OutcomeAccepted:
			w.recordAcceptance(round)
		}
	}
	if news != 0 {
		l.publishState()
	}
}
