// Package deploy holds example settings, systemd units, Prometheus rules and a dashboard.
package deploy

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/testutil"
)

// copyWithReplacement copies a file to a temporary directory, replaces every match
// of pattern, and returns the path of the copy.
func copyWithReplacement(t *testing.T, path, pattern, replacement string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	target := filepath.Join(t.TempDir(), filepath.Base(path))
	if err := os.WriteFile(target, regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement)), 0o644); err != nil {
		t.Fatal(err)
	}
	return target
}

// runTool returns the output of an optional program, or skips the test without it.
func runTool(t *testing.T, name string, arguments ...string) string {
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Errorf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func checkSettings[Settings any](t *testing.T, path string, load func(string) (Settings, error)) {
	withOptionalKeys := copyWithReplacement(t, path, `(?m)^#(\w)`, "$1")
	for _, path := range []string{path, withOptionalKeys} {
		if _, err := load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestExampleSettings(t *testing.T) {
	checkSettings(t, "settings/replica.toml", config.LoadServerSettings)
	checkSettings(t, "settings/worker.toml", config.LoadServerSettings)
	checkSettings(t, "settings/member.toml", config.LoadMemberSettings)
}

func TestSystemdUnits(t *testing.T) {
	for _, name := range []string{"meridian-server.service", "meridian-member.service"} {
		// The verifier requires that the executable exists.
		unit := copyWithReplacement(t, "systemd/"+name, "/usr/local/bin/meridian", "/bin/true")
		if !strings.Contains(testutil.ReadFile(t, unit), "\nRestart=always\n") {
			t.Errorf("%s lacks Restart=always, so a signal that systemd counts as clean leaves the node stopped", name)
		}
		// An unknown key or an invalid value is only a warning with a line number.
		if output := runTool(t, "systemd-analyze", "verify", unit); regexp.MustCompile(name + `:\d`).MatchString(output) {
			t.Error(output)
		}
	}
}

func TestMemberHasTheHighestWeightAtTheTopLevel(t *testing.T) {
	// A dash in the name of a slice would nest it.
	slice := regexp.MustCompile(`\nSlice=(\w+\.slice)\n`).FindStringSubmatch(testutil.ReadFile(t, "systemd/meridian-member.service"))
	if slice == nil || !strings.Contains(testutil.ReadFile(t, "systemd/"+slice[1]), "\nCPUWeight=10000\n") {
		t.Errorf("the member's slice is %q, expected a top-level one with CPUWeight=10000", slice)
	}
}

func TestSupportingUnits(t *testing.T) {
	for _, name := range []string{"meridian.slice", "meridian-clock.service"} {
		if output := runTool(t, "systemd-analyze", "verify", "systemd/"+name); regexp.MustCompile(name + `:\d`).MatchString(output) {
			t.Error(output)
		}
	}
}

func TestPrometheusRules(t *testing.T) {
	runTool(t, "promtool", "check", "config", "--syntax-only", "prometheus/server.yml", "prometheus/member.yml")
	runTool(t, "promtool", "check", "rules", "prometheus/server-alerts.yml", "prometheus/member-alerts.yml")
	runTool(t, "promtool", "test", "rules", "testdata/alerts.yml")
}

// Package test/operations compares the dashboard's metric names with those of a running server.
func TestDashboardQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testutil.RequireSuccess(t, json.Unmarshal([]byte(testutil.ReadFile(t, "grafana/servers.json")), &dashboard))
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]string{"record": "panel", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	if len(rules) == 0 {
		t.Fatal("the dashboard has no query")
	}
	text, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	testutil.RequireSuccess(t, err)
	runTool(t, "promtool", "check", "rules", "--lint=none", testutil.WriteTemporaryFile(t, string(text)))
}
