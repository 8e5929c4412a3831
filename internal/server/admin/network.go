package admin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/transport"
)

// RegisterListenerMetrics exports the statistics of a server's listener.
func RegisterListenerMetrics(registry *prometheus.Registry, listener *transport.Listener) {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "meridian_connections", Help: "Open incoming connections."},
		func() float64 { return float64(listener.GetStatistics().ConnectionCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "meridian_handshakes", Help: "Incoming connections that are not yet authenticated."},
		func() float64 { return float64(listener.GetStatistics().HandshakeCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "meridian_failed_handshakes_total", Help: "Incoming connections that ended without authentication."},
		func() float64 { return float64(listener.GetStatistics().FailedHandshakeCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "meridian_failed_accepts_total", Help: "Failed accept calls."},
		func() float64 { return float64(listener.GetStatistics().FailedAcceptCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "meridian_version_mismatches_total", Help: "Incoming connections of another protocol version."},
		func() float64 { return float64(listener.GetStatistics().VersionMismatchCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "meridian_buffered_bytes", Help: "Bytes buffered for incoming connections."},
		func() float64 { return float64(listener.GetStatistics().BufferedBytes) })
}

var (
	replicasDescription     = prometheus.NewDesc("meridian_replicas", "Replicas in the configuration.", []string{"group"}, nil)
	liveReplicasDescription = prometheus.NewDesc("meridian_live_replicas", "Replicas that this server reaches, itself included.", []string{"group"}, nil)
)

// replicaCollector counts the replicas of the groups that a server is linked to.
type replicaCollector struct{ server *server.Server }

// Describe implements prometheus.Collector.
func (replicaCollector) Describe(output chan<- *prometheus.Desc) {
	output <- replicasDescription
	output <- liveReplicasDescription
}

// Collect implements prometheus.Collector.
func (c replicaCollector) Collect(output chan<- prometheus.Metric) {
	status := c.server.GetStatus()
	if status.Identity == nil {
		return
	}
	configuration, self := status.Tip.Configuration, status.Identity.Self
	for index, group := range configuration.Groups {
		if configuration.IsReplica(self) || index == int(self.Group) {
			output <- prometheus.MustNewConstMetric(replicasDescription, prometheus.GaugeValue, float64(len(group.Replicas)), group.Name)
			output <- prometheus.MustNewConstMetric(liveReplicasDescription, prometheus.GaugeValue, float64(status.LiveReplicaCounts[index]), group.Name)
		}
	}
}
