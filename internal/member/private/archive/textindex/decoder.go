package textindex

import (
	"encoding/binary"
	"html"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"meridian.example/meridian/internal/gate"
)

// decoder reads UTF-16 after a byte order mark. Otherwise it reads UTF-8, and each invalid byte
// as Windows-1252. The decoders of package encoding do not report the offset of a character.
type decoder struct {
	text   []byte
	offset int
	// order is nil for UTF-8.
	order binary.ByteOrder
	// isWindows1252 makes each byte a character.
	isWindows1252 bool
}

// mayBeWindows1252 reports whether bytes of text may be valid UTF-8 by chance. That is so if others
// are not, or if a rare letter stands where a word would go on, as ɒ does for É’ in NESTLÉ’S.
func mayBeWindows1252(text []byte, steps *gate.StepCounter) bool {
	const sharpS = 0xdf
	hasSequence, hasInvalidByte := false, false
	for offset, previous := 0, rune(0); offset < len(text); {
		character, size := utf8.DecodeRune(text[offset:])
		hasSequence, hasInvalidByte = hasSequence || size > 1, hasInvalidByte || size == 1 && character == utf8.RuneError
		continuesWord := previous < utf8.RuneSelf && (unicode.IsUpper(previous) || text[offset] == sharpS && unicode.IsLetter(previous))
		if hasSequence && hasInvalidByte || size == 2 && character >= 'ƀ' && continuesWord {
			return true
		}
		offset, previous = offset+size, character
		steps.AddSteps(1)
	}
	return false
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
	case character == utf8.RuneError && size == 1, d.isWindows1252 && size > 1:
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
