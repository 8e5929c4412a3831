// Package admin is a server's HTTP endpoint for its operator: metrics, health,
// readiness, status, checkpoints and configuration changes.
//
// It needs no credentials. Of a member it shows only whether it is connected, and a
// change is authorized by the three operators' signatures in it.
package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

const (
	// maxStatusAge is the age of the server's snapshot at which it counts as stuck.
	maxStatusAge = 5 * time.Second
	// maxChangeFileSize bounds the JSON form of a change.
	maxChangeFileSize = 8 * ledger.MaxChangeSize
	// maxRequestCount bounds the concurrent requests of each operation.
	maxRequestCount = 32
)

// Status is the response of GET /v1/status.
type Status struct {
	Height                uint64            `json:"height"`
	KnownHeight           uint64            `json:"known_height"`
	SignedHeight          uint64            `json:"signed_height"`
	Round                 uint64            `json:"round"`
	Hash                  ledger.Hash       `json:"hash"`
	ConfigurationSequence uint64            `json:"configuration_sequence"`
	IsConfigured          bool              `json:"configured"`
	IsReady               bool              `json:"ready"`
	IsAggregator          bool              `json:"aggregator"`
	Alarms                []telemetry.Alarm `json:"alarms"`
	Version               string            `json:"version"`
}

type endpoint struct {
	server  *server.Server
	options server.Options
}

// NewEndpoint returns the endpoint of s, which was created with options. Every operation
// has its own limits, so that none delays another.
func NewEndpoint(s *server.Server, options server.Options) httpserver.Options {
	e := &endpoint{server: s, options: options}
	e.registerGauges(s.Recorder().Registry)
	handlers := map[string]func(*httpserver.Request) error{
		"GET /metrics":       func(request *httpserver.Request) error { return request.WriteMetrics(s.Recorder().Registry) },
		"GET /healthz":       jsonHandler(e.getHealth).serveRequest,
		"GET /readyz":        jsonHandler(e.getReadiness).serveRequest,
		"GET /v1/status":     jsonHandler(e.getStatus).serveRequest,
		"GET /v1/checkpoint": jsonHandler(e.getCheckpoint).serveRequest,
		"GET /v1/presence":   jsonHandler(e.getPresence).serveRequest,
		"GET /v1/servers":    jsonHandler(e.getServers).serveRequest,
		"POST /v1/changes":   jsonHandler(e.submitChange).serveRequest,
	}
	mux := http.NewServeMux()
	for operation, handle := range handlers {
		limiter := httpserver.NewLimiter(httpserver.Limits{
			Name: "requests for " + operation, RequestCount: maxRequestCount, WorkerCount: 1, BufferSize: 2 * maxChangeFileSize,
		})
		mux.HandleFunc(operation, func(w http.ResponseWriter, r *http.Request) {
			if err := limiter.ServeRequest(w, r, handle); err != nil {
				httpserver.WriteError(w, err)
			}
		})
	}
	return httpserver.Options{Handler: mux, RequestCount: len(handlers) * maxRequestCount, Logger: options.Logger}
}

// jsonHandler returns a status code and a body. An error becomes {"error": TEXT}.
type jsonHandler func(request *httpserver.Request) (statusCode int, body any)

func (h jsonHandler) serveRequest(request *httpserver.Request) error {
	statusCode, body := h(request)
	switch body := body.(type) {
	case *httpserver.Error:
		return body
	case error:
		return httpserver.NewError(statusCode, "%v", body)
	}
	return request.WriteJSON(statusCode, body)
}

func (e *endpoint) getStatusAge() time.Duration {
	return e.options.Host.Now() - e.server.GetStatus().UpdateTime
}

func (e *endpoint) isReady() bool {
	return e.server.GetStatus().IsReady && e.getStatusAge() <= maxStatusAge
}

func (e *endpoint) getHealth(request *httpserver.Request) (int, any) {
	if age := e.getStatusAge(); age > maxStatusAge {
		return http.StatusServiceUnavailable, fmt.Errorf("the server has been blocked for %v: check its disk", age.Round(time.Second))
	}
	return e.getStatus(request)
}

func (e *endpoint) getReadiness(request *httpserver.Request) (int, any) {
	if err := e.server.GetStatus().CheckReadiness(); err != nil {
		return http.StatusServiceUnavailable, err
	}
	return e.getHealth(request)
}

func (e *endpoint) getStatus(*httpserver.Request) (int, any) {
	status := e.server.GetStatus()
	return http.StatusOK, Status{
		Height: status.Tip.Height, KnownHeight: status.KnownHeight, SignedHeight: status.SignedHeight, Round: status.Tip.Round, Hash: status.Tip.Hash,
		ConfigurationSequence: status.Tip.Configuration.Sequence,
		IsConfigured:          status.Identity != nil, IsReady: e.isReady(), IsAggregator: status.IsAggregator,
		Alarms: e.server.Recorder().ListAlarms(), Version: version.Get(),
	}
}

func (e *endpoint) getCheckpoint(*httpserver.Request) (int, any) {
	if e.options.Storage == nil {
		return http.StatusConflict, errors.New("this server is a stand-alone worker: ask a replica")
	}
	if e.server.GetStatus().Tip.Height == 0 {
		return http.StatusNotFound, errors.New("this server stores no block")
	}
	checkpoint, err := e.options.Storage.Blocks.GetCheckpoint()
	if err != nil {
		return http.StatusInternalServerError, err
	}
	return http.StatusOK, checkpoint
}

func (e *endpoint) submitChange(request *httpserver.Request) (int, any) {
	body, err := request.ReadBody(maxChangeFileSize)
	if err != nil {
		return http.StatusBadRequest, err
	}
	change := new(ledger.Change)
	if err := json.Unmarshal(body, change); err != nil {
		return http.StatusBadRequest, fmt.Errorf("decode the change: %w", err)
	}
	if err := e.server.SubmitChange(change); err != nil {
		return http.StatusBadRequest, err
	}
	return http.StatusAccepted, map[string]ledger.Hash{"hash": change.Hash()}
}

func toGauge(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (e *endpoint) registerGauges(registry *prometheus.Registry) {
	registry.MustRegister(replicaCollector{e.server}, prometheus.CollectorFunc(e.collectCapacity))
	registry.MustRegister(version.NewCollector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, read func(status *server.Status) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(e.server.GetStatus()) }))
	}
	addGauge("meridian_height", "Certified height.",
		func(s *server.Status) float64 { return float64(s.Tip.Height) })
	addGauge("meridian_known_height", "Highest height that is known to be certified.",
		func(s *server.Status) float64 { return float64(s.KnownHeight) })
	addGauge("meridian_configuration_sequence", "Number of configuration changes in force.",
		func(s *server.Status) float64 { return float64(s.Tip.Configuration.Sequence) })
	addGauge("meridian_round_duration_seconds", "Length of a round.",
		func(s *server.Status) float64 { return s.Tip.Configuration.Parameters.RoundDuration.Seconds() })
	addGauge("meridian_roster_size", "Active members.",
		func(s *server.Status) float64 { return float64(s.Tip.Configuration.CountActiveMembers()) })
	addGauge("meridian_ready", "1 if the server takes part in rounds.",
		func(*server.Status) float64 { return toGauge(e.isReady()) })
	addGauge("meridian_aggregator", "1 if the server is its group's aggregator.",
		func(s *server.Status) float64 { return toGauge(s.IsAggregator) })
	addGauge("meridian_clock_offset_seconds", "Ledger time minus this machine's clock.",
		func(s *server.Status) float64 { return s.ClockOffset.Seconds() })
	addGauge("meridian_member_connections", "Open connections from members.",
		func(*server.Status) float64 { return float64(e.server.CountMemberConnections()) })
}
