package textindex

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Punctuation alone does not distinguish a quantity from an identifier or from two fields of CSV.
// These normalized words do. Each list is an alternation of a regular expression.
const (
	currencyCodes = "aed|aud|brl|cad|chf|cny|dkk|eur|gbp|hkd|inr|jpy|krw|mxn|nok|nzd|pln|rmb|sar|sek|sgd|usd|zar"
	measureUnits  = `kgs?|kgm|lbs?|m?t|tons?|tonnes?|cbm|m3|[ckm]m|°?[cf]|°|deg ?[cf]?|degrees?|%|\p{Sc}|` + currencyCodes
	countUnits    = "hours?|days?|weeks?|pallets?|cartons?|containers?|pcs|teu"
)

var currencyCodeList = strings.Split(currencyCodes, "|")

// rangeSeparators divide the two numbers of a range or a common fraction, as in 2-8 and 1/2.
const rangeSeparators = "-/~"

// queryQuantity matches a number, range or common fraction, which is its first group, and a unit.
var queryQuantity = regexp.MustCompile(`\b((?:\d{1,3} ?[` + rangeSeparators + `] ?)?\d{1,6}(?:[.,]\d{1,3})?) ?(?:` + measureUnits + `|` + countUnits + `)(?:$|[^\pL\d])`)

// voyageNumber matches what no quantity has: a leading zero before a one-letter unit, or five digits of a
// temperature, however they are divided.
var voyageNumber = regexp.MustCompile(`^(?:0\d[\d/-]*[cft]|(?:\d(?:[/-]?\d){4,}|\d+-0\d+)[cf])(?:$|[^\pL\d])`)

// numberMark describes the punctuation directly before a digit.
type numberMark struct {
	hasDash, hasPlus bool
	// point is a period, a comma or 0. It follows the dash, as in -.5.
	point byte
	// isSign and isDecimal mean that the punctuation is part of the number. The dash in BK-18,
	// the periods in No.5 and 8471.30.00 and the comma in 1,250.50 are not.
	isSign, isDecimal bool
	// mayGroupThousands means that exactly three digits follow a decimal mark.
	mayGroupThousands bool
	// startsLastGroup means that the digit can be the hundreds of a number with thousands and
	// a fraction, as 2 is in 1250.50 and 1.250,50.
	startsLastGroup bool
}

func isDigitAt(text []byte, offset int) bool {
	return offset >= 0 && offset < len(text) && text[offset] >= '0' && text[offset] <= '9'
}

func hasByteAt(text []byte, offset int, value byte) bool {
	return offset >= 0 && offset < len(text) && text[offset] == value
}

// skipDigits returns the first offset without a digit, from offset on in the direction 1 or -1.
func skipDigits(text []byte, offset, direction int) int {
	for isDigitAt(text, offset) {
		offset += direction
	}
	return offset
}

// readNumberMark returns the mark before the digit at offset of the normalized text.
func readNumberMark(text []byte, offset int) (mark numberMark) {
	// A repeated character is a rule or an ellipsis.
	startsNumber := func(offset int) bool {
		return !endsWithSignificant(text[:offset]) && !hasByteAt(text, offset-1, text[offset])
	}
	precedesFraction := isDigitAt(text, offset+1) && isDigitAt(text, offset+2) &&
		(hasByteAt(text, offset+3, '.') || hasByteAt(text, offset+3, ',')) && isDigitAt(text, offset+4)
	mark.startsLastGroup = precedesFraction && (isDigitAt(text, offset-1) || isDigitAt(text, offset-2) && offset-2-skipDigits(text, offset-2, -1) <= len("000"))
	if hasByteAt(text, offset-1, '.') || hasByteAt(text, offset-1, ',') && isDigitAt(text, offset-2) {
		offset--
		mark.point, mark.isDecimal = text[offset], startsNumber(offset)
		if isDigitAt(text, offset-1) {
			before, after := skipDigits(text, offset-1, -1), skipDigits(text, offset+1, 1)
			isRepeated := hasByteAt(text, before, mark.point) && isDigitAt(text, before-1) || hasByteAt(text, after, mark.point) && isDigitAt(text, after+1)
			mark.mayGroupThousands = after-offset == len(",000")
			precedesPoint := mark.mayGroupThousands && hasByteAt(text, after, '.') && isDigitAt(text, after+1)
			mark.isDecimal = !isRepeated && !precedesPoint
		}
	}
	if start := findCurrencyStart(text, offset); hasByteAt(text, start-1, '-') && startsNumber(start-1) {
		offset = start
	} else if currency, size := utf8.DecodeLastRune(text[:offset]); unicode.Is(unicode.Sc, currency) {
		offset -= size
	}
	mark.hasDash, mark.hasPlus = hasByteAt(text, offset-1, '-'), hasByteAt(text, offset-1, '+')
	mark.isSign = mark.hasDash && startsNumber(offset-1)
	return mark
}

// findCurrencyStart returns the start of the currency symbol or code that ends at offset or one
// space before it. Without one, it returns offset.
func findCurrencyStart(text []byte, offset int) int {
	before := bytes.TrimSuffix(text[:offset], []byte(" "))
	if symbol, size := utf8.DecodeLastRune(before); unicode.Is(unicode.Sc, symbol) {
		return len(before) - size
	}
	if start := len(before) - len("eur"); start >= 0 && !isDigitAt(before, len(before)-1) && slices.Contains(currencyCodeList, string(before[start:])) {
		return start
	}
	return offset
}

// hasSameSign reports whether both marks have a dash, if one of them is a sign.
func (m numberMark) hasSameSign(other numberMark) bool {
	return m.hasDash == other.hasDash || !m.isSign && !other.isSign
}

// hasSamePoint reports whether both marks have a point, if one of them is a decimal mark.
// 18.5 equals 18,5, but 1.250 may differ from 1,250. It equals 1250 only if both have a fraction.
func (m numberMark) hasSamePoint(other numberMark) bool {
	return m.point == other.point || m.startsLastGroup && other.startsLastGroup ||
		m.isDecimal == other.isDecimal && (!m.isDecimal || !m.mayGroupThousands && !other.mayGroupThousands)
}

// commaFraction matches a comma, up to three digits and a unit, unless a further field or number adjoins.
var commaFraction = regexp.MustCompile(`^,\d{1,3}\pL{0,3}[.,]?(?:$|[^\pL\d.,/:-])`)

// measuredFraction is a commaFraction of one digit with one of measureUnits. After a check digit, any other comma is a delimiter.
var measuredFraction = regexp.MustCompile(`^,\d ?(?:` + measureUnits + `)(?:$|, |[^\pL\d,/-])`)

// hasFractionAt reports whether the number before offset continues with a decimal mark. A comma
// is also the delimiter of CSV, as in 410023-7,5 and 7,22G1, so it counts only within a separate quantity.
func hasFractionAt(text []byte, offset int, followsCheckDigit bool) bool {
	if !isDigitAt(text, offset-1) || !isDigitAt(text, offset+1) || !readNumberMark(text, offset+1).isDecimal {
		return false
	}
	before := text[:skipDigits(text, offset-1, -1)+1]
	isJoined := len(bytes.TrimRight(before, "-./_,")) < len(before)
	fraction := commaFraction
	if followsCheckDigit {
		fraction = measuredFraction
	}
	return text[offset] == '.' || !isJoined && fraction.Match(text[offset:])
}
