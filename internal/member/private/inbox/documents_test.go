package inbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newTransfer returns the chunks of content, and then its record.
func (l testLedger) newTransfer(author uint32, kind document.Kind, content []byte) (records []seal.Record) {
	manifest := document.Manifest{Name: "bill.pdf", MediaType: "application/pdf"}
	manifest.Size, manifest.SHA256, _ = document.ComputeDigest(bytes.NewReader(content))
	record := l.NewRecords(manifest.Encode())[0]
	record.Fields.Kind = kind
	for chunk := range slices.Chunk(content, document.ChunkSize) {
		label := seal.ComputeChunkLabel(record.ComputeRequestID(author), len(records))
		records = append(records, l.NewRecords(append(label[:], chunk...))[0])
		records[len(records)-1].Fields.Kind = document.KindChunk
	}
	return append(records, record)
}

// saveEach saves a pack for each record, and returns the ID of the last.
func (l testLedger) saveEach(author uint32, recipient int, records ...seal.Record) ledger.Hash {
	for _, record := range records {
		for entries := range slices.Chunk(l.SealPack(author, []int{recipient}, seal.Order{}, record).Entries, 32) {
			l.AppendBlock(entries...)
		}
	}
	return records[len(records)-1].ComputeID(l.Tip().LedgerID, author)
}

func listAllRecords(t testing.TB, reader archive.Reader, query archive.Query) []archive.SavedRecord {
	return must.Get(reader.ReadPage(t.Context(), query, math.MaxInt, math.MaxInt)).Records
}

func readContent(reader archive.Reader, id ledger.Hash) ([]byte, error) {
	_, content, err := reader.OpenContent(id)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(content)
}

func TestHostileAuthorCannotChangeOrMultiplyADocument(t *testing.T) {
	l := newTestLedger(t)
	content := bytes.Repeat([]byte("cargo "), 10_000)
	alterChunk := func(chunk seal.Record) seal.Record {
		altered := l.NewRecords(slices.Concat(chunk.Body[:len(chunk.Body)-1], []byte("!")))[0]
		altered.Fields = chunk.Fields
		return altered
	}
	valid := l.newTransfer(2, document.KindDocument, content)
	l.saveEach(3, ownIndex, alterChunk(valid[0])) // Another recipient knows the labels.
	validID := l.saveEach(2, ownIndex, valid...)
	l.saveEach(2, ownIndex, alterChunk(valid[1]))
	partial, wrong := l.newTransfer(2, document.KindDocument, content), l.newTransfer(2, document.KindDocument, content)
	incompleteIDs := []ledger.Hash{
		l.saveEach(2, ownIndex, partial[1:]...),
		l.saveEach(2, ownIndex, wrong[0], alterChunk(wrong[1]), wrong[2]),
		l.saveEach(2, ownIndex, l.newTransfer(2, document.KindDocument, content)[2]), // It has the digest of the valid one.
	}
	l.savePacks(l.SealPack(2, []int{ownIndex}, seal.Order{}, l.newTransfer(2, document.KindShare, content)[2], l.NewRecords([]byte("packed with a share"))[0]))
	received := l.openInbox(memfs.New(1))
	testutil.RequireEqual(t, "listed records", len(listAllRecords(t, received.Reader, archive.Query{})), 4)
	testutil.RequireEqual(t, "content is equal", bytes.Equal(must.Get(readContent(received.Reader, validID)), content), true)
	for index, id := range incompleteIDs {
		if _, err := readContent(received.Reader, id); !errors.Is(err, archive.ErrIncomplete) || !must.Get(received.GetRecord(id)).IsIncomplete {
			t.Errorf("document %d: error is %v, expected an incomplete record", index, err)
		}
	}
}

// discloseAll returns the disclosure of the matches of query, as a share has it.
func discloseAll(t testing.TB, reader archive.Reader, query archive.Query) []byte {
	var file bytes.Buffer
	must.Succeed(reader.WithTrustedHeight(math.MaxUint64).WriteDisclosure(&file, reader.Search(t.Context(), query)))
	return file.Bytes()
}

// newSharingLedger saves records of member 2 to member 3: three in one pack, a long one and a document.
func newSharingLedger(t *testing.T) (l testLedger, sharer archive.Reader, packed []seal.Record, content []byte) {
	l, content = newTestLedger(t), bytes.Repeat([]byte("cargo "), 10_000)
	packed = l.NewRecords([]byte("even 0"), []byte("odd 1"), []byte("even 2"))
	l.savePacks(l.SealPack(2, []int{3}, seal.Order{}, packed...))
	l.saveEach(2, 3, l.NewRecords(l.GenerateBytes(seal.MaxRecordSize))...)
	l.saveEach(2, 3, l.newTransfer(2, document.KindDocument, content)...)
	return l, l.ScanReceived(t, 3, memfs.New(2)).Reader, packed, content
}

func verifyAll(t *testing.T, l testLedger, reader archive.Reader) (ids []ledger.Hash, contentSize int64) {
	t.Helper()
	var file bytes.Buffer
	must.Succeed(reader.WriteDisclosure(&file, reader.Search(t.Context(), archive.Query{})))
	must.Get(disclosure.Verify(l.Genesis, &file, func(record disclosure.Record) (err error) {
		if ids = append(ids, record.ID); record.Content != nil {
			contentSize, err = io.Copy(io.Discard, record.Content)
		}
		return err
	}))
	return ids, contentSize
}

func TestSharedRecordsKeepTheirAuthorTimeAndProof(t *testing.T) {
	l, sharer, packed, content := newSharingLedger(t)
	originals := listAllRecords(t, sharer, archive.Query{})
	l.saveEach(0, ownIndex, l.NewRecords([]byte("direct"))...)
	l.saveEach(0, ownIndex, l.newTransfer(0, document.KindShare, discloseAll(t, sharer, archive.Query{Text: "odd 1"}))...)
	l.saveEach(3, ownIndex, l.newTransfer(3, document.KindShare, discloseAll(t, sharer, archive.Query{}))...)
	received := l.openInbox(memfs.New(1))
	for index, original := range originals {
		query := archive.Query{Author: "member-2", Since: original.Time, Until: original.Time}
		matches := slices.DeleteFunc(listAllRecords(t, received.Reader, query), func(r archive.SavedRecord) bool { return r.ID != original.ID })
		expectedSharer := map[bool]string{true: "member-0", false: "member-3"}[index == 1]
		if len(matches) != 1 || matches[0].SharedBy != expectedSharer || !bytes.Equal(matches[0].Body, original.Body) || matches[0].GetCompletion() != original.GetCompletion() {
			t.Fatalf("record %d is found %d times, or differs", index, len(matches))
		}
	}
	_, err := received.GetReceipt(originals[0].ID)
	testutil.RequireEqual(t, "error of a receipt", err, archive.ErrShared)
	ids, contentSize := verifyAll(t, l, received.Reader)
	testutil.RequireEqual(t, "disclosed records", len(ids), len(originals)+1)
	testutil.RequireEqual(t, "disclosed content", contentSize, int64(len(content)))

	// The author's own copy arrives too, and survives a purge of the sharer. A purge of the author keeps the shared ones.
	directID := l.saveEach(2, ownIndex, packed[0])
	received = l.openInbox(memfs.New(1))
	ids, _ = verifyAll(t, l, received.Reader)
	testutil.RequireEqual(t, "disclosed records with a superseded copy", len(ids), len(originals)+1)
	for _, test := range []struct {
		author        uint32
		expectedCount int
	}{{3, 3}, {2, 2}} {
		received = l.openInbox(memfs.New(1))
		if test.author == 2 {
			must.Succeed(received.PurgeAuthor(2, "member-2"))
			must.Succeed(inboxtest.ScanAllBlocks(received))
			testutil.RequireEqual(t, "sharer of the copy", must.Get(received.GetRecord(directID)).SharedBy, "member-3")
		}
		must.Succeed(received.PurgeAuthor(3, "member-3"))
		must.Succeed(inboxtest.ScanAllBlocks(received))
		ids, _ = verifyAll(t, l, received.Reader)
		testutil.RequireEqual(t, fmt.Sprint("records after the purge of ", test.author), len(ids), test.expectedCount)
	}
}

func TestShareWithAForgeryIsListedAndAddsOnlyProvedRecords(t *testing.T) {
	l, sharer, _, _ := newSharingLedger(t)
	file := string(discloseAll(t, sharer, archive.Query{}))
	contentStart := strings.LastIndex(file, ",\n\"") + len(",\n\"")
	previousCount := 0
	for _, test := range []struct {
		name, forged string
		addedCount   int
	}{
		{"author", strings.Replace(file, `"author":"member-2"`, `"author":"member-0"`, 1), 0},
		{"no disclosure", "text", 0},
		{"many claims", strings.Replace(file, `"records":[`, `"records":[`+strings.Repeat("{},", 60_000), 1), 0},
		{"content", file[:contentStart] + "AAAA" + file[contentStart+4:], 4},
	} {
		shareID := l.saveEach(3, ownIndex, l.newTransfer(3, document.KindShare, []byte(test.forged))...)
		records := listAllRecords(t, l.openInbox(memfs.New(1)).Reader, archive.Query{})
		if last := records[len(records)-1]; len(records) != previousCount+test.addedCount+1 || last.ID != shareID || !last.IsIncomplete {
			t.Errorf("%s: the inbox has %d new records, expected %d and the incomplete share", test.name, len(records)-previousCount, test.addedCount)
		}
		previousCount = len(records)
	}
}

func TestShareVerifiesAcrossKeyChangesAndEarlierFormats(t *testing.T) {
	l := newTestLedger(t)
	l.Version2Height = 3
	l.SaveMessage(2, 3, []byte("old single"))
	l.SaveMessage(2, 3, []byte("old packed 0"), []byte("old packed 1"))
	l.RotateKeys(2, 1)
	l.RotateKeys(0, 1, l.SealPack(2, []int{3}, seal.Order{}, l.NewRecords([]byte("in a block with a change"))...).Entries...)
	l.saveEach(2, 3, l.NewRecords([]byte("after both changes"))...)
	sharer := l.ScanReceived(t, 3, memfs.New(2)).Reader
	share := l.newTransfer(3, document.KindShare, discloseAll(t, sharer, archive.Query{}))
	l.saveEach(3, ownIndex, share[:len(share)-1]...)
	l.RotateKeys(2, 2, l.SealPack(3, []int{ownIndex}, seal.Order{}, share[len(share)-1]).Entries...)
	expectedIDs, _ := verifyAll(t, l, sharer)
	if ids, _ := verifyAll(t, l, l.openInbox(memfs.New(1)).Reader); len(ids) != 5 || !slices.Equal(ids, expectedIDs) {
		t.Errorf("the recipient discloses %v, expected the 5 records %v", ids, expectedIDs)
	}
}
