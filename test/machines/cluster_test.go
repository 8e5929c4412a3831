// Package machines follows docs/machines.md on real processes, under load and faults.
package machines

import (
	"context"
	"flag"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

const (
	machineCount = 3
	// hangTimeout only ends a step that makes no progress.
	hangTimeout = 4 * time.Minute
	// roundProcessorTime is what one cluster needs for a round. With less, the ledger holds lists back for minutes.
	roundProcessorTime = 450 * time.Millisecond
)

var (
	roundDuration  = flag.Duration("round", 0, "duration of a round; the default is 500 ms, or up to 1 s beside other load")
	executableFlag = flag.String("executable", "", "the meridian program, if it is built already")
	printsLogs     = flag.Bool("print-logs", false, "print the machines' logs after a success too")
	scaleOnce      sync.Once
)

// memberTest has a cluster whose member 0 has three machines. Member 1 is its counterparty.
type memberTest struct {
	testing.TB
	*devnet.Cluster
	// isIsolated[i] drops the datagrams from and to machine i.
	isIsolated [machineCount]atomic.Bool
	// addresses[i] is the setting machines of machine i.
	addresses [machineCount][]string
}

// newMemberTest starts no process.
func newMemberTest(t testing.TB) *memberTest {
	executable := *executableFlag
	if executable == "" {
		executable = testutil.BuildExecutable(t)
	}
	scaleOnce.Do(func() {
		if *roundDuration == 0 { // One cluster runs on each processor.
			*roundDuration = testutil.ScaleRoundDuration(t, 500*time.Millisecond, time.Duration(runtime.GOMAXPROCS(0))*roundProcessorTime)
		}
	})
	shape := devnet.DefaultShape()
	shape.MemberCount, shape.MachineCount, shape.Parameters = 3, machineCount, shape.Parameters.WithRoundDuration(*roundDuration)
	m := &memberTest{TB: t, Cluster: must.Get(devnet.Open(t.TempDir(), devnet.Options{Shape: shape, Executable: executable}))}
	t.Cleanup(func() {
		testutil.RequireSuccess(t, m.Close())
		for _, machine := range m.Machines {
			if testutil.CheckNoCrash(t, machine.LogFile); (t.Failed() || *printsLogs) && machine.GetPID() != 0 {
				t.Logf("%s:\n%s", machine.Name, testutil.ReadFile(t, machine.LogFile))
			}
		}
	})
	for index := range m.addresses {
		m.addresses[index] = slices.Clone(m.Addresses.MachineLinks)
	}
	return m
}

// insertRelays makes the machines reach each other through sockets of the test.
func (m *memberTest) insertRelays() {
	for from := range machineCount {
		for to := range machineCount {
			if from == to {
				continue
			}
			relay, destination := must.Get(net.ListenPacket("udp", "127.0.0.1:0")), must.Get(net.ResolveUDPAddr("udp", m.Addresses.MachineLinks[to]))
			m.Cleanup(func() { relay.Close() })
			m.addresses[from][to] = relay.LocalAddr().String()
			go func() {
				buffer := make([]byte, 2048)
				for size, _, err := relay.ReadFrom(buffer); err == nil; size, _, err = relay.ReadFrom(buffer) {
					if !m.isIsolated[from].Load() && !m.isIsolated[to].Load() {
						_, _ = relay.WriteTo(buffer[:size], destination) // The machine may be down.
					}
				}
			}()
		}
	}
}

func (m *memberTest) editSettings(index int, edit func(*config.MemberSettings)) {
	settings := must.Get(config.LoadMemberSettings(m.Machines[index].SettingsFile))
	edit(settings)
	m.requireSuccess(config.SaveSettings(m.Machines[index].SettingsFile, settings))
}

// setMachineCount writes the settings of the first count machines.
func (m *memberTest) setMachineCount(count int) {
	for index := range count {
		m.editSettings(index, func(s *config.MemberSettings) {
			if s.Machines, s.MachineIndex = m.addresses[index][:count], &index; count == 1 {
				s.Machines = nil
			}
		})
	}
}

func (m *memberTest) requireSuccess(err error) {
	m.Helper()
	testutil.RequireSuccess(m, err)
}

func (m *memberTest) waitUntil(description string, condition func(context.Context) bool) {
	m.Helper()
	ctx, cancel := context.WithTimeout(m.Context(), hangTimeout)
	defer cancel()
	startTime := time.Now()
	if err := m.ListProcesses().WaitUntil(ctx, func() bool { return condition(ctx) }); err != nil {
		m.logPendingRecords()
		m.Fatalf("wait until %s: %v", description, err)
	} else if duration := time.Since(startTime); duration > hangTimeout/10 {
		m.Logf("the wait until %s took %v, from %s on", description, duration, startTime.Format(time.TimeOnly))
	}
}

// logPendingRecords shows what each machine that answers has not finished.
func (m *memberTest) logPendingRecords() {
	ctx, cancel := context.WithTimeout(m.Context(), 10*time.Second)
	defer cancel()
	for _, machine := range m.Machines {
		reader := *machine.Client
		reader.AllowsStaleReads = true
		status, err := reader.GetStatus(ctx)
		m.Logf("%s has the role %s, height %d and %d queued requests; error %v", machine.Name, machine.GetRole(ctx), status.Height, status.QueuedCount, err)
		for _, state := range []client.State{client.StateQueued, client.StateSubmitted} {
			page, _ := reader.ReadOutbox(ctx, client.RecordQuery{Filter: client.RecordFilter{State: state}, Limit: 5})
			for _, record := range page.Records {
				m.Logf("%s is %s, with the reason %q: %.30q", record.ID, state, record.Reason, record.Body)
			}
		}
	}
}

// isTransient reports whether err is an answer of a node that is behind or has lost its leader, as it can on a saturated host.
func isTransient(err error) bool {
	code := client.GetStatusCode(err)
	return code == http.StatusServiceUnavailable || code == http.StatusInternalServerError && strings.Contains(err.Error(), "may still take effect")
}

// callUntilAnswered repeats call, which must be idempotent, while its error isTransient. Any other error ends the test.
func callUntilAnswered[T any](m *memberTest, description string, call func(context.Context) (T, error)) (result T) {
	m.Helper()
	var err error
	m.waitUntil(description, func(ctx context.Context) bool {
		if result, err = call(ctx); isTransient(err) {
			m.Logf("%s: %v", description, err)
		}
		return !isTransient(err)
	})
	if err != nil {
		m.Fatalf("%s: %v", description, err)
	}
	return result
}

// readAllRecords returns the records of all pages, which must have no omissions.
func (m *memberTest) readAllRecords(read func(ctx context.Context, cursor string) (client.RecordPage, error)) (records []client.Record) {
	m.Helper()
	for cursor := ""; ; {
		page := callUntilAnswered(m, "a page is read", func(ctx context.Context) (client.RecordPage, error) { return read(ctx, cursor) })
		if len(page.Omissions) > 0 {
			m.Errorf("a list has the omissions %+v", page.Omissions)
		}
		if records, cursor = append(records, page.Records...), page.Cursor; len(page.Records) == 0 {
			return records
		}
	}
}

func (m *memberTest) readInbox(node *devnet.Member) []client.Record {
	m.Helper()
	return m.readAllRecords(func(ctx context.Context, cursor string) (client.RecordPage, error) {
		return node.Client.ReadInbox(ctx, client.InboxQuery{After: cursor})
	})
}

func (m *memberTest) readOutbox(node *devnet.Member) []client.Record {
	m.Helper()
	return m.readAllRecords(func(ctx context.Context, cursor string) (client.RecordPage, error) {
		return node.Client.ReadOutbox(ctx, client.RecordQuery{After: cursor})
	})
}

// countLogLines returns how often the logs of the first count machines have text.
func (m *memberTest) countLogLines(count int, text string) (lineCount int) {
	for _, machine := range m.Machines[:count] {
		lineCount += strings.Count(testutil.ReadFile(m, machine.LogFile), text)
	}
	return lineCount
}

// waitForRoles returns the leader, once the first count machines have one and the others follow it.
func (m *memberTest) waitForRoles(count int) (leaderIndex int) {
	m.Helper()
	m.waitUntil("one machine leads and the others follow", func(ctx context.Context) bool {
		counts := map[client.Role]int{}
		for index, machine := range m.Machines[:count] {
			role := machine.GetRole(ctx)
			if counts[role]++; role == client.RoleLeader {
				leaderIndex = index
			}
		}
		return counts[client.RoleLeader] == 1 && counts[client.RoleFollower] == count-1
	})
	return leaderIndex
}

// copyDisk returns a copy of the data directory of a stopped machine.
func (m *memberTest) copyDisk(index int) string {
	path := filepath.Join(m.TempDir(), "data")
	m.requireSuccess(os.CopyFS(path, os.DirFS(m.Machines[index].DataDirectory)))
	return path
}

// replaceDisk restarts a machine with the directory at path, or with an empty one.
func (m *memberTest) replaceDisk(index int, path string) {
	machine := m.Machines[index]
	m.requireSuccess(machine.KillWithChildren())
	m.requireSuccess(os.RemoveAll(machine.DataDirectory))
	if path != "" {
		m.requireSuccess(os.Chmod(path, 0o700))
		m.requireSuccess(os.Rename(path, machine.DataDirectory))
	}
	m.requireSuccess(machine.Start())
}
