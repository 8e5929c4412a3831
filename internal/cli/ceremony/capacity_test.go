package ceremony

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOfflineReviewAssumesTheServersThatSufficeToday(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	newConfiguration := func(memberCount int) *ledger.Configuration {
		c := fixture.Genesis.Configuration.Clone()
		c.Parameters, c.Members = ledger.DefaultParameters(), make([]ledger.Member, memberCount)
		return c
	}
	testutil.RequireEqual(t, "risk count of a small increase", len(listCapacityRisks(nil, newConfiguration(2000), newConfiguration(2500))), 0)
	risks := listCapacityRisks(nil, newConfiguration(2000), newConfiguration(8000))
	testutil.RequireEqual(t, "risk count of a large increase", len(risks), 2*ledger.GroupCount)
	testutil.RequireEqual(t, risks[0], strings.Contains(risks[0], "1000 Mbit/s link of an assumed server of group group-0"), true)
	testutil.RequireEqual(t, risks[1], strings.Contains(risks[1], "4 cores of an assumed server of group group-0"), true)
}
