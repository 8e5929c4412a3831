// Package textindex finds the documents that contain a substring, ignoring case.
//
// A [Matcher] decides whether one document matches. An index file narrows the candidates:
// it is a sequence of immutable segments, each a bit-sliced Bloom filter of the byte
// trigrams of up to 4,096 documents. A query reads one 512-byte column for each of its
// trigrams and segments, and nothing stays in memory between calls.
package textindex

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/must"
)

// Version identifies the layout of segments and the Unicode tables behind them. Segments of
// another version must be built again.
const Version = "1/" + unicode.Version + "/" + cases.UnicodeVersion + "/" + norm.Version

// Matcher tests documents for one substring. It ignores case and Unicode composition. A
// byte that is not UTF-8 matches both its escape, such as \xFC, and its Latin-1 character.
// It is not safe for concurrent use.
type Matcher struct {
	// patterns are the folded readings of the query; any of them may match.
	patterns [][]byte
	buffer   []byte
}

var byteEscape = regexp.MustCompile(`(?i)\\x[89a-f][0-9a-f]`)

// NewMatcher returns the matcher of query. An empty query matches every document.
func NewMatcher(query string) *Matcher {
	unescaped := byteEscape.ReplaceAllFunc([]byte(query), func(escape []byte) []byte { return must.Get(hex.AppendDecode(nil, escape[2:])) })
	return &Matcher{patterns: slices.CompactFunc([][]byte{foldText(nil, []byte(query)), foldText(nil, unescaped)}, bytes.Equal)}
}

// Matches reports whether document contains the query.
func (m *Matcher) Matches(document []byte) bool {
	m.buffer = foldText(m.buffer, document)
	return slices.ContainsFunc(m.patterns, func(pattern []byte) bool { return bytes.Contains(m.buffer, pattern) })
}

var lowerASCII = func() (table [256]byte) {
	for value := range utf8.RuneSelf {
		table[value] = byte(unicode.ToLower(rune(value)))
	}
	return table
}()

// foldText returns the form in which text is compared. It may overwrite buffer.
func foldText(buffer, text []byte) []byte {
	folded := slices.Grow(buffer[:0], len(text))[:len(text)]
	var allBits byte
	for index, value := range text {
		folded[index], allBits = lowerASCII[value], allBits|value
	}
	if allBits < utf8.RuneSelf {
		return folded
	}
	for folded = folded[:0]; len(text) > 0; {
		character, size := utf8.DecodeRune(text)
		if size == 1 {
			character = rune(text[0])
		}
		// Unlike case folding, the two mappings also equate the Turkish forms of i.
		folded, text = utf8.AppendRune(folded, unicode.ToLower(unicode.ToUpper(character))), text[size:]
	}
	return norm.NFC.Bytes(cases.Fold().Bytes(folded))
}
