package machines

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

var documentSize = flag.Int("document-size", 60_000, "bytes of the document that is posted to a follower")

// maxTrialCount bounds the trials that a stall may excuse.
const maxTrialCount = 3

var serverStallPattern = regexp.MustCompile(`"kind":"(no_blocks|paused|excluded)"`)

func (m *memberTest) waitForRecord(status client.EntryStatus) (record client.Record) {
	m.Helper()
	m.waitUntil("member 1 has the record", func(ctx context.Context) bool {
		var err error
		record, err = m.Members[1].Client.GetRecord(ctx, status.ID)
		return err == nil
	})
	return record
}

func TestDocumentAndListOutliveTheLeaderAndAKeyRotation(t *testing.T) {
	t.Parallel()
	m := newMemberTest(t)
	m.startAllExcept()
	recipients, content, items := []string{m.Members[1].Name}, make([]byte, *documentSize), make([]client.Submission, 200)
	rand.Read(content)
	for index := range items {
		items[index] = client.Submission{Recipients: recipients, Payload: sealtest.GenerateEvent(index), IdempotencyKey: fmt.Sprint("item-", index)}
	}
	findFollower := func() *client.Client { return m.Machines[(m.waitForRoles(machineCount)+1)%machineCount].Client }
	var err error
	m.waitUntil("a follower answers a large upload", func(ctx context.Context) bool {
		// A machine that has just become the leader refuses the recipient, and so stores nothing.
		leaderCount := m.countLogLines(machineCount, newLeaderMessage)
		_, err = findFollower().SubmitDocument(ctx, client.Submission{Recipients: []string{"unknown"}}, client.File{Name: "large.pdf", Content: bytes.NewReader(make([]byte, 5<<20))})
		return !isTransient(err) && m.countLogLines(machineCount, newLeaderMessage) == leaderCount
	})
	testutil.RequireErrorContains(t, err, "post this body to the machine whose /readyz has the role leader")
	submitList := func(items []client.Submission) []client.EntryStatus {
		return callUntilAnswered(m, "a follower accepts a list", func(ctx context.Context) ([]client.EntryStatus, error) { return findFollower().SubmitBatch(ctx, items) })
	}
	startTime := time.Now()
	file := callUntilAnswered(m, "a follower accepts the document", func(ctx context.Context) (client.EntryStatus, error) {
		return findFollower().SubmitDocument(ctx, client.Submission{Recipients: recipients, IdempotencyKey: "bill"}, client.File{Name: "bill.pdf", Content: bytes.NewReader(content)})
	})
	t.Logf("the document is acknowledged after %v", time.Since(startTime))
	m.waitForRecord(submitList(items[:100])[0])
	m.replaceDisk(m.waitForRoles(machineCount), "")
	last := submitList(items[100:])[99]

	keyring := must.Get(config.LoadKeyring(m.Machines[0].KeyFile))
	m.requireSuccess(keyring.Rotate(must.Get(config.GenerateMemberKeyring(rand.Reader))))
	for _, machine := range m.Machines {
		m.requireSuccess(keyring.Save(machine.KeyFile))
		m.requireSuccess(machine.Stop())
		m.requireSuccess(machine.Start())
	}
	m.waitForRoles(machineCount)
	m.waitForRecord(last)
	record := m.waitForRecord(file)
	received := callUntilAnswered(m, "the document is read", func(ctx context.Context) (*bytes.Buffer, error) {
		output := new(bytes.Buffer)
		return output, m.Members[1].Client.WriteContent(ctx, output, record)
	})
	testutil.RequireEqual(t, "the document is intact", bytes.Equal(received.Bytes(), content), true)
	inbox := m.readInbox(m.Members[1])
	inbox = slices.DeleteFunc(inbox, func(r client.Record) bool { return r.ID == file.ID })
	isEqual := func(r client.Record, item client.Submission) bool { return bytes.Equal(r.Body, item.Payload) }
	testutil.RequireEqual(t, "the inbox has the list once and in order", slices.EqualFunc(inbox, items, isEqual), true)
}

func TestUnrelatedNodeBesideTwoMachinesStandsDown(t *testing.T) {
	t.Parallel()
	m := newMemberTest(t)
	m.setMachineCount(2)
	m.editSettings(2, func(s *config.MemberSettings) { s.Machines = nil })
	unrelated := m.Machines[2]
	m.startAllExcept(unrelated)
	saveRecord := func(machineIndex int) {
		submission := client.Submission{Recipients: []string{m.Members[1].Name}, Payload: []byte("record"), IdempotencyKey: rand.Text()}
		m.waitForRecord(callUntilAnswered(m, "a machine accepts a record", func(ctx context.Context) (client.EntryStatus, error) {
			return m.Machines[machineIndex].Client.Submit(ctx, submission)
		}))
	}
	// A stall of the leader or of the servers can change the servers' choice. Member 1 reports the latter.
	countStalls := func() int {
		return m.countLogLines(2, string(machines.CauseSilence)) + len(serverStallPattern.FindAllString(testutil.ReadFile(t, m.Members[1].LogFile), -1))
	}
	for trialCount := 1; ; trialCount++ {
		saveRecord(0) // While the ledger starts, the servers can change their choice too.
		stallCount := countStalls()
		leaderIndex := m.waitForRoles(2)
		m.requireSuccess(unrelated.Start())
		m.waitUntil("the unrelated node has its alarm", func(ctx context.Context) bool {
			health, err := unrelated.Client.GetHealth(ctx)
			return err == nil && slices.ContainsFunc(health.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == "duplicate_key" })
		})
		for index := range 4 {
			saveRecord(index % 2)
		}
		finalIndex, isWritable := m.waitForRoles(2), callUntilAnswered(m, "the health is read", unrelated.Client.GetHealth).IsWritable
		if finalIndex == leaderIndex && !isWritable {
			return
		}
		if countStalls() == stallCount || trialCount == maxTrialCount {
			t.Fatalf("trial %d: the leader is %d and the unrelated node's is_writable %t, expected %d and false", trialCount, finalIndex, isWritable, leaderIndex)
		}
		m.requireSuccess(unrelated.KillWithChildren())
	}
}
