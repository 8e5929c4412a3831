package inbox_test

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

// ownIndex is the member whose archives are tested.
const ownIndex = 1

type testLedger struct {
	*inboxtest.Ledger
	t testing.TB
}

func newTestLedger(t testing.TB) testLedger { return testLedger{inboxtest.NewLedger(), t} }

// sealRecords seals random bodies of sizes to ownIndex.
func (l testLedger) sealRecords(author uint32, sizes ...int) inboxtest.Message {
	var bodies [][]byte
	for _, size := range sizes {
		bodies = append(bodies, l.GenerateBytes(size))
	}
	return l.SealMessage(author, ownIndex, bodies...)
}

func (l testLedger) saveRecords(author uint32, sizes ...int) inboxtest.Message {
	message := l.sealRecords(author, sizes...)
	l.AppendBlock(message.Entries...)
	return message
}

func (l testLedger) openInbox(disk vfs.FS) *inbox.Scanner {
	l.t.Helper()
	return l.ScanReceived(l.t, ownIndex, disk)
}

func readAllRecords(t testing.TB, b *inbox.Scanner) (records []archive.SavedRecord, err error) {
	for page := (archive.Page{HasMore: true}); page.HasMore; {
		page, err = b.ReadPage(t.Context(), archive.Query{Cursor: page.Cursor}, 3, 4000)
		records = append(records, page.Records...)
	}
	return records, err
}

// requireRecords checks that the archive holds exactly the records of messages, in order.
func requireRecords(t testing.TB, b *inbox.Scanner, messages ...inboxtest.Message) []archive.SavedRecord {
	t.Helper()
	records, err := readAllRecords(t, b)
	testutil.RequireSuccess(t, err)
	count := 0
	for _, message := range messages {
		for index, id := range message.IDs {
			if count == len(records) || records[count].ID != id || records[count].Author != message.Author || !bytes.Equal(records[count].Body, message.Bodies[index]) {
				t.Fatalf("record %d of %d is not %s by %s", count, len(records), id, message.Author)
			}
			count++
		}
	}
	testutil.RequireEqual(t, "record count", len(records), count)
	return records
}
