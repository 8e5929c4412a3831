package machines

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

var documentSize = flag.Int("document-size", 60_000, "bytes of the document that is posted to a follower")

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
	leaderIndex, recipients := m.waitForRoles(machineCount), []string{m.Members[1].Name}
	follower, content, items := m.Machines[(leaderIndex+1)%machineCount].Client, make([]byte, *documentSize), make([]client.Submission, 200)
	rand.Read(content)
	for index := range items {
		items[index] = client.Submission{Recipients: recipients, Payload: sealtest.GenerateEvent(index)}
	}
	_, err := follower.SubmitDocument(t.Context(), client.Submission{Recipients: recipients}, client.File{Name: "large.pdf", Content: bytes.NewReader(make([]byte, 5<<20))})
	testutil.RequireErrorContains(t, err, "post this body to the machine whose /readyz has the role leader")
	startTime := time.Now()
	file := must.Get(follower.SubmitDocument(t.Context(), client.Submission{Recipients: recipients}, client.File{Name: "bill.pdf", Content: bytes.NewReader(content)}))
	t.Logf("the document is acknowledged after %v", time.Since(startTime))
	m.waitForRecord(must.Get(follower.SubmitBatch(t.Context(), items[:100]))[0])
	m.replaceDisk(leaderIndex, "")
	m.waitForRoles(machineCount)
	last := must.Get(follower.SubmitBatch(t.Context(), items[100:]))[99]

	keyring := must.Get(config.LoadKeyring(m.Machines[0].KeyFile))
	m.requireSuccess(keyring.Rotate(must.Get(config.GenerateMemberKeyring(rand.Reader))))
	for _, machine := range m.Machines {
		m.requireSuccess(keyring.Save(machine.KeyFile))
		m.requireSuccess(machine.Stop())
		m.requireSuccess(machine.Start())
	}
	m.waitForRoles(machineCount)
	m.waitForRecord(last)
	var received bytes.Buffer
	m.requireSuccess(m.Members[1].Client.WriteContent(t.Context(), &received, m.waitForRecord(file)))
	testutil.RequireEqual(t, "the document is intact", bytes.Equal(received.Bytes(), content), true)
	inbox := readAllRecords(t, func(cursor string) (client.RecordPage, error) {
		return m.Members[1].Client.ReadInbox(t.Context(), client.InboxQuery{After: cursor})
	})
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
	leaderIndex := m.waitForRoles(2)
	m.requireSuccess(unrelated.Start())
	m.waitUntil("the unrelated node has its alarm", func(ctx context.Context) bool {
		health, err := unrelated.Client.GetHealth(ctx)
		return err == nil && slices.ContainsFunc(health.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == "duplicate_key" })
	})
	for index := range 4 {
		submission := client.Submission{Recipients: []string{m.Members[1].Name}, Payload: fmt.Append(nil, "record ", index)}
		m.waitForRecord(must.Get(m.Machines[index%2].Client.Submit(t.Context(), submission)))
	}
	testutil.RequireEqual(t, "leader", m.waitForRoles(2), leaderIndex)
	testutil.RequireEqual(t, "the unrelated node is writable", must.Get(unrelated.Client.GetHealth(t.Context())).IsWritable, false)
}
