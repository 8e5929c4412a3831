package capacity

import (
	"math"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// A member takes 59.2 KB a round from each group, so 3,000 need 1.42 Gbit/s. In a small roster, decoys dominate.
func TestForecastScalesOnlyTheWorkForMembers(t *testing.T) {
	for name, test := range map[string]struct {
		rosterSize, memberCount                       uint32
		gap                                           ledger.Gap
		expectedLinkPercent, expectedProcessorPercent float64
	}{
		"three servers":         {6000, 2000, 0, 142, 60},
		"a server already lost": {6000, 3000, 0, 142, 40},
		"every second round":    {6000, 2000, 2, 142, 120},
		"few members":           {12, 4, 0, 0, 40},
	} {
		c := ledgertest.New(ledgertest.Options{}).Genesis.Configuration.Clone()
		c.Parameters, c.Members = ledger.DefaultParameters(), make([]ledger.Member, test.rosterSize)
		load := protocol.ServerLoad{
			ResourceUse: protocol.ResourceUse{CoreCount: 4, BusyMillicores: 1600}, LinkRate: 125e6, MemberCount: test.memberCount, Gap: test.gap,
		}
		use := ForecastUse(load, c, c, ledger.ServerID{})
		testutil.RequireEqual(t, "link use with "+name, math.Round(100*use.Link), test.expectedLinkPercent)
		testutil.RequireEqual(t, "processor use with "+name, math.Round(100*use.Processors), test.expectedProcessorPercent)
	}
}
