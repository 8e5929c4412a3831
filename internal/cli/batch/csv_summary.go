package batch

// Summary rows: the totals, notes and units that reports put among their records.

import (
	"math"
	"regexp"
	"slices"
)

// totalLabelPattern matches the label of a total. Other labels are recognized by the sum beside them.
var totalLabelPattern = regexp.MustCompile(`(?i)^[^\pL\d]*((grand|sub)[ -]?)?(total[es]?|totaal|sum|summe|gesamt(summe)?|zwischensumme|suma|toplam|итого|всего|[合总小][计計]|합계)(\PL|$)`)

var (
	// countLabelPattern matches the label of a row count.
	countLabelPattern = regexp.MustCompile(`(?i)^[^\pL\d]*((number of |no\.? of |# ?of |total |row |record |line )?(count|rows?|records?|lines|items)|anzahl|aantal)\PL*$`)
	// countPattern captures the only number of a cell, if that is an integer and a word of its own.
	countPattern = regexp.MustCompile(`^(?:\D*[^\pL\d])?(\d+(?:[.,]\d{3})*)(?:[^\pL\d]\D*)?$`)
)

// footerLabelPattern matches the label of a statistic, of a report's origin or of a page, or any label with a colon.
// A verb alone, such as "Created", is the status of a record.
var footerLabelPattern = regexp.MustCompile(`(?i)^(average|avg|mean|median|min(imum)?|max(imum)?|durchschnitt|mittelwert|gemiddelde|moyenne|promedio)[.:]?$|` +
	`^report (printed|generated|exported|created|prepared)$|` +
	`^(report )?(printed|generated|exported|created|prepared|page|gedruckt|erstellt|seite)( (on|at|by|am|von)\b|:| \d)|^\pL[^\d:]*:$`)

// sumTolerance covers the rounding of float64 sums, relative to the sum.
const sumTolerance = 1e-9

// columnSum adds the quantities of one column under each of decimalSeparators.
type columnSum struct {
	values    [len(decimalSeparators)]float64
	termCount int
}

// summaryDetector compares a row with the records before it.
type summaryDetector struct {
	// keyColumn is the first named column, and keyPatterns has the patterns of its cells in records.
	keyColumn              int
	keyPatterns            map[string]bool
	nameCount, recordCount int
	sums                   []columnSum
	// secondRow is compared with the first row, which has no record before it.
	secondRow csvRow
}

// newSummaryDetector takes the first rows below the header.
func newSummaryDetector(header csvRow, rows []csvRow) *summaryDetector {
	d := &summaryDetector{
		keyColumn: slices.IndexFunc(header.cells, isFilled), keyPatterns: map[string]bool{},
		nameCount: header.countCells(isFilled), sums: make([]columnSum, len(header.cells)),
	}
	if len(rows) > 1 && rows[1].countCells(isFilled) > 1 {
		d.secondRow = rows[1]
		d.keyPatterns[d.computeKeyPattern(rows[1])] = true
	} else if len(rows) > 0 {
		d.keyPatterns[d.computeKeyPattern(rows[0])] = true
	}
	return d
}

func (d *summaryDetector) computeKeyPattern(row csvRow) string {
	return computePattern(row.getCell(d.keyColumn))
}

// classifyRow returns what row may be other than a record, such as "a total". For a
// record it returns "", and remembers the pattern of its key. The third release
// recognizes no row counts and fewer notes.
func (d *summaryDetector) classifyRow(row csvRow, isThirdRelease bool) string {
	keyPattern := d.computeKeyPattern(row)
	hasUnusualKey := !d.keyPatterns[keyPattern]
	filledCount, quantityCount := row.countCells(isFilled), row.countCells(isQuantity)
	isSparse := quantityCount >= filledCount-1 || hasUnusualKey && filledCount < d.nameCount
	label := row.getCell(max(slices.IndexFunc(row.cells, hasLetter), 0))
	hasTotalLabel := isSparse && totalLabelPattern.MatchString(label)
	switch {
	case hasTotalLabel && (hasUnusualKey || hasLetter(row.getCell(d.keyColumn))),
		(hasTotalLabel || hasUnusualKey) && d.hasSum(row),
		hasUnusualKey && keyPattern == "" && quantityCount == filledCount:
		return "a total"
	case !isThirdRelease && d.isRowCount(row, label, hasUnusualKey):
		return "a row count"
	case hasUnusualKey && filledCount == 1 && d.nameCount > 1 && (quantityCount == 0 || !isThirdRelease && hasLetter(label)),
		!isThirdRelease && hasUnusualKey && d.isFooter(row):
		return "a note"
	case hasUnusualKey && quantityCount == 0 && d.hasTextAboveQuantity(row):
		return "a row of units"
	}
	d.keyPatterns[keyPattern] = true
	return ""
}

func (d *summaryDetector) addRecord(row csvRow) {
	d.recordCount++
	for column := range d.sums {
		if sum, cell := &d.sums[column], row.getCell(column); isQuantity(cell) {
			sum.termCount++
			for index, separator := range decimalSeparators {
				sum.values[index] += parseQuantity(cell, separator)
			}
		}
	}
}

// isFooter reports whether row follows a record, and has a footer's label with one value or an empty cell.
func (d *summaryDetector) isFooter(row csvRow) bool {
	filledCount := row.countCells(isFilled)
	isSparse := filledCount < d.nameCount || filledCount == 2 && row.countCells(isQuantity) == 1
	return d.recordCount > 0 && isSparse && footerLabelPattern.MatchString(row.getCell(d.keyColumn))
}

// isRowCount reports whether row has the label of a count, or is sparse and has the number of records.
// Unless the label holds that number, a digit in it or a third cell indicates a record.
func (d *summaryDetector) isRowCount(row csvRow, label string, hasUnusualKey bool) bool {
	filledCount, hasRecordCount := row.countCells(isFilled), slices.ContainsFunc(row.cells, d.isRecordCount)
	if countLabelPattern.MatchString(label) {
		return hasRecordCount || hasUnusualKey && filledCount == 2 && row.countCells(isQuantity) == 1
	}
	return hasRecordCount && hasUnusualKey && filledCount < max(2, d.nameCount) && (filledCount <= 2 && !hasDigit(label) || d.isRecordCount(label))
}

func (d *summaryDetector) isRecordCount(cell string) bool {
	match := countPattern.FindStringSubmatch(cell)
	return match != nil && d.recordCount > 0 && parseQuantity(match[1], 0) == float64(d.recordCount)
}

// hasSum reports whether a cell of row equals the sum of two or more quantities above it.
func (d *summaryDetector) hasSum(row csvRow) bool {
	for column, sum := range d.sums {
		for index, separator := range decimalSeparators {
			difference := parseQuantity(row.getCell(column), separator) - sum.values[index]
			if sum.termCount > 1 && math.Abs(difference) < sumTolerance*math.Abs(sum.values[index]) {
				return true
			}
		}
	}
	return false
}

func (d *summaryDetector) hasTextAboveQuantity(row csvRow) bool {
	for column, cell := range row.cells {
		if row.lineNumber < d.secondRow.lineNumber && cell != "" && isQuantity(d.secondRow.getCell(column)) {
			return true
		}
	}
	return false
}
