// Package textindex finds the documents that contain a text, however they spell it.
//
// A [Matcher] decides whether one document matches. An index file narrows the candidates:
// it is a sequence of immutable segments, each a bit-sliced Bloom filter of the byte
// trigrams of up to 4,096 documents, without their separators. A query reads one 512-byte
// column for each of its trigrams and segments, and nothing stays in memory between calls.
package textindex

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/must"
)

// Version identifies the layout of segments, the normalization and the Unicode tables behind it.
// Segments of another version must be built again.
const Version = "6/" + unicode.Version + "/" + norm.Version

// Range is the bytes from Start to End, exclusive.
type Range struct{ Start, End int }

// Matcher tests documents for one query. It ignores case, accents and character encoding,
// and the separators that [pattern] describes. An escape, such as \u00fc or &#252; in a document
// or \xFC or \n in the query, matches both itself and its character.
// It is not safe for concurrent use.
type Matcher struct {
	// patterns are the variants of the query; any of them may match.
	patterns []textPattern
	// indexKeys has the results of computeQueryKey for patterns.
	indexKeys  [][]byte
	normalizer normalizer
}

// textPattern is one way to find a query in a normalized text.
type textPattern interface {
	// visitMatches visits the matches in the order of their end. It returns false as soon as visit does.
	visitMatches(text []byte, visit func(Range) bool) bool
}

func matchesText(p textPattern, text []byte) bool {
	return !p.visitMatches(text, func(Range) bool { return false })
}

var byteEscape = regexp.MustCompile(`(?i)\\x[89a-f][0-9a-f]`)

// displayEscape matches what the commands and the console print in place of a byte or a control character.
var displayEscape = regexp.MustCompile(`\\(?:[abfnrtv]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4}|U[[:xdigit:]]{8})`)

// whiteSpaceEscape may also begin a name in a Windows path, so its character matches only itself.
var whiteSpaceEscape = regexp.MustCompile(`\\[fnrtv]`)

func decodeDisplayEscape(escape []byte) []byte {
	decoded, err := strconv.Unquote(`"` + string(escape) + `"`)
	if err != nil { // It is a surrogate, or beyond Unicode.
		return escape
	}
	return []byte(decoded)
}

// NewMatcher returns the matcher of query. An empty query matches every document.
func NewMatcher(query string) *Matcher {
	m := new(Matcher)
	unescaped := byteEscape.ReplaceAllFunc([]byte(query), func(escape []byte) []byte { return must.Get(hex.AppendDecode(nil, escape[2:])) })
	decoded := displayEscape.ReplaceAllFunc(unescaped, decodeDisplayEscape)
	for _, text := range slices.CompactFunc([][]byte{[]byte(query), unescaped, decoded}, bytes.Equal) {
		m.normalizer.normalizeText(text, 0)
		// A query of which nothing remains, such as one accent, must not match every document.
		if normalized := bytes.Clone(m.normalizer.output); len(normalized) > 0 || query == "" {
			if bytes.Equal(text, decoded) && whiteSpaceEscape.MatchString(query) {
				m.patterns = append(m.patterns, newPattern(normalized, modeLiteral))
			} else {
				m.patterns = append(m.patterns, compilePatterns(normalized)...)
			}
			m.indexKeys = append(m.indexKeys, computeQueryKey(normalized))
		}
	}
	for _, p := range m.patterns {
		if x12, isX12 := p.(*x12Pattern); isX12 {
			m.indexKeys = append(m.indexKeys, x12.listQueryKeys()...)
		}
	}
	return m
}

// Matches reports whether document contains the query.
func (m *Matcher) Matches(document []byte) (isFound bool) {
	m.normalizer.hasSources = false
	m.normalizer.visitVariants(document, func() bool {
		isFound = slices.ContainsFunc(m.patterns, func(p textPattern) bool { return matchesText(p, m.normalizer.output) })
		return !isFound
	})
	return isFound
}

// FindMatches returns the first maxCount disjoint occurrences of the query in document, in ascending order.
func (m *Matcher) FindMatches(document []byte, maxCount int) (disjoint []Range) {
	var matches []Range
	m.normalizer.hasSources = true
	m.normalizer.visitVariants(document, func() bool {
		for _, p := range m.patterns {
			matches = append(matches, m.findPatternMatches(p, maxCount)...)
		}
		return true
	})
	slices.SortFunc(matches, func(a, b Range) int { return cmp.Or(a.Start-b.Start, b.End-a.End) })
	for _, match := range matches {
		if len(disjoint) < maxCount && (disjoint == nil || match.Start >= disjoint[len(disjoint)-1].End) {
			disjoint = append(disjoint, match)
		}
	}
	return disjoint
}

// findPatternMatches returns the sources of the disjoint matches of p in the normalizer's output.
// It stops once it has more than maxCount.
func (m *Matcher) findPatternMatches(p textPattern, maxCount int) (matches []Range) {
	p.visitMatches(m.normalizer.output, func(match Range) bool {
		if match.End == 0 {
			return false
		}
		source, last := m.normalizer.findSource(match), len(matches)-1
		if last < 0 || source.Start >= matches[last].End {
			matches = append(matches, source)
		} else if source.Start == matches[last].Start {
			matches[last] = source
		}
		return len(matches) <= maxCount
	})
	return matches
}
