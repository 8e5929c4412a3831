package textindex

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestMatcher(t *testing.T) {
	for _, test := range []struct {
		document, query string
		expected        bool
	}{
		{"EQD+CN+MSKU1234567'", "sku12345", true},
		{"EQD+CN+MSKU1234567'", "MSKU1234568", false},
		{"x", "", true},
		{"a.c", ".*", false},
		{"NAD+M\xfcller+MSKU1", "msku1", true},
		{"NAD+M\xfcller", `m\xFCller`, true},
		{"NAD+M\xfcller", `M\xfcLLER`, true},
		{"NAD+M\xfcller", "M\xfcller", true},
		{"NAD+M\xfcller", "MÜLLER", true},
		{"NAD+M\xfcller", `M\xF6ller`, false},
		{"NAD+M\xfcller", "\ufffd", false},
		{`C:\xfer\in`, `c:\xfer`, true},
		{`C:\xfer\in`, "xfer", true},
		{"Mu\u0308ller", "müller", true},
		{`{"name":"J\u00fcrgen"}`, "JÜRGEN", true},
		{`{"name":"J\u00fcrgen"}`, `J\u00FCrgen`, true},
		{`{"name":"J\\u00fcrgen"}`, "Jürgen", false},
		{`"\u0645\u064a\u0646\u0627\u0621"`, "ميناء", true},
		{`"\ud842\udfb7\u91ce \ud842"`, "𠮷野", true},
		{`"B\/L 7, Smith \u0026 Sons, 40\" dent"`, `B/L 7, Smith & Sons, 40" dent`, true},
		{`a\/z`, "za", false},
		{"@AZ[`az{", "@az[`AZ{", true},
		{"@", "`", false},
		{"[", "{", false},
		{"Müller", "muller", true},
		{"Hafenstraße", "STRASSE", true},
		{"İSTANBUL", "istanbul", true},
		{"ΠΕΙΡΑΙΆΣ", "πειραιάς", true},
		{"上海洋山港", "洋山", true},
		{"ميناء جبل علي", "جبل", true},
	} {
		if actual := NewMatcher(test.query).Matches([]byte(test.document)); actual != test.expected {
			t.Errorf("%q contains %q: %t, expected %t", test.document, test.query, actual, test.expected)
		}
	}
}

// buildSegment fills a segment with the results of generate, and returns those that it holds.
func buildSegment(t *testing.T, disk *memfs.FS, generate func(index int) []byte) (segment Segment, documents [][]byte) {
	segment = Segment{File: must.Get(disk.OpenOrCreate("text")), Index: 1}
	builder := segment.NewBuilder()
	for document := generate(0); builder.AddDocument(document); document = generate(len(documents)) {
		documents = append(documents, document)
	}
	testutil.RequireSuccess(t, builder.WriteSegment())
	return segment, documents
}

func TestEverySubstringFindsItsDocument(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	segment, documents := buildSegment(t, memfs.New(1), func(int) []byte {
		document := make([]byte, 1+random.IntN(1<<random.IntN(17)))
		for index := range document {
			document[index] = "abcdefghijKLMNOPQRSTUVWXYZ0123456789+:' \xfc\xdf"[random.IntN(42)]
		}
		return document
	})
	for range 10_000 {
		index := random.IntN(len(documents))
		query := documents[index][random.IntN(len(documents[index])):]
		query = query[:min(len(query), 1+random.IntN(1<<random.IntN(10)))]
		if !must.Get(segment.FindCandidates(NewMatcher(string(query)))).Contains(index) {
			t.Fatalf("document %d of %d bytes is no candidate for %q at offset %d", index, len(documents[index]), query, bytes.Index(documents[index], query))
		}
	}
}

func TestContainerNumberHasFewCandidates(t *testing.T) {
	disk := memfs.New(1)
	segment, documents := buildSegment(t, disk, sealtest.GenerateEvent)
	testutil.RequireEqual(t, "document count", len(documents), MaxDocumentCount)
	candidateCount := 0
	for query := range 100 {
		candidates := must.Get(segment.FindCandidates(NewMatcher(sealtest.GetContainerNumber(query))))
		for index := range documents {
			if candidates.Contains(index) {
				candidateCount++
			}
		}
	}
	if candidateCount < 100 || candidateCount > 120 {
		t.Errorf("100 container numbers have %d candidates, expected 100 to 120", candidateCount)
	}
	testutil.RequireSuccess(t, disk.FlipBit("text", 8*segment.getOffset(segment.computeColumn([]byte("msk")))))
	if _, err := segment.FindCandidates(NewMatcher("MSKU")); !errors.Is(err, framing.ErrCorrupt) {
		t.Errorf("error after a flipped bit is %v, expected ErrCorrupt", err)
	}
}

func TestEscapedTextIsIndexed(t *testing.T) {
	segment, _ := buildSegment(t, memfs.New(1), func(int) []byte { return []byte(`{"name":"J\u00fcrgen"}`) })
	for _, query := range []string{"jürgen", `j\u00fcrgen`} {
		testutil.RequireEqual(t, "is a candidate for "+query, must.Get(segment.FindCandidates(NewMatcher(query))).Contains(7), true)
	}
}

// Another member chooses the document, including its escapes.
func FuzzMatcher(f *testing.F) {
	f.Add([]byte(`M\xfcller \ud842\udfb7\ud842 B\/L \\u00fc` + "\xfc"))
	f.Fuzz(func(t *testing.T, document []byte) {
		document = append(bytes.Clone(document), "xxx"...) // Accents alone match nothing.
		if matcher := NewMatcher(string(document)); !matcher.Matches(document) || len(matcher.FindMatches(document, 1)) != 1 {
			t.Fatalf("document %q does not match itself", document)
		}
	})
}
