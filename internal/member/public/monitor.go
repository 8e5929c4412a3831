package public

import (
	"fmt"
	"math/bits"
	"strings"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/ledger"
)

const (
	// alarmRounds is how long a condition may last without an alarm.
	alarmRounds = 3
	// maxStalledRounds is how long the chain may stay at one height without an alarm.
	maxStalledRounds = 2 * alarmRounds
	// alarmStallCount is the number of rounds without a block, out of the last 16,
	// that raises an alarm.
	alarmStallCount = 12
	// alarmTableCount is the number of tables with one fault, out of the last 64, that raises an alarm.
	alarmTableCount = 6
)

// tableFaults are the states of a table that raise an alarm when they persist.
var tableFaults = [...]struct {
	state      ledger.TableState
	kind, text string
}{
	{ledger.TableOverflowed, AlarmOverflow, "overflowed: the ledger is overloaded, or members claim writes that they do not make"},
	{ledger.TableDamaged, AlarmDamagedTables, "were damaged: members or a group corrupt them"},
	{ledger.TableShort, AlarmShortTables, "held too few attempts: members or a group remove padding"},
}

// tableHistory has bit i of element f set if the table i blocks ago had tableFaults[f].
type tableHistory [len(tableFaults)]uint64

func (h *tableHistory) addTable(state ledger.TableState) {
	for index, fault := range tableFaults {
		h[index] <<= 1
		if state == fault.state {
			h[index] |= 1
		}
	}
}

// monitor counts how long conditions last, and holds the alarms.
type monitor struct {
	alarmSet
	// disconnectedRounds counts consecutive rounds without a worker in some group, and
	// stalledRounds those in which the chain stayed at stalledHeight.
	disconnectedRounds, stalledRounds int
	stalledHeight                     uint64
	// pausedRounds is the part of stalledRounds that a pause explains.
	pausedRounds int
	// stallHistory has bit i set if a block was overdue i rounds ago, not counting pauses.
	stallHistory uint16
	// pausedGroups has bit g set if the chain is stalled and group g has no quorum.
	pausedGroups uint8
	// unconfirmedRounds counts consecutive rounds with a current chain and no barrier round.
	unconfirmedRounds int
	// unstoredRounds counts the rounds for which the block at awaitedHeight has waited for the store.
	unstoredRounds int
	awaitedHeight  uint64
}

// countConsecutive returns the next value of a counter of consecutive rounds with a condition.
func countConsecutive(roundCount int, hasCondition bool) int {
	if hasCondition {
		return roundCount + 1
	}
	return 0
}

// joinGroupNames returns the names of the groups whose bits are set.
func joinGroupNames(configuration *ledger.Configuration, groups uint8) string {
	var names []string
	for group := range configuration.Groups {
		if groups&(1<<group) != 0 {
			names = append(names, "group "+configuration.Groups[group].Name)
		}
	}
	return strings.Join(names, " and ")
}

// checkHealth runs once per round and raises the alarms for lasting conditions.
func (l *links) checkHealth(state *chainState) {
	m, configuration := &l.monitor, state.tip.Configuration
	m.expireAlarms()
	m.checkConnections(&l.pool, l.fetcher.GetFailure(), l.host.Now())
	m.checkProgress(state, l.reports.getPausedGroups(state.getBoundLifetime(), readInstant(l.host)))
	m.checkClock(configuration, l.timing.listCorrections(l.clock))
	if groups := l.duplicate.endRound(&l.history); !l.hasChosenPeer.Load() {
		m.checkDuplicate(configuration, &l.duplicate, groups)
	}
	if l.history.hasOnlyMismatches(alarmRounds) {
		m.recordEvent(AlarmExcluded, "the submissions of %d consecutive rounds up to %d were not accepted", alarmRounds, l.history.getTraffic().latest.Round)
	}
	m.checkBarrier(state, &l.barrier, configuration.RoundAt(l.clock.Now()))
	m.checkTables(state)
	if fork := l.chain.witness.GetFork(); fork != nil {
		m.recordCondition(AlarmFork, "%s", fork)
	} else if l.chain.isDiverged() {
		m.recordCondition(AlarmFork, "the certified block %d does not follow this node's ledger copy, which is on another branch", l.chain.divergentHeight.Load())
	}
	m.checkStorage(state, l.chain.getStoreHeight(), l.chain.getGap().First-1, l.chain.storageErr.Load())
}

// getAlarm says why the identity has no key that servers accept.
func (i *identity) getAlarm() Alarm {
	switch i.membership {
	case mailbox.MembershipRevoked:
		return Alarm{AlarmRevoked, fmt.Sprintf("the operators have revoked member %s: this node sends nothing and gets no further blocks. A new admission needs a new key file and an empty data_dir", i.name)}
	case mailbox.MembershipKeyReplaced:
		return Alarm{AlarmNotInRoster, fmt.Sprintf("this member's key has been replaced, and key_file lacks the key of configuration %d", i.configuration.Sequence)}
	default:
		return Alarm{AlarmNotInRoster, fmt.Sprintf("configuration %d has none of this node's keys: ask the operators to admit it", i.configuration.Sequence)}
	}
}

func (m *monitor) checkConnections(pool *workerPool, fetchFailure string, now time.Duration) {
	var groups [ledger.GroupCount]GroupHealth
	for group := range groups {
		groups[group] = pool.getGroupHealth(uint8(group), now)
	}
	descriptions, self := describeUnreachableGroups(groups), pool.identity
	m.disconnectedRounds = countConsecutive(m.disconnectedRounds, len(descriptions) > 0)
	switch isLasting := m.disconnectedRounds > alarmRounds; {
	case self.key == nil && (isLasting || self.membership != mailbox.MembershipUnknown):
		alarm := self.getAlarm()
		if self.membership == mailbox.MembershipUnknown && fetchFailure != "" {
			alarm.Message += "; the request for a later configuration failed [" + fetchFailure + "]"
		}
		m.raiseAlarm(alarm, 1)
	case isLasting:
		m.recordCondition(AlarmDisconnected, "for %d rounds, %s", m.disconnectedRounds, strings.Join(descriptions, "; "))
	}
}

func (m *monitor) checkProgress(state *chainState, groupsWithoutQuorum uint8) {
	height := state.tip.Height - uint64(state.closingCount)
	m.stalledRounds, m.stalledHeight = countConsecutive(m.stalledRounds, height == m.stalledHeight), height
	overdueCount := m.stalledRounds / int(state.getInterval())
	m.pausedGroups, m.pausedRounds = 0, min(m.pausedRounds, m.stalledRounds)
	if overdueCount >= alarmRounds && groupsWithoutQuorum != 0 {
		m.pausedGroups, m.pausedRounds = groupsWithoutQuorum, m.stalledRounds
		m.recordCondition(AlarmPaused, "rounds are paused, because most replicas of %s are unavailable; queued records are safe and are sent when rounds resume",
			joinGroupNames(state.tip.Configuration, m.pausedGroups))
		return
	}
	m.stallHistory = m.stallHistory<<1 | uint16(min(overdueCount, 1))
	switch stallCount := bits.OnesCount16(m.stallHistory); {
	case m.disconnectedRounds > alarmRounds:
	case (m.stalledRounds-m.pausedRounds)/int(state.getInterval()) > maxStalledRounds:
		m.recordCondition(AlarmNoBlocks, "no block has arrived for %d rounds", m.stalledRounds)
	case stallCount >= alarmStallCount:
		m.recordCondition(AlarmNoBlocks, "no block has arrived in %d of the last 16 rounds", stallCount)
	}
}

func (m *monitor) checkClock(configuration *ledger.Configuration, corrections []time.Duration) {
	for group, correction := range corrections {
		if correction.Abs() > configuration.Parameters.RoundDuration/4 {
			m.recordEvent(AlarmClock, "the time of group %s differs from this node's ledger time by %v", configuration.Groups[group].Name, correction.Round(time.Millisecond))
		}
	}
}

func (m *monitor) checkDuplicate(configuration *ledger.Configuration, detector *duplicateDetector, groups uint8) {
	if detector.isStandingDown() {
		m.recordCondition(AlarmDuplicateKey, "another node with the same key_file was running first: this node sends nothing until that one stops; if it is not yours, have the key replaced")
	} else if groups != 0 {
		m.recordCondition(AlarmDuplicateKey, "only %s reports another node with the same key_file, and ignores this node's submissions", joinGroupNames(configuration, groups))
	}
}

func (m *monitor) checkBarrier(state *chainState, startup *barrier, currentRound uint64) {
	m.unconfirmedRounds = countConsecutive(m.unconfirmedRounds, startup.round == 0 && state.tip.Round+alarmRounds*state.getInterval() >= currentRound)
	if m.unconfirmedRounds > alarmRounds*int(state.getInterval()) {
		m.recordEvent(AlarmExcluded, "this node may not write until every group confirms a height of at most %d: the confirmed heights are %v, with 0 for none",
			state.tip.Height, startup.heights)
	}
}

func (m *monitor) checkTables(state *chainState) {
	for index, fault := range tableFaults {
		if tableCount := bits.OnesCount64(state.tables[index]); tableCount >= alarmTableCount {
			m.recordCondition(fault.kind, "%d of the last 64 tables %s", tableCount, fault.text)
		}
	}
	if schedule := &state.headers.schedule; schedule.IsGapLasting() {
		m.recordCondition(AlarmStride, "the ledger uses only one round in %g, because rounds were late at two or more groups: records wait longer, and padding hides less", schedule.GetGap().GetRounds())
	}
}

func (m *monitor) checkStorage(state *chainState, storeHeight, queuedHeight uint64, storageErr *error) {
	m.unstoredRounds++
	if storeHeight >= m.awaitedHeight {
		m.unstoredRounds, m.awaitedHeight = 1, queuedHeight
	}
	if m.unstoredRounds < alarmRounds {
		return
	}
	cause := "the disk is slow or hangs"
	if storageErr != nil {
		cause = (*storageErr).Error()
	}
	m.recordCondition(AlarmStorage, "the ledger copy is at height %d of %d, and a block has waited for %d rounds: %s", storeHeight, state.tip.Height, m.unstoredRounds, cause)
}
