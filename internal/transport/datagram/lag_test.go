package datagram

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
)

// A worker books its link by GetRate, so a session that is slower leaves the link idle at first and overloads it later.
func TestServerKeepsItsRateDespiteLateTimers(t *testing.T) {
	for _, timerDelay := range []time.Duration{0, 3 * time.Millisecond, maxTimerLag} {
		s := newSimulation(t, 1, MaxSize, 0)
		s.run(3, 0, 0, 0)
		s.server.controller.rate, s.server.queue = maxRate, []node.Frame{{Body: make([]byte, contentSize)}}
		now, sentSize := s.now, 0
		for {
			burst, nextTime, _ := s.server.FillBurst(s.buffer[:], now, 2*time.Millisecond)
			if sentSize += len(burst.Data); nextTime != 0 {
				now = nextTime + timerDelay
			} else if len(burst.Data) == 0 {
				break
			}
		}
		expected := time.Duration(float64(sentSize) / maxRate * float64(time.Second))
		t.Logf("timers are %s late: %d bytes in %s", timerDelay, sentSize, now-s.now)
		if actual := now - s.now; actual < expected*3/4 || actual > expected+timerDelay {
			t.Errorf("%d bytes took %s with timers %s late, expected about %s", sentSize, actual, timerDelay, expected)
		}
	}
}
