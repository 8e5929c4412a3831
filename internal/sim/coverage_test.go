package sim

import (
	"strings"
	"testing"
)

// rareSeedCount is the range size from which rareEvents are expected too.
const rareSeedCount = 3000

// commonEvents and rareEvents are prefixes of coverage names. Each is frequent
// enough that a range of the respective size does not miss it by chance.
var (
	commonEvents = []string{
		"catch-up/member", "catch-up/replica", "catch-up/worker", "fan-out/entry keys", "chain/entry", "chain/skipped round", "chain/closing block",
		"catch-up/checkpoint", "client/request failed", "client/saved request repeated",
		"consensus/decision after a view change", "consensus/decision sent", "consensus/lock sent", "consensus/lost disk reported",
		"disk/error/read", "disk/error/write", "disk/error/sync", "disk/hang/sync", "disk/power loss/write", "disk/power loss/sync/",
		"exit after a disk error/replica", "fault/offline throughout",
		"log/round is void/no_quorum", "log/round is void/missing_lists", "log/round is void/missing_bundle", "log/round is void/missing_selection",
		"log/round is void/missing_table", "log/round is void/missing_sum", "log/round is void/too_few_participants", "log/round is void/not_ordered",
		"network/send queue overflow", "network/unauthorized key", "network/unpinned catch-up", "progress/one replica per group stays down",
		"round/collision", "round/decoy of a member", "round/early part sent again", "round/probe", "round/retry", "round/two aggregators in one group",
		"witness/proof by a member", "witness/rollback of certified blocks", "witness/upload by a member",
	}
	rareEvents = []string{
		"exit after a disk error/member", "disk/flipped bit in an outbox", "disk/power loss/create", "disk/power loss/sync directory",
		"log/alarm/damaged_store", "log/round is void/failed_check", "progress/wait for a repair",
		"chain/gap", "round/change without a table", "round/table overflowed",
		"round/lower number after a change", "round/lower number after a step of ledger time",
		"witness/forged evidence", "witness/upload by a worker",
	}
)

func checkCoverage(t *testing.T, coverage map[string]int) {
	expected, rare := commonEvents, rareEvents
	for _, kind := range faultKinds {
		expected = append(expected, "fault/"+kind.name+"/")
		for _, role := range kind.roles {
			rare = append(rare, "fault/"+kind.name+"/"+string(role))
		}
	}
	for _, kind := range changeKinds {
		expected = append(expected, "change/"+kind.name)
	}
	for _, step := range stepNames {
		expected = append(expected, "failover/"+step)
	}
	if coverage["seeds"] >= rareSeedCount {
		expected = append(expected, rare...)
	}
	for _, prefix := range expected {
		total := 0
		for name, count := range coverage {
			if strings.HasPrefix(name, prefix) {
				total += count
			}
		}
		if total == 0 {
			t.Errorf("coverage of %q is 0, expected at least 1", prefix)
		}
	}
}
