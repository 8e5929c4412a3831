package textindex

import (
	"regexp"
	"strings"
)

// maxTariffPrefixSize bounds the part of a document that is matched against tariffPrefix.
const maxTariffPrefixSize = 64

// tariffPrefix matches a labelled code of the Harmonized System up to a pair of digits after its
// heading. Each space of the expression stands for any separators.
var tariffPrefix = regexp.MustCompile(strings.ReplaceAll(
	`(?:^|[^\pL\d])(?:h s n?|h t s|t a r i c|(?:h s n?|h t s|t a r i c|tariff|commodity) (?:code|n o|number)) (?:\d \d ){2,4}$`, " ", `[^\pL\d]*`))

// startsTariffGroup reports whether the two digits at offset of text continue a labelled tariff code, as
// 30 does in HS 8471.30. A mark before them is then no decimal mark.
func startsTariffGroup(text []byte, offset int) bool {
	return isDigitAt(text, offset) && isDigitAt(text, offset+1) && tariffPrefix.Match(text[:offset])
}

// continuesTariffCode reports whether tokens[index] or actual satisfies startsTariffGroup, and the query
// has the whole heading and is no quantity.
func (p *pattern) continuesTariffCode(index int, text []byte, actual *token) bool {
	expected := &p.tokens[index]
	if index < len("8471") || expected.class != classDigit {
		return false
	}
	p.steps.AddSteps(expected.Start + maxTariffPrefixSize)
	start := max(0, actual.Start-maxTariffPrefixSize)
	return startsTariffGroup(p.query, expected.Start) || !expected.isInQuantity && startsTariffGroup(text[start:], actual.Start-start)
}
