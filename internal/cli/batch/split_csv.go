package batch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CSVOptions resolve what a CSV file leaves ambiguous. With the zero value, an ambiguity is an error.
type CSVOptions struct {
	// Delimiter separates cells. If it is 0, the first rows determine it.
	Delimiter rune
	Quotes    QuoteMode
	// HeaderLine is the line number of the header, or 0 if there is none. Earlier lines are omitted.
	HeaderLine *int
	// Columns are the names of the columns. They replace those in HeaderLine, if that is set.
	Columns []string
	// SummaryRows applies to the rows that may be totals, notes or units.
	SummaryRows Policy
	// RecordLines are the numbers of the lines that start records, whatever else they resemble.
	RecordLines []int
	// ShouldPadRows gives a short row empty cells at its end.
	ShouldPadRows bool
	// HasTrailingDelimiters means that a row's surplus empty cells are no sign of an unquoted delimiter.
	HasTrailingDelimiters bool
	// shouldSkipWidthChecks lets listReadings read a row that would be refused unless it is omitted.
	shouldSkipWidthChecks bool
}

func (o CSVOptions) validate() error {
	switch {
	case strings.ContainsRune("\"\r\n\ufffd", o.Delimiter):
		return fmt.Errorf("--delimiter is %q, expected a valid character other than a quote or a line end", o.Delimiter)
	case o.HeaderLine != nil && *o.HeaderLine == 0 && o.Columns == nil:
		return errors.New("--header-line 0 needs --columns")
	case o.Columns != nil && (len(o.Columns) == 0 || slices.Contains(o.Columns, "") || findRepeatedName(o.Columns) != ""):
		return fmt.Errorf("--columns is %q, expected nonempty and unique names", o.Columns)
	}
	return nil
}

func findRepeatedName(names []string) string {
	isUsed := map[string]bool{}
	for _, name := range names {
		if isUsed[name] {
			return name
		}
		isUsed[name] = name != ""
	}
	return ""
}

// splitCSV adds each row as a JSON object that maps the column names to strings. It trims
// cells, and skips blank rows, blank columns without a name, and repetitions of the header.
func splitCSV(text []byte, options Options, sink recordSink) error {
	table, err := newCSVText(string(text), options.CSV)
	if err != nil {
		return err
	}
	sample, err := table.readSample()
	if err != nil || len(sample) == 0 {
		return err
	}
	header, err := selectHeader(sample, options.CSV)
	if err != nil {
		return err
	}
	names := csvRow{lineNumber: header.lineNumber, cells: header.getUsedCells()}
	if options.CSV.Columns != nil {
		names.cells = options.CSV.Columns
	} else if name := findRepeatedName(names.cells); name != "" {
		return fmt.Errorf("line %d: two columns are named %.100q: pass --header-line %[1]d and --columns with unique names", header.lineNumber, name)
	}
	if table.skippedLineCount > 0 {
		sink.reportOmission(fmt.Sprintf("the lines above line %d", header.lineNumber))
	}
	if header.lineNumber > 0 {
		sample = sample[1:]
	}
	converter := rowConverter{options.CSV, names.cells, newSummaryDetector(names, sample), newHeaderDetector(names.cells, header.cells), &widthTracker{csvSyntax: table.csvSyntax, nameCount: len(names.cells), headerWidth: len(header.cells)}, sink}
	recordLines := slices.Compact(slices.Sorted(slices.Values(options.CSV.RecordLines)))
	for row, err := range table.readRows() {
		switch {
		case err != nil:
		case len(recordLines) > 0 && row.lineNumber == recordLines[0] && row.lineNumber > header.lineNumber:
			recordLines, err = recordLines[1:], converter.addRecord(row)
		case len(recordLines) > 0 && row.lineNumber > recordLines[0]:
			err = newRecordLineError(recordLines[0])
		case !slices.Equal(row.getUsedCells(), header.getUsedCells()):
			err = converter.convertRow(row)
		case row.lineNumber > header.lineNumber:
			sink.reportRepeatedHeader(row.lineNumber)
		}
		if err != nil {
			return err
		}
	}
	if len(recordLines) > 0 {
		return newRecordLineError(recordLines[0])
	}
	return converter.widths.checkSplitValues()
}

func newRecordLineError(lineNumber int) error {
	return fmt.Errorf("--record-lines has %d, expected the first line of a row below the header", lineNumber)
}

// rowConverter turns the rows below the header into records.
type rowConverter struct {
	options CSVOptions
	// names has "" for a column without a name.
	names    []string
	detector *summaryDetector
	headers  *headerDetector
	widths   *widthTracker
	sink     recordSink
}

func (c rowConverter) convertRow(row csvRow) error {
	if row.isCompleteOnlyAsText(len(c.names)) && c.options.Quotes == "" {
		return fmt.Errorf(`%v has all %d cells only if its quotes are text: pass --quotes text if every " is, or else --quotes enclose`, row, row.textCellCount)
	}
	var kind string
	switch {
	case c.options.SummaryRows == PolicyKeep:
	case c.options.SummaryRows == policyOmitAsThirdRelease:
		kind = c.detector.classifyRow(row, true)
	case c.headers.repeatsNames(row):
		kind = "a repetition of the header"
	case c.headers.mayBeOtherHeader(row):
		if c.options.SummaryRows == policyOmitDoubtful {
			return nil
		}
		return fmt.Errorf("%v may be the header of another table: submit each table as its own file, or pass --record-lines %d if it is a record (--summary-rows keep if all rows are)", row, row.lineNumber)
	default:
		kind = c.detector.classifyRow(row, false)
	}
	if kind != "" {
		if c.options.SummaryRows == "" {
			return fmt.Errorf("%v may be %s: pass --summary-rows omit to leave such rows out, --summary-rows keep to post them, or --record-lines %d to post this one", row, kind, row.lineNumber)
		}
		c.sink.reportOmission(row.String())
		return nil
	}
	return c.addRecord(row)
}

func (c rowConverter) addRecord(row csvRow) error {
	if err := c.checkWidth(row); err != nil {
		return err
	}
	c.detector.addRecord(row)
	c.headers.addRecord(row)
	payload := c.encodeRow(row)
	return c.sink.addRecord("line", row.lineNumber, payload, payload)
}

func (c rowConverter) checkWidth(row csvRow) error {
	if c.options.shouldSkipWidthChecks {
		return nil
	}
	if len(row.cells) < len(c.names) && !c.options.ShouldPadRows {
		return fmt.Errorf("%v has %d of %d cells: pass --pad-rows if the missing cells are the last ones, and empty", row, len(row.cells), len(c.names))
	}
	for column, cell := range row.cells {
		if cell != "" && (column >= len(c.names) || c.names[column] == "") {
			return fmt.Errorf("%v has a value in column %d, which has no name: quote cells that contain the delimiter, end all lines alike, or pass --header-line or --columns", row, column+1)
		}
	}
	if c.options.HasTrailingDelimiters {
		return nil
	}
	return c.widths.addRow(row)
}

func (c rowConverter) encodeRow(row csvRow) []byte {
	record := bytes.NewBufferString("{")
	encoder := json.NewEncoder(record)
	encoder.SetEscapeHTML(false) // A search must find "A&B".
	appendString := func(text string, separator byte) {
		_ = encoder.Encode(text) // A string always has an encoding, which ends with a line feed.
		record.Bytes()[record.Len()-1] = separator
	}
	for column, name := range c.names {
		if name != "" {
			appendString(name, ':')
			appendString(row.getCell(column), ',')
		}
	}
	record.Bytes()[record.Len()-1] = '}'
	return bytes.Clone(record.Bytes())
}
