package public

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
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

func TestMemberLeavesAWorkerThatTwoGroupsReportAsEjected(t *testing.T) {
	for reporters, expected := range map[uint8]bool{0b001: false, 0b010: false, 0b011: true, 0b110: true} {
		s := newCurrentFixture(t)
		preferred := s.links.pool.workers[0][0]
		isActive := func() bool { return s.links.pool.selectActiveWorkers(s.Host.Now())[0] == preferred }
		for group := range s.Groups {
			if reporters>>group&1 != 0 {
				s.Groups[group].EditReport = func(report *protocol.Report) { report.Ejected.Add(preferred.id) }
			}
		}
		s.runRounds(2)
		testutil.RequireEqual(t, fmt.Sprintf("worker is left after reports of groups %03b", reporters), !isActive(), expected)
		s.runRounds(2 * standbySpreadRounds)
		testutil.RequireEqual(t, fmt.Sprintf("connection is closed after reports of groups %03b", reporters), preferred.connection == nil, expected)
		clear(s.Groups[:])
		s.runRounds(2*minSuspicionRounds + 2)
		testutil.RequireEqual(t, "worker is active after its ejection", isActive(), true)
	}
}
