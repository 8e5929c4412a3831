package protocol

import (
	"slices"
	"testing"

	"meridian.example/meridian/ledger"
)

func TestMembersOfOneWorkerSpreadOverAllOthers(t *testing.T) {
	const workerCount, memberCount = 5, 6000
	pairCounts := map[[2]int]int{}
	for member := range uint32(memberCount) {
		order := orderWorkers(member, 1, workerCount)
		if sorted := slices.Sorted(slices.Values(order)); !slices.Equal(sorted, []int{0, 1, 2, 3, 4}) {
			t.Fatalf("order of member %d is %v, expected a permutation", member, order)
		}
		pairCounts[[2]int(order)]++
	}
	for pair, count := range pairCounts {
		if expected := memberCount / (workerCount * (workerCount - 1)); count != expected {
			t.Errorf("workers %v serve %d members as active and standby, expected %d", pair, count, expected)
		}
	}
}

func TestLargeGroupPrefersStandAloneWorkers(t *testing.T) {
	for workerCount, expected := range map[int][]int{5: {0, 1, 2, 3, 4, 5, 6, 7}, 6: {3, 4, 5, 6, 7, 8, 0, 1, 2}} {
		var configuration ledger.Configuration
		configuration.Groups[0] = ledger.Group{Replicas: make([]ledger.Server, 3), Workers: make([]ledger.Server, workerCount)}
		if actual := OrderServers(0, &configuration, 0); !slices.Equal(actual, expected) {
			t.Errorf("order with %d stand-alone workers is %v, expected %v", workerCount, actual, expected)
		}
	}
}
