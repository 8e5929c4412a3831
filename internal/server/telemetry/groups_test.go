package telemetry

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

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
