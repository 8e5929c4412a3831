package public

import (
	"strings"
	"testing"

	"meridian.example/meridian/ledger"
)

func TestPauseDoesNotCountAsMissingBlocks(t *testing.T) {
	var m monitor
	state := new(chainState)
	state.tip.Configuration = new(ledger.Configuration)
	for _, phase := range []struct {
		name                string
		roundCount          int
		heightIncrement     uint64
		groupsWithoutQuorum uint8
		expectedKinds       string
	}{
		{"start of the pause", alarmRounds - 1, 0, 1, ""},
		{"pause", 20, 0, 1, AlarmPaused},
		{"quorum before the first block", 2, 0, 0, ""},
		{"blocks", 16, 1, 0, ""},
		{"start of the second pause", alarmRounds - 1, 0, 1, ""},
		{"second pause", 20, 0, 1, AlarmPaused},
		{"quorum without a block", maxStalledRounds, 0, 0, ""},
		{"withheld blocks", 3, 0, 0, AlarmNoBlocks},
	} {
		for round := range phase.roundCount {
			state.tip.Height += phase.heightIncrement
			m.expireAlarms()
			m.checkProgress(state, phase.groupsWithoutQuorum)
			var kinds []string
			for _, alarm := range m.listAlarms() {
				kinds = append(kinds, alarm.Kind)
			}
			if actual := strings.Join(kinds, " "); actual != phase.expectedKinds {
				t.Fatalf("%s, round %d: alarms are %q, expected %q", phase.name, round, actual, phase.expectedKinds)
			}
		}
	}
}
