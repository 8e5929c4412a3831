package batch

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const csvDelimiters = ",;\t|"

var (
	// separatorLinePattern matches the first line by which Excel declares a delimiter.
	separatorLinePattern = regexp.MustCompile(`^"?sep=([,;\t|])"?\r?`)
	// firstRowPattern matches the first nonblank row, whose quoted cells may span lines.
	firstRowPattern   = regexp.MustCompile(`(?:"[^"]*"|[^"\n])*(?:"[^"]*"|[^"\s])(?:"[^"]*"|[^\n])*`)
	quotedTextPattern = regexp.MustCompile(`"[^"]*"`)
	// valuePattern matches a container number or a date.
	valuePattern = regexp.MustCompile(`^([A-Z]{4} ?\d{6}|\d+[-./]\d+[-./]\d+)`)
)

// splitCSV yields each row as a JSON object that maps the names in the header row to
// strings. It trims cells, and skips empty rows and repetitions of the header.
func splitCSV(text []byte, options Options, yield recordConsumer) error {
	rows, err := newCSVReader(text, options.Delimiter)
	if err != nil {
		return err
	}
	var names []string
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		cells = trimCells(cells)
		lineNumber, _ := rows.FieldPos(0)
		switch cellCount := countUsedCells(cells); {
		case cellCount == 0 || slices.Equal(cells[:cellCount], names):
		case names == nil:
			names = cells[:cellCount]
			err = checkHeader(names, lineNumber)
		case len(cells) < len(names) || cellCount > len(names):
			err = fmt.Errorf("line %d: the row has %d cells and the header %.100q has %d: remove titles and notes, or quote cells that contain %q",
				lineNumber, len(cells), strings.Join(names, string(rows.Comma)), len(names), rows.Comma)
		default:
			err = yield("line", lineNumber, encodeRow(names, cells))
		}
		if err != nil {
			return err
		}
	}
}

func newCSVReader(text []byte, delimiter rune) (*csv.Reader, error) {
	// "CSV (Macintosh)" ends rows with CR alone.
	if index := bytes.IndexAny(text, "\r\n"); index >= 0 && text[index] == '\r' && !bytes.HasPrefix(text[index:], []byte("\r\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	if match := separatorLinePattern.FindSubmatch(text); match != nil {
		text, delimiter = text[len(match[0]):], cmp.Or(delimiter, rune(match[1][0]))
	}
	if delimiter == 0 {
		header := firstRowPattern.Find(text)
		unquoted := quotedTextPattern.ReplaceAll(header, nil)
		candidates := slices.DeleteFunc([]rune(csvDelimiters), func(candidate rune) bool { return !bytes.ContainsRune(unquoted, candidate) })
		if len(candidates) != 1 {
			return nil, fmt.Errorf("the first row %.100q has %d of the delimiters %q, expected 1: remove titles above the header, or pass --delimiter",
				header, len(candidates), csvDelimiters)
		}
		delimiter = candidates[0]
	}
	rows := csv.NewReader(bytes.NewReader(text))
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = delimiter, -1, !unicode.IsSpace(delimiter)
	return rows, nil
}

func trimCells(cells []string) []string {
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff"))
	}
	return cells
}

// countUsedCells ignores the empty cells with which spreadsheets pad a row.
func countUsedCells(cells []string) int {
	count := len(cells)
	for count > 0 && cells[count-1] == "" {
		count--
	}
	return count
}

func checkHeader(names []string, lineNumber int) error {
	isUsed := map[string]bool{"": true}
	for index, name := range names {
		if valuePattern.MatchString(name) {
			return fmt.Errorf("line %d: column %d of the header is the value %.100q: add a header row", lineNumber, index+1, name)
		} else if isUsed[name] {
			return fmt.Errorf("line %d: column %d of the header is named %.100q, expected a nonempty and unique name", lineNumber, index+1, name)
		}
		isUsed[name] = true
	}
	return nil
}

func encodeRow(names, cells []string) []byte {
	record := bytes.NewBufferString("{")
	encoder := json.NewEncoder(record)
	encoder.SetEscapeHTML(false) // A search must find "A&B".
	appendString := func(text string, separator byte) {
		_ = encoder.Encode(text) // A string always has an encoding, which ends with a line feed.
		record.Bytes()[record.Len()-1] = separator
	}
	for index, name := range names {
		appendString(name, ':')
		appendString(cells[index], ',')
	}
	record.Bytes()[record.Len()-1] = '}'
	return bytes.Clone(record.Bytes())
}
