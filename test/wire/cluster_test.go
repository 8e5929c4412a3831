//go:build linux

package wire

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/ledger"
)

const (
	// minRoundDuration exceeds TCP's minimum retransmission timeout of 200 ms, so the
	// kernel treats a connection as idle between rounds, as it does in production.
	minRoundDuration = 250 * time.Millisecond
	// roundProcessorTime is what a round of the short scenarios needs, with room for the private processes.
	// Those have a lower priority, and starve while the rounds saturate the processors.
	roundProcessorTime = 2 * time.Second
	readyTimeout       = 3 * time.Minute
)

// roundDuration is set by TestWire before its first cluster starts.
var roundDuration = minRoundDuration

// testbed is a cluster whose members 2k and 2k+1 form a pair in every trial. With
// an odd count, the last member takes part in no trial.
type testbed struct {
	*devnet.Cluster
	// Members send phaseStep apart, the last one first. The observer knows this.
	phaseStep  time.Duration
	t          *testing.T
	executable string
	capture    *leakcheck.Capture
	sizes      *sizeChecker
	groups     map[netip.AddrPort]uint8
	trialCount int
	subjects   []*subject // of the latest trial
	results    []result
	// hadRefusal is true once a member has answered 503 for being behind.
	hadRefusal bool
}

// result is a pair and the evidence that its active member did write.
type result struct {
	leakcheck.Pair
	scenario                                                              string
	attemptCount, collisionCount, refusalCount, searchCount, catchUpCount int
	// regularCounts are the active and the idle rounds with exactly the expected bytes.
	regularCounts [2]int
}

func getSourceAddress(member int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 1, byte(member + 1)})
}

// usesDatagrams selects every second pair, and the unpaired member of checkPlantedDelayShort.
func usesDatagrams(member int) bool { return member/2%2 == 0 }

func newParameters(sendWindow time.Duration, hasSmallTable bool) ledger.Parameters {
	parameters := ledger.DefaultParameters().WithRosterSize(8).WithRoundDuration(roundDuration)
	parameters.SendWindow, parameters.SubmissionDeadline = sendWindow, roundDuration*4/5
	if hasSmallTable {
		parameters.CellCount, parameters.RoundCapacity = 16, 24
	}
	return parameters
}

// openTestbed starts the capture and no process.
func openTestbed(t *testing.T, executable string, memberCount int, parameters ledger.Parameters) *testbed {
	cluster, err := devnet.Open(t.TempDir(), devnet.Options{Executable: executable, Shape: devnet.Shape{MemberCount: memberCount, ReplicaCount: 3, Parameters: parameters}})
	testutil.RequireSuccess(t, err)
	for _, member := range cluster.Members {
		t.Cleanup(func() { testutil.CheckNoCrash(t, member.LogFile) })
	}
	t.Cleanup(func() { testutil.RequireSuccess(t, cluster.Close()) })
	b := &testbed{Cluster: cluster, t: t, executable: executable, sizes: newSizeChecker(cluster.Genesis), groups: map[netip.AddrPort]uint8{}}
	var ports []uint16
	for _, server := range cluster.Servers {
		address := netip.MustParseAddrPort(server.Addresses.Listen)
		b.groups[address], ports = server.ID.Group, append(ports, address.Port())
	}
	memberAddresses := netip.PrefixFrom(getSourceAddress(0), 24)
	b.capture, err = leakcheck.StartCapture("lo", ports, func(flow leakcheck.Flow) bool { return memberAddresses.Contains(flow.Client.Addr()) })
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { testutil.RequireSuccess(t, b.capture.Close()) })
	for _, member := range b.Members {
		member.Environment = []string{sourceAddressVariable + "=" + getSourceAddress(member.Index).String()}
		if usesDatagrams(member.Index) {
			member.Environment = append(member.Environment, datagramVariable+"=1")
		}
	}
	return b
}

func (b *testbed) getSendPhase(member *devnet.Member) time.Duration {
	return time.Duration(len(b.Members)-member.Index) * b.phaseStep
}

// selectCPU returns the CPU at index, cyclically, of those that this process may use.
func selectCPU(index int) (int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus[index%len(cpus)], nil
}

// resetSubject gives a member an empty outbox and its workload's settings, so that
// nothing carries over from the previous trial. Only a steady outbox drains by itself.
func (b *testbed) resetSubject(s *subject) error {
	if len(b.subjects) > 0 && b.subjects[s.Index].workload == steadyWorkload && s.workload == steadyWorkload {
		return waitUntilDrained(b.t, s.Member)
	}
	settings, loadErr := config.LoadMemberSettings(s.SettingsFile)
	cpu, cpuErr := selectCPU(s.Index)
	if err := errors.Join(loadErr, cpuErr, s.GetFailure(), s.KillWithChildren()); err != nil {
		return err
	}
	settings.MaxQueuedEntries = s.maxQueuedEntries
	if s.Command = nil; s.isOneCore {
		s.Command = []string{"env", "GOMAXPROCS=1", "taskset", "--cpu-list", strconv.Itoa(cpu)}
	}
	s.Command = append(s.Command, b.executable, "member", "--config", s.SettingsFile)
	return errors.Join(config.SaveSettings(s.SettingsFile, settings), os.RemoveAll(filepath.Join(s.DataDirectory, "outbox")), s.Start())
}

func waitUntilDrained(t *testing.T, member *devnet.Member) error {
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	return devnet.WaitUntil(ctx, func() bool {
		status, err := member.Client.GetStatus(ctx)
		return err == nil && status.QueuedCount == 0
	})
}

// waitUntilWritable also waits for the ledger copies. A member writes as soon as its tip is current, but
// answers a search with 503 until it has fetched the blocks that it missed at its start.
func (b *testbed) waitUntilWritable() {
	ctx, cancel := context.WithTimeout(b.t.Context(), readyTimeout)
	defer cancel()
	for _, member := range b.Members {
		testutil.RequireSuccess(b.t, b.ListProcesses().WaitUntil(ctx, func() bool {
			health, err := member.Client.GetHealth(ctx)
			return err == nil && health.IsWritable && health.IsCaughtUp
		}))
	}
}

// prepareSubjects rotates workloads over the pairs and draws each pair's active member.
func (b *testbed) prepareSubjects(workloads []workload) (subjects []*subject) {
	var tasks errgroup.Group
	for pair := range len(b.Members) / 2 {
		activeSide := rand.IntN(2)
		for side := range 2 {
			s := &subject{Member: b.Members[2*pair+side], workload: workloads[(pair+b.trialCount)%len(workloads)], isActive: side == activeSide}
			subjects, s.initialRepairCount = append(subjects, s), b.countRepairs(s.Member)
			tasks.Go(func() error { return b.resetSubject(s) })
		}
	}
	testutil.RequireSuccess(b.t, tasks.Wait())
	testutil.RequireSuccess(b.t, b.Start())
	b.waitUntilWritable()
	b.subjects = subjects
	return subjects
}

// runTrial observes every pair for roundCount rounds, or until the events of its workloads have
// occurred if that takes longer. It appends to b.results.
func (b *testbed) runTrial(workloads []workload, f fault, roundCount int) {
	subjects, configuration := b.prepareSubjects(workloads), b.Genesis.Configuration
	schedule := leakcheck.Schedule{Start: configuration.RoundStart(configuration.RoundAt(time.Now()) + 2), RoundDuration: roundDuration, RoundCount: roundCount}
	ctx, cancel := context.WithCancel(b.t.Context())
	defer cancel()
	var clients, tasks errgroup.Group
	for pair := range slices.Chunk(subjects, 2) {
		crashRound := 1 + 3*rand.Float64()
		for _, s := range pair {
			if s.isActive {
				s.startClients(ctx, &clients)
			}
			if s.outageRounds > 0 {
				tasks.Go(func() error { return b.crashSubject(s, schedule, crashRound) })
			}
		}
	}
	group := uint8(rand.IntN(ledger.GroupCount))
	for index := range uint8(f.replicaCount) {
		tasks.Go(func() error {
			return crashRepeatedly(b.GetServer(ledger.ServerID{Group: group, Index: index}).Process, schedule, 1+rand.Float64(), 5, nil)
		})
	}
	tasks.Go(b.waitForClientEvents)
	eventErr := tasks.Wait()
	schedule.RoundCount = max(roundCount, int(time.Since(schedule.Start)/roundDuration)+1)
	time.Sleep(time.Until(schedule.GetTime(float64(schedule.RoundCount))))
	cancel()
	if err := errors.Join(eventErr, clients.Wait()); err != nil {
		b.t.Errorf("trial %d with fault %q: %v", b.trialCount, f.name, err)
	}
	b.checkRefusals(f)
	b.collectResults(subjects, f, schedule)
	b.trialCount++
}

func (b *testbed) collectResults(subjects []*subject, f fault, schedule leakcheck.Schedule) {
	packets, err := b.capture.TakePackets()
	testutil.RequireSuccess(b.t, err)
	memberPackets := map[netip.Addr][]leakcheck.Packet{}
	for _, packet := range packets {
		memberPackets[packet.Client.Addr()] = append(memberPackets[packet.Client.Addr()], packet)
	}
	for pair := range slices.Chunk(subjects, 2) {
		r := result{scenario: pair[0].name}
		if r.Unit = pair[0].Index; f != noFault && !pair[0].isOneCore {
			r.scenario = f.name
		}
		for _, s := range pair {
			packets := memberPackets[getSourceAddress(s.Index)]
			memberSchedule := schedule
			memberSchedule.Start = schedule.Start.Add(b.getSendPhase(s.Member))
			period := leakcheck.Period{Member: s.Index, Samples: leakcheck.ExtractSamples(packets, b.groups, memberSchedule)}
			regularCount := b.sizes.countRegularRounds(period.Samples, usesDatagrams(s.Index))
			parts, err := b.sizes.checkFrameSizes(packets)
			if err := errors.Join(err, checkFrameCounts(parts, memberSchedule, b.countRepairs(s.Member)-s.initialRepairCount)); err != nil {
				b.t.Errorf("%s in scenario %q, active %t: %v", s.Name, r.scenario, s.isActive, err)
			}
			if s.isActive {
				r.Active, r.regularCounts[0] = period, regularCount
				if s.needsCatchUp {
					r.catchUpCount = b.sizes.countCatchUpConnections(packets, schedule.Start)
				}
				b.countAttempts(s, &r)
			} else {
				r.Idle, r.regularCounts[1] = period, regularCount
			}
		}
		b.results = append(b.results, r)
	}
}

func (b *testbed) countRepairs(member *devnet.Member) int {
	log, _ := os.ReadFile(member.LogFile) // A member that has never run has no log.
	return bytes.Count(log, []byte(repairMarker))
}

func (b *testbed) countAttempts(s *subject, r *result) {
	r.refusalCount, r.searchCount = int(s.refusalCount.Load()), int(s.searchCount.Load())
	var lastErr error
	if err := b.waitForEvent("the entry statuses of "+s.Name, func(ctx context.Context) bool {
		var err error
		if r.attemptCount, r.collisionCount, err = s.countAttempts(ctx); ctx.Err() == nil {
			lastErr = err
		}
		return err == nil
	}); err != nil {
		b.t.Fatal(errors.Join(err, lastErr))
	}
}
