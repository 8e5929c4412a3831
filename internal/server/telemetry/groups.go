package telemetry

import (
	"cmp"
	"context"
	"log/slog"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// groupNames is the part of a configuration that labels and log records show.
type groupNames struct {
	names [UnknownGroup + 1]string
	own   uint8
}

// Configure sets the names of the groups. identity is nil if configuration does not name the server.
func (r *Recorder) Configure(configuration *ledger.Configuration, identity *protocol.Identity) {
	groups := &groupNames{own: UnknownGroup}
	for index := range configuration.Groups {
		groups.names[index] = configuration.Groups[index].Name
	}
	if identity != nil {
		groups.own = identity.Self.Group
	}
	r.groups.Store(groups)
	r.createSeries()
}

func (r *Recorder) formatGroup(group uint8) string {
	return cmp.Or(r.groups.Load().names[min(group, UnknownGroup)], "unknown")
}

func (r *Recorder) formatOwnGroup() string { return r.formatGroup(r.groups.Load().own) }

// groupHandler adds the current name of the server's group to every log record.
type groupHandler struct {
	slog.Handler
	recorder *Recorder
}

// Handle implements slog.Handler.
func (h groupHandler) Handle(ctx context.Context, record slog.Record) error {
	record.AddAttrs(slog.String("own_group", h.recorder.formatOwnGroup()))
	return h.Handler.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h groupHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return groupHandler{h.Handler.WithAttrs(attributes), h.recorder}
}
