// Package admin is a server's HTTP endpoint for its operator: metrics, health,
// readiness, status, checkpoints and configuration changes.
//
// It needs no credentials. It shows nothing about any one member, and a change
// is authorized by the three operators' signatures in it.
package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// maxStatusAge is the age of the server's snapshot at which it counts as stuck.
	maxStatusAge = 5 * time.Second
	// maxChangeFileSize bounds the JSON form of a change.
	maxChangeFileSize = 8 * ledger.MaxChangeSize
)

// Status is the response of GET /v1/status.
type Status struct {
	Height                uint64            `json:"height"`
	Round                 uint64            `json:"round"`
	Hash                  ledger.Hash       `json:"hash"`
	ConfigurationSequence uint64            `json:"configuration_sequence"`
	IsConfigured          bool              `json:"configured"`
	IsReady               bool              `json:"ready"`
	IsAggregator          bool              `json:"aggregator"`
	Alarms                []telemetry.Alarm `json:"alarms"`
}

type endpoint struct {
	server  *server.Server
	options server.Options
}

// NewHandler returns the endpoint of s, which was created with options.
func NewHandler(s *server.Server, options server.Options) http.Handler {
	e := &endpoint{server: s, options: options}
	e.registerGauges(s.Recorder().Registry)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Recorder().Registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", jsonHandler(e.getHealth))
	mux.Handle("GET /readyz", jsonHandler(e.getReadiness))
	mux.Handle("GET /v1/status", jsonHandler(e.getStatus))
	mux.Handle("GET /v1/checkpoint", jsonHandler(e.getCheckpoint))
	mux.Handle("POST /v1/changes", http.MaxBytesHandler(jsonHandler(e.submitChange), maxChangeFileSize))
	return mux
}

// jsonHandler returns a status code and a body. An error becomes {"error": TEXT}.
type jsonHandler func(request *http.Request) (statusCode int, body any)

// ServeHTTP implements http.Handler.
func (h jsonHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	statusCode, body := h(request)
	if err, ok := body.(error); ok {
		body = map[string]string{"error": err.Error()}
	}
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(statusCode)
	_ = json.NewEncoder(response).Encode(body) // The client has gone if this fails.
}

func (e *endpoint) getStatusAge() time.Duration {
	return e.options.Host.Now() - e.server.GetStatus().UpdateTime
}

func (e *endpoint) isReady() bool {
	return e.server.GetStatus().IsReady && e.getStatusAge() <= maxStatusAge
}

func (e *endpoint) getHealth(request *http.Request) (int, any) {
	if age := e.getStatusAge(); age > maxStatusAge {
		return http.StatusServiceUnavailable, fmt.Errorf("the server has been blocked for %v: check its disk", age.Round(time.Second))
	}
	return e.getStatus(request)
}

func (e *endpoint) getReadiness(request *http.Request) (int, any) {
	switch status := e.server.GetStatus(); {
	case status.Identity == nil:
		return http.StatusServiceUnavailable, fmt.Errorf("configuration %d does not name this server", status.Tip.Configuration.Sequence)
	case !status.IsReady:
		return http.StatusServiceUnavailable, errors.New("the server is catching up, or does not reach a quorum of replicas with initialized data directories")
	}
	return e.getHealth(request)
}

func (e *endpoint) getStatus(*http.Request) (int, any) {
	status := e.server.GetStatus()
	return http.StatusOK, Status{
		Height: status.Tip.Height, Round: status.Tip.Round, Hash: status.Tip.Hash,
		ConfigurationSequence: status.Tip.Configuration.Sequence,
		IsConfigured:          status.Identity != nil, IsReady: e.isReady(), IsAggregator: status.IsAggregator,
		Alarms: e.server.Recorder().ListAlarms(),
	}
}

func (e *endpoint) getCheckpoint(*http.Request) (int, any) {
	if e.options.Storage == nil || e.server.GetStatus().Tip.Height == 0 {
		return http.StatusNotFound, errors.New("this server stores no block")
	}
	checkpoint, err := e.options.Storage.Blocks.GetCheckpoint()
	if err != nil {
		return http.StatusInternalServerError, err
	}
	return http.StatusOK, checkpoint
}

func (e *endpoint) submitChange(request *http.Request) (int, any) {
	change := new(ledger.Change)
	if err := json.NewDecoder(request.Body).Decode(change); err != nil {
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
	registry.MustRegister(replicaCollector{e.server}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, read func(status *server.Status) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(e.server.GetStatus()) }))
	}
	addGauge("meridian_height", "Certified height.",
		func(s *server.Status) float64 { return float64(s.Tip.Height) })
	addGauge("meridian_configuration_sequence", "Number of configuration changes in force.",
		func(s *server.Status) float64 { return float64(s.Tip.Configuration.Sequence) })
	addGauge("meridian_round_duration_seconds", "Length of a round.",
		func(s *server.Status) float64 { return s.Tip.Configuration.Parameters.RoundDuration.Seconds() })
	addGauge("meridian_roster_size", "Members that are not revoked.",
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
