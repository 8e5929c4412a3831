package public

import (
	"fmt"
	"slices"
)

// The kinds of alarms.
const (
	// AlarmExcluded means that the member's submissions are repeatedly not accepted,
	// or that a group keeps it behind its start-up barrier.
	AlarmExcluded = "excluded"
	// AlarmDisconnected means that no worker of some group is reachable.
	AlarmDisconnected = "disconnected"
	// AlarmNoBlocks means that rounds are void, or that blocks are withheld.
	AlarmNoBlocks = "no_blocks"
	// AlarmPaused means that rounds are paused because a group has no quorum.
	AlarmPaused = "paused"
	// AlarmClock means that a group reports a time that the others contradict.
	AlarmClock = "clock"
	// AlarmInvalidFrame means that a worker sent a frame that failed verification.
	AlarmInvalidFrame = "invalid_frame"
	// AlarmNotInRoster means that the configuration has none of the member's keys.
	AlarmNotInRoster = "not_in_roster"
	// AlarmRevoked means that a certified change has revoked the member.
	AlarmRevoked = "revoked"
	// AlarmDuplicateKey means that a group reports another process with the member's key.
	AlarmDuplicateKey = "duplicate_key"
	// AlarmFork means that two blocks were certified for one height. The node neither writes nor answers.
	AlarmFork = "fork"
	// AlarmStorage means that verified blocks do not reach the disk. Cover traffic continues.
	AlarmStorage = "storage"
	// AlarmOverflow means that members persistently claim more writes than a table takes.
	AlarmOverflow = "overflow"
	// AlarmDamagedTables means that tables persistently fail to decode.
	AlarmDamagedTables = "damaged_tables"
	// AlarmShortTables means that tables persistently hold fewer attempts than padding ensures.
	AlarmShortTables = "short_tables"
	// AlarmStride means that the ledger skips rounds to reduce its load.
	AlarmStride = "stride"
	// AlarmStalled means that the process of the public half does not run. Only a Follower raises it.
	AlarmStalled = "stalled"
)

// eventLifetimeRounds is how long the alarm for an event stays.
const eventLifetimeRounds = 60

// Alarm is a condition that the member's operator must look at.
type Alarm struct{ Kind, Message string }

type activeAlarm struct {
	Alarm
	remainingRounds int
}

// alarmSet holds at most one alarm of each kind.
type alarmSet struct{ active []activeAlarm }

// recordEvent raises an alarm for eventLifetimeRounds.
func (s *alarmSet) recordEvent(kind, format string, arguments ...any) {
	s.raiseAlarm(Alarm{kind, fmt.Sprintf(format, arguments...)}, eventLifetimeRounds)
}

// recordCondition raises an alarm until the next round's check.
func (s *alarmSet) recordCondition(kind, format string, arguments ...any) {
	s.raiseAlarm(Alarm{kind, fmt.Sprintf(format, arguments...)}, 1)
}

func (s *alarmSet) raiseAlarm(alarm Alarm, roundCount int) {
	if index := slices.IndexFunc(s.active, func(a activeAlarm) bool { return a.Kind == alarm.Kind }); index >= 0 {
		s.active[index] = activeAlarm{alarm, roundCount}
	} else {
		s.active = append(s.active, activeAlarm{alarm, roundCount})
	}
}

// expireAlarms starts a round's check.
func (s *alarmSet) expireAlarms() {
	for index := range s.active {
		s.active[index].remainingRounds--
	}
	s.active = slices.DeleteFunc(s.active, func(a activeAlarm) bool { return a.remainingRounds <= 0 })
}

func (s *alarmSet) listAlarms() (alarms []Alarm) {
	for _, alarm := range s.active {
		alarms = append(alarms, alarm.Alarm)
	}
	return alarms
}
