package textindex

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var errWrongVerdict = errors.New("the matcher disagrees with the oracle")

func expectWrongVerdicts(t *testing.T, cases []oracleCase) {
	for _, expected := range cases {
		t.Run(expected.query, func(t *testing.T) {
			var result error
			if isMatch := NewMatcher(expected.query).Matches([]byte(expected.document)); isMatch != expected.isMatch {
				result = fmt.Errorf("%w: %q contains %q: %t", errWrongVerdict, expected.document, expected.query, isMatch)
			}
			testutil.ExpectFailure(t, errWrongVerdict, result)
		})
	}
}

func TestKnownIssueSearchMissesIdentifiersThatResembleQuantities(t *testing.T) {
	expectWrongVerdicts(t, []oracleCase{
		{"847130", "laptops 8471.30", true},
		{"tariff 847130", "tariff 8471.30", true},
		{"847130", "HS,8471.30", true},
		{"12-14C", "voyage 1214C", true},
		{"Booking No 123456", "Booking No:-123456", true},
		{"TSTU4100237", "TSTU 410023 7,5 t", true},
		{"BK100234", "BK 100 234,40HC", true},
	})
}

// The same bytes are UMEŠC in UTF-8.
func TestKnownIssueSearchMissesWindows1252ThatIsCommonUTF8(t *testing.T) {
	expectWrongVerdicts(t, []oracleCase{{"Umeå", "UME\xc5\xa0C", true}})
}

func TestKnownIssueSearchMatchesQuantitiesThatResembleIdentifiers(t *testing.T) {
	expectWrongVerdicts(t, []oracleCase{
		{"12 drums", "1-2 drums", false},
		{"125050", "paid to H.S. 1250.50", false},
		{"TEMP 18C", "TEMP-18C", false},
		{"Suez 1250000", "Suez 125000.0", false},
	})
}
