package machines

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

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

func (m *memberTest) getReadiness(index int) (statusCode int, body string) {
	response, err := http.Get(m.Machines[index].APIURL + "/readyz")
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, strings.TrimSpace(string(must.Get(io.ReadAll(response.Body))))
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
	leaderIndex := m.waitForRoles(machineCount)
	for index := range machineCount {
		expected := map[bool]string{true: `{"role":"leader"}`, false: `{"role":"follower"}`}[index == leaderIndex]
		m.waitUntil("a machine is ready", func(context.Context) bool {
			_, body := m.getReadiness(index)
			return body == expected
		})
	}
	w.waitForFlow(time.Now())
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
	w.waitForFlow(time.Now())
	w.stopClients()
	m.waitForRoles(machineCount)
	w.checkRecords(machineCount)
	for _, machine := range m.Machines {
		for _, alarm := range must.Get(machine.Client.GetHealth(t.Context())).Alarms {
			if alarm.Kind == "duplicate_key" || alarm.Kind == "replication" || alarm.Kind == "outbox" {
				t.Errorf("%s has the alarm %+v", machine.Name, alarm)
			}
		}
	}
}

func TestSurvivorOfTwoMachinesRefusesAndSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	m := newMemberTest(t)
	m.setMachineCount(2)
	for index := range 2 {
		m.editSettings(index, func(s *config.MemberSettings) { s.PrivateMachineLink = true })
	}
	m.startAllExcept(m.Machines[2])
	leaderIndex := m.waitForRoles(2)
	w := m.startWorkload()
	w.waitForFlow(time.Now())
	m.waitUntil("a cancellation is confirmed", func(context.Context) bool { return w.hasCancellation() })
	m.requireSuccess(m.Machines[leaderIndex].KillWithChildren())
	w.stopClients()

	m.Machines[0], m.Machines[1] = m.Machines[1-leaderIndex], m.Machines[leaderIndex]
	m.Members[0] = m.Machines[0]
	survivor, submission := m.Machines[0], client.Submission{Recipients: []string{m.Members[1].Name}, Payload: []byte("on one machine")}
	m.waitUntil("the survivor leads", func(ctx context.Context) bool { return survivor.GetRole(ctx) == client.RoleLeader })
	_, err := survivor.Client.Submit(t.Context(), submission)
	testutil.RequireEqual(t, "status of a submission", getStatusCode(err), http.StatusServiceUnavailable)
	testutil.RequireErrorContains(t, err, "remove that setting on the last one")
	code, _ := m.getReadiness(0)
	testutil.RequireEqual(t, "status of the readiness probe", code, http.StatusServiceUnavailable)
	m.waitUntil("the survivor has sent the acknowledged records", func(ctx context.Context) bool {
		page, err := survivor.Client.ReadOutbox(ctx, client.RecordQuery{})
		return err == nil && !w.hasUnsentRecord(page.Records)
	})

	m.requireSuccess(survivor.Stop())
	m.setMachineCount(1)
	m.startAllExcept(m.Machines[1:]...)
	_, err = survivor.Client.Submit(t.Context(), submission)
	m.requireSuccess(err)
	w.checkRecords(1)
}
