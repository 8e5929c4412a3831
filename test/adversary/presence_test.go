package adversary

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestNewAggregatorTakesNoLongAbsenceForABriefOne(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, role{})
	c.Members[1].Stop()
	c.RunRounds(6)
	c.RestartGroup(honestGroup)
	provisionalCount := 0
	for range 12 {
		c.RunRounds(1)
		presence, _ := c.Servers[honestAggregator].GetPresence()
		testutil.RequireEqual(t, "briefly absent member count", len(presence.BrieflyAbsentMembers), 0)
		if presence.IsProvisional {
			provisionalCount++
		}
	}
	testutil.RequireEqual(t, "provisional rounds", provisionalCount, 4)
}

func TestAbsenceIsBriefForFourRounds(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, role{})
	c.Members[1].Stop()
	for _, expectedCount := range []int{1, 1, 1, 1, 0} {
		c.RunRounds(1)
		presence, _ := c.Servers[honestAggregator].GetPresence()
		testutil.RequireEqual(t, "absent member count", len(presence.AbsentMembers), 1)
		testutil.RequireEqual(t, "briefly absent member count", len(presence.BrieflyAbsentMembers), expectedCount)
	}
}
