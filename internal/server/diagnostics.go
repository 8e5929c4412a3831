package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// reportInterval is the time between two checks of all servers.
	reportInterval = time.Second
	// overloadLifetime is how long an overload explains missing members.
	overloadLifetime = 30 * time.Second
)

// Report describes this server or one of its peers.
type Report struct {
	ID          ledger.ServerID `json:"-"`
	Name        string          `json:"name"`
	Group       string          `json:"group"`
	IsReachable bool            `json:"reachable"`
	// IsEjected means that the server's group does without it, because it is or was down or slow.
	IsEjected bool `json:"ejected"`
	// Failure is the cause for a peer that has been unreachable for some seconds.
	Failure string `json:"failure,omitempty"`
	// Load is nil without a recent heartbeat.
	Load *protocol.ServerLoad `json:"load,omitempty"`
}

// diagnostics is the state of the checks that name a server. None of it affects the protocol.
type diagnostics struct {
	loadMonitor
	tables  tableHistory
	reports atomic.Pointer[[]Report]
	// startTime is when the server began to serve. All times are monotonic.
	startTime, nextReportTime time.Duration
	// overload describes an overloaded server at overloadTime.
	overload       string
	overloadTime   time.Duration
	aggregatorName string
	ejected        protocol.ServerSet
}

// ListReports returns the latest reports, the server's own one first. It never blocks.
func (s *Server) ListReports() []Report {
	if reports := s.diagnostics.reports.Load(); reports != nil {
		return *reports
	}
	return nil
}

// updateDiagnostics runs once per heartbeat.
func (s *Server) updateDiagnostics(now time.Duration) {
	d := &s.diagnostics
	if !s.isServing {
		d.startTime = now
	}
	s.measureLoad(now)
	s.detector.SetLoad(d.load)
	if now < d.nextReportTime {
		return
	}
	d.nextReportTime = now + reportInterval
	reports := []Report{s.buildReport(s.identity.Self)}
	for _, l := range s.links {
		reports = append(reports, s.checkPeer(l, now))
	}
	d.reports.Store(&reports)
	for group := range uint8(ledger.GroupCount) {
		s.raiseServerAlarms(group, reports, now)
	}
	s.logAggregator()
}

func (s *Server) buildReport(id ledger.ServerID) Report {
	server, _ := s.tip.Configuration.GetServer(id)
	report := Report{ID: id, Name: server.Name, Group: s.tip.Configuration.Groups[id.Group].Name, IsReachable: s.detector.IsLive(id), IsEjected: s.detector.IsEjected(id)}
	if load, isKnown := s.detector.GetLoad(id); isKnown {
		report.Load = &load
	}
	return report
}

func (s *Server) checkPeer(l *link, now time.Duration) Report {
	report := s.buildReport(l.id)
	switch {
	case report.IsReachable && l.isReported:
		l.isReported = false
		s.recorder.Logger.Info("server is reachable again", "server", report.Name, "group", report.Group)
	case !report.IsReachable && now >= l.alarmTime && l.failure != nil:
		l.isReported = true
		report.Failure = fmt.Sprintf("%s at %s is unreachable: %v", report.Name, l.peer.Address, l.failure)
	}
	return report
}

// raiseServerAlarms names the unreachable and the overloaded servers of group.
func (s *Server) raiseServerAlarms(group uint8, reports []Report, now time.Duration) {
	var failures []string
	overloaded := map[protocol.Resource][]Report{}
	for _, report := range reports {
		if report.ID.Group == group && report.Failure != "" {
			failures = append(failures, report.Failure)
		}
		if report.ID.Group == group && report.Load != nil {
			overloaded[report.Load.Bottleneck] = append(overloaded[report.Load.Bottleneck], report)
		}
	}
	if len(failures) > 0 {
		s.recorder.RaiseAlarm(telemetry.AlarmUnreachableServer, group, strings.Join(failures, "; "))
	} else {
		s.recorder.ClearGroupAlarm(telemetry.AlarmUnreachableServer, group)
	}
	s.raiseOverloadAlarm(telemetry.AlarmLinkOverload, overloaded[protocol.ResourceLink], now)
	s.raiseOverloadAlarm(telemetry.AlarmProcessorOverload, overloaded[protocol.ResourceProcessors], now)
	s.raiseOverloadAlarm(telemetry.AlarmDiskOverload, overloaded[protocol.ResourceDisk], now)
}

// raiseOverloadAlarm describes the first of reports, which have one group and bottleneck, and names the others.
func (s *Server) raiseOverloadAlarm(kind telemetry.AlarmKind, reports []Report, now time.Duration) {
	if len(reports) == 0 {
		return
	}
	message, separator := describeOverload(reports[0]), "; likewise "
	for _, report := range reports[1:] {
		message, separator = message+separator+report.Name, ", "
	}
	s.diagnostics.overload, s.diagnostics.overloadTime = message, now
	s.recorder.RaiseAlarm(kind, reports[0].ID.Group, message)
}

// logEjections records the changes in this server's group.
func (s *Server) logEjections(ejected protocol.ServerSet) {
	for _, id := range s.tip.Configuration.ListServers(s.identity.Self.Group) {
		if isEjected := ejected.Contains(id); isEjected != s.diagnostics.ejected.Contains(id) && s.isReady {
			s.recorder.Logger.Info("ejection changed", "server", protocol.ListServerNames(s.tip.Configuration, id)[0], "ejected", isEjected)
		}
	}
	s.diagnostics.ejected = ejected
}

func (s *Server) logAggregator() {
	id, isElected := s.detector.GetCurrentAggregator(s.identity.Self.Group)
	if server, _ := s.tip.Configuration.GetServer(id); isElected && server.Name != s.diagnostics.aggregatorName {
		s.recorder.Logger.Info("aggregator is elected", "server", server.Name, "previous_server", s.diagnostics.aggregatorName)
		s.diagnostics.aggregatorName = server.Name
	}
}
