package bench

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newCorrectRecordRun is newCorrectRun with sealed records, which all go to member 1 and
// reach its inbox 100 ms after they are saved.
func newCorrectRecordRun() (*workload, *result, *ledger.Configuration) {
	w, r := newCorrectRun()
	w.apiMembers, w.realMembers, w.recipients = []int{0, 1}, []int{0, 1}, []int{1, 1, 1}
	configuration := ledger.Configuration{StartTime: testOrigin, StartRound: 1, Parameters: testConfiguration.Parameters}
	configuration.Members = []ledger.Member{{Name: "first"}, {Name: "second"}}
	for index, entry := range w.arrivals {
		record := &r.Submissions[index]
		record.EntryIDs, record.ID = []ledger.Hash{record.ID}, ledger.Hash{2, byte(index)}
		r.Ledgers[0].Blocks[index].Entries[0].PayloadHash = ledger.Hash{}
		r.Members[1].Inbox = append(r.Members[1].Inbox, receivedRecord{
			record.ID, configuration.Members[entry.author].Name, hashPayload(w.generatePayload(index)), record.Position.Height, record.SavedOffset + 100*time.Millisecond,
		})
	}
	return w, r, &configuration
}

func markQueued(record *entryOutcome) {
	*record = entryOutcome{Index: record.Index, ID: record.ID, QueuedOffset: 9 * time.Second}
}

func TestCheckerDetectsEachViolationOfARecord(t *testing.T) {
	wrongRecord := Violations{Misdelivered: 1, Undelivered: 1}
	for name, test := range map[string]struct {
		modify   func(r *result, inbox []receivedRecord)
		expected Violations
	}{
		"correct":    {func(*result, []receivedRecord) {}, Violations{}},
		"lost entry": {func(r *result, _ []receivedRecord) { r.Submissions[0].EntryIDs[0][9]++ }, Violations{Lost: 1}},
		"neither saved nor queued": {func(r *result, inbox []receivedRecord) {
			r.Submissions[0].Position, r.Members[1].Inbox = position{}, inbox[1:]
		}, Violations{Lost: 1, Undelivered: 1}},
		"queued, and its successors are held": {func(r *result, inbox []receivedRecord) {
			markQueued(&r.Submissions[0])
			r.Members[1].Inbox = inbox[3:]
		}, Violations{Queued: 1}},
		"queued, and another author's record is missing": {func(r *result, _ []receivedRecord) {
			markQueued(&r.Submissions[0])
			r.Members[1].Inbox = nil
		}, Violations{Queued: 1, Undelivered: 1}},
		"delivered before a queued predecessor": {func(r *result, inbox []receivedRecord) {
			markQueued(&r.Submissions[1])
			r.Members[1].Inbox = slices.Delete(inbox, 1, 2)
		}, Violations{Queued: 1, Misordered: 1}},
		"repeated entry": {func(r *result, _ []receivedRecord) {
			r.Ledgers[0].Blocks[0].Entries = slices.Repeat(r.Ledgers[0].Blocks[0].Entries, 2)
		}, Violations{Duplicated: 1}},
		"wrong position": {func(r *result, _ []receivedRecord) { r.Submissions[1].Position.Index++ }, Violations{Misreported: 1}},
		"packed":         {func(r *result, _ []receivedRecord) { r.Submissions[1].EntryIDs = nil }, Violations{}},
		"packed at no position": {func(r *result, _ []receivedRecord) {
			r.Submissions[1].EntryIDs, r.Submissions[1].Position.Index = nil, 1
		}, Violations{Misreported: 1}},
		"not delivered": {func(r *result, inbox []receivedRecord) { r.Members[1].Inbox = inbox[1:] }, Violations{Undelivered: 1}},
		"inbox lags": {func(r *result, inbox []receivedRecord) {
			r.Members[1].Inbox, r.Members[1].IsInboxLagging = inbox[:1], true
		}, Violations{LaggingMembers: 1}},
		"no answer":       {func(r *result, _ []receivedRecord) { r.Submissions[3] = entryOutcome{Index: 3} }, Violations{Unsubmitted: 1, Unchecked: 1}},
		"delivered twice": {func(r *result, inbox []receivedRecord) { r.Members[1].Inbox = slices.Concat(inbox, inbox[:1]) }, Violations{Duplicated: 1}},
		"wrong recipient": {func(r *result, inbox []receivedRecord) { r.Members[0].Inbox = inbox[:1] }, Violations{Misdelivered: 1}},
		"wrong order":     {func(_ *result, inbox []receivedRecord) { slices.Reverse(inbox[1:3]) }, Violations{Misordered: 1}},
		"authors swap":    {func(_ *result, inbox []receivedRecord) { slices.Reverse(inbox[2:]) }, Violations{}},
		"wrong author":    {func(_ *result, inbox []receivedRecord) { inbox[0].Author = "second" }, wrongRecord},
		"wrong body":      {func(_ *result, inbox []receivedRecord) { inbox[0].BodyHash[0]++ }, wrongRecord},
		"wrong ID":        {func(_ *result, inbox []receivedRecord) { inbox[0].ID[9]++ }, wrongRecord},
		"wrong height":    {func(_ *result, inbox []receivedRecord) { inbox[0].Height++ }, wrongRecord},
	} {
		t.Run(name, func(t *testing.T) {
			w, r, configuration := newCorrectRecordRun()
			test.modify(r, r.Members[1].Inbox)
			verdict, _ := checkRun(w, r, configuration.Members)
			testutil.RequireEqual(t, "violations", verdict.Violations, test.expected)
		})
	}
}

func TestRecordsUnderDifferentKeysMayArriveInAnyOrder(t *testing.T) {
	w, r, configuration := newCorrectRecordRun()
	w.plan.HasKeyPerRecord = true
	slices.Reverse(r.Members[1].Inbox)
	verdict, _ := checkRun(w, r, configuration.Members)
	testutil.RequireEqual(t, "violations", verdict.Violations, Violations{})
}

func TestLatenciesIncludeQueuedRecordsAndExcludeTheList(t *testing.T) {
	w, r, configuration := newCorrectRecordRun()
	w.plan.ListSize, w.arrivals[0].isListed = 1, true
	r.Submissions[0].SavedOffset, r.Members[1].Inbox[0].Offset = 7*time.Second, 8*time.Second
	markQueued(&r.Submissions[3])
	r.Members[1].Inbox = r.Members[1].Inbox[:3]
	report, err := newReport(configuration, w, r, nil, Window{})
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "p50 and p99", [2]float64{report.LatencyP50, report.LatencyP99}, [2]float64{1250, 6000})
	testutil.RequireEqual(t, "p50 and p99 of the delivery", [2]float64{report.DeliveryP50, report.DeliveryP99}, [2]float64{1350, 6000})
	testutil.RequireEqual(t, "list", *report.List, ListReport{Size: 1, Saved: 1, SavedDuration: 7000, DeliveredDuration: 8000})
}

func TestPortWorkload(t *testing.T) {
	plan := Plan{Seed: 1, Duration: 100 * time.Second, APIMemberCount: 1, ShipperCount: 300, PortRate: 20, ListSize: 1000}
	w, shippers := newWorkload(plan, 400, testOrigin), make(map[int]bool)
	for index, entry := range w.arrivals {
		body, recipients := w.generatePayload(index), w.listRecipients(index)
		if !json.Valid(body) || len(body) < 850 || len(body) > 950 {
			t.Fatalf("body has %d bytes, expected a JSON event of about 900: %s", len(body), body)
		}
		recipients = slices.DeleteFunc(recipients, func(member int) bool { return slices.Contains(w.recipients[:firstShipperRank], member) })
		if entry.author != w.apiMembers[0] || entry.isListed != (index < plan.ListSize) || len(recipients) != 1 {
			t.Fatalf("arrival %d is %+v with the shippers %v, expected a record of the port to one shipper", index, entry, recipients)
		}
		shippers[recipients[0]] = true
	}
	if liveCount := len(w.arrivals) - plan.ListSize; liveCount < 1900 || liveCount > 2100 || len(shippers) != 300 || len(w.realMembers) != 5 {
		t.Errorf("workload has %d live records, %d shippers and %d real members, expected about 2000, 300 and 5", liveCount, len(shippers), len(w.realMembers))
	}
}

func TestRealMembersExcludeTheCheckers(t *testing.T) {
	for memberCount := 3; memberCount < 20; memberCount++ {
		plan := DefaultPlan()
		plan.Seed, plan.APIMemberCount = uint64(memberCount), plan.GetDefaultAPIMemberCount(memberCount)
		testutil.RequireSuccess(t, plan.Validate(memberCount))
		w := newWorkload(plan, memberCount, testOrigin)
		if w.isRealMember(0) || w.isRealMember(memberCount-1) || len(w.realMembers) != min(memberCount-2, 14) || len(w.listRecipients(0)) == 0 {
			t.Errorf("a roster of %d has the real members %v and the recipients %v", memberCount, w.realMembers, w.recipients)
		}
	}
}
