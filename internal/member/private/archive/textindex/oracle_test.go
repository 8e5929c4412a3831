package textindex

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
)

// The oracle knows what each generated text means, and shares no code with the matcher.

var asciiSpellings = map[rune][]string{'ä': {"a", "ae"}, 'ö': {"o", "oe"}, 'ü': {"u", "ue"}, 'ø': {"o", "oe"}, 'å': {"a", "aa"}, 'ʼ': {"'"}, 'ʻ': {"'"}}

// listASCIISpellings enumerates every combination of the spellings of name's letters.
func listASCIISpellings(name string) []string {
	results := []string{""}
	for _, letter := range name {
		choices := asciiSpellings[letter]
		if choices == nil {
			choices = []string{string(letter)}
		}
		var extended []string
		for _, prefix := range results {
			for _, choice := range choices {
				extended = append(extended, prefix+choice)
			}
		}
		results = extended
	}
	return results
}

// containsName reports whether a spelling of document, from one of its letters on, starts with a spelling of query.
func containsName(document, query string) bool {
	querySpellings := listASCIISpellings(query)
	for start := range document {
		for _, spelling := range listASCIISpellings(document[start:]) {
			if slices.ContainsFunc(querySpellings, func(prefix string) bool { return strings.HasPrefix(spelling, prefix) }) {
				return true
			}
		}
	}
	return false
}

func pickElement[E any](random *rand.Rand, elements ...E) E {
	return elements[random.IntN(len(elements))]
}

// oracleCase is a query, a document and the oracle's verdict.
type oracleCase struct {
	query, document string
	isMatch         bool
}

// checkOracleCases compares the matcher and a full segment of the index with the results of generate.
func checkOracleCases(t *testing.T, generate func() oracleCase) {
	var cases []oracleCase
	segment, documents := buildSegment(t, memfs.New(1), func(index int) []byte {
		cases = append(cases, generate())
		return []byte(cases[index].document)
	})
	matchCount := 0
	for index, document := range documents {
		expected, matcher := cases[index], NewMatcher(cases[index].query)
		if isMatch, ranges := matcher.Matches(document), matcher.FindMatches(document, 1); isMatch != expected.isMatch || (ranges != nil) != isMatch {
			t.Fatalf("%q contains %q: %t at %v, expected %t", document, expected.query, isMatch, ranges, expected.isMatch)
		}
		if expected.isMatch {
			matchCount++
			if !must.Get(segment.FindCandidates(matcher)).Contains(index) {
				t.Fatalf("%q is no candidate for %q", document, expected.query)
			}
		}
	}
	if minCount := len(documents) / 10; matchCount < minCount || len(documents)-matchCount < minCount {
		t.Errorf("%d of %d cases match, expected at least %d of each verdict", matchCount, len(documents), minCount)
	}
}

func TestNamesAgreeWithOracle(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(3, 4)), []rune("aaeeouäöüøåklmnrst")
	respellName := func(letters []rune) (name string) {
		for _, letter := range letters {
			if random.IntN(15) == 0 && letter != 'ʼ' && letter != 'ʻ' {
				letter = pickElement(random, alphabet...)
			}
			name += pickElement(random, append([]string{string(letter)}, asciiSpellings[letter]...)...)
		}
		return name
	}
	checkOracleCases(t, func() oracleCase {
		letters := make([]rune, 12)
		for index := range letters {
			letters[index] = pickElement(random, alphabet...)
		}
		start := random.IntN(len(letters))
		end := start + 1 + random.IntN(len(letters)-start)
		if end-start <= 2 { // A longer query may also match with other separators.
			letters[start] = pickElement(random, 'ʼ', 'ʻ', letters[start])
		}
		query, document := respellName(letters[start:end]), respellName(letters)
		return oracleCase{query, pickElement(random, document, strings.ToUpper(document)), containsName(document, query)}
	})
}

func TestQuantitiesAgreeWithOracle(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	type quantity struct {
		isNegative    bool
		integerLength int
	}
	formatQuantity := func(q quantity, digits string) string {
		text := "net" + pickElement(random, " ", ": ", "\t", ";", " (")
		if q.isNegative {
			text += pickElement(random, "-", "\u2212", "\u2013")
		} else {
			text += pickElement(random, "", "+")
		}
		text += digits[:q.integerLength]
		if fraction := digits[q.integerLength:]; len(fraction) == 3 || q.integerLength == 0 {
			text += "." + fraction
		} else if fraction != "" {
			text += pickElement(random, ".", ",") + fraction
		}
		return text + pickElement(random, "", " ", "\u00a0") + pickElement(random, "kg", "KG")
	}
	checkOracleCases(t, func() oracleCase {
		digits := pickElement(random, "5", "185", "1000", "12500")
		query, document := quantity{random.IntN(2) == 0, random.IntN(len(digits) + 1)}, quantity{random.IntN(2) == 0, random.IntN(len(digits) + 1)}
		return oracleCase{formatQuantity(query, digits), "TSTU4100237 " + formatQuantity(document, digits) + ", dry", query == document}
	})
}

func TestContainerNumbersAgreeWithOracle(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	formatSerial := func(owner, serial string) string {
		return owner + pickElement(random, "", " ", "-", "*", ",", "\r\n") + serial[:3] + pickElement(random, "", "", " ", ".") + serial[3:]
	}
	formatCheckDigit := func() string { return pickElement(random, "7", " 7", "-7", "/7", ".7", " [7]", ",7", " - 7") }
	checkOracleCases(t, func() oracleCase {
		owner, serial := pickElement(random, "TSTU", "MAEU", "aaeu", "EAOJ"), pickElement(random, "410023", "410023", "410032")
		document, hasCheckDigit := pickElement(random, "", "EQD+CN+", "D20270109", "GENOA ", "1.5,"), true
		switch random.IntN(3) {
		case 0:
			document += owner + serial + "745G1NLRTM024500"
		case 1:
			document += formatSerial(owner, serial) + formatCheckDigit() + pickElement(random, "", ".", " 75 kg", "+22G1'", ",22G1,NLRTM", ",21500", ";7,5",
				",40HC\r\n", ",9 Jan 2027,NLRTM", ",12 pallets", `,40,"Acme, Inc"`, ",21", ",21 t,NLRTM")
		default:
			document, hasCheckDigit = document+formatSerial(owner, serial)+pickElement(random, " ", ";", "\t")+pickElement(random, "75 kg", "7.5 t", "7,5 t", "-7 degC"), false
		}
		query := formatSerial(owner, "410023") + formatCheckDigit()
		return oracleCase{query, document, hasCheckDigit && serial == "410023" || strings.Contains(document, query)}
	})
}

func TestGroupedAmountsAgreeWithOracle(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	formatAmount := func(digits string, fractionLength int, sign string) string {
		marks := pickElement(random, [2]string{".", ","}, [2]string{",", "."}, [2]string{" ", ","}, [2]string{"'", "."}, [2]string{"", ","}, [2]string{"", "."})
		integerLength := len(digits) - fractionLength
		text := digits[:integerLength] + marks[1] + digits[integerLength:]
		for offset := integerLength - 3; offset > 0; offset -= 3 {
			text = text[:offset] + marks[0] + text[offset:]
		}
		return "total " + pickElement(random, sign+"EUR ", sign+"EUR", "EUR "+sign) + text
	}
	checkOracleCases(t, func() oracleCase {
		digits := pickElement(random, "12505", "125050", "2450000", "125000050")
		queryLength, documentLength := 1+random.IntN(2), 1+random.IntN(2)
		querySign, documentSign := pickElement(random, "", "-"), pickElement(random, "", "-")
		return oracleCase{
			formatAmount(digits, queryLength, querySign), formatAmount(digits, documentLength, documentSign), queryLength == documentLength && querySign == documentSign,
		}
	})
}

func TestRangesAgreeWithOracle(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	spellingsByValue := [][]string{{" 28", "+28", ": +28"}, {" -28", ": \u221228"}, {" 2-8", " 2 - 8", ": 2\u20138", " 2~8"}, {" 2.8", " 2,8"}}
	checkOracleCases(t, func() oracleCase {
		unit := pickElement(random, "C", "°C", "degC", "tons", "days")
		formatValue := func(index int) string {
			return "limit" + pickElement(random, spellingsByValue[index]...) + pickElement(random, "", " ") + unit
		}
		queryIndex, documentIndex := random.IntN(len(spellingsByValue)), random.IntN(len(spellingsByValue))
		return oracleCase{formatValue(queryIndex), formatValue(documentIndex), queryIndex == documentIndex}
	})
}

func TestEveryLiteralPartMatches(t *testing.T) {
	for _, document := range []string{"BK1,TSTU 410023 7,5 t", "TSTU 410027-922G1", "TSTU 410023 722G1", "-EUR 1.250,50;2-8 degC,TEMP+18C"} {
		for start := range len(document) {
			for end := start + 1; end <= len(document); end++ {
				if query := document[start:end]; !NewMatcher(query).Matches([]byte(document)) {
					t.Errorf("%q does not match its substring %q", document, query)
				}
			}
		}
	}
}
