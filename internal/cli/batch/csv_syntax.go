package batch

// The syntax of a CSV row. encoding/csv cannot read it: it either refuses an inch mark in a cell or,
// with LazyQuotes, lets a stray quote take in the rest of the file.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// QuoteMode decides what a quote means. With the zero value, a doubtful quote is an error.
type QuoteMode string

// The quote modes.
const (
	// QuotesEnclose means that a quote at the start of a cell encloses it, as in RFC 4180.
	QuotesEnclose QuoteMode = "enclose"
	// QuotesText means that every quote is text.
	QuotesText QuoteMode = "text"
)

const quote = `"`

var (
	errStrayQuote = errors.New(`a " does not enclose a whole cell: pass --quotes text if no cell of the file is quoted, or enclose this cell in quotes and double each " in it`)
	errLongRow    = fmt.Errorf(`the row exceeds %d bytes: pass --quotes text if a " in it is text`, maxLineSize)

	// openingQuotePattern matches a quote that is not an inch mark.
	openingQuotePattern = regexp.MustCompile(`\PN"`)
)

// csvSyntax reads rows that end with LF or CRLF.
type csvSyntax struct {
	delimiter rune
	quotes    QuoteMode
}

func (s csvSyntax) isCellEnd(character rune) bool {
	return character == s.delimiter || character == '\n'
}

// skipPadding also skips byte order marks, which concatenated files have on later lines.
func (s csvSyntax) skipPadding(text string) string {
	return strings.TrimLeftFunc(text, func(character rune) bool {
		return !s.isCellEnd(character) && (unicode.IsSpace(character) || character == '\ufeff')
	})
}

func (s csvSyntax) cutAtCellEnd(text string) (before, rest string) {
	if index := strings.IndexFunc(text, s.isCellEnd); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

// parseRow returns the trimmed cells of the first row of text, and the text after that row.
func (s csvSyntax) parseRow(text string) (cells []string, rest string, err error) {
	rest = text
	for hasMore := true; hasMore; rest, hasMore = strings.CutPrefix(rest, string(s.delimiter)) {
		var cell string
		if cell, rest, err = s.parseCell(s.skipPadding(rest)); err != nil {
			return nil, "", err
		}
		if len(text)-len(rest) > maxLineSize {
			return nil, "", errLongRow
		}
		cells = append(cells, strings.TrimSpace(cell))
	}
	return cells, strings.TrimPrefix(rest, "\n"), nil
}

// parseCell returns the first cell of text. rest is empty, or starts with the end of the cell.
func (s csvSyntax) parseCell(text string) (cell, rest string, err error) {
	cell, rest = s.cutAtCellEnd(text)
	if s.quotes == QuotesText || !strings.Contains(cell, quote) {
		return cell, rest, nil
	}
	isBalanced := strings.Count(cell, quote)%2 == 0
	if !strings.HasPrefix(cell, quote) {
		if !isBalanced && s.delimiter != '\t' && openingQuotePattern.MatchString(cell) {
			// The delimiter may be part of a quotation, as in: marked "wet, torn"
			if line, _, _ := strings.Cut(rest, "\n"); strings.Contains(line, quote) {
				return "", "", errStrayQuote
			}
		}
		return cell, rest, nil
	}
	if content, after, isClosed := cutQuotedText(text); isClosed {
		if suffix, after := s.cutAtCellEnd(after); s.skipPadding(suffix) == "" {
			return strings.TrimPrefix(strings.ReplaceAll(strings.ReplaceAll(content, quote+quote, quote), "\r\n", "\n"), "\ufeff"), after, nil
		}
	}
	if isBalanced && !strings.HasSuffix(strings.TrimSpace(cell), quote) { // as in: "Nord Star" voyage 14
		return cell, rest, nil
	}
	return "", "", errStrayQuote
}

// cutQuotedText splits text, which starts with a quote, at the first further quote that is not doubled.
func cutQuotedText(text string) (content, after string, isClosed bool) {
	for after = text[1:]; ; after = after[1:] {
		if _, after, isClosed = strings.Cut(after, quote); !isClosed {
			return "", "", false
		}
		if !strings.HasPrefix(after, quote) {
			return text[1 : len(text)-len(after)-1], after, true
		}
	}
}

// splitIgnoringQuotes returns the cells that line has with QuotesText.
func (s csvSyntax) splitIgnoringQuotes(line string) []string {
	cells, _, _ := csvSyntax{s.delimiter, QuotesText}.parseRow(line) // newCSVText has checked the size
	return cells
}

// mayBeSeveralRows reports whether the lines of rowText, which quotes have joined into cells, also
// read as rows of their own.
func (s csvSyntax) mayBeSeveralRows(rowText string, tableWidth int) bool {
	var lines [][]string
	for line := range strings.Lines(rowText) {
		lines = append(lines, s.splitIgnoringQuotes(line))
	}
	first, last := lines[0], lines[len(lines)-1]
	keyPattern := computePattern(first[0])
	hasFullWidth := func(line []string) bool { return len(line) > 1 && len(line) == tableWidth }
	startsLikeFirst := func(line []string) bool {
		return len(line) > 1 && hasDigit(line[0]) && computePattern(line[0]) == keyPattern
	}
	hasDittoMarks := slices.Contains(first, quote) && slices.Contains(last[1:], quote)
	return hasDittoMarks || slices.ContainsFunc(lines[1:], startsLikeFirst) || hasFullWidth(last) && slices.ContainsFunc(lines[:len(lines)-1], hasFullWidth)
}
