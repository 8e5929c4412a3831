package meter

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestUseCoversWhatTheProcessIsNotChargedFor(t *testing.T) {
	previous := counters{time: time.Unix(0, 0), interfaceBytes: map[string]uint64{"bond": 0, "port": 0, "reset": 500}}
	for name, test := range map[string]struct {
		current  counters
		expected protocol.ResourceUse
	}{
		"kernel work":         {counters{processSeconds: 15, idleSeconds: map[int64]float64{0: 1, 1: 2, 2: 3, 3: 4}}, protocol.ResourceUse{BusyMillicores: 3000}},
		"a larger machine":    {counters{processSeconds: 15, idleSeconds: map[int64]float64{0: 10, 1: 10, 2: 10, 3: 10, 4: 5, 5: 0}}, protocol.ResourceUse{BusyMillicores: 1500}},
		"a quota":             {counters{processSeconds: 5, stalledSeconds: 5}, protocol.ResourceUse{BusyMillicores: 2500, StalledPercent: 50}},
		"a noisy host":        {counters{busySeconds: 6, stolenSeconds: 14}, protocol.ResourceUse{StolenPercent: 70}},
		"an idle machine":     {counters{busySeconds: 0.25, stolenSeconds: 0.25}, protocol.ResourceUse{StolenPercent: 5}},
		"a bond and its port": {counters{interfaceBytes: map[string]uint64{"bond": 900, "port": 600, "reset": 0, "new": 5000}}, protocol.ResourceUse{Throughput: 90}},
	} {
		test.current.time, test.expected.CoreCount = time.Unix(10, 0), 4
		testutil.RequireEqual(t, "use with "+name, computeUse(previous, test.current, 4), test.expected)
	}
}
