package witness

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/testutil"
)

func TestUploadDependsOnlyOnPublicState(t *testing.T) {
	const tipHeight = Window + 50
	for name, test := range map[string]struct {
		groupCount                uint8
		fromHeight, retainedCount uint64
		isDiskSlow                bool
		expectedRounds            []int
	}{
		"oldest block of the window": {groupCount: 3, fromHeight: 51, expectedRounds: []int{1, 2, 3}},
		"below the window":           {groupCount: 3, fromHeight: 50},
		"oldest retained block":      {groupCount: 3, fromHeight: tipHeight - 9, retainedCount: 10, expectedRounds: []int{1, 2, 3}},
		"kept only for the inbox":    {groupCount: 3, fromHeight: tipHeight - 10, retainedCount: 10},
		"above the tip":              {groupCount: 3, fromHeight: tipHeight + 1},
		"no block is requested":      {groupCount: 3},
		"two groups ask":             {groupCount: 2, fromHeight: tipHeight},
		"read misses its round":      {groupCount: 3, fromHeight: tipHeight, isDiskSlow: true, expectedRounds: []int{3}},
	} {
		var u Uploader
		var rounds []int
		connections := make([]nodetest.Connection, test.groupCount)
		for index := range 5 * test.groupCount {
			group := index % test.groupCount
			testutil.RequireSuccess(t, u.HandleQuery(&connections[group], group, codec.Marshal(&Query{FromHeight: test.fromHeight})))
		}
		for round := range 2 * queryLifetimeRounds {
			if u.AdvanceRound(tipHeight, test.retainedCount) && (!test.isDiskSlow || round > 1) {
				// The disk holds every block.
				u.ReadBlocks(func(uint64, int) ([][]byte, error) { return [][]byte{{1}}, nil })
			}
			for index := range connections {
				for range connections[index].Sent {
					rounds = append(rounds, round)
				}
				connections[index].Sent = nil
			}
		}
		testutil.RequireEqual(t, name+": rounds with an upload", fmt.Sprint(rounds), fmt.Sprint(test.expectedRounds))
	}
}
