package archive_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const ownIndex = 1

type modelRecord struct {
	id                 ledger.Hash
	author, body       string
	instant            time.Time
	isSent, isReceived bool
}

// getTraffic returns a ledger on which ownIndex has received more records than one segment of
// the text index holds, and all records of that ledger in order.
var getTraffic = sync.OnceValues(func() (l *inboxtest.Ledger, model []modelRecord) {
	l = inboxtest.NewLedger()
	random := rand.New(l.Random)
	for index := range 60 {
		author, recipient := uint32(index%4), []int{ownIndex, ownIndex, 2}[index%3]
		bodies := make([][]byte, []int{1, 2, 5, 200, 350}[index%5])
		for position := range bodies {
			bodies[position] = fmt.Appendf(nil, "%s TSTU%04d", []string{"Gate in", "LOAD"}[random.IntN(2)], random.IntN(2000))
		}
		message := l.SaveMessage(author, recipient, bodies...)
		for position, id := range message.IDs {
			model = append(model, modelRecord{id, message.Author, strings.ToLower(string(bodies[position])), l.Tip().GetTime(), author == ownIndex, recipient == ownIndex})
		}
	}
	return l, model
})

func listExpectedIDs(query archive.Query, includesSent, includesReceived bool) (ids []ledger.Hash) {
	_, model := getTraffic()
	for _, r := range model {
		if (includesSent && r.isSent || includesReceived && r.isReceived) && strings.Contains(r.body, strings.ToLower(query.Text)) &&
			(query.Author == "" || query.Author == r.author) && !r.instant.Before(query.Since) && (query.Until.IsZero() || !r.instant.After(query.Until)) {
			ids = append(ids, r.id)
		}
	}
	if query.IsDescending {
		slices.Reverse(ids)
	}
	return ids
}

func readAllIDs(t *testing.T, reader archive.Reader, query archive.Query, pageSize int) (ids []ledger.Hash, err error) {
	for page := (archive.Page{HasMore: true}); page.HasMore; query.Cursor = must.Get(archive.ParseCursor(page.Cursor.String())) {
		page, err = reader.ReadPage(t.Context(), query, pageSize, 1<<20)
		for _, record := range page.Records {
			ids = append(ids, record.ID)
		}
	}
	return ids, err
}

func TestSearchMatchesModel(t *testing.T) {
	l, model := getTraffic()
	received, sent := l.ScanReceived(t, ownIndex, memfs.New(1)), l.ScanSent(t, ownIndex, memfs.New(2))
	random := rand.New(rand.NewPCG(1, 2))
	pickTime := func() time.Time {
		instant := model[random.IntN(len(model))].instant
		return []time.Time{{}, {}, {}, {}, instant, instant.Add(time.Nanosecond), instant.AddDate(7000, 0, 0)}[random.IntN(7)]
	}
	for iteration := range 300 {
		number := fmt.Sprintf("TSTU%04d", random.IntN(2000))
		query := archive.Query{
			Text:   []string{"", number, number[5:], number[6:], "gate IN " + number[:6]}[random.IntN(5)],
			Author: []string{"", "", "", "member-0", "member-1", "nobody"}[random.IntN(6)],
			Since:  pickTime(), Until: pickTime(), IsDescending: random.IntN(2) == 0,
		}
		kind := iteration % 3
		reader := []archive.Reader{received.Reader, sent.Reader, archive.Merge(received.Archive, sent.Archive)}[kind]
		expected := listExpectedIDs(query, kind != 0, kind != 1)
		if actual, err := readAllIDs(t, reader, query, 1+len(expected)/4); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("query %+v of reader %d has %d results, expected %d: %v", query, kind, len(actual), len(expected), err)
		}
		query.Cursor.Height = 30
		testutil.RequireEqual(t, "count", must.Get(reader.CountRecords(t.Context(), query)), len(expected))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := received.CountRecords(ctx, archive.Query{Text: "x"}); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestTimelineEndsAtLowestScannedHeight(t *testing.T) {
	l := inboxtest.NewLedger()
	first := l.SaveMessage(0, ownIndex, []byte("first"))
	sent := l.ScanSent(t, ownIndex, memfs.New(1))
	second, third := l.SaveMessage(ownIndex, 0, []byte("second")), l.SaveMessage(0, ownIndex, []byte("third"))
	timeline := archive.Merge(l.ScanReceived(t, ownIndex, memfs.New(2)).Archive, sent.Archive)
	for _, expected := range [][]ledger.Hash{first.IDs, slices.Concat(first.IDs, second.IDs, third.IDs)} {
		if actual, err := readAllIDs(t, timeline, archive.Query{}, 10); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("timeline is %v, expected %v: %v", actual, expected, err)
		}
		testutil.RequireSuccess(t, inboxtest.ScanAllBlocks(sent))
	}
}

func FuzzParseCursor(f *testing.F) {
	for _, text := range []string{"12-3", "12-3-4", "12-3-0", "12-3-", "12-3x", "012-3", "-1-2", "1-4294967296", "12"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := archive.ParseCursor(text); err == nil && text != "" && text != "0" && cursor.String() != text {
			t.Fatalf("accepted %q as cursor %s", text, cursor)
		}
	})
}
