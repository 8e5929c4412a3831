// Package sim runs the production servers and members on a simulated clock,
// network and disk. A seed determines the whole run.
//
// A run injects faults (faults.go) and configuration changes (operator.go) while
// clients submit entries (client.go). The safety checks (check_*.go) see every
// frame and every stored block. When the faults end, progress.go requires rounds
// to resume and all nodes to converge. Other runs have limited links and processors (load.go),
// or sealed records (records.go). docs/simulation.md describes the model.
package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

// Options select a run.
type Options struct {
	Seed uint64
	// Variant, if not 0, gives Run other random draws once the faults and requests of Seed are scheduled.
	Variant uint64
	// Log, if not nil, receives the faults, the blocks and the nodes' log records.
	Log io.Writer
	// LogsFrames adds every frame other than heartbeats, and debug records, to Log.
	LogsFrames bool
	// UnsyncedRole, if set, is the role whose disks ignore fsync. It tests the checks.
	UnsyncedRole Role
}

// Result describes a finished run.
type Result struct {
	// Violation is the first violated property, or nil.
	Violation *Violation
	// TraceHash covers the time and content of every frame and disk call.
	TraceHash ledger.Hash
	// Coverage counts the faults and protocol branches that the run reached.
	Coverage map[string]int
	// ResumeDelay is the time from the end of the faults to the first block of a
	// later round, scaled down if rounds last over 1 s. It is 0 after a clock fault.
	ResumeDelay time.Duration
	// Scenario and Recovery are set only by RunLoad.
	Scenario string
	Recovery RecoveryCost
}

// Property names a promise that the simulation checks.
type Property string

// The properties. docs/simulation.md defines them.
const (
	PropertyAgreement    Property = "agreement"
	PropertySingleVote   Property = "single vote"
	PropertyDurability   Property = "durability"
	PropertyEntries      Property = "entries"
	PropertyFreshness    Property = "freshness"
	PropertyRetry        Property = "retry"
	PropertyTable        Property = "whole table"
	PropertyPadding      Property = "padding"
	PropertySum          Property = "sum"
	PropertyDecryption   Property = "decryption"
	PropertyTraffic      Property = "constant traffic"
	PropertyNoCrash      Property = "no crash"
	PropertyNoFalseAlarm Property = "no false alarm"
	PropertyResumption   Property = "resumption"
	PropertyProgress     Property = "convergence"
	PropertyRestoration  Property = "restoration"
	PropertyDetection    Property = "fork detection"
	PropertyRecovery     Property = "recovery"
	PropertyRepair       Property = "repair"
	PropertyInbox        Property = "inbox"
	PropertyRecordOrder  Property = "record order"
	PropertyRecordID     Property = "record ID"
	PropertyRecordStatus Property = "record status"
	PropertyCancellation Property = "cancellation"
	PropertyIndependence Property = "independence"
	PropertyProof        Property = "proof"
	PropertyCopies       Property = "copies"
	PropertyCursor       Property = "cursor"
)

// Violation is a counterexample to a property.
type Violation struct {
	Property Property
	Time     time.Duration
	Detail   string
}

// Error implements error.
func (v *Violation) Error() string {
	return fmt.Sprintf("property %q violated at %v: %s", v.Property, v.Time.Round(time.Millisecond), v.Detail)
}

// simulation is the state of one run.
type simulation struct {
	scheduler
	options  Options
	result   Result
	random   *rand.Rand
	trace    hash.Hash
	fixture  *ledgertest.Fixture
	machines []*machine
	network  network
	faults   faultSchedule
	operator operator
	chain    chainChecker
	votes    voteChecker
	rounds   roundChecker
	recovery *recoveryMeter
	// memberHeight is the highest height that a member has stored.
	memberHeight uint64
	// Only runs with sealed records use the remaining fields. records is keyed by name.
	applications []*application
	records      map[string]*record
	workload     workload
	// independence is nil except in RunIndependence.
	independence *independence
}

// Run simulates one seed on the calling goroutine. Concurrent runs are independent.
func Run(options Options) Result {
	return runSchedule(options, func(s *simulation) {
		s.buildCluster(ledgertest.Options{
			Seed:         options.Seed,
			ReplicaCount: drawItem(s, []int{3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 5}),
			WorkerCount:  drawItem(s, []int{0, 0, 1}),
			MemberCount:  3 + s.random.IntN(3),
			Parameters:   s.drawTable(ledger.DefaultParameters()),
		})
		s.scheduleFaults()
		s.scheduleRequests()
		if options.Variant != 0 {
			s.random = rand.New(rand.NewPCG(options.Seed, options.Variant))
		}
		s.runOperator()
		s.runUntil(s.faults.endTime)
		s.checkProgress(s.stopMinority())
	})
}

// runSchedule calls schedule with a new simulation, and reports a panic as a violation.
func runSchedule(options Options, schedule func(*simulation)) (result Result) {
	s := &simulation{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), trace: sha256.New()}
	s.operator.kinds = changeKinds
	s.result.Coverage = map[string]int{}
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(PropertyNoCrash, "panic: %v\n%s", cause, debug.Stack())
		}
		result = s.result
		s.trace.Sum(result.TraceHash[:0])
	}()
	schedule(s)
	return
}

func (s *simulation) buildCluster(size ledgertest.Options) {
	s.fixture = ledgertest.New(size)
	s.chain, s.votes, s.rounds = newChainChecker(s), newVoteChecker(s), newRoundChecker(s)
	s.network.maxDelay = drawItem(s, []time.Duration{time.Millisecond, 5 * time.Millisecond, 25 * time.Millisecond})
	s.network.maxQueuedFrames = drawItem(s, []int{48, transport.MaxQueuedFrames})
	configuration := s.fixture.Genesis.Configuration
	for group := range uint8(ledger.GroupCount) {
		s.operator.groupKeys[group] = append(s.operator.groupKeys[group], s.fixture.GroupKeys[group])
		for _, id := range configuration.ListServers(group) {
			identity, _ := configuration.GetServer(id)
			if configuration.IsReplica(id) {
				s.addServer(RoleReplica, group, identity).initializeDisk()
			} else {
				s.addServer(RoleWorker, group, identity)
			}
		}
	}
	for index, identity := range configuration.Members {
		s.addMember(identity.Name, s.fixture.Members[index])
	}
	for _, m := range s.machines {
		m.scheduleStart(s.drawDuration(0, 300*time.Millisecond))
	}
}

// drawTable returns parameters with nearly the smallest valid table, in which entries collide.
func (s *simulation) drawTable(parameters ledger.Parameters) ledger.Parameters {
	parameters.ProjectionCount, parameters.CellCount = 2, [...]int{8, 8, 17}[s.random.IntN(3)]
	parameters.WriteCount, parameters.RoundCapacity = 1+s.random.IntN(4), 10
	return parameters
}

// runUntil runs the events up to endTime, or up to the first violation.
func (s *simulation) runUntil(endTime time.Duration) {
	for s.result.Violation == nil {
		if !s.runNextEvent(endTime) {
			return
		}
	}
}

func (s *simulation) reportViolation(property Property, format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = &Violation{Property: property, Time: s.now, Detail: fmt.Sprintf(format, arguments...)}
		s.logf("%v", s.result.Violation)
	}
}

func (s *simulation) countEvent(name string) { s.result.Coverage[name]++ }

func (s *simulation) countEventIf(isReached bool, name string) {
	if isReached {
		s.countEvent(name)
	}
}

func (s *simulation) recordTrace(m *machine, parts ...[]byte) {
	s.trace.Write(binary.BigEndian.AppendUint64([]byte{byte(m.index)}, uint64(s.now)))
	for _, part := range parts {
		s.trace.Write(part)
	}
}

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

// drawItem returns a random element of items, or the zero value if there is none.
func drawItem[T any](s *simulation, items []T) (item T) {
	if len(items) > 0 {
		item = items[s.random.IntN(len(items))]
	}
	return item
}
