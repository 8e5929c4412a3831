// Package textindex finds the documents that contain a substring, ignoring case.
//
// A [Matcher] decides whether one document matches. An index file narrows the candidates:
// it is a sequence of immutable segments, each a bit-sliced Bloom filter of the byte
// trigrams of up to 4,096 documents. A query reads one 512-byte column for each of its
// trigrams and segments, and nothing stays in memory between calls.
package textindex

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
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
const Version = "2/" + unicode.Version + "/" + cases.UnicodeVersion + "/" + norm.Version

// Matcher tests documents for one substring. It ignores case and Unicode composition. A
// byte that is not UTF-8 matches both its escape, such as \xFC, and its Latin-1 character.
// A JSON escape, such as \u00fc, matches both itself and its character.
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
	m.buffer = foldDocument(m.buffer, document)
	return slices.ContainsFunc(m.patterns, func(pattern []byte) bool { return bytes.Contains(m.buffer, pattern) })
}

// jsonEscapes matches consecutive escapes, so that a surrogate pair is decoded as a whole.
var jsonEscapes = regexp.MustCompile(`(?:\\(?:u[0-9a-fA-F]{4}|["\\/bfnrt]))+`)

func decodeJSONEscapes(escapes []byte) []byte {
	var text string
	must.Succeed(json.Unmarshal([]byte(`"`+string(escapes)+`"`), &text))
	return []byte(text)
}

// foldDocument is foldText, followed by a second reading if document has JSON escapes.
func foldDocument(buffer, document []byte) []byte {
	const separator = 0xff // Patterns are UTF-8, so none spans both readings.
	folded := foldText(buffer, document)
	if bytes.IndexByte(document, '\\') < 0 {
		return folded
	}
	return append(append(folded, separator), foldText(nil, jsonEscapes.ReplaceAllFunc(document, decodeJSONEscapes))...)
}

// convertASCIIToLower converts text in place, 8 bytes at a time. len(text) is a multiple of 8.
// The contents are undefined unless isASCII.
func convertASCIIToLower(text []byte) (isASCII bool) {
	const eachByte, highBits = 0x0101010101010101, 0x8080808080808080
	var allBits uint64
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		isUpper := (word + (0x80-'A')*eachByte) &^ (word + (0x7f-'Z')*eachByte) & highBits
		binary.LittleEndian.PutUint64(text, word|isUpper>>2)
		allBits |= word
	}
	return allBits&highBits == 0
}

// foldText returns the form in which text is compared. It may overwrite buffer.
func foldText(buffer, text []byte) []byte {
	folded := append(append(buffer[:0], text...), make([]byte, -len(text)&7)...)
	if convertASCIIToLower(folded) {
		return folded[:len(text)]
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
