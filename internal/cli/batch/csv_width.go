package batch

// Surplus empty cells. They are padding, or an unquoted delimiter has shifted the row's values.

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	quotedTextPattern = regexp.MustCompile(`"[^"]*"`)
	// integerEndPattern and fractionStartPattern match the two sides of a comma in a quantity.
	integerEndPattern    = regexp.MustCompile(`(^|[\s\p{Sc}(])[-+]?\d+(\.\d{3})*$|\b[A-Z]{3}[1-9]\d{0,2}$`)
	fractionStartPattern = regexp.MustCompile(`^(\d+|\d{3}\.\d+)\D*(?i:(m|ft)[23]\D*)?$`)
)

// mayHaveSplitValue reports whether an unquoted delimiter of row also reads as text: as the comma of
// 12,500, or before a space that another delimiter lacks, as in Acme, Inc.
func (s csvSyntax) mayHaveSplitValue(row csvRow) bool {
	parts := strings.Split(row.text, string(s.delimiter))
	if len(parts) > len(row.cells) {
		parts = strings.Split(quotedTextPattern.ReplaceAllString(row.text, quote), string(s.delimiter))
	}
	hasSpace, lacksSpace := false, false
	for index, part := range parts[1:] {
		if s.delimiter == ',' && integerEndPattern.MatchString(parts[index]) && fractionStartPattern.MatchString(part) {
			return true
		}
		if strings.TrimSpace(part) != "" {
			hasSpace, lacksSpace = hasSpace || part[0] == ' ', lacksSpace || part[0] != ' '
		}
	}
	return hasSpace && lacksSpace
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
	return fmt.Errorf("%v has %d cells for %d columns: quote cells that contain the delimiter, or pass --trailing-delimiters if every value is in its column", row, len(row.cells), w.nameCount)
}
