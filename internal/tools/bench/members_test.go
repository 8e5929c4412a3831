package bench

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

func TestKindsPartitionARange(t *testing.T) {
	w := &workload{realMembers: []int{1, 4, 5, 9}}
	for kind, expected := range map[string]string{
		"":        "swarm-2-3 swarm-4-4 swarm-5-5 swarm-6-8 ",
		kindReal:  "swarm-4-4 swarm-5-5 ",
		kindSwarm: "swarm-2-3 swarm-6-8 ",
	} {
		var actual string
		for _, part := range (MemberOptions{MemberRange: devnet.MemberRange{First: 2, Count: 7}, Kind: kind, MembersPerProcess: 10}).splitRange(w) {
			actual += part.GetName() + " "
		}
		testutil.RequireEqual(t, "processes of the kind "+kind, actual, expected)
	}
}
