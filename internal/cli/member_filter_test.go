package cli

import (
	"testing"
	"time"
)

func TestPrintedTimeSelectsItsRecord(t *testing.T) {
	for consoleText, milliseconds := range map[string]int{"2027-01-09 08:00:01 UTC": 0, "2027-01-09 08:00:01.250 UTC": 250} {
		expected := time.Date(2027, 1, 9, 8, 0, 1, milliseconds*int(time.Millisecond), time.UTC)
		for _, text := range []string{formatLedgerTime(expected), consoleText} {
			var until time.Time
			if err := (timeFlag{value: &until, isEndOfDay: true}).Set(text); err != nil || !until.Equal(expected) {
				t.Errorf("--until %q gives %v and error %v, expected %v", text, until, err, expected)
			}
		}
	}
}
