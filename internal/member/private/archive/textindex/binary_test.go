package textindex

import (
	"slices"
	"testing"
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
