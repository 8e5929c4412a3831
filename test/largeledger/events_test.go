package main

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

var clusterDirectory = flag.String("cluster", "", "generated directory for BenchmarkArchive; its nodes must be stopped")

func TestEventsAreArchived(t *testing.T) {
	o := options{directory: filepath.Join(t.TempDir(), "cluster"), shape: devnet.DefaultShape(), blockCount: 3, eventCount: 20, packSize: 4}
	testutil.RequireSuccess(t, generateCluster(o))
	for member, expected := range [][2]uint64{{20, 0}, {0, 20}} {
		testutil.RequireSuccess(t, useArchives(must.Get(devnet.LoadLayout(o.directory)), o.directory, member, func(received, sent *inbox.Scanner) error {
			testutil.RequireEqual(t, "received and sent records", [2]uint64{received.GetProgress().RecordCount, sent.GetProgress().RecordCount}, expected)
			return nil
		}))
	}
}

// BenchmarkArchive times each operation on the archives of member-0 of -cluster.
func BenchmarkArchive(b *testing.B) {
	if *clusterDirectory == "" {
		b.Skip("-cluster is not set")
	}
	layout := must.Get(devnet.LoadLayout(*clusterDirectory))
	measureOperation(b, "open", func() (int, error) {
		return 0, useArchives(layout, *clusterDirectory, 0, func(_, _ *inbox.Scanner) error { return nil })
	})
	testutil.RequireSuccess(b, useArchives(layout, *clusterDirectory, 0, func(received, sent *inbox.Scanner) error {
		var middle archive.SavedRecord
		for record, err := range received.Search(b.Context(), archive.Query{Cursor: archive.Cursor{Height: received.GetProgress().Height / 2}}) {
			middle = must.Get(record, err)
			break
		}
		measureSearches(b, archive.Merge(received.Archive, sent.Archive), middle)
		measureProofs(b, received.Reader, middle)
		return nil
	}))
}

// measureOperation accepts ErrNotFound, which an empty archive returns.
func measureOperation(b *testing.B, name string, run func() (recordCount int, err error)) {
	b.Run(name, func(b *testing.B) {
		total, longest := 0, time.Duration(0)
		for b.Loop() {
			start := time.Now()
			count, err := run()
			if err != nil && !errors.Is(err, archive.ErrNotFound) {
				b.Fatal(err)
			}
			total, longest = total+count, max(longest, time.Since(start))
		}
		b.ReportMetric(float64(total)/float64(b.N), "records/op")
		b.ReportMetric(longest.Seconds()*1000, "max-ms")
	})
}

func measureSearches(b *testing.B, reader archive.Reader, middle archive.SavedRecord) {
	index := 0
	getNextContainer := func() string {
		index = (index + 7919) % 1_000_000
		return sealtest.GetContainerNumber(index)
	}
	measureQuery := func(name string, buildQuery func() archive.Query) {
		measureOperation(b, "page/"+name, func() (int, error) {
			page, err := reader.ReadPage(b.Context(), buildQuery(), 100, 1<<20)
			return len(page.Records), err
		})
		measureOperation(b, "count/"+name, func() (int, error) { return reader.CountRecords(b.Context(), buildQuery()) })
	}
	measureQuery("all", func() archive.Query { return archive.Query{IsDescending: true} })
	measureQuery("container", func() archive.Query { return archive.Query{Text: getNextContainer()} })
	measureQuery("7-digits", func() archive.Query { return archive.Query{Text: getNextContainer()[4:]} })
	measureQuery("5-digits", func() archive.Query { return archive.Query{Text: getNextContainer()[6:]} })
	measureQuery("frequent-word", func() archive.Query { return archive.Query{Text: "NLRTM"} })
	measureQuery("universal-word", func() archive.Query { return archive.Query{Text: "equipment"} })
	measureQuery("absent-word", func() archive.Query { return archive.Query{Text: "zzzzzz"} })
	measureQuery("2-absent-letters", func() archive.Query { return archive.Query{Text: "qz"} })
	measureQuery("author-and-date", func() archive.Query { return archive.Query{Author: "member-1", Since: middle.Time} })
}

func measureProofs(b *testing.B, reader archive.Reader, middle archive.SavedRecord) {
	measureOperation(b, "record", func() (int, error) {
		_, err := reader.GetRecord(middle.ID)
		return 1, err
	})
	measureOperation(b, "receipt", func() (int, error) {
		_, err := reader.GetReceipt(middle.ID)
		return 1, err
	})
	measureOperation(b, "disclose/record", func() (int, error) { return 1, reader.DiscloseRecord(io.Discard, middle.ID) })
	var file bytes.Buffer
	measureOperation(b, "disclose/search", func() (int, error) {
		file.Reset()
		return 0, reader.WriteDisclosure(&file, reader.Search(b.Context(), archive.Query{Since: middle.Time, Until: middle.Time.Add(99 * time.Second)}))
	})
	if file.Len() == 0 {
		return
	}
	measureOperation(b, "verify/search", func() (count int, err error) {
		_, err = disclosure.Verify(must.Get(devnet.LoadLayout(*clusterDirectory)).Genesis, bytes.NewReader(file.Bytes()), func(disclosure.Record) error {
			count++
			return nil
		})
		return count, err
	})
}
