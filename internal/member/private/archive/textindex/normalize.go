package textindex

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/gate"
)

// variant is a set of optional conversions. A text is compared in every variant that changes it.
type variant uint8

const (
	// variantUnescaped decodes the escapes of JSON and XML.
	variantUnescaped variant = 1 << iota
	// variantBytes ignores a byte order mark, with which binary data can start by chance.
	variantBytes
	// variantWindows1252 sets decoder.prefersWindows1252.
	variantWindows1252
)

// Messages that are limited to ASCII spell Müller as MULLER or MUELLER. A normalized text has the
// second letter of such a digraph in upper case, as in muEller, and a match may omit that letter.
const optionalA, optionalE = 'A', 'E'

// replacements covers the Latin letters that Unicode does not decompose, the forms of the
// apostrophe, some of which Unicode classifies as letters, and the Arabic decimal mark.
var replacements = map[rune]string{
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'ø': "o" + string(optionalE), 'ł': "l", 'đ': "d", 'ð': "d", 'þ': "th", 'ħ': "h",
	'ʹ': "'", 'ʻ': "'", 'ʼ': "'", 'ʽ': "'", 'ʾ': "'", 'ʿ': "'", '‘': "'", '’': "'", '′': "'", 'ꞌ': "'",
	'٫': ".",
}

// optionalMarks are accents, the vowel points of Hebrew and Arabic, and the Arabic tatweel. The
// marks of other scripts distinguish words, and are kept.
var optionalMarks = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x300, Hi: 0x36f, Stride: 1}, {Lo: 0x591, Hi: 0x5bd, Stride: 1}, {Lo: 0x5c1, Hi: 0x5c2, Stride: 1},
	{Lo: 0x640, Hi: 0x640, Stride: 1}, {Lo: 0x64b, Hi: 0x65f, Stride: 1},
}}

// normalizer converts a text to the form in which it is compared: UTF-8 in lower case, with
// compatibility characters decomposed, replacements applied, one form of dash and no optionalMarks.
type normalizer struct {
	// output is the result of the latest normalizeText.
	output []byte
	// If hasSources, sources has an element for each character of the text that has added to output.
	hasSources bool
	sources    []characterSource
	steps      gate.StepCounter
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
	if n.hasSources {
		n.sources = slices.Grow(n.sources, len(text))
	}
	input := newDecoder(text)
	if selected&variantBytes != 0 {
		input = decoder{text: text}
	} else if input.order != nil {
		applicable |= variantBytes
	}
	input.prefersWindows1252, input.hasInvalidUTF8 = selected&variantWindows1252 != 0, !utf8.Valid(text)
	isBinary := bytes.IndexByte(text, 0) >= 0
	for input.offset < len(text) {
		if !isBinary && input.mayBeWindows1252() {
			applicable |= variantWindows1252
		}
		start, previousSize := input.offset, len(n.output)
		character := input.readRune()
		if selected&variantUnescaped != 0 && (character == '\\' || character == '&') {
			character = input.readEscape(character)
		}
		if selected&variantBytes != 0 && character == 0 {
			character = utf8.RuneError // As a separator, the zero byte of UTF-16 would end every number.
		}
		n.output = appendNormalized(n.output, character)
		if n.hasSources {
			n.appendSource(Range{start, input.offset}, len(n.output)-previousSize)
		}
		n.steps.AddSteps(max(1, len(n.output)-previousSize))
	}
	return applicable
}

// characterSource maps the bytes of the text from start to end to the output that ends at outputEnd.
type characterSource struct{ start, end, outputEnd int32 }

// appendSource records the latest character, which has added outputSize bytes.
func (n *normalizer) appendSource(source Range, outputSize int) {
	if outputSize > 0 {
		n.sources = append(n.sources, characterSource{int32(source.Start), int32(source.End), int32(len(n.output))})
	} else if len(n.sources) > 0 {
		n.sources[len(n.sources)-1].end = int32(source.End) // A dropped mark belongs to its letter.
	}
}

// findSource returns the part of the text from which the nonempty outputRange stems.
func (n *normalizer) findSource(outputRange Range) Range {
	findCharacter := func(offset int) characterSource {
		return n.sources[sort.Search(len(n.sources), func(index int) bool { return int(n.sources[index].outputEnd) > offset })]
	}
	return Range{int(findCharacter(outputRange.Start).start), int(findCharacter(outputRange.End - 1).end)}
}

// foldCase, unlike Unicode's case folding, also equates the Turkish forms of i.
func foldCase(character rune) rune { return unicode.ToLower(unicode.ToUpper(character)) }

// normalizedForms caches appendDecomposed up to the last character of Windows-1252, as which half
// of the bytes of a binary document are read.
var normalizedForms ['™' + 1]atomic.Pointer[string]

// appendNormalized appends the normalized form of character to the normalized text output.
func appendNormalized(output []byte, character rune) []byte {
	// The form of an accent depends on output.
	if int(character) >= len(normalizedForms) || character >= '\u0300' && character <= '\u036f' {
		return appendDecomposed(output, character)
	}
	form := normalizedForms[character].Load()
	if form == nil {
		form = new(string(appendDecomposed(nil, character)))
		normalizedForms[character].Store(form)
	}
	return append(output, *form...)
}

func appendDecomposed(output []byte, character rune) []byte {
	const arabicZero, persianZero, diaeresis, ring = '٠', '۰', '\u0308', '\u030a'
	if character == '´' { // It is typed as an apostrophe, but decomposes into a space and an accent.
		character = '\''
	}
	for _, part := range norm.NFKD.String(string(character)) {
		part = foldCase(part)
		previous, _ := utf8.DecodeLastRune(output)
		switch replacement := replacements[part]; {
		case replacement != "":
			output = append(output, replacement...)
		case part == diaeresis && (previous == 'a' || previous == 'o' || previous == 'u'):
			output = append(output, optionalE)
		case part == ring && previous == 'a':
			output = append(output, optionalA)
		case part >= arabicZero && part <= arabicZero+9 || part >= persianZero && part <= persianZero+9:
			output = append(output, '0'+byte(part%16))
		case unicode.Is(unicode.Dash, part):
			output = append(output, '-')
		case !unicode.Is(optionalMarks, part):
			output = utf8.AppendRune(output, part)
		}
	}
	return output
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
