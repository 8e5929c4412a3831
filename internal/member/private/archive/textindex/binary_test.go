package textindex

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/must"
)

func TestBinaryDocumentWithByteOrderMarkIsSearchedAsBytes(t *testing.T) {
	for _, mark := range []string{"\xfe\xff", "\xff\xfe"} {
		document, expected := []byte(mark+"\x4c\x99 TSTU0000007 \x23"), []Range{{5, 16}}
		matcher := NewMatcher("tstu0000007")
		if actual := matcher.FindMatches(document, 10); !slices.Equal(actual, expected) || !matcher.Matches(document) {
			t.Errorf("%q has the matches %v, expected %v", document, actual, expected)
		}
	}
}

func generateBinaryDocument() []byte {
	document := make([]byte, 60_000)
	must.Get(rand.NewChaCha8([32]byte{}).Read(document))
	return document
}

// A computation that does not reach the gate occupies a processor during the send window.
func TestWorkOnLargeDocumentWaitsForGate(t *testing.T) {
	const maxBytesPerWait = 2 << 10
	waitCount := 0
	defer gate.Register(func() { waitCount++ })()
	for kind, document := range map[string][]byte{
		"binary": generateBinaryDocument(), "escaped": bytes.Repeat([]byte(`\u4e0a`), 10_000),
		"repetitive": bytes.Repeat([]byte("tstu"), 15_000), "blank": append([]byte("t"), bytes.Repeat([]byte(" "), 60_000)...),
	} {
		matcher := NewMatcher("TSTU4100237")
		for name, process := range map[string]func(){
			"Matches":     func() { matcher.Matches(document) },
			"FindMatches": func() { matcher.FindMatches(document, 20) },
			"AddDocument": func() { Segment{}.NewBuilder().AddDocument(document) },
		} {
			waitCount = 0
			if process(); waitCount < len(document)/maxBytesPerWait {
				t.Errorf("%s waits %d times for a %s document of %d bytes, expected once per %d bytes", name, waitCount, kind, len(document), maxBytesPerWait)
			}
		}
	}
}

// The allocations count the characters that are decomposed anew, which dominate the time of a search.
func TestBinaryDocumentIsMatchedWithFewAllocations(t *testing.T) {
	document, matcher := generateBinaryDocument(), NewMatcher("TSTU4100237")
	if count, maxCount := int(testing.AllocsPerRun(2, func() { matcher.Matches(document) })), len(document)/10; count > maxCount {
		t.Errorf("Matches allocates %d times for %d bytes, expected at most %d", count, len(document), maxCount)
	}
}

// A slice grows without reaching the gate, and the 3 bytes of U+FDFA decompose into 33.
func TestSourcesDoNotGrowWithDecomposition(t *testing.T) {
	const characterCount = 20_000
	matcher := NewMatcher("TSTU4100237")
	matcher.FindMatches(bytes.Repeat([]byte("\ufdfa"), characterCount), 20)
	if count := len(matcher.normalizer.sources); count > characterCount {
		t.Errorf("%d characters have %d sources, expected at most one each", characterCount, count)
	}
}
