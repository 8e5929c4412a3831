package textindex

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"html"
	"regexp"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/must"
)

// variant is a set of optional conversions. A text is compared in every variant that changes it.
type variant uint8

const (
	// variantUnescaped decodes the escapes of JSON and XML.
	variantUnescaped variant = 1 << iota
	// variantDigraphs applies digraphs.
	variantDigraphs
	// variantBytes ignores a byte order mark, with which binary data can start by chance.
	variantBytes
)

// digraphs are the spellings of messages that are limited to ASCII, such as MUELLER in EDIFACT.
var digraphs = map[rune]string{'ä': "ae", 'ö': "oe", 'ü': "ue", 'ø': "oe", 'å': "aa"}

// baseLetters covers the Latin letters that Unicode does not decompose.
var baseLetters = map[rune]string{'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o", 'ł': "l", 'đ': "d", 'ð': "d", 'þ': "th", 'ħ': "h"}

// optionalMarks are accents, the vowel points of Hebrew and Arabic, and the Arabic tatweel. The
// marks of other scripts distinguish words, and are kept.
var optionalMarks = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x300, Hi: 0x36f, Stride: 1}, {Lo: 0x591, Hi: 0x5bd, Stride: 1}, {Lo: 0x5c1, Hi: 0x5c2, Stride: 1},
	{Lo: 0x640, Hi: 0x640, Stride: 1}, {Lo: 0x64b, Hi: 0x65f, Stride: 1},
}}

// leadingEscape matches a surrogate pair as a whole.
var leadingEscape = regexp.MustCompile(`^(?:\\u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})|\\u[0-9a-fA-F]{4}|\\["\\/bfnrt]|&#?\w{1,8};)`)

// normalizer converts a text to the form in which it is compared: UTF-8 in lower case, with
// compatibility characters decomposed and without optionalMarks.
type normalizer struct {
	// output is the result of the latest normalizeText.
	output []byte
	// If hasSources, byte i of output stems from the part sources[i] of the text.
	hasSources bool
	sources    []Range
}

// visitVariants sets output to each variant of text, until visit returns false.
func (n *normalizer) visitVariants(text []byte, visit func() bool) {
	for current, applicable := variant(0), variant(0); current <= applicable; current++ {
		if current&^applicable != 0 {
			continue
		}
		applicable |= n.normalizeText(text, current)
		if !visit() {
			return
		}
	}
}

// normalizeText sets output, and returns the conversions that may change it.
func (n *normalizer) normalizeText(text []byte, selected variant) (applicable variant) {
	if bytes.IndexByte(text, '\\') >= 0 || bytes.IndexByte(text, '&') >= 0 && bytes.IndexByte(text, ';') >= 0 {
		applicable = variantUnescaped
	}
	n.output = append(append(n.output[:0], text...), make([]byte, -len(text)&7)...)
	if selected == 0 && !n.hasSources && convertASCIIToLower(n.output) {
		n.output = n.output[:len(text)]
		return applicable
	}
	n.output, n.sources = n.output[:0], n.sources[:0]
	input := newDecoder(text)
	if selected&variantBytes != 0 {
		input = decoder{text: text}
	} else if input.order != nil {
		applicable |= variantBytes
	}
	for previous := rune(0); input.offset < len(text); {
		start := input.offset
		character := input.readRune()
		if selected&variantUnescaped != 0 && (character == '\\' || character == '&') {
			character = input.readEscape(character)
		}
		if selected&variantBytes != 0 && character == 0 {
			character = utf8.RuneError // As a separator, the zero byte of UTF-16 would end every number.
		}
		character = foldCase(character)
		if character < utf8.RuneSelf {
			n.output = append(n.output, byte(character))
		} else {
			applicable |= n.appendNonASCII(previous, character, selected)
		}
		if n.hasSources {
			n.appendSource(Range{start, input.offset})
		}
		previous = character
	}
	return applicable
}

// appendSource records the source of the latest character.
func (n *normalizer) appendSource(source Range) {
	for len(n.sources) < len(n.output) {
		n.sources = append(n.sources, source)
	}
	if len(n.sources) > 0 {
		n.sources[len(n.sources)-1].End = source.End // A dropped mark belongs to its letter.
	}
}

// foldCase, unlike Unicode's case folding, also equates the Turkish forms of i.
func foldCase(character rune) rune { return unicode.ToLower(unicode.ToUpper(character)) }

func (n *normalizer) appendNonASCII(previous, character rune, selected variant) (applicable variant) {
	digraph := digraphs[character]
	if unicode.Is(optionalMarks, character) {
		composed, _ := utf8.DecodeRuneInString(norm.NFC.String(string([]rune{previous, character})))
		digraph = digraphs[composed][len(digraphs[composed])/2:] // The first letter is already written.
	}
	if digraph != "" {
		applicable = variantDigraphs
	}
	if selected&applicable != 0 {
		n.output = append(n.output, digraph...)
	} else {
		n.appendDecomposed(character)
	}
	return applicable
}

func (n *normalizer) appendDecomposed(character rune) {
	const arabicZero, persianZero = '٠', '۰'
	for _, part := range norm.NFKD.String(string(character)) {
		part = foldCase(part)
		switch letters := baseLetters[part]; {
		case letters != "":
			n.output = append(n.output, letters...)
		case part >= arabicZero && part <= arabicZero+9 || part >= persianZero && part <= persianZero+9:
			n.output = append(n.output, '0'+byte(part%16))
		case !unicode.Is(optionalMarks, part):
			n.output = utf8.AppendRune(n.output, part)
		}
	}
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

// decoder reads UTF-16 after a byte order mark. Otherwise it reads UTF-8, and each invalid byte
// as Windows-1252. The decoders of package encoding do not report the offset of a character.
type decoder struct {
	text   []byte
	offset int
	// order is nil for UTF-8.
	order binary.ByteOrder
}

func newDecoder(text []byte) decoder {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		if len(text) >= 2 && order.Uint16(text) == '\ufeff' {
			return decoder{text, 2, order}
		}
	}
	return decoder{text: text}
}

// readRune requires that offset is less than len(text).
func (d *decoder) readRune() rune {
	rest := d.text[d.offset:]
	character, size := utf8.DecodeRune(rest)
	switch {
	case d.order != nil && len(rest) >= 4 && utf16.IsSurrogate(rune(d.order.Uint16(rest))):
		character, size = utf16.DecodeRune(rune(d.order.Uint16(rest)), rune(d.order.Uint16(rest[2:]))), 4
	case d.order != nil && len(rest) >= 2:
		character, size = rune(d.order.Uint16(rest)), 2
	case character == utf8.RuneError && size == 1:
		character = charmap.Windows1252.DecodeByte(rest[0])
	}
	d.offset += size
	return character
}

// readEscape returns the character of the escape that begins with first, which is already read.
// If there is no such escape, it returns first.
func (d *decoder) readEscape(first rune) rune {
	const maxEscapeLength = len(`\ud842\udfb7`)
	ahead := utf8.AppendRune(make([]byte, 0, maxEscapeLength+utf8.UTFMax), first)
	for next := *d; len(ahead) < maxEscapeLength && next.offset < len(next.text); {
		ahead = utf8.AppendRune(ahead, next.readRune())
	}
	escape := string(leadingEscape.Find(ahead))
	decoded := html.UnescapeString(escape)
	if first == '\\' {
		must.Succeed(json.Unmarshal([]byte(`"`+escape+`"`), &decoded))
	}
	if utf8.RuneCountInString(decoded) != 1 {
		return first
	}
	for range len(escape) - 1 {
		d.readRune()
	}
	character, _ := utf8.DecodeRuneInString(decoded)
	return character
}
