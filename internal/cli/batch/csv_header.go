package batch

// The column names of a CSV file. The first row is taken as the header only on evidence.
// Otherwise the user decides, since a posted record cannot be corrected.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxTitleRowCount is the number of rows below the first that are tried as the header.
const maxTitleRowCount = 20

// valuePattern matches a number, or an identifier such as a booking or container number.
var valuePattern = regexp.MustCompile(`^[-+]?\d+([.,]\d+)?$|\d{5}`)

// placeholderPattern matches a word that stands for a missing value.
var placeholderPattern = regexp.MustCompile(`(?i)^(t\.?b\.?[acdn]\.?|to be \pL+|#?n[./]?a\.?|k\. ?a\.|nil|null|nan|none|unknown|unbekannt|onbekend|inconnu|pending|missing|empty)$`)

// codePattern matches a code of letters, such as a UN/LOCODE. Shorter ones resemble names such as POL and SCAC.
var codePattern = regexp.MustCompile(`^[A-Z]{5,}$`)

// selectHeader returns the header among the first rows of a file, which are at least one.
// Its lineNumber is 0 if the file has none.
func selectHeader(rows []csvRow, options CSVOptions) (csvRow, error) {
	first := rows[0]
	switch {
	case options.HeaderLine == nil && options.Columns == nil:
		return first, checkFirstRowIsHeader(rows)
	case options.HeaderLine == nil && slices.Equal(first.getUsedCells(), options.Columns):
		return first, nil
	case options.HeaderLine == nil && isHeader(first, rows[1:]):
		return first, fmt.Errorf("%v may be a header: pass --header-line %d to replace it by --columns, or --header-line 0 to post it", first, first.lineNumber)
	case options.HeaderLine == nil || *options.HeaderLine == 0:
		return csvRow{}, nil
	case *options.HeaderLine != first.lineNumber:
		return first, fmt.Errorf("--header-line %d is blank; the next row is %v", *options.HeaderLine, first)
	}
	return first, nil
}

func checkFirstRowIsHeader(rows []csvRow) error {
	first := rows[0]
	below := slices.DeleteFunc(slices.Clone(rows), func(row csvRow) bool { return slices.Equal(row.getUsedCells(), first.getUsedCells()) })
	isFirstHeader := len(below) == 0 || isHeader(first, below)
	// alternative is the widest later row that may be the header.
	var alternative csvRow
	for index, row := range below[:min(len(below), maxTitleRowCount)] {
		rest, width, firstWidth := below[index+1:], row.countCells(isFilled), first.countCells(isFilled)
		isWideEnough := width > alternative.countCells(isFilled) && width >= min(firstWidth, getMaxFilledCount(rest))
		// Letter case alone is too weak to contradict a first row with as many cells.
		canReplaceFirst := !isFirstHeader || width > firstWidth || hasNameAboveDigits(row, rest)
		if isWideEnough && canReplaceFirst && isHeader(row, rest) {
			alternative = row
		}
	}
	if alternative.lineNumber > 0 {
		return fmt.Errorf("%v may be a title above the header in %v: pass --header-line %d to omit the lines above that, or --header-line %d if the first is the header",
			first, alternative, alternative.lineNumber, first.lineNumber)
	}
	if !isFirstHeader || len(below) > 0 && mayBeRecordOfWords(first, below) {
		return fmt.Errorf("%v may be a record or a title: pass --header-line %d if it is the header, a later --header-line, or --columns NAME,NAME if the file has no header",
			first, first.lineNumber)
	}
	return nil
}

// mayBeRecordOfWords reports whether all words of row above numbers are placeholders, or row has
// a code above codes of the same length although its other cells are not all in capitals.
func mayBeRecordOfWords(row csvRow, below []csvRow) bool {
	names := csvRow{cells: slices.Clone(row.cells)}
	hasLowerCase := row.countCells(func(cell string) bool { return cell != strings.ToUpper(cell) }) > 0
	for column, cell := range row.cells {
		values := listColumn(below, column)
		hasOtherForm := func(value string) bool { return len(value) != len(cell) || !codePattern.MatchString(value) }
		if hasLowerCase && len(values) > 0 && !slices.ContainsFunc(append(values, cell), hasOtherForm) {
			return true
		}
		if placeholderPattern.MatchString(cell) {
			names.cells[column] = ""
		}
	}
	return hasNameAboveDigits(row, below) && !hasNameAboveDigits(names, below)
}

func getMaxFilledCount(rows []csvRow) (count int) {
	for _, row := range rows {
		count = max(count, row.countCells(isFilled))
	}
	return count
}

// listColumn returns the nonempty cells of a column.
func listColumn(rows []csvRow, column int) (cells []string) {
	for _, row := range rows {
		if cell := row.getCell(column); cell != "" {
			cells = append(cells, cell)
		}
	}
	return cells
}

// isHeader reports whether row differs from the rows below it as names differ from values.
func isHeader(row csvRow, below []csvRow) bool {
	// A title alternates labels and values, as in "Vessel:", "NORD STAR".
	labelCount := row.countCells(func(cell string) bool { return strings.HasSuffix(cell, ":") })
	if labelCount > 0 && labelCount < row.countCells(isFilled) {
		return false
	}
	for column, cell := range row.cells {
		if cell != "" && isValue(cell, listColumn(below, column)) {
			return false
		}
	}
	return hasNameAboveDigits(row, below) || hasDistinctCase(row, below)
}

// isValue reports whether cell may be one more of values.
func isValue(cell string, values []string) bool {
	if !hasDigit(cell) {
		return slices.Contains(values, cell)
	}
	pattern := computePattern(cell)
	return valuePattern.MatchString(cell) || slices.ContainsFunc(values, func(value string) bool { return computePattern(value) == pattern })
}

// hasNameAboveDigits reports whether a cell without a digit heads a column in which at least
// half of the values have one, or a cell with a letter heads a column of numbers.
func hasNameAboveDigits(row csvRow, below []csvRow) bool {
	for column, cell := range row.cells {
		values := csvRow{cells: listColumn(below, column)}
		count := values.countCells(func(value string) bool { return hasDigit(value) && (!hasDigit(cell) || !hasLetter(value)) })
		if hasLetter(cell) && count > 0 && 2*count >= len(values.cells) {
			return true
		}
	}
	return false
}

// hasDistinctCase reports whether the cells of row have one letter case, which the values of
// every column lack. For lowercase names, one such column suffices.
func hasDistinctCase(row csvRow, below []csvRow) bool {
	rowCase := getLetterCase(row.cells[slices.IndexFunc(row.cells, isFilled)])
	hasRowCase := func(cell string) bool { return hasLetter(cell) && getLetterCase(cell) == rowCase }
	distinctCount, filledCount := 0, row.countCells(isFilled)
	for column := range row.cells {
		if values := listColumn(below, column); len(values) > 0 && !slices.ContainsFunc(values, hasRowCase) {
			distinctCount++
		}
	}
	return row.countCells(hasRowCase) == filledCount && (distinctCount >= filledCount || distinctCount > 0 && rowCase == caseLower)
}
