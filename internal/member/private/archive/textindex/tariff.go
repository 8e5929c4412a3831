package textindex

import (
	"regexp"
	"strings"
	"unicode"
)

// maxTariffContextSize bounds the part of a document that is matched on each side of a mark.
const maxTariffContextSize = 64

const anySeparators = `[^\pL\d]*`

var (
	queryTariffPrefix = compileTariffPrefix(anySeparators)
	// documentTariffPrefix excludes a label in another field, and a number with a currency symbol.
	documentTariffPrefix = compileTariffPrefix(`[^\pL\d\p{Sc},;|]*`)
	// quantitySuffix matches digits and a unit, its first group, that belongs to no following number.
	quantitySuffix = regexp.MustCompile(`^\d+ ?(` + measureUnits + `)(?:[ :]*$|[^\pL\d :]|[ :]+[^\d :])`)
)

// compileTariffPrefix matches a labelled code of the Harmonized System up to a pair of digits after its
// heading. Each space of the expression stands for separators, which are labelSeparators before the first digit.
func compileTariffPrefix(labelSeparators string) *regexp.Regexp {
	const label = `(?:^|[^\pL\d])(?:h s n?|h t s|t a r i c|(?:h s n?|h t s|t a r i c|tariff|commodity) (?:code|n o|number)) `
	return regexp.MustCompile(strings.ReplaceAll(label, " ", labelSeparators) + strings.ReplaceAll(`(?:\d \d ){2,4}$`, " ", anySeparators))
}

// startsTariffGroup reports whether the two digits at offset of text continue a labelled tariff code, as
// 30 does in HS 8471.30. A mark before them is then no decimal mark.
func startsTariffGroup(prefix *regexp.Regexp, text []byte, offset int) bool {
	return isDigitAt(text, offset) && isDigitAt(text, offset+1) && prefix.Match(text[:offset])
}

// startsWithQuantity ignores a unit of one letter, which also starts a description such as T-shirts.
func startsWithQuantity(text []byte) bool {
	match := quantitySuffix.FindSubmatch(text)
	return match != nil && (len(match[1]) > 1 || !unicode.IsLetter(rune(match[1][0])))
}

// continuesTariffCode reports whether tokens[index] or actual satisfies startsTariffGroup, and the query
// has the whole heading. A label in text counts only if neither number has a unit.
func (p *pattern) continuesTariffCode(index int, text []byte, actual *token) bool {
	expected := &p.tokens[index]
	if index < len("8471") || expected.class != classDigit {
		return false
	}
	p.steps.AddSteps(expected.Start + 2*maxTariffContextSize)
	start := max(0, actual.Start-maxTariffContextSize)
	return startsTariffGroup(queryTariffPrefix, p.query, expected.Start) ||
		!expected.isInQuantity && startsTariffGroup(documentTariffPrefix, text[start:], actual.Start-start) &&
			!startsWithQuantity(text[actual.Start:min(len(text), actual.Start+maxTariffContextSize)])
}
