package worker

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestSessionGetsEachRetainedBlockOnce(t *testing.T) {
	var f fanout
	for height := range uint64(10) {
		f.retainDelivery(delivery{height: height + 1, payload: []node.Frame{{Body: []byte{byte(height + 1)}}}})
	}
	for name, test := range map[string]struct{ resendHeights, expected []uint64 }{
		"no request":       {[]uint64{0}, nil},
		"current member":   {[]uint64{11}, nil},
		"too far behind":   {[]uint64{7}, nil},
		"all retained":     {[]uint64{8}, []uint64{8, 9, 10}},
		"repeated request": {[]uint64{9, 9, 8}, []uint64{9, 10}},
	} {
		session := &Session{}
		var actual []uint64
		for _, session.header.ResendHeight = range test.resendHeights {
			for _, frames := range session.takeResends(f.retained, protocol.Report{}) {
				testutil.RequireEqual(t, "payload", uint64(frames.shared[0].Body[0]), frames.report.Height)
				actual = append(actual, frames.report.Height)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: resent heights are %v, expected %v", name, actual, test.expected)
		}
	}
}
