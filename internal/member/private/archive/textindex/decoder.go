package textindex

import (
	"encoding/binary"
	"html"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// decoder reads UTF-16 after a byte order mark. Otherwise it reads UTF-8, and each invalid byte
// as Windows-1252. The decoders of package encoding do not report the offset of a character.
type decoder struct {
	text   []byte
	offset int
	// order is nil for UTF-8.
	order binary.ByteOrder
	// prefersWindows1252 also applies that encoding where mayBeWindows1252.
	prefersWindows1252 bool
	// hasInvalidUTF8 is evidence that all of text is Windows-1252.
	hasInvalidUTF8 bool
}

// rareLetters are the characters of two bytes that no common language writes after an ASCII letter.
// They omit the letters of Vietnamese, Azerbaijani and Romanian, pinyin, apostrophes and accents.
var rareLetters = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x156, Hi: 0x157, Stride: 1}, {Lo: 0x180, Hi: 0x18e, Stride: 1}, {Lo: 0x190, Hi: 0x19f, Stride: 1}, {Lo: 0x1b1, Hi: 0x1cc, Stride: 1}, {Lo: 0x1dd, Hi: 0x217, Stride: 1},
	{Lo: 0x21c, Hi: 0x258, Stride: 1}, {Lo: 0x25a, Hi: 0x2af, Stride: 1}, {Lo: 0x700, Hi: 0x7ff, Stride: 1},
}}

// mayBeWindows1252 reports whether the next character of UTF-8 is more likely an accented letter and
// what follows it, as ɒ is É’ in NESTLÉ’S.
func (d *decoder) mayBeWindows1252() bool {
	const sharpS, noBreakSpaceAndGuillemet = 0xdf, "\xa0\xbb"
	if d.order != nil || d.offset == 0 || d.text[d.offset] < utf8.RuneSelf || d.text[d.offset-1] >= utf8.RuneSelf {
		return false
	}
	previous, rest := rune(d.text[d.offset-1]), d.text[d.offset:]
	character, size := utf8.DecodeRune(rest)
	return unicode.Is(rareLetters, character) && (unicode.IsUpper(previous) || rest[0] == sharpS && unicode.IsLower(previous)) ||
		size == 3 && string(rest[1:3]) == noBreakSpaceAndGuillemet && unicode.IsLower(previous) ||
		size > 1 && d.mayEndWindows1252Word(previous, character, size)
}

// The characters of Windows-1252 that can follow a word, and are continuation bytes of UTF-8. The
// others are an ellipsis, two dashes, two guillemets, two trademark signs and a no-break space.
const (
	closingQuotes      = "\x91\x92\x93\x94"
	closingPunctuation = closingQuotes + "\x85\x96\x97\x9b\xbb\x99\xae\xa0"
)

// possessiveSuffix matches the S of UMEÅ’S.
var possessiveSuffix = regexp.MustCompile(`^[Ss](?:$|[^\pL])`)

// mayEndWindows1252Word reports whether the next character, which has size bytes, also reads as the last
// letter of a word and closingPunctuation, and the text supports that reading.
func (d *decoder) mayEndWindows1252Word(previous, character rune, size int) bool {
	const aWithTilde, aWithDiaeresis, aWithCircumflex, apostrophe, firstGreekLetter = 0xc3, 0xc4, 0xe2, 0x92, 0x370
	rest, punctuation := d.text[d.offset:], closingPunctuation
	switch first := rest[0]; {
	case first < aWithTilde || first == aWithCircumflex: // These begin the spaces and punctuation of UTF-8.
		return false
	case !unicode.IsLetter(previous) || size == 2 && !unicode.IsUpper(previous): // Two bytes begin with a capital.
		return false
	case first == aWithTilde: // It begins the accented letters of UTF-8.
		punctuation = closingQuotes
	}
	if slices.ContainsFunc(rest[1:size], func(value byte) bool { return strings.IndexByte(punctuation, value) < 0 }) {
		return false
	}
	isPossessive := rest[0] >= aWithDiaeresis && rest[1] == apostrophe && possessiveSuffix.Match(rest[size:])
	return d.hasInvalidUTF8 || size == 2 && (character >= firstGreekLetter || isPossessive)
}

func newDecoder(text []byte) decoder {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(text) >= 2 && order.Uint16(text) == '\ufeff' {
			return decoder{text: text, offset: 2, order: order}
		}
	}
	return decoder{text: text}
}

// readRune returns utf8.RuneError at the end of text.
func (d *decoder) readRune() rune {
	rest := d.text[d.offset:]
	character, size := utf8.DecodeRune(rest)
	switch {
	case d.order != nil && len(rest) >= 4 && utf16.IsSurrogate(rune(d.order.Uint16(rest))):
		character, size = utf16.DecodeRune(rune(d.order.Uint16(rest)), rune(d.order.Uint16(rest[2:]))), 4
	case d.order != nil && len(rest) >= 2:
		character, size = rune(d.order.Uint16(rest)), 2
	case character == utf8.RuneError && size == 1, size > 1 && d.prefersWindows1252 && d.mayBeWindows1252():
		character, size = charmap.Windows1252.DecodeByte(rest[0]), 1
	}
	d.offset += size
	return character
}

// readEscape returns the character of the escape that begins with first, a backslash or an
// ampersand that is already read. If there is no such escape, it returns first.
func (d *decoder) readEscape(first rune) (character rune) {
	start, isValid := d.offset, false
	if first == '&' {
		character, isValid = d.readXMLEscape()
	} else {
		character, isValid = d.readJSONEscape()
	}
	if !isValid {
		d.offset = start
		return first
	}
	return character
}

func (d *decoder) readXMLEscape() (_ rune, isValid bool) {
	const maxEscapeLength = len("&#x0010ffff;")
	escape := append(make([]byte, 0, maxEscapeLength), '&')
	for escape[len(escape)-1] != ';' {
		character := d.readRune()
		if character >= utf8.RuneSelf || character == '&' || len(escape) == maxEscapeLength {
			return 0, false
		}
		escape = append(escape, byte(character))
	}
	decoded := html.UnescapeString(string(escape))
	character, size := utf8.DecodeRuneInString(decoded)
	return character, size == len(decoded)
}

// readJSONEscape reads a surrogate pair as a whole. Package json decodes only complete strings.
func (d *decoder) readJSONEscape() (_ rune, isValid bool) {
	const names, characters = `"\/bfnrt`, "\"\\/\b\f\n\r\t"
	name := d.readRune()
	if index := strings.IndexRune(names, name); index >= 0 {
		return rune(characters[index]), true
	}
	if name != 'u' {
		return 0, false
	}
	high, isValid := d.readCodeUnit()
	if !utf16.IsSurrogate(high) {
		return high, isValid
	}
	next := *d
	if first, second := next.readRune(), next.readRune(); first == '\\' && second == 'u' {
		low, _ := next.readCodeUnit()
		if character := utf16.DecodeRune(high, low); character != utf8.RuneError {
			*d = next
			return character, true
		}
	}
	return utf8.RuneError, true
}

// readCodeUnit reads four hexadecimal digits.
func (d *decoder) readCodeUnit() (_ rune, isValid bool) {
	value, err := strconv.ParseUint(string([]rune{d.readRune(), d.readRune(), d.readRune(), d.readRune()}), 16, 16)
	return rune(value), err == nil
}
