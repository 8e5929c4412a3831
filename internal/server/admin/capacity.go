package admin

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/server"
)

// Servers is the response of GET /v1/servers: this server, and then its peers.
type Servers struct {
	Servers []server.Report `json:"servers"`
}

func (e *endpoint) getServers(*httpserver.Request) (int, any) {
	return http.StatusOK, Servers{append([]server.Report{}, e.server.ListReports()...)}
}

var (
	reachableDescription = prometheus.NewDesc("meridian_server_reachable", "1 if this server exchanges heartbeats with the named one.", []string{"group", "server"}, nil)
	linkRateDescription  = prometheus.NewDesc("meridian_link_capacity_bytes_per_second", "Declared or assumed rate of the link; 0 on loopback.", []string{"server"}, nil)
	coreCountDescription = prometheus.NewDesc("meridian_processor_capacity_cores", "Cores that the server may use.", []string{"server"}, nil)
	useDescription       = prometheus.NewDesc("meridian_use_ratio", "Measured use of a resource, including the kernel and other processes.", []string{"server", "resource"}, nil)
	forecastDescription  = prometheus.NewDesc("meridian_use_after_loss_ratio", "Forecast use of a resource with all members, every round, and one server of the group lost.", []string{"server", "resource"}, nil)
)

// collectCapacity implements prometheus.CollectorFunc.
func (e *endpoint) collectCapacity(output chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	reports, status := e.server.ListReports(), e.server.GetStatus()
	if len(reports) == 0 || status.Identity == nil {
		return
	}
	for _, report := range reports[1:] {
		addGauge(reachableDescription, toGauge(report.IsReachable), report.Group, report.Name)
	}
	name, load, configuration := reports[0].Name, *reports[0].Load, status.Tip.Configuration
	addGauge(linkRateDescription, float64(load.LinkRate), name)
	addGauge(coreCountDescription, float64(load.CoreCount), name)
	for description, use := range map[*prometheus.Desc]capacity.Use{
		useDescription: capacity.GetUse(load), forecastDescription: capacity.ForecastUse(load, configuration, configuration, status.Identity.Self),
	} {
		addGauge(description, use.Link, name, "link")
		addGauge(description, use.Processors, name, "processors")
	}
}
