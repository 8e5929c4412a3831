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
	formatVersion     = 1
	planFileName      = "plan.json"
	maxEntryCount     = 2_000_000
	maxAPIMemberCount = 100
	maxDuration       = 24 * time.Hour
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
	// The APIMemberCount busiest authors each run as a `meridian member` process, and post
	// sealed records to each other through its HTTP API.
	APIMemberCount int `json:"api_member_count,omitempty"`
	// HasAPIOrderingKey gives all records of such an author one ordering key and the same recipients.
	HasAPIOrderingKey bool `json:"has_api_ordering_key,omitempty"`
}

// DefaultPlan returns one minute of peak load with seed 0.
func DefaultPlan() Plan {
	return Plan{Version: formatVersion, Rate: 40, Duration: time.Minute, OrderingKeyCount: 256, DrainTimeout: 30 * time.Second}
}

// Validate checks the plan for a roster of memberCount.
func (p Plan) Validate(memberCount int) error {
	return errors.Join(
		checkVersion(p.Version), p.checkAPIMembers(memberCount),
		devnet.CheckRange("duration", p.Duration, time.Second, maxDuration),
		devnet.CheckRange("rate", p.Rate, 0, math.Floor(maxEntryCount/max(p.Duration.Seconds(), 1))),
		devnet.CheckRange("ordering-keys", p.OrderingKeyCount, 1, 1<<30),
		devnet.CheckRange("external-members", p.ExternalMemberCount, 0, max(memberCount-1, 0)/2),
		devnet.CheckRange("burst-members", p.BurstMemberCount, 0, max(memberCount-p.ExternalMemberCount, 0)),
		devnet.CheckRange("burst-at", p.BurstOffset, 0, max(p.Duration-time.Second, 0)),
		devnet.CheckRange("drain-timeout", p.DrainTimeout, time.Second, maxDuration),
	)
}

func (p Plan) checkAPIMembers(memberCount int) error {
	if p.APIMemberCount == 0 && !p.HasAPIOrderingKey {
		return nil
	}
	return devnet.CheckRange("api-members", p.APIMemberCount, 2, min(memberCount-p.ExternalMemberCount-2, maxAPIMemberCount))
}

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
