package member

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyWithheldEntriesChangeThePayloadGroup(t *testing.T) {
	for summaryHeight, expected := range map[uint64]uint32{1: 0, 2: 1} {
		l := &links{host: &nodetest.Host{Elapsed: time.Second}, configuration: &ledger.Configuration{Parameters: ledger.DevelopmentParameters()}, claimedHeight: 2}
		testutil.RequireEqual(t, "catch-up signal", l.takeCatchUpSignal(&chainState{tip: ledger.Tip{Height: summaryHeight}, blockHeight: 1}), true)
		testutil.RequireEqual(t, "payloadShift", l.payloadShift, expected)
	}
}
