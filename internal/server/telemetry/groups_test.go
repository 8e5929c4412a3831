package telemetry

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestAlarmsLogsAndStageTimesNameTheGroup(t *testing.T) {
	var output strings.Builder
	configuration := ledgertest.New(ledgertest.Options{}).Genesis.Configuration
	own, other := configuration.Groups[1].Name, configuration.Groups[2].Name
	r := NewRecorder(slog.New(slog.NewTextHandler(&output, nil)), clock.New(new(nodetest.Host)))
	r.Configure(configuration, &protocol.Identity{Self: ledger.ServerID{Group: 1}})
	r.RaiseAlarm(AlarmExclusion, 2, "text")
	r.RecordVoidRound(7, VoidNoQuorum, 2)
	r.RecordStage(StageAudit, configuration, 1)
	r.RecordArrival(StageCollect, 2, configuration, 1)
	for _, family := range must.Get(r.Registry.Gather()) {
		for _, label := range family.GetMetric()[0].GetLabel() {
			fmt.Fprintln(&output, family.GetName(), label.GetValue())
		}
	}
	testutil.RequireEqual(t, "group of the alarm", r.ListAlarms()[0].Group, other)
	for _, expected := range []string{" group=" + other + " own_group=" + own, "meridian_stage_end_seconds " + own, "meridian_stage_arrival_seconds " + other} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestVoidRoundsOfOneCauseShareALogRecord(t *testing.T) {
	var output strings.Builder
	host := &nodetest.Host{StartTime: time.Unix(1e9, 0)}
	r := NewRecorder(slog.New(slog.NewTextHandler(&output, nil)), clock.New(host))
	for round := range uint64(15) {
		r.RecordVoidRound(round, VoidMissingLists, 0, "north-2")
		host.Elapsed += time.Second
	}
	r.RecordVoidRound(15, VoidNoQuorum, 0)
	testutil.RequireEqual(t, "log records", strings.Count(output.String(), "\n"), 3)
	testutil.RequireEqual(t, "records of 10 rounds", strings.Count(output.String(), "round_count=10 reason=missing_lists servers=north-2"), 1)
}
