package public

import (
	"testing"

	"meridian.example/meridian/ledger"
)

func TestPauseCausesFewDials(t *testing.T) {
	// In 120 rounds, the member tries the three workers of a group at most three times.
	for pausedGroups, maxDialCount := range map[uint8]int{0b010: 0, 0b110: 0, 0b111: 3 * 3 * ledger.GroupCount} {
		s := newCurrentFixture(t)
		s.PausedGroups = pausedGroups
		previousCount := len(s.Host.Dialed)
		s.runRounds(120)
		if dialCount := len(s.Host.Dialed) - previousCount; dialCount > maxDialCount || dialCount == 0 && maxDialCount > 0 {
			t.Errorf("with pausedGroups = %03b the member dialed %d times, expected %d to %d", pausedGroups, dialCount, min(1, maxDialCount), maxDialCount)
		}
	}
}
