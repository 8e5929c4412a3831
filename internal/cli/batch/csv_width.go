package batch

// Surplus empty cells. They are padding, or an unquoted delimiter has shifted the row's values.

import (
	"fmt"
	"strings"
)

// mayHaveSplitValue reports whether row has two adjacent cells that are filled and not enclosed in
// quotes. They also read as one value, such as 12,500 or Smith,John.
func (s csvSyntax) mayHaveSplitValue(row csvRow) bool {
	rest, followsUnquotedCell := row.text, false
	for _, cell := range row.cells {
		rest = s.skipPadding(rest)
		isUnquoted := cell != "" && strings.HasPrefix(rest, cell)
		if isUnquoted && followsUnquotedCell {
			return true
		}
		_, rest, _ = s.parseCell(rest) // readRows has parsed row.text.
		rest, followsUnquotedCell = strings.TrimPrefix(rest, string(s.delimiter)), isUnquoted
	}
	return false
}

// widthTracker compares the widths of the records with each other and with the header.
type widthTracker struct {
	csvSyntax
	nameCount, headerWidth int
	// widest ignores the rows that are padded like the header.
	narrowest, widest csvRow
	// widestSplit is the widest row with surplus cells that satisfies mayHaveSplitValue.
	widestSplit csvRow
	// paddedWidth is the largest width of any other row.
	paddedWidth int
}

func (w *widthTracker) addRow(row csvRow) error {
	width := len(row.cells)
	if w.narrowest.cells == nil || width < len(w.narrowest.cells) {
		w.narrowest = row
	}
	if width <= w.nameCount || !w.mayHaveSplitValue(row) {
		w.paddedWidth = max(w.paddedWidth, width)
	} else if width > len(w.widestSplit.cells) {
		w.widestSplit = row
	}
	isPadded := width <= w.headerWidth && row.getCell(w.nameCount-1) == ""
	if !isPadded && width > len(w.widest.cells) {
		w.widest = row
	}
	if len(w.widest.cells) > max(w.nameCount, len(w.narrowest.cells)) {
		return w.newWidthError(w.widest)
	}
	return nil
}

// checkSplitValues follows the last addRow. It accepts the surplus cells of a row that may have a split
// value only if every row has them, and so does the header or a row without such a value.
func (w *widthTracker) checkSplitValues() error {
	if len(w.widestSplit.cells) > min(len(w.narrowest.cells), max(w.headerWidth, w.paddedWidth)) {
		return w.newWidthError(w.widestSplit)
	}
	return nil
}

func (w *widthTracker) newWidthError(row csvRow) error {
	return fmt.Errorf("%v has %d cells for %d columns and ends with a delimiter: quote cells that contain the delimiter, or pass --trailing-delimiters if every value is in its column", row, len(row.cells), w.nameCount)
}
