//go:build linux

package emulator

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestLinkSharesOneBoundedQueue(t *testing.T) {
	// A burst takes 15 ms longer at the members' rate.
	l, start := &Link{rates: LinkRates{MemberRate: 5e6, ServerRate: 1e7}}, time.Now()
	for _, step := range []struct {
		arrivalOffset    time.Duration
		size             int
		isBetweenServers bool
		expectedOffset   time.Duration // 0 if the packet is dropped
	}{
		{0, 200_000, false, 40 * time.Millisecond},
		{0, 10_000, true, 26 * time.Millisecond},
		{0, 125_000, false, 66 * time.Millisecond},
		{0, 500, true, 0},
		{time.Second, 10_000, true, 1001 * time.Millisecond},
		{time.Second, 10_000, true, 1002 * time.Millisecond},
	} {
		sentTime, isQueued := l.enqueuePacket(start.Add(step.arrivalOffset), step.size, step.isBetweenServers)
		testutil.RequireEqual(t, "isQueued", isQueued, step.expectedOffset > 0)
		if isQueued {
			testutil.RequireEqual(t, "offset of the departure", sentTime.Sub(start), step.expectedOffset)
		}
	}
	testutil.RequireEqual(t, "counters", l.GetCounters(), LinkCounters{355_000, 500, 68 * time.Millisecond})
}
