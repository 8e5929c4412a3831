//go:build linux

package main

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestLinkSharesOneBoundedQueue(t *testing.T) {
	l, start := &link{rates: linkRates{memberRate: 1e5, serverRate: 1e6}}, time.Now()
	for _, step := range []struct {
		arrivalOffset    time.Duration
		size             int
		isBetweenServers bool
		expectedOffset   time.Duration // 0 if the packet is dropped
	}{
		{0, 4000, false, 40 * time.Millisecond},
		{0, 1000, true, 41 * time.Millisecond},
		{0, 1000, false, 51 * time.Millisecond},
		{0, 500, true, 0},
		{time.Second, 1000, true, 1001 * time.Millisecond},
	} {
		sentTime, isQueued := l.enqueuePacket(start.Add(step.arrivalOffset), step.size, step.isBetweenServers)
		testutil.RequireEqual(t, "isQueued", isQueued, step.expectedOffset > 0)
		if isQueued {
			testutil.RequireEqual(t, "offset of the departure", sentTime.Sub(start), step.expectedOffset)
		}
	}
	testutil.RequireEqual(t, "counters", l.getCounters(), linkCounters{7000, 500, 52 * time.Millisecond})
}
