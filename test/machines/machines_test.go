package machines

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/internal/catchuptest"
)

const newLeaderMessage, sessionEndMessage = "the member has a new leader", "the session with another machine has ended"

func (m *memberTest) startAllExcept(stopped ...*devnet.Member) {
	for _, process := range m.ListProcesses() {
		if !process.IsRunning() && !slices.ContainsFunc(stopped, func(machine *devnet.Member) bool { return machine.Process == process }) {
			m.requireSuccess(process.Start())
		}
	}
	ctx, cancel := context.WithTimeout(m.Context(), hangTimeout)
	defer cancel()
	m.requireSuccess(m.WaitUntilReady(ctx))
}

func (m *memberTest) getReadiness(ctx context.Context, index int) (statusCode int, body string) {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, m.Machines[index].APIURL+"/readyz", nil)))
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, strings.TrimSpace(string(data))
}

// waitForReadiness returns the leader, once the readiness probe of every machine has the role that its health has.
func (m *memberTest) waitForReadiness() (leaderIndex int) {
	m.Helper()
	m.waitUntil("all machines are ready", func(ctx context.Context) bool {
		leaderIndex = m.waitForRoles(machineCount)
		for index := range machineCount {
			expected := map[bool]string{true: `{"role":"leader"}`, false: `{"role":"follower"}`}[index == leaderIndex]
			if _, body := m.getReadiness(ctx, index); body != expected {
				return false
			}
		}
		return true
	})
	return leaderIndex
}

// leaderFault interrupts the leader, and returns the repair.
type leaderFault struct {
	name   string
	inject func(m *memberTest, index int) (repair func())
}

var leaderFaults = []leaderFault{
	{"kill", func(m *memberTest, index int) func() {
		m.requireSuccess(m.Machines[index].KillWithChildren())
		return func() { m.requireSuccess(m.Machines[index].Start()) }
	}},
	{"freeze", func(m *memberTest, index int) func() {
		m.requireSuccess(m.Machines[index].Pause())
		return func() { m.requireSuccess(m.Machines[index].Resume()) }
	}},
	{"partition", func(m *memberTest, index int) func() {
		m.isIsolated[index].Store(true)
		return func() { m.isIsolated[index].Store(false) }
	}},
	{"lost disk", func(m *memberTest, index int) func() {
		m.requireSuccess(m.Machines[index].KillWithChildren())
		return func() { m.replaceDisk(index, "") }
	}},
}

// privateHalfFaults leave the leader's public process running, so that the servers see nothing.
var privateHalfFaults = []leaderFault{
	{"hung private process", func(m *memberTest, index int) func() {
		// Private load can cause the same, so the servers must see no failover. The duration exceeds the heartbeat's timeout.
		const hangDuration = 15 * time.Second
		privatePID, leaderCount := m.Machines[index].ListPIDs()[1], m.countLogLines(machineCount, newLeaderMessage)
		m.requireSuccess(syscall.Kill(privatePID, syscall.SIGSTOP))
		time.Sleep(hangDuration)
		newLeaderCount := m.countLogLines(machineCount, newLeaderMessage) - leaderCount
		m.requireSuccess(syscall.Kill(privatePID, syscall.SIGCONT))
		testutil.RequireEqual(m, "log lines about a new leader during the hang", newLeaderCount, 0)
		return func() {}
	}},
	{"failing disk", func(m *memberTest, index int) func() {
		path := m.Machines[index].DataDirectory
		m.requireSuccess(os.Rename(path, path+".moved"))
		return func() {
			m.waitUntil("the failed machine names the cause", func(ctx context.Context) bool {
				health, err := m.Machines[index].Client.GetHealth(ctx)
				return err == nil && slices.ContainsFunc(health.Alarms, func(a client.Alarm) bool { return strings.Contains(a.Message, "has left the others") })
			})
			m.replaceDisk(index, "")
		}
	}},
}

// applyFault returns the time from the fault until member 1 has a record that is then posted to another machine.
func (w *workload) applyFault(fault leaderFault) time.Duration {
	w.Helper()
	w.waitForRoles(machineCount)
	w.waitForFlow(time.Now())
	leaderIndex, faultTime := w.waitForRoles(machineCount), time.Now()
	repair := fault.inject(w.memberTest, leaderIndex)
	defer repair()
	probe := client.Submission{Recipients: []string{w.Members[1].Name}, Payload: fmt.Append(nil, "probe at ", faultTime), IdempotencyKey: fmt.Sprint(faultTime.UnixNano())}
	var status client.EntryStatus
	w.waitUntil("another machine accepts a record", func(ctx context.Context) (isAccepted bool) {
		var err error
		status, err = w.Machines[(leaderIndex+1)%machineCount].Client.Submit(ctx, probe)
		return err == nil
	})
	acceptDuration, receiveTime := time.Since(faultTime), time.Time{}
	w.waitUntil("the record arrives", func(context.Context) bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		receiveTime = w.receiveTimes[status.ID]
		return !receiveTime.IsZero()
	})
	w.Logf("%s of machine %d: accepted after %.2f s, received after %.2f s", fault.name, leaderIndex, acceptDuration.Seconds(), receiveTime.Sub(faultTime).Seconds())
	return receiveTime.Sub(faultTime)
}

func TestMemberOutlivesEachOfItsMachines(t *testing.T) {
	t.Parallel()
	m := newMemberTest(t)
	m.insertRelays()
	m.setMachineCount(1)
	m.startAllExcept(m.Machines[1:]...)
	w := m.startWorkload()
	w.waitForFlow(time.Now())

	t.Log("two empty machines join a member that has records")
	m.requireSuccess(m.Machines[0].Stop())
	m.setMachineCount(machineCount)
	m.startAllExcept()
	leaderIndex := m.waitForReadiness()
	w.waitForFlow(time.Now())
	w.waitForConfirmations() // The old disk has a cancellation and a cursor.
	followerIndex := (leaderIndex + 1) % machineCount
	m.requireSuccess(m.Machines[followerIndex].KillWithChildren())
	oldDisk := m.copyDisk(followerIndex)
	m.requireSuccess(m.Machines[followerIndex].Start())

	for _, fault := range leaderFaults {
		w.applyFault(fault)
	}

	t.Log("a machine returns with an old disk, and then all are killed at once")
	m.waitForRoles(machineCount)
	m.replaceDisk(followerIndex, oldDisk)
	m.waitForRoles(machineCount)
	w.waitForFlow(time.Now())
	for _, machine := range m.Machines {
		m.requireSuccess(machine.Kill())
	}
	m.startAllExcept()
	sessionEndCount := m.countLogLines(machineCount, sessionEndMessage)
	w.waitForFlow(time.Now())
	w.stopClients()
	m.waitForRoles(machineCount)
	w.checkRecords(machineCount)
	for _, machine := range m.Machines {
		m.waitUntil("the alarms of a stall have ended", func(context.Context) bool {
			alarms := slices.DeleteFunc(callUntilAnswered(m, "the health is read", machine.Client.GetHealth).Alarms, func(alarm client.Alarm) bool {
				return alarm.Kind != "duplicate_key" && alarm.Kind != "replication" && alarm.Kind != "outbox"
			})
			// A saturated host can stall a machine for longer than a session's timeout. Only the count of leaders then stays an alarm.
			hasStalled := m.countLogLines(machineCount, sessionEndMessage) > sessionEndCount
			if len(alarms) > 0 && !hasStalled || slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return alarm.Kind == "outbox" }) {
				t.Fatalf("%s has the alarms %+v", machine.Name, alarms)
			}
			return !slices.ContainsFunc(alarms, func(alarm client.Alarm) bool { return !strings.Contains(alarm.Message, "leaders within") })
		})
	}
}

func TestOnlyErrorsOfAPrivateHalfReplaceItsLeader(t *testing.T) {
	testutil.SkipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("a member has a private process only on Linux")
	}
	t.Parallel()
	m := newMemberTest(t)
	m.startAllExcept()
	w := m.startWorkload()
	for _, fault := range privateHalfFaults {
		w.applyFault(fault)
	}
	w.waitForConfirmations()
	w.stopClients()
	m.waitForRoles(machineCount)
	w.checkRecords(machineCount)
}

func TestSurvivorOfTwoMachinesRefusesAndSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	m := newMemberTest(t)
	m.setMachineCount(2)
	for index := range 2 {
		m.editSettings(index, func(s *config.MemberSettings) { s.PrivateMachineLink = true })
	}
	m.startAllExcept(m.Machines[2])
	m.waitForRoles(2)
	w := m.startWorkload()
	w.waitForFlow(time.Now())
	w.waitForConfirmations()
	leaderCount := m.countLogLines(2, newLeaderMessage)
	leaderIndex := m.waitForRoles(2)
	m.requireSuccess(m.Machines[leaderIndex].KillWithChildren())
	mayHaveLed := m.countLogLines(2, newLeaderMessage) > leaderCount
	w.stopClients()

	m.Machines[0], m.Machines[1] = m.Machines[1-leaderIndex], m.Machines[leaderIndex]
	m.Members[0] = m.Machines[0]
	survivor, submission := m.Machines[0], client.Submission{Recipients: []string{m.Members[1].Name}, Payload: []byte("on one machine")}
	m.waitUntil("the survivor leads", func(ctx context.Context) bool {
		// A machine that took over before the kill needs its session's timeout to notice it.
		_, body := m.getReadiness(ctx, 0)
		return survivor.GetRole(ctx) == client.RoleLeader && (!mayHaveLed || strings.Contains(body, "cannot acknowledge"))
	})
	catchuptest.WrapClient(survivor.Client) // A node that is behind gives that cause first.
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	_, err := survivor.Client.Submit(ctx, submission)
	testutil.RequireEqual(t, "status of a submission", client.GetStatusCode(err), http.StatusServiceUnavailable)
	testutil.RequireErrorContains(t, err, "remove that setting on the last one")
	code, _ := m.getReadiness(t.Context(), 0)
	testutil.RequireEqual(t, "status of the readiness probe", code, http.StatusServiceUnavailable)
	m.waitUntil("the survivor has sent the acknowledged records", func(context.Context) bool { return !w.hasUnsentRecord(m.readOutbox(survivor)) })

	m.requireSuccess(survivor.Stop())
	m.setMachineCount(1)
	m.startAllExcept(m.Machines[1:]...)
	// It has no idempotency key, so a second copy would show that a refused request was stored.
	callUntilAnswered(m, "the survivor accepts a record", func(ctx context.Context) (client.EntryStatus, error) { return survivor.Client.Submit(ctx, submission) })
	w.checkRecords(1)
}
