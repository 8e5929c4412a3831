package batch

// Properties of a CSV cell that tell names from values. They never change a record's content.

import (
	"math"
	"strings"
	"unicode"
	"unicode/utf8"
)

func isFilled(cell string) bool { return cell != "" }

func hasDigit(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }

func hasLetter(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

// isQuantity reports whether cell has a digit before any letter, as in "$1,200" or "3 pallets".
func isQuantity(cell string) bool {
	index := strings.IndexFunc(cell, unicode.IsDigit)
	return index >= 0 && !hasLetter(cell[:index])
}

// computePattern replaces each run of digits by 9, of capitals by A, and of other letters
// by a. The pattern of "TSTU 410023-7" is "A 9-9".
func computePattern(cell string) string {
	var pattern []byte
	var previous rune
	for _, character := range cell {
		switch {
		case unicode.IsDigit(character):
			character = '9'
		case unicode.IsUpper(character):
			character = 'A'
		case unicode.IsLetter(character):
			character = 'a'
		}
		if character != previous {
			pattern, previous = utf8.AppendRune(pattern, character), character
		}
	}
	return string(pattern)
}

type letterCase int

const (
	caseOther letterCase = iota
	// caseLower starts with a lowercase letter.
	caseLower
	// caseUpper has capitals and no lowercase letter.
	caseUpper
)

func getLetterCase(cell string) letterCase {
	if first, _ := utf8.DecodeRuneInString(cell); unicode.IsLower(first) {
		return caseLower
	} else if unicode.IsUpper(first) && !strings.ContainsFunc(cell, unicode.IsLower) {
		return caseUpper
	}
	return caseOther
}

// decimalSeparators are those under which a number such as 1.234 is read.
var decimalSeparators = [...]rune{'.', ','}

// parseQuantity returns the number before the first letter of cell, or 0. It ignores
// currency signs and digit grouping.
func parseQuantity(cell string, decimalSeparator rune) float64 {
	value, divisor, isFraction := 0.0, 1.0, false
	for _, character := range cell {
		switch {
		case '0' <= character && character <= '9':
			value = 10*value + float64(character-'0')
			if isFraction {
				divisor *= 10
			}
		case character == decimalSeparator:
			isFraction = true
		case character == '-':
			divisor = -math.Abs(divisor)
		case unicode.IsLetter(character):
			return value / divisor
		}
	}
	return value / divisor
}
