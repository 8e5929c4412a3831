// Package telemetry records what a server does as Prometheus metrics, structured
// logs and alarms. Nothing in it describes the content of a share or an attempt.
package telemetry

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

// ShareResult is what became of a share that arrived in time.
type ShareResult string

// The results of a share.
const (
	ShareAccepted  ShareResult = "accepted"
	ShareMalformed ShareResult = "malformed"
	ShareExcluded  ShareResult = "excluded"
)

// VoidReason is the step at which a round without a block stopped.
type VoidReason string

// The reasons for a void round.
const (
	VoidNoQuorum           VoidReason = "no_quorum"
	VoidMissingLists       VoidReason = "missing_lists"
	VoidMissingBundle      VoidReason = "missing_bundle"
	VoidTooFewParticipants VoidReason = "too_few_participants"
	VoidDifferentKeys      VoidReason = "different_keys"
	VoidFailedCheck        VoidReason = "failed_check"
	VoidMissingSelection   VoidReason = "missing_selection"
	VoidMissingTable       VoidReason = "missing_table"
	VoidMissingSum         VoidReason = "missing_sum"
	VoidNotOrdered         VoidReason = "not_ordered"
	// VoidSeeAggregator is reported by replicas that did not aggregate the round.
	VoidSeeAggregator VoidReason = "see_aggregator"
)

var voidReasons = []VoidReason{
	VoidNoQuorum, VoidMissingLists, VoidMissingBundle, VoidTooFewParticipants, VoidDifferentKeys, VoidFailedCheck,
	VoidMissingSelection, VoidMissingTable, VoidMissingSum, VoidNotOrdered, VoidSeeAggregator,
}

// AlarmKind classifies a condition that an operator must look at.
type AlarmKind string

// The kinds of alarms.
const (
	AlarmExclusion          AlarmKind = "exclusion"
	AlarmOmittedWorker      AlarmKind = "omitted_worker"
	AlarmInvalidMessage     AlarmKind = "invalid_message"
	AlarmClockSkew          AlarmKind = "clock_skew"
	AlarmDamagedStore       AlarmKind = "damaged_store"
	AlarmColdArchive        AlarmKind = "cold_archive"
	AlarmMissingKey         AlarmKind = "missing_key"
	AlarmFork               AlarmKind = "fork"
	AlarmMissingBlocks      AlarmKind = "missing_blocks"
	AlarmTooFewParticipants AlarmKind = "too_few_participants"
	AlarmFailedPadding      AlarmKind = "failed_padding"
	AlarmOverflowedTables   AlarmKind = "overflowed_tables"
	AlarmDamagedTables      AlarmKind = "damaged_tables"
	AlarmShortTables        AlarmKind = "short_tables"
	AlarmLongerRounds       AlarmKind = "longer_rounds"
	AlarmFailover           AlarmKind = "failover"
	AlarmUnreachableServer  AlarmKind = "unreachable_server"
	AlarmLinkOverload       AlarmKind = "link_overload"
	AlarmProcessorOverload  AlarmKind = "processor_overload"
	AlarmDiskOverload       AlarmKind = "disk_overload"
)

var alarmKinds = []AlarmKind{
	AlarmExclusion, AlarmOmittedWorker, AlarmInvalidMessage, AlarmClockSkew, AlarmDamagedStore, AlarmColdArchive, AlarmMissingKey,
	AlarmFork, AlarmMissingBlocks, AlarmTooFewParticipants, AlarmFailedPadding, AlarmOverflowedTables, AlarmDamagedTables, AlarmShortTables, AlarmLongerRounds,
	AlarmFailover, AlarmUnreachableServer, AlarmLinkOverload, AlarmProcessorOverload, AlarmDiskOverload,
}

// UnknownGroup stands for the group of an event that cannot be attributed.
const UnknownGroup uint8 = ledger.GroupCount

const (
	// alarmLifetime is how long an alarm stays active after it was last raised.
	alarmLifetime = 5 * time.Minute
	// alarmLogInterval is the least time between two log records of one alarm, or of one cause of void rounds.
	alarmLogInterval = 10 * time.Second
)

// Alarm is the latest occurrence of one kind of alarm about one group, which Group names.
type Alarm struct {
	Kind    AlarmKind `json:"kind"`
	Group   string    `json:"group"`
	Message string    `json:"message"`
	Time    time.Time `json:"time"`
	logTime time.Time
}

// Recorder is the telemetry of one server. It is safe for concurrent use.
type Recorder struct {
	// Logger receives the server's log records.
	Logger *slog.Logger
	// Registry holds the server's metrics.
	Registry *prometheus.Registry
	// StageObserver may be set before the server runs.
	StageObserver StageObserver

	clock                           *clock.Clock
	groups                          atomic.Pointer[groupNames]
	stageSeconds, arrivalSeconds    *prometheus.HistogramVec
	shares, voidRounds, alarms      *prometheus.CounterVec
	entries                         prometheus.Counter
	participants, allowance, stride prometheus.Gauge

	mutex        sync.Mutex
	latestAlarms []Alarm
	voidLogs     map[voidCause]voidLog
}

// NewRecorder returns a recorder that times events by ledgerClock.
func NewRecorder(logger *slog.Logger, ledgerClock *clock.Clock) *Recorder {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistogram := func(name, help string) *prometheus.HistogramVec {
		buckets := append(prometheus.ExponentialBucketsRange(0.02, 5, 30), prometheus.ExponentialBuckets(7.5, 2, 6)...)
		return factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}, []string{"stage", "group"})
	}
	r := &Recorder{
		Registry:       registry,
		clock:          ledgerClock,
		voidLogs:       map[voidCause]voidLog{},
		stageSeconds:   newHistogram("meridian_stage_end_seconds", "Time from the start of a round to the end of each of its stages on this server."),
		arrivalSeconds: newHistogram("meridian_stage_arrival_seconds", "Time from the start of a round to the arrival of each group's result of a stage."),
		shares:         newCounter("meridian_shares_total", "Shares that reached this worker in time.", "result"),
		voidRounds:     newCounter("meridian_void_rounds_total", "Rounds that expired without a block.", "reason", "group"),
		alarms:         newCounter("meridian_alarms_total", "Alarms raised.", "kind", "group"),
		entries:        newCounter("meridian_entries_total", "Entries in the blocks applied since the process started.").WithLabelValues(),
		participants:   factory.NewGauge(prometheus.GaugeOpts{Name: "meridian_participants", Help: "Participant count of the latest block."}),
		stride:         factory.NewGauge(prometheus.GaugeOpts{Name: "meridian_stride", Help: "Mean distance between used rounds set by the latest block."}),
		allowance:      factory.NewGauge(prometheus.GaugeOpts{Name: "meridian_write_allowance", Help: "Write allowance set by the latest block."}),
	}
	r.groups.Store(&groupNames{own: UnknownGroup})
	r.Logger = slog.New(groupHandler{logger.Handler(), r})
	return r
}

// createSeries exports every counter at 0. Prometheus does not count the first
// value of a series as an increase, so a single event would raise no alert.
func (r *Recorder) createSeries() {
	for _, result := range []ShareResult{ShareAccepted, ShareMalformed, ShareExcluded} {
		r.CountShares(result, 0)
	}
	for group := range UnknownGroup + 1 {
		for _, reason := range voidReasons {
			r.voidRounds.WithLabelValues(string(reason), r.formatGroup(group))
		}
		for _, kind := range alarmKinds {
			r.alarms.WithLabelValues(string(kind), r.formatGroup(group))
		}
	}
}

// CountShares adds count shares with the given result.
func (r *Recorder) CountShares(result ShareResult, count int) {
	r.shares.WithLabelValues(string(result)).Add(float64(count))
}

// RecordBlock records the next certified block.
func (r *Recorder) RecordBlock(header *ledger.Header) {
	r.entries.Add(float64(header.EntryCount))
	if !header.IsClosing() {
		r.participants.Set(float64(header.ParticipantCount))
	}
	r.allowance.Set(float64(header.Admission.Allowance))
	r.stride.Set(admission.GetMeanGap(header).GetRounds())
}

// voidCause is what a void round waited for.
type voidCause struct {
	reason VoidReason
	group  uint8
}

// voidLog limits the log records of one voidCause.
type voidLog struct {
	logTime       time.Time
	unloggedCount int
}

// RecordVoidRound records that round expired while it waited for group, and there for
// serverNames if those are known.
func (r *Recorder) RecordVoidRound(round uint64, reason VoidReason, group uint8, serverNames ...string) {
	r.voidRounds.WithLabelValues(string(reason), r.formatGroup(group)).Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cause, now := voidCause{reason, group}, r.clock.Now()
	log := r.voidLogs[cause]
	log.unloggedCount++
	if now.Sub(log.logTime).Abs() >= alarmLogInterval {
		r.Logger.Warn("round is void", "round", round, "round_count", log.unloggedCount, "reason", reason, "servers", strings.Join(serverNames, ","), "group", r.formatGroup(group))
		log = voidLog{logTime: now}
	}
	r.voidLogs[cause] = log
}

// RaiseAlarm records an alarm about group.
func (r *Recorder) RaiseAlarm(kind AlarmKind, group uint8, message string) {
	label := r.formatGroup(group)
	r.alarms.WithLabelValues(string(kind), label).Inc()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.latestAlarms, func(a Alarm) bool { return a.Kind == kind && a.Group == label })
	if index < 0 {
		index = len(r.latestAlarms)
		r.latestAlarms = append(r.latestAlarms, Alarm{Kind: kind, Group: label})
	}
	alarm := &r.latestAlarms[index]
	alarm.Message, alarm.Time = message, r.clock.Now()
	if alarm.Time.Sub(alarm.logTime).Abs() >= alarmLogInterval {
		alarm.logTime = alarm.Time
		r.Logger.Warn("alarm", "kind", kind, "group", label, "detail", message)
	}
}

// ClearAlarm ends the alarms of kind, whose condition is known to be over.
func (r *Recorder) ClearAlarm(kind AlarmKind) {
	r.deleteAlarms(func(a Alarm) bool { return a.Kind == kind })
}

// ClearGroupAlarm is ClearAlarm for one group.
func (r *Recorder) ClearGroupAlarm(kind AlarmKind, group uint8) {
	label := r.formatGroup(group)
	r.deleteAlarms(func(a Alarm) bool { return a.Kind == kind && a.Group == label })
}

func (r *Recorder) deleteAlarms(isOver func(Alarm) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestAlarms = slices.DeleteFunc(r.latestAlarms, isOver)
}

// ListAlarms returns the alarms that were raised in the last five minutes.
func (r *Recorder) ListAlarms() []Alarm {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.Now()
	return slices.DeleteFunc(append([]Alarm{}, r.latestAlarms...), func(a Alarm) bool { return now.Sub(a.Time) > alarmLifetime })
}
