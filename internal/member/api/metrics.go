package api

import (
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meridian.example/meridian/internal/version"
)

const metricPrefix = "meridian_member_"

// metrics serves /metrics. It reads the node's state only when it is scraped.
type metrics struct {
	guard    *guard
	requests *prometheus.CounterVec
	// Nothing in publicRegistry depends on what the member sends or receives, or on its API's load.
	publicRegistry, fullRegistry *prometheus.Registry
}

func newMetrics(status statusHandler) *metrics {
	m := &metrics{
		guard: status.guard,
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "api_requests_total", Help: "API requests.",
		}, []string{"path", "code"}),
		publicRegistry: prometheus.NewRegistry(), fullRegistry: prometheus.NewRegistry(),
	}
	m.publicRegistry.MustRegister(nodeCollector{status, false}, version.NewCollector())
	// The Go runtime collector is omitted because it stops the world on every scrape.
	m.fullRegistry.MustRegister(nodeCollector{status, true}, version.NewCollector(), m.requests, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) getMetrics(r *request) error {
	if m.guard.maySeeActivity(r) {
		return r.WriteMetrics(m.fullRegistry)
	}
	return r.WriteMetrics(m.publicRegistry)
}

func (m *metrics) countRequests(path string, handler http.HandlerFunc) http.Handler {
	return promhttp.InstrumentHandlerCounter(m.requests.MustCurryWith(prometheus.Labels{"path": path}), handler)
}

// nodeCollector is the prometheus.Collector of a member.
type nodeCollector struct {
	status        statusHandler
	showsActivity bool
}

// Describe implements prometheus.Collector. It sends nothing, which makes the
// collector unchecked.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	var labels prometheus.Labels
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, value)
	}
	health := c.status.collectHealth(c.showsActivity)
	emit(gauge, "height", "Height of the latest verified block.", float64(health.Height))
	emit(gauge, "stored_height", "Height of the latest block on the disk.", float64(c.status.store.Tip().Height))
	emit(gauge, "round", "Current round by ledger time.", float64(health.Round))
	emit(gauge, "caught_up", "1 if the node has the ledger's latest block.", convertBool(health.IsCaughtUp))
	emit(gauge, "participants", "Size of the anonymity set of the latest block.", float64(health.ParticipantCount))
	emit(gauge, "roster_size", "Active members.", float64(health.RosterSize))
	emit(gauge, "clock_offset_seconds", "Ledger time minus the machine's clock.", health.ClockOffsetSeconds)
	emit(gauge, "writable", "1 if the node may send entries.", convertBool(health.IsWritable))
	emit(gauge, "alarms", "Active alarms; GET /v1/health describes them.", float64(len(health.Alarms)))
	emit(counter, "sent_rounds_total", "Rounds for which a submission was sent.", float64(health.SentRoundCount))
	emit(counter, "upload_bytes_total", "Bytes of round frames sent.", float64(health.UploadBytes))
	emit(counter, "download_bytes_total", "Bytes of round frames received.", float64(health.DownloadBytes))
	if c.showsActivity {
		emit(gauge, "goroutines", "Goroutines of the process.", float64(runtime.NumGoroutine()))
	}
	if outbox := c.status.node.Writer(); outbox != nil && c.showsActivity {
		emit(gauge, "queued_entries", "Entries in the outbox that are not yet saved.", float64(outbox.GetQueuedCount()))
		emit(counter, "failed_submissions_total", "Submissions that became failed or unverifiable.", float64(outbox.GetFailedCount()))
	}
	if inbox := c.status.node.Received(); inbox != nil && c.showsActivity {
		progress := inbox.GetProgress()
		emit(gauge, "inbox_height", "Height up to which the inbox has scanned the ledger.", float64(progress.Height))
		emit(gauge, "inbox_records", "Records in the inbox.", float64(progress.RecordCount))
	}
	for _, group := range health.Groups {
		labels = prometheus.Labels{"group": group.Name}
		emit(gauge, "group_connected", "1 if a worker of the group is connected.", convertBool(group.IsConnected))
		emit(gauge, "group_standby", "1 if a second worker of the group is connected.", convertBool(group.HasStandby))
		emit(gauge, "group_misses", "Recent rounds in which the group lacked the submission.", float64(group.MissCount))
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
