package server

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestBottleneckNamesTheResource(t *testing.T) {
	for name, test := range map[string]struct {
		use          protocol.ResourceUse
		overdueCount uint32
		sample       roundSample
		expected     protocol.Resource
	}{
		"an overdue third":             {overdueCount: 30},
		"busy processors that keep up": {use: protocol.ResourceUse{BusyMillicores: 4000}},
		"a slow disk that keeps up":    {sample: roundSample{syncDuration: minSlowDuration}},
		"overdue members":              {overdueCount: 31, expected: protocol.ResourceLink},
		"queued heartbeats":            {sample: roundSample{isLedgerSlow: true, isCongested: true, isDelayed: true}, expected: protocol.ResourceLink},
		"overdue members and stalls":   {use: protocol.ResourceUse{StalledPercent: 20}, overdueCount: 31, expected: protocol.ResourceProcessors},
		"busy processors":              {use: protocol.ResourceUse{BusyMillicores: 4000}, sample: roundSample{isLedgerSlow: true}, expected: protocol.ResourceProcessors},
		"a disk that stalls the process": {
			sample: roundSample{isLedgerSlow: true, isDelayed: true, syncDuration: minSlowDuration, stalledDuration: time.Second}, expected: protocol.ResourceDisk,
		},
	} {
		test.use.CoreCount, test.sample.duration = 4, time.Second
		m := loadMonitor{load: protocol.ServerLoad{ResourceUse: test.use, MemberCount: 90, OverdueCount: test.overdueCount}}
		for range overloadRoundCount {
			testutil.RequireEqual(t, "bottleneck after a few rounds with "+name, m.load.Bottleneck, protocol.ResourceNone)
			m.addSample(test.sample)
		}
		testutil.RequireEqual(t, "bottleneck with "+name, m.load.Bottleneck, test.expected)
	}
}

func TestEjectedServerKeepsItsBottleneck(t *testing.T) {
	var m loadMonitor
	idle := roundSample{duration: time.Second, isEjected: true}
	m.addSample(idle)
	testutil.RequireEqual(t, "bottleneck after a restart", m.load.Bottleneck, protocol.ResourceNone)
	m.addSample(roundSample{duration: time.Second, busyDuration: time.Second})
	testutil.RequireEqual(t, "lag of a saturated round", m.computeLag, time.Second/4)
	for range 60 {
		m.addSample(idle)
		testutil.RequireEqual(t, "bottleneck during the ejection", m.load.Bottleneck, protocol.ResourceProcessors)
	}
	m.addSample(roundSample{duration: time.Second})
	testutil.RequireEqual(t, "bottleneck after the ejection", m.load.Bottleneck, protocol.ResourceNone)
}
