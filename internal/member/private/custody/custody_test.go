package custody

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/ledger"
)

// parseRecords reads records such as "a>b", in which a hands over to b, "b+1", in which b acknowledges
// record 1, and "a-1>c", in which a corrects record 1 by a hand-over to c. Record i has time i.
func parseRecords(text string) (records []Record) {
	for index, word := range strings.Fields(text) {
		record := Record{ID: ledger.Hash{byte('1' + index)}, Author: word[:1], Time: time.Unix(int64(index), 0), HasSubject: !strings.HasSuffix(word, "?")}
		for word = word[1:]; len(word) >= 2; word = word[2:] {
			switch word[0] {
			case '>':
				record.HandsTo = word[1:2]
			case '+':
				record.Acknowledges = ledger.Hash{word[1]}
			case '-':
				record.Corrects = ledger.Hash{word[1]}
			}
		}
		records = append(records, record)
	}
	return records
}

func TestTrace(t *testing.T) {
	for text, expected := range map[string]string{
		"a b":                         "",
		"a>b":                         "a 1:unacknowledged",
		"a>b b+1":                     "b 1:acknowledged",
		"a>b c+1 a+1":                 "a 1:unacknowledged",
		"a>b b+1 b-2":                 "a 1:unacknowledged",
		"a>b b+1 a-1":                 " 1:corrected",
		"a>b b+1 b-1":                 "b 1:acknowledged",
		"a>b b+1 a-1>c":               "a 1:corrected 3:unacknowledged",
		"a>b b>c c+2":                 "c 1:unacknowledged 2:acknowledged",
		"a>b b+1>c c+2":               "c 1:acknowledged 2:acknowledged",
		"a>b b+1 b>c c+3 a-1>b b+5":   "c 1:corrected 5:acknowledged 3:acknowledged",
		"a>b a>c":                     "a disputed 1:conflicting 2:conflicting",
		"a>b b+1 a>c c+3":             "b disputed 1:acknowledged 3:conflicting",
		"a>b b+1 a>c a-3":             "b 1:acknowledged 3:corrected",
		"a>b b+1 c>d d>e e+4":         "e 1:acknowledged 3:conflicting 4:acknowledged",
		"a>b b+1 x>y b>c c+4":         "c 1:acknowledged 3:conflicting 4:acknowledged",
		"a>b b+1>c?":                  "b 1:acknowledged",
		"a-9>b b+1":                   "b 1:acknowledged",
		"a>b a-1>c a-2>d d+3 a>e a-5": "d 1:corrected 2:corrected 3:acknowledged 5:corrected",
	} {
		result := Trace(parseRecords(text))
		actual := result.Holder
		if result.IsDisputed {
			actual += " disputed"
		}
		for _, handover := range result.Handovers {
			actual += fmt.Sprintf(" %c:%s", handover.ID[0], handover.State)
		}
		if actual != expected {
			t.Errorf("%s gives %q, expected %q", text, actual, expected)
		}
	}
}
