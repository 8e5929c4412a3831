package worker

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestSessionGetsEachRetainedBlockOnce(t *testing.T) {
	var f fanout
	for height := range uint64(10) {
		f.retainDelivery(delivery{height: height + 1})
	}
	for name, test := range map[string]struct{ resendHeights, expected []uint64 }{
		"no request":       {[]uint64{0}, nil},
		"current member":   {[]uint64{11}, nil},
		"too far behind":   {[]uint64{7}, nil},
		"all retained":     {[]uint64{8}, []uint64{8, 9, 10}},
		"repeated request": {[]uint64{9, 9, 8}, []uint64{9, 10}},
	} {
		connection := new(nodetest.Connection)
		session := &Session{connection: connection}
		for _, session.header.ResendHeight = range test.resendHeights {
			session.resendBlocks(f.retained, protocol.Report{})
		}
		var actual []uint64
		for pair := range slices.Chunk(connection.Sent, 2) {
			report, _, err := protocol.DecodeHeader[protocol.Report](pair[0].Prefix)
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "kind of the second frame", pair[1].Kind, protocol.KindPayload)
			actual = append(actual, report.Height)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: resent heights are %v, expected %v", name, actual, test.expected)
		}
	}
}
