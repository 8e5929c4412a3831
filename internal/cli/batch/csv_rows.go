package batch

// The rows of a CSV file, and their delimiter.

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	csvDelimiters = ",;\t|"
	// sampleRowCount is the number of rows that determine the delimiter and the header.
	sampleRowCount = 200
	// maxLineSize bounds the memory for one row's cells. It is far above the size of a record.
	maxLineSize = 256 << 10
)

// separatorLinePattern matches the first line by which Excel declares a delimiter.
var separatorLinePattern = regexp.MustCompile(`^"?sep=([^"\r\n])"?\r?`)

// csvRow has trimmed cells, at least one of which is not empty.
type csvRow struct {
	lineNumber int
	cells      []string
}

// getCell returns "" beyond the row's end.
func (r csvRow) getCell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

// getUsedCells omits the empty cells with which spreadsheets pad a row.
func (r csvRow) getUsedCells() []string {
	count := len(r.cells)
	for count > 0 && r.cells[count-1] == "" {
		count--
	}
	return r.cells[:count]
}

func (r csvRow) countCells(isSelected func(cell string) bool) (count int) {
	for _, cell := range r.cells {
		if isSelected(cell) {
			count++
		}
	}
	return count
}

// String identifies the row in a message.
func (r csvRow) String() string {
	return fmt.Sprintf("line %d %.100q", r.lineNumber, strings.Join(r.getUsedCells(), " | "))
}

// csvText is a CSV file without its first skippedLineCount lines.
type csvText struct {
	text             []byte
	skippedLineCount int
	delimiter        rune
}

// newCSVText skips the lines above options.HeaderLine.
func newCSVText(text []byte, options CSVOptions) (t csvText, err error) {
	// "CSV (Macintosh)" ends rows with CR alone.
	if index := bytes.IndexAny(text, "\r\n"); index >= 0 && !bytes.HasPrefix(bytes.TrimLeft(text[index:], "\r"), []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	t = csvText{text: text, delimiter: options.Delimiter}
	if match := separatorLinePattern.FindSubmatch(text); match != nil {
		t.text, t.delimiter = text[len(match[0]):], cmp.Or(t.delimiter, bytes.Runes(match[1])[0])
	}
	lineNumber := 0
	for line := range bytes.Lines(t.text) {
		lineNumber++
		if len(line) > maxLineSize {
			return t, fmt.Errorf("line %d has %d bytes, limit is %d", lineNumber, len(line), maxLineSize)
		} else if options.HeaderLine != nil && lineNumber < *options.HeaderLine {
			t.text, t.skippedLineCount = t.text[len(line):], lineNumber
		}
	}
	if t.delimiter == 0 {
		t.delimiter, err = t.detectDelimiter()
	}
	return t, err
}

// readRows yields the nonblank rows, up to the first error.
func (t csvText) readRows() iter.Seq2[csvRow, error] {
	return func(yield func(csvRow, error) bool) {
		reader := csv.NewReader(bytes.NewReader(t.text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = t.delimiter, -1, !unicode.IsSpace(t.delimiter)
		for {
			cells, err := reader.Read()
			if syntax, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
				err = fmt.Errorf(`line %d: %w: enclose the cell in quotes, and double each " in it`, t.skippedLineCount+syntax.StartLine, syntax.Err)
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					yield(csvRow{}, err)
				}
				return
			}
			for index, cell := range cells {
				cells[index] = strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff"))
			}
			lineNumber, _ := reader.FieldPos(0)
			if slices.ContainsFunc(cells, isFilled) && !yield(csvRow{t.skippedLineCount + lineNumber, cells}, nil) {
				return
			}
		}
	}
}

// readSample returns the first sampleRowCount rows, or those before an error.
func (t csvText) readSample() (rows []csvRow, _ error) {
	for row, err := range t.readRows() {
		if err != nil || len(rows) == sampleRowCount {
			return rows, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// detectDelimiter returns the delimiter that splits the most rows into equally many cells.
func (t csvText) detectDelimiter() (rune, error) {
	var best []rune
	var bestScore, rowCount int
	var syntaxErr error
	for _, t.delimiter = range csvDelimiters {
		rows, err := t.readSample()
		syntaxErr, rowCount = cmp.Or(syntaxErr, err), max(rowCount, len(rows))
		score, rowCountsByWidth := 0, map[int]int{}
		for _, row := range rows {
			if width := len(row.cells); width > 1 {
				rowCountsByWidth[width]++
				score = max(score, rowCountsByWidth[width])
			}
		}
		if score > bestScore {
			best, bestScore = nil, score
		}
		if score == bestScore {
			best = append(best, t.delimiter)
		}
	}
	switch {
	case len(best) == 1:
		return best[0], nil
	case rowCount == 0:
		return best[0], syntaxErr
	case bestScore == 0:
		return 0, fmt.Errorf("no row has one of the delimiters %q: pass --delimiter CHARACTER, or --delimiter , for a single column", csvDelimiters)
	}
	return 0, fmt.Errorf("the delimiters %q fit equally many rows: pass --delimiter CHARACTER", best)
}
