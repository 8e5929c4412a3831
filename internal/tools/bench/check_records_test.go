package bench

import (
	"encoding/json"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newCorrectRecordRun is newCorrectRun with sealed records, which each member sends to the other.
func newCorrectRecordRun() (*workload, *result, []ledger.Member) {
	w, r := newCorrectRun()
	w.apiMembers, w.plan.HasAPIOrderingKey = []int{0, 1}, true
	roster := []ledger.Member{{Name: "first"}, {Name: "second"}}
	for index, entry := range w.arrivals {
		record, recipient := &r.Submissions[index], &r.Members[1-entry.author]
		record.EntryIDs, record.ID = []ledger.Hash{record.ID}, ledger.Hash{2, byte(index)}
		r.Ledgers[0].Blocks[index].Entries[0].PayloadHash = ledger.Hash{}
		recipient.Inbox = append(recipient.Inbox, receivedRecord{record.ID, roster[entry.author].Name, hashPayload(w.generatePayload(index)), record.Position.Height})
	}
	return w, r, roster
}

func TestCheckerDetectsEachViolationOfARecord(t *testing.T) {
	wrongRecord := Violations{Misdelivered: 1, Undelivered: 1}
	for name, test := range map[string]struct {
		modify   func(r *result, inbox []receivedRecord)
		expected Violations
	}{
		"correct":         {func(*result, []receivedRecord) {}, Violations{}},
		"lost entry":      {func(r *result, _ []receivedRecord) { r.Submissions[0].EntryIDs[0][9]++ }, Violations{Lost: 1}},
		"never confirmed": {func(r *result, _ []receivedRecord) { r.Submissions[0].EntryIDs = nil }, Violations{Lost: 1}},
		"repeated entry": {func(r *result, _ []receivedRecord) {
			r.Ledgers[0].Blocks[0].Entries = slices.Repeat(r.Ledgers[0].Blocks[0].Entries, 2)
		}, Violations{Duplicated: 1}},
		"wrong position":  {func(r *result, _ []receivedRecord) { r.Submissions[1].Position.Index++ }, Violations{Misreported: 1}},
		"not delivered":   {func(r *result, inbox []receivedRecord) { r.Members[1].Inbox = inbox[1:] }, Violations{Undelivered: 1}},
		"delivered twice": {func(r *result, inbox []receivedRecord) { r.Members[1].Inbox = slices.Concat(inbox, inbox[:1]) }, Violations{Duplicated: 1}},
		"wrong recipient": {func(r *result, inbox []receivedRecord) { r.Members[0].Inbox = append(r.Members[0].Inbox, inbox[0]) }, Violations{Misdelivered: 1}},
		"wrong order":     {func(_ *result, inbox []receivedRecord) { slices.Reverse(inbox[1:]) }, Violations{Misordered: 1}},
		"wrong author":    {func(_ *result, inbox []receivedRecord) { inbox[0].Author = "second" }, wrongRecord},
		"wrong body":      {func(_ *result, inbox []receivedRecord) { inbox[0].BodyHash[0]++ }, wrongRecord},
		"wrong ID":        {func(_ *result, inbox []receivedRecord) { inbox[0].ID[9]++ }, wrongRecord},
		"wrong height":    {func(_ *result, inbox []receivedRecord) { inbox[0].Height++ }, wrongRecord},
	} {
		t.Run(name, func(t *testing.T) {
			w, r, roster := newCorrectRecordRun()
			test.modify(r, r.Members[1].Inbox)
			testutil.RequireEqual(t, "violations", checkRun(w, r, roster).Violations, test.expected)
		})
	}
}

func TestRecordBodyIsJSON(t *testing.T) {
	w, _, _ := newCorrectRecordRun()
	if body := w.generatePayload(0); !json.Valid(body) || slices.Contains(body, '%') {
		t.Errorf("body is %s, expected a JSON event", body)
	}
}

func TestAPIMembersExcludeTheCheckers(t *testing.T) {
	authorsByRank := []int{4, 2, 0, 1, 3}
	if actual := selectAPIMembers(authorsByRank, 2); !slices.Equal(actual, []int{1, 2}) || !slices.Equal(authorsByRank, []int{1, 2, 4, 0, 3}) {
		t.Errorf("API members are %v of the authors %v, expected [1 2] of [1 2 4 0 3]", actual, authorsByRank)
	}
}
