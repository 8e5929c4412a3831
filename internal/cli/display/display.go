// Package display encodes untrusted text for terminals and spreadsheets.
package display

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// isUnsafe reports whether r can move the cursor, start an escape sequence or override
// the direction of text. The directional marks act like one letter and are safe; numbers
// and punctuation in right-to-left text need them to appear in order.
func isUnsafe(r rune) bool {
	if r <= unicode.MaxLatin1 {
		return unicode.IsControl(r)
	}
	return unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp) && r != '\u200e' && r != '\u200f' && r != '\u061c'
}

// escapeRunes puts Go escape sequences in place of invalid UTF-8 and of the selected characters.
func escapeRunes(text string, isSelected func(rune) bool) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isSelected) {
		return text
	}
	var escaped strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if isSelected(r) || r == utf8.RuneError && size == 1 {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeLine returns text as one line, with Go escape sequences in place of control
// characters and invalid UTF-8.
func EscapeLine(text string) string { return escapeRunes(text, isUnsafe) }

// EscapeLines is EscapeLine for text that keeps its line breaks. Every line of the
// result starts with indent and ends with a line feed. A tab becomes four spaces.
func EscapeLines(text, indent string) string {
	var result strings.Builder
	for line := range strings.Lines(strings.ReplaceAll(text, "\r\n", "\n")) {
		line = strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "\t", "    ")
		result.WriteString(indent + EscapeLine(line) + "\n")
	}
	return result.String()
}

// DecodeText returns payload as text, with an escape sequence such as \xfc for each byte
// that is not UTF-8. A byte order mark selects UTF-16. It returns "" for binary data, which
// is not UTF-8 and has a control character that no text format uses.
func DecodeText(payload []byte) string {
	if utf8.Valid(payload) {
		return string(payload)
	}
	payload, _, _ = transform.Bytes(unicodeencoding.BOMOverride(transform.Nop), payload) // The decoders replace invalid input.
	// 0x1a ends DOS files, and 0x1c to 0x1f are separators of EDIFACT.
	if slices.ContainsFunc(payload, func(b byte) bool { return b < '\t' || b > '\r' && b < 0x1a }) {
		return ""
	}
	return escapeRunes(string(payload), func(rune) bool { return false })
}

// EncodeJSON returns value as one line of JSON. Unlike encoding/json it also escapes
// DEL, C1 and bidirectional control characters.
func EncodeJSON(value any) (json.RawMessage, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(buffer.Bytes(), func(b byte) bool { return b >= unicode.MaxASCII }) {
		return buffer.Bytes(), nil // encoding/json escapes the control characters below DEL.
	}
	line := make([]byte, 0, buffer.Len())
	for _, r := range buffer.String() {
		// All unsafe characters have a single UTF-16 code unit.
		if r != '\n' && isUnsafe(r) {
			line = fmt.Appendf(line, `\u%04x`, r)
		} else {
			line = utf8.AppendRune(line, r)
		}
	}
	return line, nil
}

var (
	// convertiblePattern matches what a spreadsheet may read as a formula, a number,
	// a Boolean or a date with an English month name.
	convertiblePattern = regexp.MustCompile(`(?i)^([^\pL{\[]|(true|false) *$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*\d)`)
	// innerFormulaPattern matches a formula that would start a cell in locales whose
	// field separator is a semicolon.
	innerFormulaPattern = regexp.MustCompile(`;([ "]*[-+=@])`)
)

const (
	// MaxEscapeLength is the most characters that escaping makes of one byte.
	MaxEscapeLength = len(`\x00`)
	// MinCellPartLength is the number of UTF-16 code units at which a cell ends. With a last
	// surrogate and an apostrophe, it stays within Excel's limit of 32,767.
	MinCellPartLength = 32_765
)

// EscapeCells returns EscapeLine(text) as one or more spreadsheet cells, with an apostrophe
// before anything that a spreadsheet would evaluate or convert.
func EscapeCells(text string) (cells []string) {
	text = innerFormulaPattern.ReplaceAllString(EscapeLine(text), ";'$1")
	start, length := 0, 0
	for offset, r := range text {
		if length >= MinCellPartLength {
			cells, start, length = append(cells, markAsText(text[start:offset])), offset, 0
		}
		length += utf16.RuneLen(r)
	}
	return append(cells, markAsText(text[start:]))
}

func markAsText(cell string) string {
	if convertiblePattern.MatchString(cell) {
		return "'" + cell
	}
	return cell
}
