package member

import (
	"maps"
	"slices"
	"sync"

	"meridian.example/meridian/internal/member/public"
)

// The kinds of alarms of the private half. Cover traffic continues during both.
const (
	// AlarmOutbox means that queued entries cannot be sent.
	AlarmOutbox = "outbox"
	// AlarmInbox means that records cannot be received. Queued entries are still sent.
	AlarmInbox = "inbox"
)

// alarmLog holds the failures of the private half. The public half never takes its mutex,
// and nothing holds it during I/O.
type alarmLog struct {
	mutex    sync.Mutex
	failures map[string]error
	// logged are the alarms at the latest logAlarms.
	logged []public.Alarm
}

// ReportFailure raises the alarm of a private component, or ends it if err is nil.
func (m *Member) ReportFailure(kind string, err error) {
	m.alarms.mutex.Lock()
	defer m.alarms.mutex.Unlock()
	if err == nil {
		delete(m.alarms.failures, kind)
	} else {
		m.alarms.failures[kind] = err
	}
}

// GetFailure returns the error of the latest ReportFailure for kind.
func (m *Member) GetFailure(kind string) error {
	m.alarms.mutex.Lock()
	defer m.alarms.mutex.Unlock()
	return m.alarms.failures[kind]
}

// GetHealth returns the state of the public half, and the alarms of both halves. It never
// waits for a disk.
func (m *Member) GetHealth() public.Health {
	getHealth := m.Node.GetHealth
	if m.split.follower != nil {
		getHealth = m.split.follower.GetHealth
	}
	health := getHealth()
	health.Alarms = m.alarms.appendFailures(health.Alarms)
	return health
}

func (a *alarmLog) appendFailures(alarms []public.Alarm) []public.Alarm {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(a.failures)) {
		alarms = append(alarms, public.Alarm{Kind: kind, Message: a.failures[kind].Error()})
	}
	return alarms
}

// logAlarms writes the alarms that have begun since the previous call to the log, which may block.
func (m *Member) logAlarms() {
	alarms := m.alarms.appendFailures(m.ListAlarms())
	m.alarms.mutex.Lock()
	logged := m.alarms.logged
	m.alarms.logged = alarms
	m.alarms.mutex.Unlock()
	for _, alarm := range alarms {
		if !slices.ContainsFunc(logged, func(a public.Alarm) bool { return a.Kind == alarm.Kind }) {
			m.options.Logger.Warn("alarm", "kind", alarm.Kind, "detail", alarm.Message)
		}
	}
}
