package batch

// The rows of a CSV file, and their delimiter.

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
)

const (
	// csvDelimiters starts with the character that cells most often have as text.
	csvDelimiters = ",;|\t"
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
	// text is the row as the file spells it.
	text string
	// textCellCount is the number of cells that a row of one line has with QuotesText, or 0.
	textCellCount int
	// tableWidth is the number of cells, empty ones included, in the widest earlier row.
	tableWidth int
}

// getCell returns "" beyond the row's end.
func (r csvRow) getCell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

// isCompleteOnlyAsText reports whether QuotesText gives the row more cells, and then one for each
// of nameCount names, followed by nothing or by the table's padding.
func (r csvRow) isCompleteOnlyAsText(nameCount int) bool {
	paddingCount := len(r.cells) - len(r.getUsedCells())
	return len(r.cells) < r.textCellCount && (r.textCellCount == nameCount || r.textCellCount == r.tableWidth && r.textCellCount-paddingCount <= nameCount)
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
	csvSyntax
	text             string
	skippedLineCount int
}

// lineEndPattern matches the first line end outside quotes.
var lineEndPattern = regexp.MustCompile(`^(?:[^"\r\n]|"[^"]*")*(\r*\n|\r)`)

// hasCRLineEnds reports whether rows end with CR alone, as in "CSV (Macintosh)".
func hasCRLineEnds(text string) bool {
	if match := lineEndPattern.FindStringSubmatch(text[:min(len(text), maxLineSize)]); match != nil {
		return match[1] == "\r"
	}
	return !strings.Contains(text, "\n")
}

// newCSVText skips the lines above options.HeaderLine.
func newCSVText(text string, options CSVOptions) (t csvText, err error) {
	if hasCRLineEnds(text) {
		text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	}
	t = csvText{csvSyntax: csvSyntax{options.Delimiter, options.Quotes}, text: text}
	if match := separatorLinePattern.FindStringSubmatch(text); match != nil {
		t.text, t.delimiter = text[len(match[0]):], cmp.Or(t.delimiter, []rune(match[1])[0])
	}
	lineNumber := 0
	for line := range strings.Lines(t.text) {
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
		tableWidth := 0
		for text, lineNumber := t.text, t.skippedLineCount+1; text != ""; {
			cells, rest, err := t.parseRow(text)
			rowText := strings.TrimSuffix(text[:len(text)-len(rest)], "\n")
			row, lastLineNumber := csvRow{lineNumber: lineNumber, cells: cells, text: rowText, tableWidth: tableWidth}, lineNumber+strings.Count(rowText, "\n")
			if lastLineNumber == lineNumber {
				row.textCellCount = 1 + strings.Count(rowText, string(t.delimiter))
			} else if err == nil && t.quotes == "" && (t.mayBeSeveralRows(rowText, len(cells)) || t.mayBeSeveralRows(rowText, tableWidth)) {
				err = fmt.Errorf(`quotes join it with the lines up to %d, which may be rows: pass --quotes enclose if they are one row, or --quotes text if every " is text`, lastLineNumber)
			}
			if err != nil {
				yield(csvRow{}, fmt.Errorf("line %d: %w", lineNumber, err))
				return
			}
			if slices.ContainsFunc(cells, isFilled) && !yield(row, nil) {
				return
			}
			text, lineNumber, tableWidth = rest, lastLineNumber+1, max(tableWidth, len(cells))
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

// delimiterFit describes the first rows under one delimiter.
type delimiterFit struct {
	delimiter rune
	// score is the highest number of rows that have equally many cells, and more than one.
	score                               int
	rowCount, splitRowCount, firstWidth int
	firstLineNumber                     int
	err                                 error
}

func (t csvText) measureFit(delimiter rune) delimiterFit {
	t.delimiter, t.quotes = delimiter, cmp.Or(t.quotes, QuotesEnclose)
	rows, err := t.readSample()
	fit, rowCountsByWidth := delimiterFit{delimiter: delimiter, rowCount: len(rows), err: err}, map[int]int{}
	for _, row := range slices.Backward(rows) {
		fit.firstWidth, fit.firstLineNumber = len(row.cells), row.lineNumber
		if width := len(row.cells); width > 1 {
			rowCountsByWidth[width]++
			fit.score, fit.splitRowCount = max(fit.score, rowCountsByWidth[width]), fit.splitRowCount+1
		}
	}
	return fit
}

// isAlternativeTo reports whether f is plausible although best has at least its score. Rows may
// lack their last cells, so a delimiter that splits the first row and another one is plausible, unless
// it gives no more columns than best and is more usual as text.
func (f delimiterFit) isAlternativeTo(best delimiterFit) bool {
	isRarerAsText := strings.IndexRune(csvDelimiters, f.delimiter) > strings.IndexRune(csvDelimiters, best.delimiter)
	splitsTable := f.firstWidth > 1 && (f.splitRowCount > 1 || f.err != nil && best.firstWidth > 1)
	return f.score == best.score || splitsTable && (isRarerAsText || f.firstWidth > max(best.firstWidth, 2))
}

// detectDelimiter returns the delimiter that splits the most rows into equally many cells, unless
// another one is plausible too.
func (t csvText) detectDelimiter() (rune, error) {
	var fits []delimiterFit
	for _, delimiter := range csvDelimiters {
		fits = append(fits, t.measureFit(delimiter))
	}
	best := slices.MaxFunc(fits, func(a, b delimiterFit) int { return cmp.Compare(a.score, b.score) })
	for _, fit := range fits {
		if best.score == 0 && fit.err != nil {
			return 0, fit.err
		}
		if best.score > 0 && fit.delimiter != best.delimiter && fit.isAlternativeTo(best) {
			return 0, fmt.Errorf("line %d: both %q and %q may be the delimiter: pass --delimiter %[2]q or --delimiter %[3]q", best.firstLineNumber, best.delimiter, fit.delimiter)
		}
	}
	if best.score == 0 && best.rowCount > 0 {
		return 0, fmt.Errorf("no row has one of the delimiters %q: pass --delimiter CHARACTER, or --delimiter , for a single column", csvDelimiters)
	}
	return best.delimiter, nil
}
