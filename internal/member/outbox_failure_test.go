package member

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestWriterFailureRaisesAlarmWithoutExit(t *testing.T) {
	m := must.Get(Open(newOptions(membertest.NewServers(t), memfs.New(1))))
	testutil.RequireSuccess(t, m.Writer().Close())
	err := m.Process()
	if alarms := m.GetHealth().Alarms; err != nil || len(alarms) != 1 || alarms[0].Kind != AlarmOutbox {
		t.Fatalf("Process returned %v with alarms %v, expected nil and the outbox alarm", err, alarms)
	}
}

func TestUnopenableOutboxSilencesNoAlarm(t *testing.T) {
	servers, disk := membertest.NewServers(t), memfs.New(1)
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if strings.HasPrefix(call.Path, "outbox/") {
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	var log strings.Builder
	options := newOptions(servers, disk)
	options.Logger, servers.Groups[1].IsSilent = slog.New(slog.NewTextHandler(&log, nil)), true
	m := must.Get(OpenPublicHalf(options))
	testutil.RequireEqual(t, "the outbox opens", m.OpenPrivateHalf() == nil, false)
	runUntilHeight(m, servers, 10, func() { testutil.RequireSuccess(t, m.Process()) })
	for _, kind := range []string{AlarmOutbox, public.AlarmDisconnected} {
		testutil.RequireEqual(t, "health has "+kind, slices.ContainsFunc(m.GetHealth().Alarms, func(a public.Alarm) bool { return a.Kind == kind }), true)
		testutil.RequireEqual(t, "log lines for "+kind, strings.Count(log.String(), "kind="+kind), 1)
	}
}
