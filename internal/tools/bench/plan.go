// Package bench measures a cluster under open-loop load and checks every answer.
//
// A run has four parts that communicate only through files and the ledger, so they
// can run on separate machines. [Prepare] writes a layout and a [Plan]. [RunServer]
// runs one server and samples its CPU time. [RunMembers] runs a range of members,
// submits their part of the load and writes a result. [ComputeReport] merges the
// results and checks them against a full copy of the ledger. [RunLocal] combines
// the parts on one machine.
package bench

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const (
	formatVersion         = 1
	planFileName          = "plan.json"
	maxEntryCount         = 2_000_000
	maxAPIMemberCount     = 1000
	defaultAPIMemberCount = 10
	maxDuration           = 24 * time.Hour
)

// Plan defines the load. Every process derives the same schedule from it.
type Plan struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	// Rate is the mean number of entries per second during Duration.
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration_ns"`
	// OrderingKeyCount is the number of keys from which each author draws uniformly.
	OrderingKeyCount int `json:"ordering_key_count"`
	// BurstMemberCount members each submit one more entry in the second that starts
	// at BurstOffset.
	BurstMemberCount int           `json:"burst_member_count"`
	BurstOffset      time.Duration `json:"burst_offset_ns"`
	// DrainTimeout ends a run in which no entry is saved for this long after Duration.
	DrainTimeout time.Duration `json:"drain_timeout_ns"`
	// ExternalMemberCount members at the end of the roster are neither run nor
	// measured. Another program may run them.
	ExternalMemberCount int `json:"external_member_count,omitempty"`
	// The APIMemberCount busiest authors each run as a `meridian member` process, and post sealed
	// records through its HTTP API: each to customs, the carrier and one of ShipperCount shippers.
	APIMemberCount int `json:"api_member_count,omitempty"`
	ShipperCount   int `json:"shipper_count,omitempty"`
	// The busiest author is the port. It also posts a mean of PortRate records per second, and
	// at the start one list of ListSize records. All other records are live.
	PortRate float64 `json:"port_rate,omitempty"`
	ListSize int     `json:"list_size,omitempty"`
	// Live records have no ordering key, unless HasAPIOrderingKey gives all of them the same
	// or HasKeyPerRecord each its own.
	HasAPIOrderingKey bool `json:"has_api_ordering_key,omitempty"`
	HasKeyPerRecord   bool `json:"has_key_per_record,omitempty"`
	// HasSmallRecords replaces the live records by short ones that go only to customs.
	HasSmallRecords bool `json:"has_small_records,omitempty"`
}

// DefaultPlan returns one minute of peak load with seed 0.
func DefaultPlan() Plan {
	return Plan{Version: formatVersion, Rate: 40, Duration: time.Minute, OrderingKeyCount: 256, DrainTimeout: 30 * time.Second, ShipperCount: 300}
}

// GetDefaultAPIMemberCount returns the APIMemberCount for a roster of memberCount: the ten
// busiest authors, or only the port if it has the whole load.
func (p Plan) GetDefaultAPIMemberCount(memberCount int) int {
	count := defaultAPIMemberCount
	if p.Rate == 0 {
		count = 1
	}
	return min(count, p.getMaxAPIMemberCount(memberCount))
}

// getMaxAPIMemberCount excludes the two members that keep the whole ledger.
func (p Plan) getMaxAPIMemberCount(memberCount int) int {
	return min(max(memberCount-p.ExternalMemberCount-2, 0), maxAPIMemberCount)
}

// Validate checks the plan for a roster of memberCount.
func (p Plan) Validate(memberCount int) error {
	return errors.Join(
		checkVersion(p.Version), p.checkAPIMembers(memberCount),
		devnet.CheckRange("duration", p.Duration, time.Second, maxDuration),
		devnet.CheckRange("rate", p.Rate, 0, p.getMaxRate()),
		devnet.CheckRange("ordering-keys", p.OrderingKeyCount, 1, 1<<30),
		devnet.CheckRange("external-members", p.ExternalMemberCount, 0, max(memberCount-1, 0)/2),
		devnet.CheckRange("burst-members", p.BurstMemberCount, 0, max(memberCount-p.ExternalMemberCount, 0)),
		devnet.CheckRange("burst-at", p.BurstOffset, 0, max(p.Duration-time.Second, 0)),
		devnet.CheckRange("drain-timeout", p.DrainTimeout, time.Second, maxDuration),
	)
}

func (p Plan) checkAPIMembers(memberCount int) error {
	switch hasRecordOptions := p.PortRate != 0 || p.ListSize != 0 || p.HasAPIOrderingKey || p.HasKeyPerRecord || p.HasSmallRecords; {
	case p.APIMemberCount == 0 && !hasRecordOptions:
		return nil
	case p.APIMemberCount == 0:
		return errors.New("api-members is 0, but port-rate, list-size, small-records and the ordering keys of records need at least 1, and 3 members")
	case p.HasAPIOrderingKey && p.HasKeyPerRecord:
		return errors.New("api-ordering-key and key-per-record exclude each other")
	}
	return errors.Join(
		devnet.CheckRange("api-members", p.APIMemberCount, 1, p.getMaxAPIMemberCount(memberCount)),
		devnet.CheckRange("shippers", p.ShipperCount, 1, ledger.MaxMemberCount),
		devnet.CheckRange("port-rate", p.PortRate, 0, p.getMaxRate()),
		devnet.CheckRange("list-size", p.ListSize, 0, maxEntryCount),
	)
}

func (p Plan) getMaxRate() float64 { return math.Floor(maxEntryCount / max(p.Duration.Seconds(), 1)) }

func checkVersion(version int) error {
	if version != formatVersion {
		return fmt.Errorf("version is %d, expected %d", version, formatVersion)
	}
	return nil
}

// Setup is a prepared benchmark.
type Setup struct {
	*devnet.Layout
	Plan Plan
}

// CountMeasuredMembers returns the number of members that the benchmark runs.
func (s *Setup) CountMeasuredMembers() int {
	return s.Shape.GetRosterSize() - s.Plan.ExternalMemberCount
}

func (s *Setup) newWorkload(startTime time.Time) *workload {
	return newWorkload(s.Plan, s.CountMeasuredMembers(), startTime)
}

// Prepare writes a setup to directory for servers with the given host:port
// addresses, replicas first. A server listens on all interfaces unless its host is
// a loopback address.
func Prepare(directory string, shape devnet.Shape, servers [ledger.GroupCount][]string, plan Plan) (*Setup, error) {
	if err := plan.Validate(shape.GetRosterSize()); err != nil {
		return nil, err
	}
	var addresses devnet.Addresses
	for group := range servers {
		for _, address := range servers[group] {
			host, port, err := net.SplitHostPort(address)
			if err != nil {
				return nil, fmt.Errorf("servers of group %d: %w", group, err)
			}
			if !config.IsLoopback(address) {
				host = ""
			}
			addresses.Servers[group] = append(addresses.Servers[group], devnet.ServerAddresses{Advertised: address, Listen: net.JoinHostPort(host, port)})
		}
	}
	layout, err := devnet.CreateLayout(directory, shape, addresses)
	if err != nil {
		return nil, err
	}
	return savePlan(layout, plan)
}

func savePlan(layout *devnet.Layout, plan Plan) (*Setup, error) {
	return &Setup{layout, plan}, devnet.WriteJSON(filepath.Join(layout.Directory, planFileName), plan)
}

// LoadSetup reads the setup in directory.
func LoadSetup(directory string) (*Setup, error) {
	layout, err := devnet.LoadLayout(directory)
	if err != nil {
		return nil, err
	}
	setup := &Setup{Layout: layout}
	if err := devnet.ReadJSON(filepath.Join(directory, planFileName), &setup.Plan); err != nil {
		return nil, err
	}
	return setup, setup.Plan.Validate(layout.Shape.GetRosterSize())
}
