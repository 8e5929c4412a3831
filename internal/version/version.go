// Package version identifies the build of this program.
package version

import (
	"cmp"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
)

// Protocol is the version of the wire protocol. This program speaks no other.
const Protocol = 4

// release is set by the linker in `make release` and `make install`.
var release string

// Get returns the release's name, or else the module version that the Go command recorded.
func Get() string {
	var moduleVersion string
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(release, moduleVersion, "unknown")
}

// NewCollector returns the metric meridian_build_info.
func NewCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "meridian_build_info", Help: "1, with the program's version as a label.", ConstLabels: prometheus.Labels{"version": Get()},
	}, func() float64 { return 1 })
}
