package operations

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var metricNamePattern = regexp.MustCompile(`\b(?:meridian|process)_[a-z_]*[a-z]\b`)

// sumSeries returns the sum of one time series over the named nodes.
func (d *deployment) sumSeries(series string, names []string) (sum float64) {
	d.Helper()
	for _, name := range names {
		text, err := d.nodes[name].fetchText("/metrics")
		d.requireSuccess(err)
		_, rest, isFound := strings.Cut(text, "\n"+series+" ")
		if !isFound {
			d.Fatalf("%s has no series %s", name, series)
		}
		value, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
		d.requireSuccess(err)
		sum += value
	}
	return sum
}

func (d *deployment) waitForValue(series, name string, expected float64) {
	d.Helper()
	d.waitUntil(func() error {
		if value := d.sumSeries(series, []string{name}); value != expected {
			return fmt.Errorf("%s of %s is %v, expected %v", series, name, value, expected)
		}
		return nil
	})
}

// expectIncrease waits until injectFault has increased a counter of the named nodes.
func (d *deployment) expectIncrease(series string, names []string, injectFault func()) {
	d.Helper()
	initial := d.sumSeries(series, names)
	injectFault()
	d.waitUntil(func() error {
		if d.sumSeries(series, names) == initial {
			return fmt.Errorf("%s of %v is still %v", series, names, initial)
		}
		return nil
	})
}

// checkMetricNames waits until the named nodes export every metric in a file. A histogram appears with its first value.
func (d *deployment) checkMetricNames(path string, names ...string) {
	content, err := os.ReadFile(path)
	d.requireSuccess(err)
	used := metricNamePattern.FindAllString(string(content), -1)
	if len(used) == 0 {
		d.Errorf("%s names no metric", path)
	}
	d.waitUntil(func() error {
		var exported []string
		for _, name := range names {
			text, err := d.nodes[name].fetchText("/metrics")
			d.requireSuccess(err)
			exported = append(exported, metricNamePattern.FindAllString(text, -1)...)
		}
		for _, metric := range used {
			if !slices.Contains(exported, metric) {
				return fmt.Errorf("%s names the metric %s, which %v do not export", path, metric, names)
			}
		}
		return nil
	})
}

func TestMetricsDescribeFailures(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad(observerName, "carrier")
	east := listReplicaNames("east")
	d.checkMetricNames("../../deploy/prometheus/server-alerts.yml", "east-1")
	d.checkMetricNames("../../deploy/grafana/servers.json", "east-1")
	d.checkMetricNames("../../deploy/prometheus/member-alerts.yml", observerName)
	d.checkMetricNames("../../docs/monitoring.md", "east-1", observerName)

	d.createMember("outsider")
	d.expectIncrease("meridian_failed_handshakes_total", listReplicaNames(groupNames...), func() { d.startNodes("outsider") })
	d.stopNodes("outsider")
	d.expectIncrease(`meridian_alarms_total{group="east",kind="damaged_store"}`, east, func() { d.damageBlock("east-2") })

	offline := []string{"north-2", "north-3"}
	d.expectIncrease(`meridian_void_rounds_total{group="north",reason="no_quorum"}`, east, func() {
		d.killNodes(offline...)
		d.waitForValue(`meridian_live_replicas{group="north"}`, "east-1", 1)
		d.waitForValue("meridian_ready", "east-1", 0)
		if _, err := d.nodes["east-1"].fetchText("/readyz"); err == nil {
			t.Error("/readyz succeeds without a quorum")
		}
		_, err := d.nodes["east-1"].fetchText("/healthz")
		d.requireSuccess(err)
		// The reason must be right although the outage ends before its rounds expire.
		d.waitForUsedRounds(2)
		d.startNodes(offline...)
	})
	d.waitForAllNodes()

	offline = foundingMemberNames[2:]
	d.expectIncrease(`meridian_void_rounds_total{group="unknown",reason="too_few_participants"}`, east, func() { d.killNodes(offline...) })
	d.startNodes(offline...)
	d.waitForAllNodes()

	// The operator forgets to restart its replicas with the rotated group key.
	west := listReplicaNames("west")
	d.runCommand("key rotate west/group.key")
	d.expectIncrease(`meridian_alarms_total{group="west",kind="missing_key"}`, west, func() { d.saveChange("--update west/group.pub") })
	d.waitForValue("meridian_configuration_sequence", "east-1", 1)
	d.stopNodes(west...)
	d.startNodes(west...)
	d.waitForAllNodes()
	d.checkLedger()
}
