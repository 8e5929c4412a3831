package batch

// The header of a table that is appended to another. Its columns may have another order.

import (
	"slices"
	"strings"
	"unicode"
)

// foldName keeps the letters and digits of a column name, in lower case.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// columnContent counts the nonempty cells of a column's records.
type columnContent struct {
	cellCount, digitCellCount int
	// digitCell is the latest cell with a digit.
	digitCell string
}

// headerDetector compares a row with the column names, and with the records before it.
type headerDetector struct {
	foldedNames []string
	isName      map[string]bool
	columns     []columnContent
}

// newHeaderDetector also takes the names in the file, which --columns can have replaced.
func newHeaderDetector(names, fileNames []string) *headerDetector {
	d := &headerDetector{isName: map[string]bool{}, columns: make([]columnContent, len(names))}
	for _, name := range names {
		d.foldedNames = append(d.foldedNames, foldName(name))
	}
	for _, name := range slices.Concat(names, fileNames) {
		d.isName[foldName(name)] = foldName(name) != ""
	}
	return d
}

func (d *headerDetector) addRecord(row csvRow) {
	for column := range d.columns {
		if cell := row.getCell(column); cell != "" {
			d.columns[column].cellCount++
			if hasDigit(cell) {
				d.columns[column].digitCellCount++
				d.columns[column].digitCell = cell
			}
		}
	}
}

// hasMostlyDigits reports whether most values of a column have a digit.
func (d *headerDetector) hasMostlyDigits(column int) bool {
	return column < len(d.columns) && 2*d.columns[column].digitCellCount > d.columns[column].cellCount
}

// repeatsNames reports whether each of at least two filled cells spells the name of its own column.
func (d *headerDetector) repeatsNames(row csvRow) bool {
	for column, cell := range row.cells {
		if cell != "" && (column >= len(d.foldedNames) || foldName(cell) != d.foldedNames[column]) {
			return false
		}
	}
	return row.countCells(isFilled) >= min(2, len(d.foldedNames))
}

// mayBeOtherHeader reports whether two different cells of row are column names or words in a column
// of numbers, and none is a number other than a column name. Beside any other cell with a digit,
// they must be at least half of the row. Beside an identifier, only column names count.
func (d *headerDetector) mayBeOtherHeader(row csvRow) bool {
	hasIdentifier := false
	for column, content := range d.columns {
		cell := row.getCell(column)
		hasIdentifier = hasIdentifier || hasDigit(cell) && !d.isName[foldName(cell)] && isValue(cell, []string{content.digitCell})
	}
	firstName, hasSecondName, hasOtherDigit, nameCount := "", false, false, 0
	for column, cell := range row.cells {
		folded := foldName(cell)
		if !d.isName[folded] && hasDigit(cell) && !hasLetter(cell) {
			return false
		}
		if d.isName[folded] || !hasIdentifier && hasLetter(cell) && !hasDigit(cell) && d.hasMostlyDigits(column) {
			if firstName == "" {
				firstName = folded
			}
			hasSecondName = hasSecondName || folded != firstName
			nameCount++
		} else if hasDigit(cell) {
			hasOtherDigit = true
		}
	}
	return hasSecondName && (!hasOtherDigit || 2*nameCount >= row.countCells(isFilled))
}
