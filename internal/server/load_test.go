package server

import (
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestBottleneckNamesTheResource(t *testing.T) {
	for name, test := range map[string]struct {
		use                       protocol.ResourceUse
		overdueCount              uint32
		isLedgerSlow, isCongested bool
		expected                  protocol.Resource
	}{
		"an overdue third":             {overdueCount: 30},
		"busy processors that keep up": {use: protocol.ResourceUse{BusyMillicores: 4000}},
		"overdue members":              {overdueCount: 31, expected: protocol.ResourceLink},
		"queued heartbeats":            {isLedgerSlow: true, isCongested: true, expected: protocol.ResourceLink},
		"overdue members and stalls":   {use: protocol.ResourceUse{StalledPercent: 20}, overdueCount: 31, expected: protocol.ResourceProcessors},
		"busy processors":              {use: protocol.ResourceUse{BusyMillicores: 4000}, isLedgerSlow: true, expected: protocol.ResourceProcessors},
	} {
		test.use.CoreCount = 4
		m := loadMonitor{load: protocol.ServerLoad{ResourceUse: test.use, MemberCount: 90, OverdueCount: test.overdueCount}}
		for range overloadRoundCount {
			testutil.RequireEqual(t, "bottleneck after a few rounds with "+name, m.load.Bottleneck, protocol.ResourceNone)
			m.updateBottleneck(test.isLedgerSlow, test.isCongested)
		}
		testutil.RequireEqual(t, "bottleneck with "+name, m.load.Bottleneck, test.expected)
	}
}
