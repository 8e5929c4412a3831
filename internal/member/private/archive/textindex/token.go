package textindex

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/gate"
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
	case strings.ContainsRune("-./_()[]'", character):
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

// endsWithSignificant reports whether the last character of text is a letter or a digit.
func endsWithSignificant(text []byte) bool {
	_, size := utf8.DecodeLastRune(text)
	kind, _ := readClass(text[len(text)-size:])
	return kind >= classLetter
}

func startsWithWhiteSpace(text []byte) bool {
	character, _ := utf8.DecodeRune(text)
	return unicode.IsSpace(character)
}

func endsWithWhiteSpace(text []byte) bool {
	character, _ := utf8.DecodeLastRune(text)
	return unicode.IsSpace(character)
}

// token is a character of a normalized text, with the separators that were skipped before it.
type token struct {
	// Range excludes the separators. It is empty at the end of the text.
	Range
	// character is in lower case, also if isOptional.
	character rune
	class     class
	// isOptional marks the second letter of a digraph.
	isOptional   bool
	hasDelimiter bool
	separators   []byte
	// punctuationCount counts the separators other than spaces.
	punctuationCount int
	mark             numberMark
	// The remaining fields are set only in a pattern. startsDigitGroup marks the first and fourth
	// digit and the check digit of a container number. isInQuantity marks a digit of a queryQuantity.
	startsDigitGroup, isCheckDigit, isInQuantity bool
	// hasOptionalWhiteSpace applies to the separators in modeReindented.
	hasOptionalWhiteSpace bool
}

// readToken sets t to the token of the normalized text at offset.
func (t *token) readToken(text []byte, offset int, mode matchMode, steps *gate.StepCounter) {
	*t = token{Range: Range{offset, offset}}
	for {
		steps.AddSteps(1)
		kind, size := readClass(text[t.End:])
		t.class, t.Start, t.End = kind, t.End, t.End+size
		if kind >= classLetter || size == 0 || mode == modeLiteral || mode == modeReindented && !startsWithWhiteSpace(text[t.Start:]) {
			break
		}
		if kind != classSpace {
			t.punctuationCount++
		}
		t.hasDelimiter = t.hasDelimiter || kind == classDelimiter
	}
	t.separators = text[offset:t.Start]
	t.character, _ = utf8.DecodeRune(text[t.Start:])
	if t.character == optionalA || t.character == optionalE {
		t.character, t.isOptional = unicode.ToLower(t.character), true
	}
	if t.class == classDigit && mode == modeRespaced {
		t.mark = readNumberMark(text, t.Start)
	}
}
