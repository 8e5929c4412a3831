package inbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type linkedRecord struct {
	seal.Record
	id     ledger.Hash
	author uint32
}

// saveLinkedRecords saves records of ownIndex and of member 2 to each other, with random subjects and links.
func (l testLedger) saveLinkedRecords(random *rand.Rand, packCount int) (all []linkedRecord) {
	for range packCount {
		author := uint32(ownIndex + random.IntN(2))
		var records []seal.Record
		for range 200 {
			record := l.NewRecords(fmt.Appendf(nil, "note %d, %s", len(all), []string{"common", "common", "other"}[random.IntN(3)]))[0]
			if random.IntN(2) == 0 {
				record.Fields.Subject = fmt.Sprintf([]string{"TSTU%07d", "tstu %07d", "TSTU%07d-1"}[random.IntN(3)], random.IntN(300))
			}
			for _, target := range []*ledger.Hash{&record.Fields.Acknowledges, &record.Fields.Corrects} {
				if len(all) > 0 && random.IntN(4) == 0 {
					*target = all[random.IntN(len(all))].id
				}
			}
			records, all = append(records, record), append(all, linkedRecord{record, record.ComputeID(l.Tip().LedgerID, author), author})
		}
		l.savePacks(l.SealPack(author, []int{3 - int(author)}, seal.Order{}, records...))
	}
	return all
}

// selectLinked returns the records that match, and those that acknowledge or validly correct a selected one.
func selectLinked(all []linkedRecord, matches func(linkedRecord) bool) (selected []linkedRecord) {
	authors := map[ledger.Hash]uint32{} // of the selected records; no author has index 0
	for _, record := range all {
		if matches(record) || authors[record.Fields.Acknowledges] > 0 || authors[record.Fields.Corrects] == record.author {
			selected, authors[record.id] = append(selected, record), record.author
		}
	}
	return selected
}

// The large ledger has a text index, and both ways to follow links.
func TestSearchesFollowLinksAcrossBothArchives(t *testing.T) {
	for _, packCount := range []int{4, 50} {
		if packCount > 4 && testing.Short() {
			break
		}
		l := newTestLedger(t)
		all := l.saveLinkedRecords(rand.New(rand.NewPCG(1, 2)), packCount)
		received, sent := l.openInbox(memfs.New(1)), l.ScanSent(t, ownIndex, memfs.New(2))
		both := archive.Merge(received.Archive, sent.Archive)
		isSubject := func(r linkedRecord) bool {
			return r.Fields.Subject == "TSTU0000007" || r.Fields.Subject == "tstu 0000007"
		}
		for _, test := range []struct {
			query   archive.Query
			matches func(linkedRecord) bool
		}{
			{archive.Query{Subject: "TSTU 000000-7"}, isSubject},
			{archive.Query{Subject: "tstu0000007", Text: "other"}, func(r linkedRecord) bool { return isSubject(r) && strings.HasSuffix(string(r.Body), "other") }},
			{archive.Query{Subject: "TSTU0000007-1"}, func(r linkedRecord) bool { return r.Fields.Subject == "TSTU0000007-1" }},
			{archive.Query{Text: "0000007"}, func(r linkedRecord) bool { return strings.Contains(r.Fields.Subject, "0000007") }},
			{archive.Query{Text: "note 3,"}, func(r linkedRecord) bool { return r.id == all[3].id }},
			{archive.Query{Text: all[0].id.String(), ID: all[0].id}, func(r linkedRecord) bool { return r.id == all[0].id }},
			{archive.Query{Text: "common"}, func(r linkedRecord) bool { return strings.HasSuffix(string(r.Body), "common") }},
		} {
			test.query.Linked = both
			expected := selectLinked(all, test.matches)
			for _, reader := range []archive.Reader{both, received.Reader} {
				actual := must.Get(reader.ReadPage(t.Context(), test.query, len(all), 1<<30)).Records
				if !slices.EqualFunc(actual, expected, func(a archive.SavedRecord, e linkedRecord) bool { return a.ID == e.id && a.Fields == e.Fields }) {
					t.Errorf("%d packs, subject %q, text %q: %d records are found, expected %d", packCount, test.query.Subject, test.query.Text, len(actual), len(expected))
				}
				testutil.RequireEqual(t, "count", must.Get(reader.CountRecords(t.Context(), test.query)), len(expected))
				expected = slices.DeleteFunc(expected, func(r linkedRecord) bool { return r.author == ownIndex })
			}
		}
	}
}
