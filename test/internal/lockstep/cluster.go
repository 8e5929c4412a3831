// Package lockstep runs production servers and members on the test's goroutine, with
// in-memory connections and files, and lets the test filter their frames.
//
// The nodes share a clock that advances only while no frame is in flight. A round
// therefore misses a deadline only if a filter causes it, however busy the machine
// is, and a test can assert exact round counts. Keys, entries and slots derive from the
// test's name and the flag -lockstep.seed.
package lockstep

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// Options configures Start.
type Options struct {
	MemberCount int
	// Parameters defaults to NewSmallParameters.
	Parameters ledger.Parameters
	// HasDecoyEntries keeps the members' own random decoy entries. Without them, the test
	// decides the real count of every round, and no noise conceals a leak of it.
	HasDecoyEntries bool
	// WrapMemberHost and WrapServerDirectory, if not nil, replace a node's environment.
	WrapMemberHost      func(genesis *ledger.Genesis, index int, host node.Host) node.Host
	WrapServerDirectory func(directory vfs.FS) vfs.FS
}

// Cluster is three groups of three replicas and their members. Nodes run only during
// its Run methods, so between them the test may access the state of its filters.
type Cluster struct {
	Genesis       *ledger.Genesis
	LedgerID      ledger.Hash
	Configuration *ledger.Configuration
	Servers       map[ledger.ServerID]*Server
	Members       []*Member
	// Random is the stream of the test and its filters. Each node has its own.
	Random *rand.ChaCha8

	network
	t           *testing.T
	options     Options
	layout      *devnet.Layout
	startCounts map[Peer]int
	sessionKeys map[uint64][ledger.GroupCount]attempt.PublicKey
	// elapsed is the time since the start of round 1.
	elapsed time.Duration
	// events is sorted by time.
	events  []event
	entries []Entry
}

type event struct {
	time   time.Time
	action func()
}

// Server is a running replica.
type Server struct {
	*server.Server
	Options server.Options
	Key     ed25519.PrivateKey
	// Log holds the JSON log records of all levels.
	Log       bytes.Buffer
	host      *host
	directory vfs.FS
	stop      func()
	isStopped bool
}

// Member is a member of the cluster.
type Member struct {
	*member.Member
	// Directory is the data directory of the next start.
	Directory *memfs.FS
	// Stop closes the member's connections and files. It is idempotent.
	Stop      func()
	isStopped bool
}

// NewSmallParameters returns a table of 8 attempts, of which two collide with a
// probability of 1 in a million.
func NewSmallParameters() ledger.Parameters {
	parameters := ledgertest.GetVectorParameters()
	parameters.ProjectionCount, parameters.CellCount, parameters.WriteCount, parameters.RoundCapacity = 4, 32, 4, 10
	return parameters
}

// Start returns a cluster whose members are all writable. It stops with the test.
func Start(t *testing.T, options Options) *Cluster {
	t.Helper()
	if options.Parameters == (ledger.Parameters{}) {
		options.Parameters = NewSmallParameters()
	}
	c := &Cluster{t: t, options: options, Servers: map[ledger.ServerID]*Server{}, Random: NewRandomSource(t, "test"), startCounts: map[Peer]int{}}
	c.sessionKeys = map[uint64][ledger.GroupCount]attempt.PublicKey{}
	c.elapsed, c.serverLinks = time.Millisecond, map[[2]Peer]*linkEnd{}
	var err error
	c.layout, err = deriveLayout(t, options)
	c.Require(err)
	c.Genesis, c.LedgerID, c.Configuration = c.layout.Genesis, c.layout.Genesis.LedgerID(), c.layout.Genesis.Configuration
	for _, id := range c.ListServers() {
		keyring, err := c.layout.DeriveServerKeyring(id)
		c.Require(err)
		var directory vfs.FS = memfs.New(0)
		if options.WrapServerDirectory != nil {
			directory = options.WrapServerDirectory(directory)
		}
		c.startServer(id, keyring, directory)
	}
	c.Members = make([]*Member, options.MemberCount)
	for index := range c.Members {
		c.StartMember(index)
	}
	c.RunUntil(10, "all members are writable", func() bool {
		return !slices.ContainsFunc(c.Members, func(m *Member) bool { return !m.GetHealth().IsWritable })
	})
	return c
}

// Require ends the test if err is not nil. Filters must not call it.
func (c *Cluster) Require(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

// ListServers returns the IDs of all servers.
func (c *Cluster) ListServers() []ledger.ServerID { return c.Configuration.ListReplicas() }

func (c *Cluster) startServer(id ledger.ServerID, keyring *config.Keyring, directory vfs.FS) {
	storage, err := replica.OpenStorage(directory, c.Genesis)
	c.Require(err)
	if c.Servers[id] == nil {
		c.Require(storage.Initialize())
	}
	h := &host{cluster: c, self: NewServerPeer(id)}
	s := &Server{Key: keyring.SigningKeys[0], host: h, directory: directory}
	s.Options = server.Options{
		Genesis: c.Genesis, Keyring: keyring, Storage: storage, Host: h, Random: c.newNodeRandomSource(h.self),
		Logger: slog.New(slog.NewJSONHandler(&s.Log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	s.Server, err = server.New(s.Options)
	c.Require(err)
	s.stop = sync.OnceFunc(func() {
		s.isStopped = true
		h.Close()
		s.Close()
		c.Require(storage.Close())
	})
	c.t.Cleanup(s.stop)
	c.Servers[id] = s
	c.scheduleTicks(0, s.Tick, &s.isStopped)
}

// StopServer closes the connections of server id.
func (c *Cluster) StopServer(id ledger.ServerID) { c.Servers[id].stop() }

// RestartGroup stops each server of group and starts it on its data directory.
func (c *Cluster) RestartGroup(group uint8) {
	for _, id := range c.ListServers() {
		if s := c.Servers[id]; id.Group == group {
			s.stop()
			c.startServer(id, s.Options.Keyring, s.directory)
		}
	}
}

// StartMember starts a stopped member on its data directory.
func (c *Cluster) StartMember(index int) {
	m := &Member{Directory: memfs.New(0)}
	if previous := c.Members[index]; previous != nil {
		m.Directory = previous.Directory
	}
	keyring, err := c.layout.DeriveMemberKeyring(index)
	c.Require(err)
	h := &host{cluster: c, self: Peer{Member: index}}
	options := member.Options{Genesis: c.Genesis, Keyring: keyring, Directory: m.Directory, Host: h, Random: c.newNodeRandomSource(h.self), Logger: slog.New(slog.DiscardHandler)}
	if c.options.WrapMemberHost != nil {
		options.Host = c.options.WrapMemberHost(c.Genesis, index, h)
	}
	m.Member, err = member.Open(options)
	c.Require(err)
	if !c.options.HasDecoyEntries {
		removeDecoySource(m.Writer())
	}
	m.Stop = sync.OnceFunc(func() {
		m.isStopped = true
		h.Close()
		c.Require(m.Close())
	})
	c.t.Cleanup(m.Stop)
	c.Members[index] = m
	c.scheduleTicks(0, m.Tick, &m.isStopped)
}

// removeDecoySource uses reflection, because the product must have no such switch.
func removeDecoySource(w *writer.Writer) {
	field := reflect.ValueOf(w).Elem().FieldByName("decoys")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetZero()
}

func (c *Cluster) scheduleTicks(delay time.Duration, tick func() (time.Duration, error), isStopped *bool) {
	c.Schedule(c.GetTime().Add(max(delay, time.Microsecond)), func() {
		if !*isStopped {
			nextDelay, err := tick()
			c.Require(err)
			c.scheduleTicks(nextDelay, tick, isStopped)
		}
	})
}

// Schedule runs action on the test's goroutine at instant. Actions of one instant
// run in the order of the calls. A filter may call Schedule.
func (c *Cluster) Schedule(instant time.Time, action func()) {
	index := len(c.events)
	for index > 0 && c.events[index-1].time.After(instant) {
		index--
	}
	c.events = slices.Insert(c.events, index, event{instant, action})
}

// GetTime returns the time of the shared clock.
func (c *Cluster) GetTime() time.Time {
	return c.Configuration.StartTime.Add(c.elapsed)
}

// GetRound returns the round in progress.
func (c *Cluster) GetRound() uint64 { return c.Configuration.RoundAt(c.GetTime()) }

// GetInstant returns the time that is percent of a round duration after round starts.
func (c *Cluster) GetInstant(round uint64, percent int) time.Time {
	return c.Configuration.RoundStart(round).Add(c.Configuration.Parameters.RoundDuration * time.Duration(percent) / 100)
}

// takeDueAction removes the first event if it is due. Otherwise it returns its time.
func (c *Cluster) takeDueAction() (action func(), nextTime time.Time) {
	first := c.events[0]
	if first.time.After(c.GetTime()) {
		return nil, first.time
	}
	c.events = slices.Delete(c.events, 0, 1)
	return first.action, first.time
}

// finishInstant runs the due events and all their consequences, and returns the
// time of the next event.
func (c *Cluster) finishInstant() time.Time {
	for isIdle := false; ; {
		action, nextTime := c.takeDueAction()
		switch {
		case action != nil:
			action()
		case isIdle:
			return nextTime
		default:
			c.runUntilIdle()
			c.runPrivateHalves()
		}
		isIdle = action == nil
	}
}

func (c *Cluster) runPrivateHalves() {
	for _, m := range c.Members {
		if !m.isStopped && len(m.Work()) > 0 {
			<-m.Work()
			c.Require(m.Process())
		}
	}
}

// RunRounds runs the next roundCount rounds, and stops just before members take
// their attempts for the following one. Its early parts have then been sent.
func (c *Cluster) RunRounds(roundCount int) {
	endTime := c.GetInstant(c.GetRound()+uint64(roundCount), 98)
	for nextTime := c.finishInstant(); !nextTime.After(endTime); nextTime = c.finishInstant() {
		c.elapsed = nextTime.Sub(c.Configuration.StartTime)
	}
}

// RunUntil runs rounds until condition holds, and ends the test after maxRoundCount.
func (c *Cluster) RunUntil(maxRoundCount int, description string, condition func() bool) {
	c.t.Helper()
	for roundCount := 0; !condition(); roundCount++ {
		if roundCount == maxRoundCount {
			c.t.Fatalf("condition %q is false after %d rounds", description, maxRoundCount)
		}
		c.RunRounds(1)
	}
}
