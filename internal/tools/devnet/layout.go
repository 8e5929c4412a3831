// Package devnet generates and runs clusters for development, tests and benchmarks.
//
// A [Layout] is a genesis and one seed from which all private keys derive. Whoever
// reads it controls all three groups, so it offers no anonymity. A [Cluster] runs
// a layout as local processes:
//
//	cluster, err := devnet.Open(directory, devnet.Options{Shape: devnet.DefaultShape(), Executable: path})
//	defer cluster.Close()
//	err = cluster.Start()
//	err = cluster.WaitUntilReady(ctx)
//	err = cluster.GetServer(ledger.ServerID{Group: 1}).Kill()
package devnet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/ledger"
)

const (
	layoutVersion   = 1
	layoutFileName  = "layout.json"
	genesisFileName = "genesis.json"
	maxMemberCount  = ledger.MaxConnectedMemberCount
)

// Shape is the size of a cluster and the parameters of its ledger.
type Shape struct {
	// MemberCount members have their own process and an API. They precede the
	// SwarmMemberCount members that share processes in the roster.
	MemberCount      int `json:"member_count"`
	SwarmMemberCount int `json:"swarm_member_count"`
	// MachineCount, if above 1, is the number of machines of the first member.
	MachineCount int `json:"machine_count,omitempty"`
	// ReplicaCount and WorkerCount (stand-alone workers) are per group.
	ReplicaCount int               `json:"replica_count"`
	WorkerCount  int               `json:"worker_count"`
	Parameters   ledger.Parameters `json:"parameters"`
}

// DefaultShape returns 12 members, 3 replicas per group and production parameters.
func DefaultShape() Shape {
	return Shape{MemberCount: 12, ReplicaCount: 3, Parameters: ledger.DefaultParameters().WithRosterSize(12)}
}

// GetRosterSize returns the number of all members.
func (s Shape) GetRosterSize() int { return s.MemberCount + s.SwarmMemberCount }

// Validate checks the counts and the parameters.
func (s Shape) Validate() error {
	return errors.Join(
		CheckRange("members", s.MemberCount, 0, maxMemberCount),
		CheckRange("swarm-members", s.SwarmMemberCount, 0, maxMemberCount),
		CheckRange("the total number of members", s.GetRosterSize(), 1, maxMemberCount),
		CheckRange("machines", cmp.Or(s.MachineCount, 1), 1, min(s.MemberCount, 1)*(machines.MaxCount-1)+1),
		CheckRange("replicas", s.ReplicaCount, ledger.MinReplicaCount, ledger.MaxReplicaCount),
		CheckRange("workers", s.WorkerCount, 0, ledger.MaxWorkerCount),
		s.Parameters.Validate(),
	)
}

// CheckLimits is Validate and the limits of a new genesis, except that it permits one member.
func (s Shape) CheckLimits() error {
	if err := s.Validate(); err != nil {
		return err
	}
	c := ledger.Configuration{Parameters: s.Parameters, Members: make([]ledger.Member, max(2, s.GetRosterSize()))}
	for index := range c.Groups {
		c.Groups[index] = ledger.Group{Name: getGroupName(index), Replicas: make([]ledger.Server, s.ReplicaCount), Workers: make([]ledger.Server, s.WorkerCount)}
	}
	return c.CheckLimits()
}

// CheckRange returns an error that names the parameter unless low <= value <= high.
func CheckRange[T int | float64 | time.Duration](name string, value, low, high T) error {
	if low <= value && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
}

// ServerAddresses are the addresses of one replica or worker.
type ServerAddresses struct {
	// Advertised is the address in the genesis, which other nodes dial.
	Advertised string `json:"advertised"`
	Listen     string `json:"listen"`
	Admin      string `json:"admin,omitempty"`
}

// Addresses are the addresses of all nodes.
type Addresses struct {
	// Servers is indexed by ledger.ServerID's Group and Index.
	Servers    [ledger.GroupCount][]ServerAddresses `json:"servers"`
	MemberAPIs []string                             `json:"member_apis"`
	// MachineLinks has an element for each machine of the first member, and MachineAPIs for each but the first.
	MachineLinks []string `json:"machine_links,omitempty"`
	MachineAPIs  []string `json:"machine_apis,omitempty"`
}

// Layout describes a cluster. It is stored as layout.json and genesis.json.
type Layout struct {
	Directory string          `json:"-"` // absolute
	Genesis   *ledger.Genesis `json:"-"`
	// MemberRetainBlocks, unless nil, is the retain_blocks that PrepareMember writes.
	MemberRetainBlocks *uint64 `json:"-"`

	Version   int         `json:"version"`
	Seed      ledger.Hash `json:"seed"`
	Shape     Shape       `json:"shape"`
	Addresses Addresses   `json:"addresses"`
}

// DeriveLayout returns the layout that its arguments determine. It has no directory.
func DeriveLayout(shape Shape, addresses Addresses, seed ledger.Hash, startTime time.Time) (l *Layout, err error) {
	l = &Layout{Version: layoutVersion, Seed: seed, Shape: shape, Addresses: addresses}
	if err := l.validate(); err != nil {
		return nil, err
	}
	l.Genesis, err = l.deriveGenesis(startTime)
	return l, err
}

// CreateLayout generates a new ledger and saves it in directory, which must not
// contain one.
func CreateLayout(directory string, shape Shape, addresses Addresses) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	var seed ledger.Hash
	rand.Read(seed[:])
	l, err := DeriveLayout(shape, addresses, seed, time.Now().UTC().Truncate(time.Second))
	if err != nil {
		return nil, err
	}
	l.Directory = directory
	if FileExists(l.GetGenesisPath()) {
		return nil, fmt.Errorf("directory %s already contains %s; choose another directory", directory, genesisFileName)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := config.SaveGenesis(l.GetGenesisPath(), l.Genesis); err != nil {
		return nil, err
	}
	return l, WriteJSON(filepath.Join(directory, layoutFileName), l)
}

// HasLayout reports whether directory contains a layout.
func HasLayout(directory string) bool { return FileExists(filepath.Join(directory, layoutFileName)) }

// LoadLayout reads the layout in directory.
func LoadLayout(directory string) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	l := &Layout{Directory: directory}
	if err := ReadJSON(filepath.Join(directory, layoutFileName), l); err != nil {
		return nil, err
	}
	if err := l.validate(); err != nil {
		return nil, fmt.Errorf("layout %s: %w", directory, err)
	}
	l.Genesis, err = config.LoadGenesis(l.GetGenesisPath())
	return l, err
}

// GetGenesisPath returns the absolute path of the genesis file.
func (l *Layout) GetGenesisPath() string { return filepath.Join(l.Directory, genesisFileName) }

func (l *Layout) validate() error {
	if l.Version != layoutVersion {
		return fmt.Errorf("version is %d, expected %d", l.Version, layoutVersion)
	}
	if err := l.Shape.Validate(); err != nil {
		return err
	}
	for group, servers := range l.Addresses.Servers {
		if expected := l.Shape.ReplicaCount + l.Shape.WorkerCount; len(servers) != expected {
			return fmt.Errorf("group %d has %d server addresses, expected %d", group, len(servers), expected)
		}
	}
	if count := len(l.Addresses.MemberAPIs); count != l.Shape.MemberCount {
		return fmt.Errorf("member_apis has %d addresses, expected %d", count, l.Shape.MemberCount)
	}
	return nil
}
