package textindex

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// minRespacedLength is the number of letters and digits from which separators may differ.
	minRespacedLength = 5
	// minCrossFieldLength is the number from which a match may join two fields, as a container
	// number with its check digit in another column does. A shorter one could be a coincidence.
	minCrossFieldLength = 10
	// maxPunctuationCount bounds the separators other than spaces between two characters of a match.
	maxPunctuationCount = 3
	// syntaxCharacters mark a query as a fragment of JSON or XML, whose punctuation is significant.
	syntaxCharacters = `"=<>{}`
)

// class is the role of a character. Letters and digits are significant, and the rest are separators.
type class uint8

const (
	classSpace class = iota
	// classJoiner is punctuation within an identifier or a name.
	classJoiner
	// classDelimiter is any other separator, which may end a field.
	classDelimiter
	classLetter
	classDigit
)

func computeClass(character rune) class {
	switch {
	case unicode.IsDigit(character):
		return classDigit
	case unicode.In(character, unicode.L, unicode.M, unicode.So):
		return classLetter
	case unicode.In(character, unicode.Zs, unicode.Cf):
		return classSpace
	case unicode.Is(unicode.Dash, character) || strings.ContainsRune("./_()[]'’", character):
		return classJoiner
	}
	return classDelimiter
}

var asciiClasses = func() (classes [utf8.RuneSelf]class) {
	for character := range classes {
		classes[character] = computeClass(rune(character))
	}
	return classes
}()

// readClass classifies the first character of text. The end of a text is a delimiter.
func readClass(text []byte) (_ class, size int) {
	switch {
	case len(text) == 0:
		return classDelimiter, 0
	case text[0] < utf8.RuneSelf:
		return asciiClasses[text[0]], 1
	}
	character, size := utf8.DecodeRune(text)
	return computeClass(character), size
}

// appendSignificant appends text without its separators.
func appendSignificant(buffer, text []byte) []byte {
	for len(text) > 0 {
		kind, size := readClass(text)
		if kind >= classLetter {
			buffer = append(buffer, text[:size]...)
		}
		text = text[size:]
	}
	return buffer
}

// pattern is a normalized query. It matches itself as a substring. An identifier or a name also
// matches a respaced form: the same letters and digits with other separators, as in TSTU 410023-7.
// Such a form must end where a number or word ends if it divides one differently, so that
// TSTU4100237 does not match TSTU410023 75 kg.
type pattern struct {
	literal []byte
	// significant is literal without its separators.
	significant []byte
	// characters is nil unless the pattern matches respaced forms.
	characters []patternCharacter
	// endsWithSeparator requires a separator after a respaced form.
	endsWithSeparator bool
}

type patternCharacter struct {
	encoded          []byte
	class            class
	followsSeparator bool
}

func newPattern(literal []byte) pattern {
	p := pattern{literal: literal, significant: appendSignificant(nil, literal)}
	for rest := literal; len(rest) > 0; {
		kind, size := readClass(rest)
		if kind >= classLetter {
			p.characters = append(p.characters, patternCharacter{rest[:size], kind, p.endsWithSeparator})
		}
		p.endsWithSeparator, rest = kind < classLetter, rest[size:]
	}
	if len(p.characters) < minRespacedLength || bytes.ContainsAny(literal, syntaxCharacters) {
		p.characters = nil
	}
	return p
}

// visitMatches visits the literal matches in the normalized text, and then the respaced ones. It
// returns false as soon as visit does.
func (p *pattern) visitMatches(text []byte, visit func(Range) bool) bool {
	for start := findFrom(text, p.literal, 0); start >= 0; start = findFrom(text, p.literal, start+1) {
		if end := start + len(p.literal); (end == 0 || !continuesSyllable(text[end:])) && !visit(Range{start, end}) {
			return false
		}
	}
	if p.characters == nil {
		return true
	}
	first := p.characters[0].encoded
	for start := findFrom(text, first, 0); start >= 0; start = findFrom(text, first, start+1) {
		if end, isMatch := p.matchRespaced(text, start); isMatch && !visit(Range{start, end}) {
			return false
		}
	}
	return true
}

// findFrom returns the lowest index of substring in text that is at least start, or -1.
func findFrom(text, substring []byte, start int) int {
	if distance := bytes.Index(text[start:], substring); distance >= 0 {
		return start + distance
	}
	return -1
}

// continuesSyllable reports whether text starts inside a decomposed syllable of Hangul or kana.
func continuesSyllable(text []byte) bool {
	character, _ := utf8.DecodeRune(text)
	return character >= '\u1160' && character <= '\u11ff' || character == '\u3099' || character == '\u309a'
}

// matchRespaced tests for a respaced form whose first character is at start.
func (p *pattern) matchRespaced(text []byte, start int) (end int, isMatch bool) {
	previous, isDividedDifferently := p.characters[0], false
	end = start + len(previous.encoded)
	for _, character := range p.characters[1:] {
		size, hasDelimiter := measureSeparators(text[end:])
		if !bytes.HasPrefix(text[end+size:], character.encoded) {
			return 0, false
		}
		if character.class == previous.class && character.followsSeparator != (size > 0) {
			if hasDelimiter && len(p.characters) < minCrossFieldLength {
				return 0, false
			}
			isDividedDifferently = true
		}
		previous, end = character, end+size+len(character.encoded)
	}
	preceding, size := utf8.DecodeLastRune(text[:start])
	following, _ := readClass(text[end:])
	isStartValid := !p.characters[0].followsSeparator || size == 0 || computeClass(preceding) < classLetter
	isEndValid := following < classLetter || !p.endsWithSeparator && (!isDividedDifferently || following != previous.class)
	return end, isStartValid && isEndValid && !continuesSyllable(text[end:])
}

// measureSeparators returns the size of the separators at the start of text that a match may skip.
func measureSeparators(text []byte) (totalSize int, hasDelimiter bool) {
	for punctuationCount := 0; totalSize < len(text); {
		kind, size := readClass(text[totalSize:])
		if kind != classSpace {
			punctuationCount++
		}
		if kind >= classLetter || punctuationCount > maxPunctuationCount {
			break
		}
		totalSize, hasDelimiter = totalSize+size, hasDelimiter || kind == classDelimiter
	}
	return totalSize, hasDelimiter
}
