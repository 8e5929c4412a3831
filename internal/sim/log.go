package sim

import (
	"context"
	"fmt"
	"log/slog"

	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/server/telemetry"
)

func (s *simulation) logf(format string, arguments ...any) {
	if s.options.Log != nil {
		fmt.Fprintf(s.options.Log, "%8.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logHandler is the slog.Handler of one node. It counts log records as coverage.
type logHandler struct{ machine *machine }

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h logHandler) WithGroup(string) slog.Handler      { return h }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.machine.sim.options.Log != nil
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	name := "log/" + record.Message
	var attributes []slog.Attr
	for attribute := range record.Attrs {
		attributes = append(attributes, attribute)
		if attribute.Key == "reason" || attribute.Key == "kind" {
			name += "/" + attribute.Value.String()
		}
	}
	h.machine.sim.countEventIf(record.Level >= slog.LevelInfo, name)
	h.machine.sim.logf("%s: %s %v", h.machine.name, record.Message, attributes)
	if name == "log/alarm/"+string(telemetry.AlarmInvalidMessage) || name == "log/alarm/"+public.AlarmInvalidFrame {
		h.machine.sim.reportViolation(PropertyNoFalseAlarm, "%s rejected the message of an honest node: %v", h.machine.name, attributes)
	}
	if name == "log/alarm/"+string(telemetry.AlarmFork) && !h.machine.sim.faults.hasForgery || name == "log/alarm/"+public.AlarmDuplicateKey && !h.machine.hasSecondNode() {
		h.machine.sim.reportViolation(PropertyNoFalseAlarm, "%s raised a false alarm: %v", h.machine.name, attributes)
	}
	return nil
}
